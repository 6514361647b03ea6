package provision

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/pki"
)

// issuedFileName matches the names that the issuer gives. A certificate that was copied from a host may have any name.
var issuedFileName = regexp.MustCompile(fmt.Sprintf(`-[0-9a-f]{%d}\.crt$`, 2*pki.SerialBytes))

// ListCertificates returns every issued certificate, ordered by ID, role and time of issuance.
func (i *Issuer) ListCertificates() ([]Certificate, error) { return i.listByPrefix("") }

// listByPrefix is ListCertificates without the files whose names show an ID that does not start with prefix, in any letter case.
func (i *Issuer) listByPrefix(prefix string) ([]Certificate, error) {
	entries, err := os.ReadDir(i.admin.Admin.IssuedDirectory)
	if err != nil {
		return nil, err
	}
	var certificates []Certificate
	for _, entry := range entries {
		hasOtherID := issuedFileName.MatchString(entry.Name()) && !strings.HasPrefix(strings.ToLower(entry.Name()), strings.ToLower(prefix))
		if !strings.HasSuffix(entry.Name(), certificateExtension) || hasOtherID {
			continue
		}
		path := filepath.Join(i.admin.Admin.IssuedDirectory, entry.Name())
		certificatePEM, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		certificate, err := i.parseCertificate(certificatePEM)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	slices.SortFunc(certificates, func(a, b Certificate) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Role, b.Role), a.NotBefore.Compare(b.NotBefore), cmp.Compare(a.Serial, b.Serial))
	})
	markRenewed(certificates)
	return certificates, nil
}

// markRenewed sets IsRenewed. Certificates of one ID with different keys may be on different hosts, so neither renews the other.
func markRenewed(sorted []Certificate) {
	type holder struct {
		id, publicKey string
		role          pki.Role
	}
	hasLater := map[holder]bool{}
	for index, certificate := range slices.Backward(sorted) {
		key := holder{certificate.ID, string(certificate.PublicKey), certificate.Role}
		sorted[index].IsRenewed, hasLater[key] = hasLater[key], true
	}
}

// ListCurrent returns the latest certificate of each key that is not revoked.
func (i *Issuer) ListCurrent() ([]Certificate, error) {
	certificates, err := i.ListCertificates()
	return slices.DeleteFunc(certificates, func(c Certificate) bool { return c.IsRevoked || c.IsRenewed }), err
}

// ListExpiring returns the certificates that are not revoked and expire within pki.ExpiryWarningPeriod of now. The issuer
// cannot know whether a renewal reached its host, so a renewed certificate stays listed until that period after its expiry.
func (i *Issuer) ListExpiring(now time.Time) ([]Certificate, error) {
	certificates, err := i.ListCertificates()
	return slices.DeleteFunc(certificates, func(c Certificate) bool {
		return c.IsRevoked || !c.ExpiresSoon(now) || c.IsRenewed && now.Sub(c.NotAfter) > pki.ExpiryWarningPeriod
	}), err
}
