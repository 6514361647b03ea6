package agent

import "pickett.example/maskstore/internal/protocol/wire"

// CountPartitionsBelowQuorum returns the number of partitions in which fewer members than the write quorum accept writes.
// It sends no request while the last polls show enough servers that are active as a whole. It runs in a task.
func (a *Agent) CountPartitionsBelowQuorum() (count int) {
	clusterMap := a.env.Store().Map()
	writeQuorum := clusterMap.Thresholds().WriteQuorum
	canStore, isActive := make([]bool, len(clusterMap.Servers)), make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		if watch := a.getWatch(server.ID); watch.status != nil && watch.mapID == clusterMap.ID() {
			canStore[index] = !watch.status.StorageFailed && !watch.status.DiskFull
			isActive[index] = canStore[index] && watch.status.RecoveringCount == 0 && watch.status.IncompleteCount == 0
		}
	}
	var degraded []uint32 // These have a write quorum only if partly active servers supply it.
	for partition := range uint32(clusterMap.PartitionCount) {
		if clusterMap.CountMembers(partition, isActive) < writeQuorum {
			degraded = append(degraded, partition)
		}
	}
	for index, row := range a.Summarize(clusterMap, degraded) {
		activeCount := 0
		for member, server := range clusterMap.GetGroup(degraded[index]) {
			if canStore[server] && row[member] != nil && row[member].State == wire.StateActive {
				activeCount++
			}
		}
		if activeCount < writeQuorum {
			count++
		}
	}
	return count
}
