package membership

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair"
)

// FindSite returns the cluster's spelling of site, which has servers in the store's map or is already revoked.
func FindSite(store *cluster.Store, site string) (string, error) {
	var known []string
	for _, server := range repair.GetServers(store.Map()) {
		known = append(known, server.Site)
	}
	if revocations := store.Revocations(); revocations != nil {
		for _, revoked := range revocations.Sites {
			known = append(known, revoked.Site)
		}
	}
	for _, name := range known {
		if cluster.GetSiteKey(name) == cluster.GetSiteKey(site) {
			return name, nil
		}
	}
	return "", fmt.Errorf("site is %q, expected one of: %s", site, strings.Join(store.Map().GetSites(), ", "))
}

// RevokeSite revokes every certificate that was issued to site until now, and sends the list to the other
// sites' servers. It returns those that did not confirm it; the repair agents keep trying them.
func RevokeSite(env repair.Environment, site string, now time.Time, key ed25519.PrivateKey) (unconfirmed []cluster.Server, err error) {
	session := repair.NewSession(env)
	servers := RemoveSite(repair.GetServers(env.Store().Map()), site)
	session.ExchangeMaps(servers) // The new list must extend the latest one.
	if err := env.Err(); err != nil {
		return nil, err
	}
	revocations, err := env.Store().PublishRevocations(nil, []cluster.SiteRevocation{{Site: site, IssuedBefore: now}}, key)
	if err != nil {
		return nil, err
	}
	for index, reply := range session.ExchangeMaps(servers) {
		if reply == nil || reply.Control.RevocationVersion < revocations.Version {
			unconfirmed = append(unconfirmed, servers[index])
		}
	}
	return unconfirmed, env.Err()
}

// RemoveSite returns servers without those at site.
func RemoveSite(servers []cluster.Server, site string) []cluster.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(server cluster.Server) bool {
		return cluster.GetSiteKey(server.Site) == cluster.GetSiteKey(site)
	})
}

func isSiteRevoked(revocations *cluster.Revocations, site string) bool {
	return revocations != nil && slices.ContainsFunc(revocations.Sites, func(revoked cluster.SiteRevocation) bool {
		return cluster.GetSiteKey(revoked.Site) == cluster.GetSiteKey(site)
	})
}
