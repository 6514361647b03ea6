package provision

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
)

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
// It persists the list and then sends it to all servers, for up to timeout. That excludes the search of the issued
// certificates, which can take a minute if it has to rebuild their index.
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
	revoked, err := i.revokeSitesFirst(ctx, client, selection)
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

// revokeSitesFirst is like revokeLocally. But if selection has only sites of the map, whose
// entries need no certificate, it sends those to the servers while it searches for their keys.
func (i *Issuer) revokeSitesFirst(ctx context.Context, client *coordinator.Coordinator, selection Selection) ([]Certificate, error) {
	isOutsideMap := func(site string) bool { return !containsSite(i.store.Map().GetSites(), site) }
	if !selection.hasOnlySites() || slices.ContainsFunc(selection.Sites, isOutsideMap) {
		return i.revokeLocally(selection)
	}
	if _, err := i.checkSelection(selection, nil); err != nil {
		return nil, err
	}
	formerList := i.store.Revocations()
	if err := i.signEntries(selection, nil); err != nil {
		return nil, err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sending.Go(func() { _, _ = i.pushRevocations(ctx, client) }) // The caller sends the complete list, and reports the result.
	revoked, err := i.revokeSince(formerList, selection)
	if err != nil {
		defer time.AfterFunc(confirmationTimeout, cancel).Stop()
		sending.Wait()
		return nil, fmt.Errorf("the revocation of the sites is signed, but lacks their keys; run the command again: %w", err)
	}
	return revoked, nil
}

func (i *Issuer) isRevokedPermanently(server cluster.Server) bool {
	return i.store.Revocations().IsRevokedPermanently(server.ID, server.Site)
}

// checkRemainingQuorums fails if selection revokes a further server of a group that then lacks a write quorum.
// A data directory belongs to one ID, so no new certificate could end that outage.
// The previous groups of an unfinished change count too, because their write quorums admit the new members.
func (i *Issuer) checkRemainingQuorums(selection Selection) error {
	const advice = "revoke the servers with --serial, which allows new certificates, or run cert revoke with --accept-outage " +
		"and then switch them off and replace them with cluster apply --stopped"
	clusterMap := i.store.Map()
	if err := i.checkGroups(selection, clusterMap.Servers, clusterMap.GetGroup); err != nil {
		return fmt.Errorf("nothing was revoked, because %w; %s", err, advice)
	}
	if err := i.checkGroups(selection, clusterMap.PreviousServers, clusterMap.GetPreviousGroup); err != nil {
		return fmt.Errorf("nothing was revoked, because the unfinished membership change needs the previous groups, and there %w; "+
			"finish that change with cluster apply first, %s", err, advice)
	}
	return nil
}

// checkGroups takes a function that returns indexes into servers.
func (i *Issuer) checkGroups(selection Selection, servers []cluster.Server, getGroup func(partition uint32) []uint16) error {
	wasUsable := make([]bool, len(servers))
	staysUsable := make([]bool, len(servers))
	for index, server := range servers {
		wasUsable[index] = !i.isRevokedPermanently(server)
		staysUsable[index] = wasUsable[index] && !selection.coversHost(server.ID, server.Site)
	}
	clusterMap := i.store.Map()
	writeQuorum := clusterMap.Thresholds().WriteQuorum
	for partition := range uint32(clusterMap.PartitionCount) {
		group := getGroup(partition)
		if count := cluster.CountSelected(group, staysUsable); count < writeQuorum && count < cluster.CountSelected(group, wasUsable) {
			return fmt.Errorf("partition %d would permanently have %d servers, and needs %d", partition, count, writeQuorum)
		}
	}
	return nil
}

// findUnattributed returns RevocationReport.WithoutSite and UnlistedSites.
func (i *Issuer) findUnattributed() (withoutSite []Certificate, unlistedSites []string, err error) {
	own, err := i.readOwnCertificate()
	if err != nil {
		return nil, nil, err
	}
	certificates, err := i.findCertificates(func(index *issued.Index) (_ []issued.Entry, err error) {
		unlistedSites, err = i.findUnlistedSites(index)
		return index.FindBySite(""), err
	})
	for _, certificate := range selectCurrent(certificates) {
		if certificate.Site == "" && certificate.isUsable(time.Now()) && certificate.KeyHash != own.KeyHash && !i.isLocalHost(certificate.Identity) {
			withoutSite = append(withoutSite, certificate)
		}
	}
	return withoutSite, unlistedSites, err
}

// findUnlistedSites reads each such site's certificates only until it finds a valid one.
func (i *Issuer) findUnlistedSites(index *issued.Index) (sites []string, err error) {
	for _, site := range index.ListSites() {
		if site == "" || containsSite(i.store.Map().GetSites(), site) || i.isRevokedPermanently(cluster.Server{Site: site}) {
			continue
		}
		isValidAtSite := func(c Certificate) bool { return c.Site == site && !c.IsRenewed && c.isUsable(time.Now()) }
		for entry := range slices.Chunk(index.FindBySite(site), 1) {
			stored, err := index.ReadWithSameKeys(entry)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(i.describeCertificates(stored), isValidAtSite) {
				sites = append(sites, site)
				break
			}
		}
	}
	return sites, nil
}

// isLocalHost reports whether identity is a client, gateway or agent that CreateCluster makes for the administrator's machine.
func (i *Issuer) isLocalHost(identity pki.Identity) bool {
	return identity.ID == string(KindClient) || identity.ID == string(KindGateway) ||
		slices.ContainsFunc(i.admin.RepairAgents, func(agent cluster.Server) bool { return agent.ID == identity.ID && isLoopbackAddress(agent.Address) })
}

// revokeLocally is Revoke without contact to any server. It returns the newly revoked certificates.
// This directory may lack some certificates, so it always lists the selected keys, IDs and sites themselves.
func (i *Issuer) revokeLocally(selection Selection) ([]Certificate, error) {
	return i.revokeSince(i.store.Revocations(), selection)
}

// revokeSince is revokeLocally, but returns the certificates that formerList did not revoke.
func (i *Issuer) revokeSince(formerList *revocation.List, selection Selection) ([]Certificate, error) {
	selected, err := i.selectCertificates(selection)
	if err != nil {
		return nil, err
	}
	revoked := []Certificate{}
	for _, certificate := range selected {
		if !formerList.IsRevoked(certificate.Identity) {
			certificate.IsRevoked = true
			revoked = append(revoked, certificate)
		}
	}
	return revoked, i.signEntries(selection, selected)
}
