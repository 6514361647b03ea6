package repair

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// CountPartitionsBelowQuorum returns the number of partitions with fewer active members than the write quorum.
// It sends no request while the last polls show enough servers that are active as a whole. It runs in a task.
func (a *Agent) CountPartitionsBelowQuorum() (count int) {
	clusterMap := a.env.Store().Map()
	for _, row := range a.summarize(clusterMap, a.findDegradedPartitions(clusterMap)) {
		active := slices.DeleteFunc(row, func(summary *wire.Summary) bool { return summary == nil || summary.State != wire.StateActive })
		if len(active) < clusterMap.Thresholds().WriteQuorum {
			count++
		}
	}
	return count
}

// findDegradedPartitions returns the partitions that lack a write quorum unless partly active servers supply it.
func (a *Agent) findDegradedPartitions(clusterMap *cluster.Map) (partitions []uint32) {
	isActive := make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		if watch := a.getWatch(server.ID); watch.status != nil && watch.mapID == clusterMap.ID() {
			isActive[index] = watch.status.RecoveringCount == 0 && watch.status.IncompleteCount == 0 && !watch.status.StorageFailed
		}
	}
	for partition := range uint32(clusterMap.PartitionCount) {
		if clusterMap.CountMembers(partition, isActive) < clusterMap.Thresholds().WriteQuorum {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}
