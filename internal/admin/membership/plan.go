// Package membership changes a cluster's servers through a sequence of epochs,
// each of which replaces at most one member of any group.
package membership

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair"
	"pickett.example/maskstore/internal/repair/remote"
)

// Plan describes the epochs that lead from the current map to a target membership.
type Plan struct {
	Epoch uint64 `json:"epoch"`
	// IsResumed means that the current epoch belongs to an unfinished change, which is completed first.
	IsResumed      bool             `json:"resumed"`
	AddressChanges []cluster.Server `json:"address_changes"`
	Steps          []Step           `json:"steps"`
	// ClientsNeedMap means that so many servers move or leave that a client may reach no correct member of some group.
	ClientsNeedMap bool `json:"clients_need_map"`
	// ReplicaCount is the number of partition replicas in the cluster.
	ReplicaCount int `json:"replica_count"`
	// LacksSpareSource means that during a step, a group with b failed members cannot recover from a restart of the others.
	LacksSpareSource bool `json:"lacks_spare_source"`
}

// Step is one epoch that changes groups.
type Step struct {
	Added   []cluster.Server `json:"added"`
	Removed []cluster.Server `json:"removed"`
	// MovedReplicaCount partitions each get one new member, spread over ReceiverCount servers.
	MovedReplicaCount int `json:"moved_replica_count"`
	ReceiverCount     int `json:"receiver_count"`
}

// IsEmpty reports whether the cluster already has the target membership.
func (p Plan) IsEmpty() bool { return !p.IsResumed && len(p.AddressChanges) == 0 && len(p.Steps) == 0 }

// MakePlan returns the steps that Apply takes from the store's map to target.
func MakePlan(store *cluster.Store, target []cluster.Server) (Plan, error) {
	current := store.Map()
	if err := validateTarget(current, target); err != nil {
		return Plan{}, err
	}
	plan := Plan{
		Epoch: current.Epoch, IsResumed: len(current.PreviousServers) > 0, Steps: []Step{},
		AddressChanges: findAddressChanges(current, target), ReplicaCount: current.PartitionCount * current.GroupSize,
	}
	isUnmoved, targetByID := make([]bool, len(current.Servers)), indexByID(target)
	for index, server := range current.Servers {
		isUnmoved[index] = server == targetByID[server.ID]
	}
	for partition := range uint32(current.PartitionCount) {
		plan.ClientsNeedMap = plan.ClientsNeedMap || current.CountMembers(partition, isUnmoved) <= current.Faults
	}
	for {
		next, err := planStep(current, target, store.Revocations())
		if next == nil {
			return plan, err
		}
		step := Step{Added: subtractServers(next.Servers, current.Servers), Removed: subtractServers(current.Servers, next.Servers)}
		for _, join := range findJoins(next) {
			step.MovedReplicaCount += len(join.Partitions)
			step.ReceiverCount++
		}
		plan.LacksSpareSource = countSpareSources(current.Thresholds()) < 0
		plan.Steps, current = append(plan.Steps, step), next
	}
}

func validateTarget(current *cluster.Map, target []cluster.Server) error {
	if !current.IsActivated() {
		return cluster.ErrNotActivated
	}
	if err := cluster.ValidateServers(target, current.GroupSize); err != nil {
		return err
	}
	if current.GroupSize == 1 && len(findChangedSites(current, target, nil)) > 0 {
		return errors.New("group size is 1, expected at least 2: a new member would have no source to catch up from")
	}
	siteByID, siteByKey := map[string]string{}, map[string]string{}
	for _, server := range remote.GetServers(current) {
		siteByID[server.ID], siteByKey[pki.GetSiteKey(server.Site)] = server.Site, server.Site
	}
	for _, server := range target {
		if site, ok := siteByKey[pki.GetSiteKey(server.Site)]; ok && site != server.Site {
			return fmt.Errorf("server %s has site %q, expected the cluster's spelling %q", server.ID, server.Site, site)
		}
		if site, ok := siteByID[server.ID]; ok && site != server.Site {
			return fmt.Errorf("server %s has site %q, expected %q: a server that moves to another site needs a new ID", server.ID, server.Site, site)
		}
	}
	return nil
}

// planStep returns a draft of the next map that changes groups, or nil if current has the servers of target.
// It applies as many sites' changes as leave at most one new member in every group. One site's change always does.
func planStep(current *cluster.Map, target []cluster.Server, revocations *revocation.List, unwritable ...cluster.Server) (*cluster.Map, error) {
	previous := updateAddresses(current.Servers, target)
	sites := findChangedSites(current, target, revocations, unwritable...)
	if len(sites) == 0 {
		return nil, nil
	}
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

// draftKey signs the maps that only serve to compute placements. No host accepts its signature.
var draftKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// findChangedSites orders the sites whose servers differ. Servers that may hold no usable data leave first:
// those of a revoked site, and those that join groups in the current epoch. The unwritable ones follow,
// because they block the write-backs that new members need. Additions come before other removals.
func findChangedSites(current *cluster.Map, target []cluster.Server, revocations *revocation.List, unwritable ...cluster.Server) []string {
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
		case isSiteRevoked(revocations, server.Site) || len(repair.GetJoinedPartitions(current, server.ID)) > 0:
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

// findJoins returns the servers that join groups in clusterMap's epoch.
func findJoins(clusterMap *cluster.Map) (joins []repair.Join) {
	for _, server := range clusterMap.Servers {
		if partitions := repair.GetJoinedPartitions(clusterMap, server.ID); len(partitions) > 0 {
			joins = append(joins, repair.Join{Server: server, Partitions: partitions})
		}
	}
	return joins
}

// findAddressChanges returns the servers of target that current has at another address.
func findAddressChanges(current *cluster.Map, target []cluster.Server) []cluster.Server {
	changes := []cluster.Server{}
	for index, server := range updateAddresses(current.Servers, target) {
		if server != current.Servers[index] {
			changes = append(changes, server)
		}
	}
	return changes
}

// updateAddresses returns servers with the addresses that target gives them.
func updateAddresses(servers, target []cluster.Server) []cluster.Server {
	updated, targetByID := slices.Clone(servers), indexByID(target)
	for index, server := range servers {
		if replacement, ok := targetByID[server.ID]; ok {
			updated[index] = replacement
		}
	}
	return updated
}

// subtractServers returns the elements of servers whose ID is not in removed.
func subtractServers(servers, removed []cluster.Server) []cluster.Server {
	removedByID := indexByID(removed)
	return slices.DeleteFunc(append([]cluster.Server{}, servers...), func(server cluster.Server) bool {
		_, isRemoved := removedByID[server.ID]
		return isRemoved
	})
}

func indexByID(servers []cluster.Server) map[string]cluster.Server {
	byID := make(map[string]cluster.Server, len(servers))
	for _, server := range servers {
		byID[server.ID] = server
	}
	return byID
}

func isSiteRevoked(revocations *revocation.List, site string) bool {
	return revocations != nil && slices.ContainsFunc(revocations.Sites, func(revoked revocation.Site) bool {
		return pki.GetSiteKey(revoked.Site) == pki.GetSiteKey(site)
	})
}
