package membership

import (
	"cmp"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
)

// This file plans the steps of a cluster whose hosts may run release 0.4.0, which refuses a map with a transition.

// planStepBySite applies as many sites' changes as leave at most one new member in every group. One site's change always does.
func planStepBySite(current *cluster.Map, target []cluster.Server, revocations *revocation.List, unwritable []cluster.Server) (*cluster.Map, error) {
	previous := updateAddresses(current.Membership(), target).Servers
	sites := findChangedSites(current, target, revocations, unwritable)
	var next *cluster.Map
	var lastErr error
	servers := previous
	// A removal that leaves too few sites becomes valid after an addition, so a second round retries it.
	for range 2 {
		sites = slices.DeleteFunc(sites, func(site string) bool {
			isAtSite := func(server cluster.Server) bool { return server.Site == site }
			candidate := slices.DeleteFunc(slices.Clone(servers), isAtSite)
			for _, server := range target {
				if isAtSite(server) {
					// A removed server of another site leaves as soon as its address is reused.
					candidate = append(slices.DeleteFunc(candidate, func(other cluster.Server) bool { return other.Address == server.Address }), server)
				}
			}
			draft, err := cluster.SignMap(current.NewSuccessor(candidate, previous), draftKey)
			if err == nil {
				err = draft.CheckChange()
			}
			if err != nil {
				lastErr = err
				return false
			}
			next, servers = draft, candidate
			return true
		})
	}
	if next == nil {
		return nil, fmt.Errorf("no site's change is valid by itself: %w", lastErr)
	}
	return next, nil
}

// findChangedSites orders the sites whose servers differ. Servers that may hold no usable data leave first.
// The unwritable ones follow. Additions come before other removals.
func findChangedSites(current *cluster.Map, target []cluster.Server, revocations *revocation.List, unwritable []cluster.Server) []string {
	const urgent, unwritableRemoval, addition, removal = 0, 1, 2, 3
	var sites []string
	priorities := map[string]int{}
	addSite := func(site string, priority int) {
		if known, ok := priorities[site]; ok {
			priority = min(priority, known)
		} else {
			sites = append(sites, site)
		}
		priorities[site] = priority
	}
	for _, server := range subtractServers(target, current.Servers) {
		addSite(server.Site, addition)
	}
	for _, server := range subtractServers(current.Servers, target) {
		switch {
		case mayLackUsableData(current, server, revocations):
			addSite(server.Site, urgent)
		case slices.Contains(unwritable, server):
			addSite(server.Site, unwritableRemoval)
		default:
			addSite(server.Site, removal)
		}
	}
	slices.SortStableFunc(sites, func(a, b string) int { return cmp.Compare(priorities[a], priorities[b]) })
	return sites
}
