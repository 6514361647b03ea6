package status

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
)

// Tolerance describes the weakest of a set of groups. A member is healthy if it is active and not a suspect.
type Tolerance struct {
	// ToleratedFailureCount is the group's healthy members minus the write quorum.
	// It is negative if the group lacks a write quorum.
	ToleratedFailureCount int `json:"tolerated_failure_count"`
	// BelowQuorumCount is the number of partitions whose groups lack a write quorum of healthy members.
	BelowQuorumCount int `json:"partitions_below_quorum"`
}

// StopCheck says what would happen if Servers stopped. Its Tolerance covers only their groups.
type StopCheck struct {
	Servers []string `json:"servers"`
	// Safe means that each of their groups keeps a write quorum of healthy members, and that
	// a repair agent which keeps running can activate them again.
	Safe   bool   `json:"safe"`
	Reason string `json:"reason,omitempty"` // why it is not safe
	Tolerance
}

// CheckStop sets r.StopCheck for the servers with the given IDs together with all servers of the given sites.
func (r *Report) CheckStop(serverIDs, sites []string) error {
	isStopped := make([]bool, len(r.Servers))
	for _, id := range serverIDs {
		index, ok := r.clusterMap.FindServer(id)
		if !ok {
			return fmt.Errorf("server %q is not in the cluster map", id)
		}
		isStopped[index] = true
	}
	for _, site := range sites {
		isKnown := false
		for index, server := range r.Servers {
			if pki.GetSiteKey(server.Site) == pki.GetSiteKey(site) {
				isStopped[index], isKnown = true, true
			}
		}
		if !isKnown {
			return fmt.Errorf("site %q is not in the cluster map", site)
		}
	}

	check, isHealthy := &StopCheck{}, r.findHealthyServers()
	var stopped []Server
	for index, server := range r.Servers {
		if isStopped[index] {
			stopped = append(stopped, server)
			check.Servers, isHealthy[index] = append(check.Servers, server.ID), false
		}
	}
	check.Tolerance = computeTolerance(r.clusterMap, isHealthy, func(group []uint16) bool {
		return slices.ContainsFunc(group, func(index uint16) bool { return isStopped[index] })
	})
	remainingAgents := slices.DeleteFunc(slices.Clone(r.RepairAgents), func(agent Agent) bool {
		return slices.ContainsFunc(sites, func(site string) bool { return pki.GetSiteKey(site) == pki.GetSiteKey(agent.Site) })
	})
	switch err := r.checkAgents(remainingAgents, stopped); {
	case r.Forked:
		check.Reason = cluster.ErrFork.Error()
	case check.BelowQuorumCount > 0:
		check.Reason = fmt.Sprintf("it would leave %d partitions without a write quorum", check.BelowQuorumCount)
	case err != nil:
		check.Reason = "after it, " + err.Error()
	}
	check.Safe = check.Reason == ""
	r.StopCheck = check
	return nil
}

// CountUnservedPartitions is like BelowQuorumCount, but counts as failed only the servers that refuse whole partitions.
func (r *Report) CountUnservedPartitions() int {
	isServing := make([]bool, len(r.Servers))
	for index, server := range r.Servers {
		isServing[index] = server.servesAllPartitions
	}
	return computeTolerance(r.clusterMap, isServing, func([]uint16) bool { return true }).BelowQuorumCount
}

// mayNeedRecovery reports whether inactive partitions alone cost a group its write quorum. Recovery can lose writes, so it
// is no answer to a full disk, or to a server that does not answer, which may only be of another release.
func (r *Report) mayNeedRecovery() bool {
	isCaughtUp := make([]bool, len(r.Servers))
	for index, server := range r.Servers {
		isCaughtUp[index] = !server.needsCatchUp
	}
	tolerance := computeTolerance(r.clusterMap, isCaughtUp, func([]uint16) bool { return true })
	return tolerance.BelowQuorumCount > 0 && r.countServers(StateUnreachable) == 0 && r.clusterMap.IsActivated() && !r.Forked
}

// findHealthyServers returns a slice that is parallel to r.Servers.
func (r *Report) findHealthyServers() []bool {
	isHealthy := make([]bool, len(r.Servers))
	for index, server := range r.Servers {
		isHealthy[index] = server.State == StateActive
	}
	for _, suspect := range r.Suspects {
		if index, ok := r.clusterMap.FindServer(suspect.ID); ok {
			isHealthy[index] = false
		}
	}
	return isHealthy
}

func computeTolerance(clusterMap *cluster.Map, isHealthy []bool, isIncluded func(group []uint16) bool) Tolerance {
	writeQuorum := clusterMap.Thresholds().WriteQuorum
	tolerance := Tolerance{ToleratedFailureCount: clusterMap.GroupSize - writeQuorum}
	for partition := range uint32(clusterMap.PartitionCount) {
		if !isIncluded(clusterMap.GetGroup(partition)) {
			continue
		}
		spareCount := clusterMap.CountMembers(partition, isHealthy) - writeQuorum
		tolerance.ToleratedFailureCount = min(tolerance.ToleratedFailureCount, spareCount)
		if spareCount < 0 {
			tolerance.BelowQuorumCount++
		}
	}
	return tolerance
}
