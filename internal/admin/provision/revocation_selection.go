package provision

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/remote"
)

// Selection names certificates. A certificate is selected if it matches any element.
type Selection struct {
	IDs     []string
	Serials []string
	Sites   []string
	// AcceptsOutage permits IDs and Sites that leave a group without a write quorum.
	AcceptsOutage bool
}

// coversHost reports whether the selection includes every certificate that the host can have.
func (s Selection) coversHost(id, site string) bool {
	return slices.Contains(s.IDs, id) || containsSite(s.Sites, site)
}

func (s Selection) hasOnlySites() bool { return len(s.IDs)+len(s.Serials) == 0 }

// selectCertificates returns the certificates of selection, and all others with the same keys.
// It also selects the keys of the revoked certificates, which a stored or a full list may lack.
func (i *Issuer) selectCertificates(selection Selection) ([]Certificate, error) {
	var matches []issued.Entry
	candidates, err := i.findCertificates(func(index *issued.Index) (_ []issued.Entry, err error) {
		matches, err = i.findSelection(index, selection)
		return slices.Concat(matches, findIncompleteRevocations(index, i.store.Revocations())), err
	})
	if err != nil {
		return nil, err
	}
	isSelected := map[pki.KeyHash]bool{}
	for _, entry := range matches {
		isSelected[entry.KeyHash] = true
	}
	own, err := i.checkSelection(selection, isSelected)
	if err != nil {
		return nil, err
	}
	for _, certificate := range candidates {
		if certificate.IsRevoked && certificate.KeyHash != own.KeyHash {
			isSelected[certificate.KeyHash] = true
		}
	}
	return slices.DeleteFunc(candidates, func(c Certificate) bool { return !isSelected[c.KeyHash] }), nil
}

// checkSelection fails if the revocation of selection and selectedKeys would include the administrator's
// own certificate, which it returns, or cause an outage that selection does not accept.
func (i *Issuer) checkSelection(selection Selection, selectedKeys map[pki.KeyHash]bool) (own Certificate, err error) {
	if own, err = i.readOwnCertificate(); err != nil {
		return own, err
	}
	if selectedKeys[own.KeyHash] || selection.coversHost(own.ID, own.Site) {
		return own, fmt.Errorf("the selection includes %s, which sends the list; first replace it with a certificate for a new key", i.admin.CertificateFile)
	}
	if selection.AcceptsOutage {
		return own, nil
	}
	return own, i.checkRemainingQuorums(selection)
}

func (i *Issuer) readOwnCertificate() (Certificate, error) {
	ownPEM, err := os.ReadFile(i.admin.CertificateFile)
	if err != nil {
		return Certificate{}, err
	}
	return i.parseCertificate(ownPEM)
}

// findSelection fails if an element of selection matches no certificate, server or revoked site, which is probably a typing error.
func (i *Issuer) findSelection(index *issued.Index, selection Selection) (entries []issued.Entry, err error) {
	addMatches := func(field, value string, matches []issued.Entry, isKnown bool) {
		entries = append(entries, matches...)
		if len(matches) == 0 && !isKnown {
			err = errors.Join(err, fmt.Errorf("no issued certificate has %s %q; see cert list", field, value))
		}
	}
	knownIDs, knownSites := i.listKnownNames()
	for _, id := range selection.IDs {
		matches := slices.DeleteFunc(index.FindByID(id), func(entry issued.Entry) bool { return entry.ID != id })
		addMatches("ID", id, matches, slices.Contains(knownIDs, id))
	}
	for _, serial := range selection.Serials {
		addMatches("serial", serial, index.FindBySerial(serial), false)
	}
	mapSites := i.store.Map().GetSites()
	for _, site := range selection.Sites {
		matches := findBySites(index, func(other string) bool {
			// A similar name that is no site of the map is a misspelling in the certificate.
			isMisspelling := other != "" && isSimilarSite(site, other) && !containsSite(mapSites, other)
			return isMisspelling || containsSite([]string{site}, other)
		})
		addMatches("site", site, matches, containsSite(knownSites, site))
	}
	for _, site := range selection.Sites { // A misspelled argument would select only such certificates, and none of the site's servers.
		err = cmp.Or(err, checkSite(pki.Identity{Site: site}, mapSites, true))
	}
	return entries, err
}

// listKnownNames returns the servers of the map, their sites and the revoked sites. This directory may lack their certificates.
func (i *Issuer) listKnownNames() (ids, sites []string) {
	for _, server := range remote.GetServers(i.store.Map()) {
		ids = append(ids, server.ID)
		sites = append(sites, server.Site)
	}
	if list := i.store.Revocations(); list != nil {
		for _, entry := range list.Sites {
			sites = append(sites, entry.Site)
		}
	}
	return ids, sites
}

// findIncompleteRevocations returns the certificates that list may revoke without all the entries that signEntries adds.
func findIncompleteRevocations(index *issued.Index, list *revocation.List) []issued.Entry {
	if list == nil {
		return nil
	}
	entries := findBySites(index, func(site string) bool { return !list.GetCutoff(pki.Identity{Site: site}).IsZero() })
	for _, serial := range list.Serials {
		entries = append(entries, index.FindBySerial(serial)...)
	}
	for hash := range list.KeyHashes() {
		entries = append(entries, index.FindByKey(hash)...)
	}
	for id := range list.IDs() {
		entries = append(entries, index.FindByID(id)...)
	}
	return slices.DeleteFunc(entries, func(entry issued.Entry) bool {
		// The index has no dates, so only a permanent cutoff counts.
		withoutKey := pki.Identity{ID: entry.ID, Site: entry.Site, Serial: entry.Serial, PostdatedTo: revocation.PermanentCutoff}
		return list.IsKeyRevoked(entry.KeyHash) && list.IsRevoked(withoutKey)
	})
}

func containsSite(sites []string, site string) bool {
	key := pki.GetSiteKey(site)
	return site != "" && slices.ContainsFunc(sites, func(other string) bool { return pki.GetSiteKey(other) == key })
}
