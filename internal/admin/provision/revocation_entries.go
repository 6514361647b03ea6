package provision

import (
	"slices"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
)

// A list never shrinks, so other revocations must leave capacity for those of sites.
const (
	// siteReserveBytes is available only to revocations of sites.
	siteReserveBytes = 256 << 10
	// cutoffReserveBytes is the part of siteReserveBytes that is not available to the keys of the certificates that a cutoff covers.
	cutoffReserveBytes = 64 << 10
)

// signEntries adds the entries that revoke selection, whose known certificates are selected.
func (i *Issuer) signEntries(selection Selection, selected []Certificate) error {
	list := i.store.Revocations()
	serials, sites := newCutoffEntries(selection)
	var coveredEntries []string // of the certificates that every host refuses without them
	for _, certificate := range selected {
		entries := []string{revocation.NewKeyEntry(certificate.KeyHash), certificate.Serial} // A saved cookie may lack the key hash.
		hasCutoff := selection.coversHost(certificate.ID, certificate.Site) ||
			!certificate.IssuedAt().After(list.GetCutoff(certificate.Identity))
		if hasCutoff {
			entries = entries[:1]
		}
		if hasCutoff || list.IsRevoked(pki.Identity{Serial: certificate.Serial}) {
			coveredEntries = append(coveredEntries, entries...)
		} else {
			serials = append(serials, entries...)
		}
	}
	reservedBytes := siteReserveBytes
	if selection.hasOnlySites() {
		reservedBytes = cutoffReserveBytes
	}
	allEntries := slices.Concat(serials, coveredEntries)
	switch err := list.CheckCapacity(allEntries, sites, reservedBytes); {
	case err == nil:
		serials = allEntries
	case selection.hasOnlySites(): // Issue still refuses the omitted keys, because their certificates are revoked.
	default:
		return err
	}
	_, err := i.store.PublishRevocations(serials, sites, i.authority.Key())
	return err
}

// newCutoffEntries returns the entries for the IDs and the sites of selection.
func newCutoffEntries(selection Selection) (serials []string, sites []revocation.Site) {
	for _, id := range selection.IDs {
		serials = append(serials, revocation.NewIDEntry(id, revocation.PermanentCutoff))
	}
	for _, site := range selection.Sites {
		sites = append(sites, revocation.Site{Site: site, IssuedBefore: revocation.PermanentCutoff})
	}
	return serials, sites
}
