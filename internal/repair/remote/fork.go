package remote

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
)

// forkFenceAttemptCount is small, so that the administrator of a suspended cluster soon learns what is missing.
const forkFenceAttemptCount = 2

// FenceForkedMemberships returns nil once none of clusterMap.ForkedMemberships can answer under its own map.
func (c *Caller) FenceForkedMemberships(clusterMap *cluster.Map) error {
	for _, membership := range clusterMap.ListForkedMemberships() {
		membership.Servers = slices.Clone(membership.Servers)
		for index, server := range membership.Servers {
			if currentIndex, isCurrent := clusterMap.FindServer(server.ID); isCurrent {
				membership.Servers[index].Address = clusterMap.Servers[currentIndex].Address // It may have moved.
			}
		}
		forked, unfenced := clusterMap.WithPreviousMembership(membership), make([]uint32, clusterMap.PartitionCount)
		for partition := range unfenced {
			unfenced[partition] = uint32(partition)
		}
		for range forkFenceAttemptCount {
			unfenced = c.FencePreviousEpoch(forked, unfenced)
		}
		if len(unfenced) > 0 {
			return fmt.Errorf("the forked group of partition %d has no write quorum in epoch %d", unfenced[0], clusterMap.Epoch)
		}
	}
	return nil
}
