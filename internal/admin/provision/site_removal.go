package provision

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// A site's servers work until a membership change ends, so their revocation follows the change. The map then
// no longer names the site. This file in the state directory lets an interrupted command still revoke it.
const (
	removedSitesFileName      = "removed-sites.json"
	removedSitesFormatVersion = 1
)

// storedRemovedSites is the content of removedSitesFileName. Its JSON keys are frozen.
type storedRemovedSites struct {
	FormatVersion int      `json:"format_version"`
	Sites         []string `json:"sites"`
	// PermanentSites are those of Sites with WillBeRevoked, which their certificates no longer show once they are revoked.
	PermanentSites []string `json:"permanent_sites,omitempty"`
}

// RemovedSite is a site that loses its last server in a membership change.
type RemovedSite struct {
	Site string `json:"site"`
	// CertificateCount counts the certificates of its workstations, gateways and other hosts that are not servers.
	// It includes expired ones, which can be renewed.
	CertificateCount int  `json:"certificate_count"`
	WillBeRevoked    bool `json:"will_be_revoked"`
	// WillLoseUnknownClients applies to a site for which this directory has only servers. It may be an old copy,
	// so the other certificates that the site has by then are revoked. The site can return under its name.
	WillLoseUnknownClients bool `json:"will_lose_unknown_clients"`
	// NeedsChoice means that an interrupted change has dropped the site, and nothing here says whether its clients stay.
	NeedsChoice bool `json:"needs_choice,omitempty"`
	// HasLostClients means that the site's clients should stay, but an interrupted removal has revoked them.
	HasLostClients bool `json:"has_lost_clients,omitempty"`

	lostClientIDs string // the known ones among them that have no new certificate, separated by commas
}

// SiteRemoval says what happens to each site that a membership change removes.
type SiteRemoval []RemovedSite

// WriteText prints one line for each site.
func (r SiteRemoval) WriteText(output io.Writer) {
	for _, site := range r {
		switch {
		case site.WillBeRevoked:
			fmt.Fprintf(output, "Afterwards site %q is revoked permanently, with %d certificates of workstations and other hosts. "+
				"To prevent that, pass --keep-clients %[1]q.\n", site.Site, site.CertificateCount)
		case site.WillLoseUnknownClients:
			fmt.Fprintf(output, "Site %q can return with its servers. Any workstations and other hosts that this directory does not know there "+
				"are revoked afterwards. To prevent that, pass --keep-clients %[1]q. To revoke the servers too, run: maskstore cert revoke --site %[1]q\n", site.Site)
		case site.HasLostClients:
			fmt.Fprintf(output, "Site %q keeps its name, but an earlier command has revoked its workstations and other hosts.\n", site.Site)
		default:
			fmt.Fprintf(output, "Site %q is not revoked, and has %d certificates of workstations and other hosts. "+
				"To revoke it afterwards, run: maskstore cert revoke --site %[1]q\n", site.Site, site.CertificateCount)
		}
	}
}

// ListSitesToRevoke returns the sites with WillBeRevoked.
func (r SiteRemoval) ListSitesToRevoke() []string {
	return r.listSites(func(site RemovedSite) bool { return site.WillBeRevoked })
}

// ListUnfinishedSites returns the sites whose removal the closing epoch does not finish.
func (r SiteRemoval) ListUnfinishedSites() []string {
	return r.listSites(func(site RemovedSite) bool { return site.WillBeRevoked || site.NeedsChoice })
}

// ListSitesThatLoseClients returns the sites with WillBeRevoked or WillLoseUnknownClients.
func (r SiteRemoval) ListSitesThatLoseClients() []string {
	return r.listSites(func(site RemovedSite) bool { return site.WillBeRevoked || site.WillLoseUnknownClients })
}

// CheckChoices returns an error for each site with NeedsChoice.
func (r SiteRemoval) CheckChoices() (err error) {
	for _, site := range r.listSites(func(site RemovedSite) bool { return site.NeedsChoice }) {
		err = errors.Join(err, fmt.Errorf("an interrupted change has removed site %q, and this directory has no decision about its clients; "+
			"pass --keep-clients %[1]q if they stay, or run: maskstore cert revoke --site %[1]q", site))
	}
	return err
}

// CheckKeptClients returns an error for each site with HasLostClients.
func (r SiteRemoval) CheckKeptClients() (err error) {
	for _, site := range r {
		if site.HasLostClients {
			err = errors.Join(err, fmt.Errorf("the clients of site %q were not kept, because an earlier command has revoked them; "+
				"issue new bundles for its workstations and other hosts, of which this directory knows %s", site.Site, cmp.Or(site.lostClientIDs, "none")))
		}
	}
	return err
}

