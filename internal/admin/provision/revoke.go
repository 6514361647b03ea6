package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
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

// RevocationReport is the result of Revoke.
type RevocationReport struct {
	Version        uint64        `json:"version"`
	Revoked        []Certificate `json:"revoked"` // by this call
	ConfirmedCount int           `json:"confirmed_count"`
	// Unconfirmed lists the servers that may still accept the certificates. It omits revoked servers.
	Unconfirmed []ServerFailure `json:"unconfirmed"`
	// WithoutSite lists, if sites were selected, the valid certificates that may be at one of them but name no site.
	WithoutSite []Certificate `json:"without_site,omitempty"`
	// UnlistedSites lists, if sites were selected, the sites that have valid certificates but no server. One may be a misspelling.
	UnlistedSites []string `json:"unlisted_sites,omitempty"`
}

// ServerFailure says why a server did not confirm the revocation list.
type ServerFailure struct {
	ID    string `json:"id"`
	Error string `json:"error"`
}

// Revoke revokes the selected certificates and all others with the same keys. A selected ID or site is never certified again.
// It persists the list and then sends it to all servers, for up to timeout. That excludes the reading of the issued
// certificates, which can take seconds.
func (i *Issuer) Revoke(ctx context.Context, selection Selection, timeout time.Duration) (RevocationReport, error) {
	_, client, err := i.connect(ctx)
	if err != nil {
		return RevocationReport{}, err
	}
	defer client.Close()

	// No list replaces another, so the revocation need not wait for any answer.
	if _, err := i.pullState(ctx, client, min(pullTimeout, timeout/4)); err != nil {
		return RevocationReport{}, err
	}
	revoked, err := i.revokeLocally(selection)
	if err != nil {
		return RevocationReport{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	report, err := i.pushRevocations(ctx, client)
	report.Revoked = revoked
	if err == nil && len(selection.Sites) > 0 {
		report.WithoutSite, report.UnlistedSites, err = i.findUnattributed()
	}
	return report, err
}

func (i *Issuer) isRevokedPermanently(server cluster.Server) bool {
	return i.store.Revocations().GetCutoff(pki.Identity{ID: server.ID, Site: server.Site}).Equal(revocation.PermanentCutoff)
}

// checkRemainingQuorums fails if selection revokes a further server of a group that then lacks a write quorum.
// A data directory belongs to one ID, so no new certificate could end that outage.
func (i *Issuer) checkRemainingQuorums(selection Selection) error {
	clusterMap := i.store.Map()
	wasUsable := make([]bool, len(clusterMap.Servers))
	staysUsable := make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		wasUsable[index] = !i.isRevokedPermanently(server)
		staysUsable[index] = wasUsable[index] && !selection.coversHost(server.ID, server.Site)
	}
	writeQuorum := clusterMap.Thresholds().WriteQuorum
	for partition := range uint32(clusterMap.PartitionCount) {
		count := clusterMap.CountMembers(partition, staysUsable)
		if count < writeQuorum && count < clusterMap.CountMembers(partition, wasUsable) {
			return fmt.Errorf("nothing was revoked, because partition %d would permanently have %d servers, and needs %d; "+
				"revoke the servers with --serial, which allows new certificates, or run cert revoke with --accept-outage",
				partition, count, writeQuorum)
		}
	}
	return nil
}

// findUnattributed returns RevocationReport.WithoutSite and UnlistedSites.
func (i *Issuer) findUnattributed() (withoutSite []Certificate, unlistedSites []string, err error) {
	current, err := i.ListCurrent()
	for _, certificate := range current {
		switch {
		case !certificate.isUsable(time.Now()):
		case certificate.Site != "":
			unlistedSites = append(unlistedSites, certificate.Site)
		case !i.isLocalHost(certificate.Identity):
			withoutSite = append(withoutSite, certificate)
		}
	}
	slices.Sort(unlistedSites)
	return withoutSite, slices.DeleteFunc(slices.Compact(unlistedSites), func(site string) bool { return containsSite(i.store.Map().GetSites(), site) }), err
}

// isLocalHost reports whether identity is one that CreateCluster makes for the administrator's machine.
func (i *Issuer) isLocalHost(identity pki.Identity) bool {
	return identity.Role == pki.RoleAdmin || identity.ID == string(KindClient) || identity.ID == string(KindGateway) ||
		slices.ContainsFunc(i.admin.RepairAgents, func(agent cluster.Server) bool { return agent.ID == identity.ID && isLoopbackAddress(agent.Address) })
}

// revokeLocally is Revoke without contact to any server. It returns the newly revoked certificates.
// This directory may lack some certificates, so it always lists the selected keys, IDs and sites themselves.
func (i *Issuer) revokeLocally(selection Selection) ([]Certificate, error) {
	selected, err := i.selectCertificates(selection)
	if err == nil && !selection.AcceptsOutage {
		err = i.checkRemainingQuorums(selection)
	}
	if err != nil {
		return nil, err
	}
	revoked := []Certificate{}
	for _, certificate := range selected {
		if !certificate.IsRevoked {
			certificate.IsRevoked = true
			revoked = append(revoked, certificate)
		}
	}
	return revoked, i.signEntries(selection, selected)
}

// selectCertificates fails if an element of selection matches no certificate, server or revoked site, which is probably a typing error.
// It also selects the keys of the revoked certificates, which a stored or a full list may lack.
func (i *Issuer) selectCertificates(selection Selection) ([]Certificate, error) {
	issued, err := i.ListCertificates()
	if err != nil {
		return nil, err
	}
	known, selectedKeys := i.listKnownIdentities(), map[string]bool{}
	selectBy := func(field string, values []string, matches func(Certificate, string) bool) {
		for _, value := range values {
			hasMatch := value != "" && slices.ContainsFunc(known, func(identity pki.Identity) bool { return matches(Certificate{Identity: identity}, value) })
			for _, certificate := range issued {
				if matches(certificate, value) {
					selectedKeys[string(certificate.PublicKey)], hasMatch = true, true
				}
			}
			if !hasMatch {
				err = errors.Join(err, fmt.Errorf("no issued certificate has %s %q; see cert list", field, value))
			}
		}
	}
	selectBy("ID", selection.IDs, func(c Certificate, id string) bool { return c.ID == id })
	selectBy("serial", selection.Serials, func(c Certificate, serial string) bool { return c.Serial == serial })
	selectBy("site", selection.Sites, func(c Certificate, site string) bool {
		// A similar name that is no site of the map is a misspelling in the certificate.
		return containsSite([]string{site}, c.Site) || c.Site != "" && isSimilarSite(site, c.Site) && !containsSite(i.store.Map().GetSites(), c.Site)
	})
	for _, site := range selection.Sites { // A misspelled argument would select only such certificates, and none of the site's servers.
		err = cmp.Or(err, checkSite(pki.Identity{Site: site}, i.store.Map().GetSites(), true))
	}
	if err != nil {
		return nil, err
	}
	ownPEM, err := os.ReadFile(i.admin.CertificateFile)
	if err != nil {
		return nil, err
	}
	own, err := i.parseCertificate(ownPEM)
	if err == nil && (selectedKeys[string(own.PublicKey)] || selection.coversHost(own.ID, own.Site)) {
		return nil, fmt.Errorf("the selection includes %s, which sends the list; first replace it with a certificate for a new key", i.admin.CertificateFile)
	}
	for _, certificate := range issued {
		if certificate.IsRevoked && !certificate.PublicKey.Equal(own.PublicKey) {
			selectedKeys[string(certificate.PublicKey)] = true
		}
	}
	return slices.DeleteFunc(issued, func(c Certificate) bool { return !selectedKeys[string(c.PublicKey)] }), nil
}

// listKnownIdentities returns the servers of the map and the revoked sites, whose certificates this directory may lack.
func (i *Issuer) listKnownIdentities() (identities []pki.Identity) {
	for _, server := range remote.GetServers(i.store.Map()) {
		identities = append(identities, pki.Identity{ID: server.ID, Site: server.Site})
	}
	if list := i.store.Revocations(); list != nil {
		for _, entry := range list.Sites {
			identities = append(identities, pki.Identity{Site: entry.Site})
		}
	}
	return identities
}

func containsSite(sites []string, site string) bool {
	return site != "" && slices.ContainsFunc(sites, func(other string) bool { return pki.GetSiteKey(other) == pki.GetSiteKey(site) })
}
