package provision

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/pki"
)

// ListCertificates returns every issued certificate, ordered by ID, role and time of issuance. It reads every file.
func (i *Issuer) ListCertificates() ([]Certificate, error) {
	stored, err := i.issued.ReadAll()
	return i.describeCertificates(stored), err
}

// listIdentities is ListCertificates from the index. Its results need LoadCertificate for their PublicKey and PEM.
func (i *Issuer) listIdentities() ([]Certificate, error) {
	var stored []issued.Certificate
	err := i.issued.Query(func(index *issued.Index) error {
		stored = index.ListIdentities()
		return nil
	})
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) { // A monitor may have only read access.
		return i.ListCertificates()
	}
	return i.describeCertificates(stored), err
}

// LoadCertificate completes a result of ListRecipients or ListExpiring from its file.
func (i *Issuer) LoadCertificate(listed issued.Certificate) (issued.Certificate, error) {
	return i.issued.Load(listed)
}

// findCertificates is ListCertificates for the entries that find returns, and all others with the same keys.
func (i *Issuer) findCertificates(find func(*issued.Index) ([]issued.Entry, error)) ([]Certificate, error) {
	var stored []issued.Certificate
	err := i.issued.Query(func(index *issued.Index) error {
		entries, err := find(index)
		if err == nil {
			stored, err = index.ReadWithSameKeys(entries)
		}
		return err
	})
	return i.describeCertificates(stored), err
}

// findByIDs is findCertificates for ids in any letter case.
func (i *Issuer) findByIDs(ids ...string) ([]Certificate, error) {
	return i.findCertificates(func(index *issued.Index) (entries []issued.Entry, _ error) {
		for _, id := range ids {
			entries = append(entries, index.FindByID(id)...)
		}
		return entries, nil
	})
}

// HasIssued reports whether a stored certificate has id in exactly that letter case, even if it is revoked or expired.
func (i *Issuer) HasIssued(id string) (bool, error) {
	certificates, err := i.findByIDs(id)
	return slices.ContainsFunc(certificates, func(certificate Certificate) bool { return certificate.ID == id }), err
}

func findBySites(index *issued.Index, isSelected func(site string) bool) (entries []issued.Entry) {
	for _, site := range index.ListSites() {
		if isSelected(site) {
			entries = append(entries, index.FindBySite(site)...)
		}
	}
	return entries
}

// describeCertificates orders stored, which has all or none of each key's certificates, and adds their states.
func (i *Issuer) describeCertificates(stored []issued.Certificate) (certificates []Certificate) {
	certificates = slices.Grow(certificates, len(stored))
	for _, certificate := range stored {
		certificates = append(certificates, Certificate{Certificate: certificate, IsRevoked: i.store.IsRevoked(certificate.Identity)})
	}
	slices.SortFunc(certificates, func(a, b Certificate) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Role, b.Role), a.NotBefore.Compare(b.NotBefore), cmp.Compare(a.Serial, b.Serial))
	})
	markRenewed(certificates)
	return certificates
}

// markRenewed sets IsRenewed. Certificates of one ID with different keys may be on different hosts, so neither renews the other.
func markRenewed(sorted []Certificate) {
	type holder struct {
		id      string
		keyHash pki.KeyHash
		role    pki.Role
	}
	hasLater := map[holder]bool{}
	for index, certificate := range slices.Backward(sorted) {
		key := holder{certificate.ID, certificate.KeyHash, certificate.Role}
		sorted[index].IsRenewed, hasLater[key] = hasLater[key], true
	}
}

// ListCurrent returns the latest certificate of each key that is not revoked.
func (i *Issuer) ListCurrent() ([]Certificate, error) {
	certificates, err := i.ListCertificates()
	return selectCurrent(certificates), err
}

// ListCurrentOf is ListCurrent for ids.
func (i *Issuer) ListCurrentOf(ids []string) ([]Certificate, error) {
	certificates, err := i.findByIDs(ids...)
	return slices.DeleteFunc(selectCurrent(certificates), func(c Certificate) bool { return !slices.Contains(ids, c.ID) }), err
}

func selectCurrent(certificates []Certificate) []Certificate {
	return slices.DeleteFunc(certificates, func(c Certificate) bool { return c.IsRevoked || c.IsRenewed })
}

// ListExpiring returns the certificates that are not revoked and expire within pki.ExpiryWarningPeriod of now. The issuer
// cannot know whether a renewal reached its host, so a renewed certificate stays listed until that period after its expiry.
func (i *Issuer) ListExpiring(now time.Time) ([]Certificate, error) {
	certificates, err := i.listIdentities()
	return slices.DeleteFunc(certificates, func(c Certificate) bool {
		return c.IsRevoked || !c.ExpiresSoon(now) || c.IsRenewed && now.Sub(c.NotAfter) > pki.ExpiryWarningPeriod
	}), err
}