func (r SiteRemoval) listSites(isSelected func(RemovedSite) bool) (sites []string) {
	for _, site := range r {
		if isSelected(site) {
			sites = append(sites, site.Site)
		}
	}
	return sites
}

// PlanSiteRemoval returns the sites that a change to the servers in target removes, and those of an interrupted change.
// Each loses its clients, unless it is in keptSites, or got its first server in the unfinished change, whose undo must
// restore the former state. One that has only servers, which can access no record of another host, keeps its name.
func (i *Issuer) PlanSiteRemoval(target []cluster.Server, keptSites []string) (SiteRemoval, error) {
	saved, err := i.loadRemovedSites()
	if err != nil {
		return nil, err
	}
	savedSites := saved.Sites
	establishedSites := slices.Concat(savedSites, i.store.Map().SitesToRevoke, listServerSites(i.store.Map().GetOriginalMembership().PreviousServers))
	// The choice for these sites is saved, or is this command's.
	decidedSites := slices.Concat(savedSites, listServerSites(i.store.Map().Membership().ListTargetServers()))
	sites, targetSites := slices.Concat(establishedSites, decidedSites), listServerSites(target)
	slices.Sort(sites)
	sites = slices.DeleteFunc(slices.Compact(sites), func(site string) bool {
		return containsSite(targetSites, site) || i.isRevokedPermanently(cluster.Server{Site: site})
	})
	if len(sites) == 0 {
		return nil, nil
	}
	certificates, err := i.findCertificates(func(index *issued.Index) ([]issued.Entry, error) {
		return findBySites(index, func(site string) bool { return containsSite(sites, site) || containsSite(keptSites, site) }), nil
	})
	if err != nil {
		return nil, err
	}
	allCertificates := slices.Clone(certificates)
	certificates = selectCurrent(certificates)
	own, err := i.readOwnCertificate() // An old copy of the directory may lack it.
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(certificates, func(c Certificate) bool { return c.KeyHash == own.KeyHash }) {
		certificates = append(certificates, own)
	}
	for _, site := range keptSites { // A misspelled name would not prevent the revocation.
		hasCertificate := slices.ContainsFunc(certificates, func(c Certificate) bool { return containsSite([]string{site}, c.Site) })
		if containsSite(targetSites, site) || (!containsSite(sites, site) && !hasCertificate) {
			return nil, fmt.Errorf("--keep-clients is %q, expected one of the removed sites %q", site, sites)
		}
	}
	var removal SiteRemoval
	for _, site := range sites {
		needsChoice := !containsSite(decidedSites, site) && !containsSite(keptSites, site)
		isKept := needsChoice || containsSite(keptSites, site) || !containsSite(establishedSites, site)
		removed, err := i.planRemovedSite(site, certificates, isKept)
		if err != nil {
			return nil, err
		}
		removed.NeedsChoice = needsChoice
		// A cutoff without known hosts or a saved decision is that of a finished removal, after which the site has returned.
		if cutoff := i.store.Revocations().GetClientCutoff(site); isKept && !cutoff.IsZero() {
			removed.lostClientIDs = strings.Join(listLostClientIDs(site, cutoff, allCertificates), ", ")
			removed.HasLostClients = removed.lostClientIDs != "" || containsSite(savedSites, site)
		}
		if !isKept && containsSite(saved.PermanentSites, site) {
			removed.WillBeRevoked, removed.WillLoseUnknownClients = true, false
		}
		removal = append(removal, removed)
	}
	return removal, nil
}

// listLostClientIDs returns the sorted IDs of the hosts at site whose certificates all are revoked, one of them by cutoff.
func listLostClientIDs(site string, cutoff time.Time, certificates []Certificate) (ids []string) {
	isValid := map[string]bool{}
	for _, certificate := range certificates {
		isValid[certificate.ID] = isValid[certificate.ID] || !certificate.IsRevoked
		if certificate.Role != pki.RoleServer && containsSite([]string{site}, certificate.Site) && !certificate.IssuedAt().After(cutoff) {
			ids = append(ids, certificate.ID)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return isValid[id] })
}

func listServerSites(servers []cluster.Server) (sites []string) {
	for _, server := range servers {
		sites = append(sites, server.Site)
	}
	return sites
}

