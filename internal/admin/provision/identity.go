package provision

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
)

var leadingZeros = regexp.MustCompile(`(^|\D)0+(\d)`)

// isSimilarSite reports whether two names differ at most in letter case, spaces, punctuation and leading zeros.
func isSimilarSite(a, b string) bool {
	normalize := func(site string) string {
		return leadingZeros.ReplaceAllString(inventory.GetStrictSiteKey(site), "$1$2")
	}
	return normalize(a) == normalize(b)
}

// checkSite returns an error if a quarantine of the host's real site could miss its certificate.
// A server may be the first of a new site; CheckInventory compares its spelling when it joins.
func checkSite(identity pki.Identity, sites []string, allowsUnlistedSite bool) error {
	switch similar := slices.IndexFunc(sites, func(site string) bool { return isSimilarSite(site, identity.Site) }); {
	case containsSite(sites, identity.Site), identity.Role == pki.RoleAdmin && identity.Site == "":
		return nil
	case identity.Site == "":
		return fmt.Errorf("%s %q has no site, so no quarantine would revoke its certificate; pass --site SITE, or ID@SITE to --repair-agent", identity.Role, identity.ID)
	case similar >= 0:
		return fmt.Errorf("site is %q, expected the cluster's spelling %q", identity.Site, sites[similar])
	case identity.Role == pki.RoleServer || allowsUnlistedSite:
		return nil
	}
	return fmt.Errorf("site %q has no server; check its spelling in the inventory, or pass --unlisted-site if it is right", identity.Site)
}

// checkIdentity checks a certificate that is about to be issued for a new key. Each ID belongs to one host,
// so only the replacement of a host's key, under the same role, may repeat the ID of a valid certificate.
func (i *Issuer) checkIdentity(identity pki.Identity, isNewHost bool) error {
	issued, err := i.findByIDs(identity.ID)
	if err != nil {
		return err
	}
	isKnownSite := false
	for _, other := range issued {
		if !strings.EqualFold(other.ID, identity.ID) || !other.isUsable(time.Now()) {
			continue
		}
		if isNewHost || other.ID != identity.ID || other.Role != identity.Role {
			return fmt.Errorf("ID %q already belongs to %s %q, serial %s; choose another ID, or first run: maskstore cert revoke --serial %[4]s",
				identity.ID, other.Role, other.ID, other.Serial)
		}
		isKnownSite = isKnownSite || other.Site == identity.Site
	}
	return checkSite(identity, i.store.Map().GetSites(), i.AllowsUnlistedSite || isKnownSite)
}

// CheckInventory returns an error if a server that is not in the map yet has another spelling of a site, or a
// certificate for another site, which a quarantine of its real site would not revoke.
func (i *Issuer) CheckInventory(servers []cluster.Server) error {
	isMember := map[string]bool{}
	for _, server := range i.store.Map().Membership().ListTargetServers() {
		isMember[server.ID] = true
	}
	for _, server := range servers {
		if isMember[server.ID] {
			continue
		}
		if !slices.Contains(i.store.Map().GetSites(), server.Site) {
			for _, site := range i.store.Map().GetSites() {
				if err := inventory.CheckSiteSpellings([]cluster.Server{{Site: site}, server}); err != nil {
					return err
				}
			}
		}
		if i.isRevokedPermanently(server) {
			return fmt.Errorf("server %s or its site %q is revoked permanently; create a bundle with a new name", server.ID, server.Site)
		}
		issued, err := i.findByIDs(server.ID)
		if err != nil {
			return err
		}
		for _, certificate := range issued {
			if certificate.ID == server.ID && certificate.isUsable(time.Now()) && !containsSite([]string{server.Site}, certificate.Site) {
				return fmt.Errorf("server %s has site %q in the inventory, but %q in certificate %s", server.ID, server.Site, certificate.Site, certificate.Serial)
			}
		}
	}
	return nil
}
