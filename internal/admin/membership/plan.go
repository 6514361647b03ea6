// Package membership changes a cluster's servers through a sequence of epochs,
// each of which replaces at most one member of any group.
package membership

import (
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/admin/domainloss"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
)

// Plan describes the epochs that lead from the current map to a target membership.
type Plan struct {
	Epoch uint64 `json:"epoch"`
	// IsResumed means that the current epoch belongs to an unfinished change, which is completed first.
	IsResumed      bool             `json:"resumed"`
	AddressChanges []cluster.Server `json:"address_changes"`
	// DomainChanges has one server of each site whose region or owner changes.
	DomainChanges []cluster.Server `json:"domain_changes,omitempty"`
	Steps         []Step           `json:"steps"`
	// ClientsNeedMap means that so many servers move or leave that a client may reach no correct member of some group.
	ClientsNeedMap bool `json:"clients_need_map"`
	// ReplicaCount is the number of partition replicas in the cluster.
	ReplicaCount int `json:"replica_count"`
	// LacksSpareSource means that during a step, a group with b failed members cannot recover from a restart of the others.
	LacksSpareSource bool `json:"lacks_spare_source"`
	// Domains describes the cluster after the change, with all servers healthy.
	Domains *domainloss.Report `json:"domains,omitempty"`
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
		AddressChanges: findAddressChanges(current, target), DomainChanges: findDomainChanges(current, target),
		ReplicaCount: current.PartitionCount * current.GroupSize,
	}
	isUnmoved, targetByID := make([]bool, len(current.Servers)), indexByID(target)
	for index, server := range current.Servers {
		isUnmoved[index] = server.Address == targetByID[server.ID].Address
	}
	for partition := range uint32(current.PartitionCount) {
		plan.ClientsNeedMap = plan.ClientsNeedMap || current.CountMembers(partition, isUnmoved) <= current.Faults
	}
	for {
		next, err := planStep(current, target, store.Revocations(), failedDepartures{})
		if next == nil {
			plan.Domains = domainloss.ComputeReport(current, nil)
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
	if !current.UsesBallots() {
		return cluster.ErrUpgradeUnfinished
	}
	if current.GroupSize == 1 && !hasTarget(current, target) {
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

// findJoins returns the servers that join groups in clusterMap's epoch.
func findJoins(clusterMap *cluster.Map) (joins []scan.Join) {
	partitionsByID := map[string][]uint32{}
	for partition := range uint32(clusterMap.PartitionCount) {
		joiningIDs, _ := clusterMap.GetChange(partition)
		for _, id := range joiningIDs {
			partitionsByID[id] = append(partitionsByID[id], partition)
		}
	}
	for _, server := range clusterMap.Servers {
		if partitions := partitionsByID[server.ID]; len(partitions) > 0 {
			joins = append(joins, scan.Join{Server: server, Partitions: partitions})
		}
	}
	return joins
}

// findAddressChanges returns the servers of target that current has at another address.
func findAddressChanges(current *cluster.Map, target []cluster.Server) []cluster.Server {
	changes := []cluster.Server{}
	for index, server := range updateAddresses(current.Membership(), target).Servers {
		if server != current.Servers[index] {
			changes = append(changes, server)
		}
	}
	return changes
}

// findDomainChanges returns the first server of target at each site to which current gives other domains.
func findDomainChanges(current *cluster.Map, target []cluster.Server) (changes []cluster.Server) {
	domainsBySite := map[string]cluster.Domains{}
	for _, server := range current.Servers {
		domainsBySite[server.Site] = server.Domains
	}
	for _, server := range target {
		if domains, ok := domainsBySite[server.Site]; ok && domains != server.Domains {
			changes = append(changes, server)
			delete(domainsBySite, server.Site)
		}
	}
	return changes
}

// updateAddresses returns membership with the addresses that target gives its servers.
func updateAddresses(membership cluster.Membership, target []cluster.Server) cluster.Membership {
	membership.Servers = slices.Clone(membership.Servers)
	targetByID := indexByID(target)
	for index, server := range membership.Servers {
		if replacement, ok := targetByID[server.ID]; ok {
			membership.Servers[index].Address = replacement.Address
		}
	}
	return membership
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