func (i *Issuer) planRemovedSite(site string, certificates []Certificate, isKept bool) (RemovedSite, error) {
	removed := RemovedSite{Site: site}
	for _, certificate := range certificates {
		if certificate.Role == pki.RoleServer || !containsSite([]string{site}, certificate.Site) {
			continue
		}
		isListedAgent := slices.ContainsFunc(i.admin.RepairAgents, func(agent cluster.Server) bool { return agent.ID == certificate.ID })
		if !isKept && (isListedAgent || certificate.Role == pki.RoleAdmin) {
			return removed, fmt.Errorf("removing site %q would revoke %s %q; first replace that host with one at another site "+
				"and revoke it, or pass --keep-clients %[1]q", site, certificate.Role, certificate.ID)
		}
		removed.CertificateCount++
	}
	removed.WillBeRevoked = !isKept && removed.CertificateCount > 0
	removed.WillLoseUnknownClients = !isKept && removed.CertificateCount == 0
	return removed, nil
}

func (i *Issuer) getRemovedSitesPath() string {
	return filepath.Join(i.admin.StateDirectory, removedSitesFileName)
}

func (i *Issuer) loadRemovedSites() (stored storedRemovedSites, err error) {
	path := i.getRemovedSitesPath()
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return stored, fmt.Errorf("%s: %w", path, err)
	}
	if stored.FormatVersion != removedSitesFormatVersion {
		return stored, fmt.Errorf("%s: format version is %d, expected %d", path, stored.FormatVersion, removedSitesFormatVersion)
	}
	return stored, nil
}

// SaveSiteRemoval replaces the saved sites with those that lose their clients. It precedes the change, under the membership lock.
func (i *Issuer) SaveSiteRemoval(removal SiteRemoval) error {
	sites := removal.ListSitesThatLoseClients()
	if len(sites) == 0 && CheckAbsent(i.getRemovedSitesPath()) == nil {
		return nil
	}
	encoded, err := json.Marshal(storedRemovedSites{FormatVersion: removedSitesFormatVersion, Sites: sites, PermanentSites: removal.ListSitesToRevoke()})
	if err != nil {
		return err
	}
	return atomicfile.Write(i.getRemovedSitesPath(), encoded, publicFileMode)
}

// RevokeRemovedClients precedes the closing epoch, after which no other copy of this directory could find the sites of removal.
// It spares their servers, which have yet to get that epoch, and returns the known certificates that it has revoked.
func (i *Issuer) RevokeRemovedClients(ctx context.Context, removal SiteRemoval, timeout time.Duration) ([]Certificate, error) {
	sites, formerList := removal.ListSitesThatLoseClients(), i.store.Revocations()
	if err := i.revokeClients(sites); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := i.ConfirmRevocations(ctx); err != nil {
		return nil, fmt.Errorf("revoke the clients of the removed sites %q: %w", sites, err)
	}
	certificates, err := i.findCertificates(func(index *issued.Index) ([]issued.Entry, error) {
		return findBySites(index, func(site string) bool { return containsSite(sites, site) }), nil
	})
	return slices.DeleteFunc(certificates, func(c Certificate) bool { return !c.IsRevoked || formerList.IsRevoked(c.Identity) }), err
}

// CompleteSiteRemoval follows the change. It signs and sends the revocations that removal plans,
// and fails unless a write quorum of every group has the revocation. Each of these two steps may take timeout.
func (i *Issuer) CompleteSiteRemoval(ctx context.Context, removal SiteRemoval, timeout time.Duration) (RevocationReport, error) {
	var report RevocationReport
	err := i.revokeClients(removal.listSites(func(site RemovedSite) bool { return site.WillLoseUnknownClients }))
	if err == nil {
		report, err = i.Revoke(ctx, Selection{Sites: removal.ListSitesToRevoke()}, timeout)
	}
	if err != nil {
		return report, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := i.ConfirmRevocations(ctx); err != nil {
		return report, err
	}
	return report, i.SaveSiteRemoval(nil)
}

// revokeClients signs an entry for each of sites, which spares its servers. Its cutoff covers every
// certificate that is valid now, also from a clock that is ahead, and those postdated after an earlier removal.
func (i *Issuer) revokeClients(sites []string) error {
	if err := i.store.Reload(); err != nil {
		return err
	}
	var entries []string
	for _, site := range sites {
		cutoff := slices.MaxFunc([]time.Time{
			time.Now().Add(pki.ClockSkewAllowance), i.store.Revocations().GetClientCutoff(site).Add(time.Second),
		}, time.Time.Compare)
		entries = append(entries, revocation.NewClientsEntry(site, cutoff))
	}
	_, err := i.store.PublishRevocations(entries, nil, i.authority.Key())
	return err
}
