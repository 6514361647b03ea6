package recovery

import (
	"pickett.example/maskstore/internal/cluster"
)

// This file sets floors without a vote. A command may do that with the lowest term of a map that it signs
// after it has read the servers' boot IDs, because no server can have lost a promise in that term before.

// skipExistingTerms makes the lowest term of next exceed every term that any server has or has lost.
func skipExistingTerms(next *cluster.Map) {
	next.Recovery.TermEpoch = next.Epoch
}

// setFloorsOfNewTerm follows a map that the command has signed with skipExistingTerms, after the survey earlier.
func (s *survey) setFloorsOfNewTerm(partitions []uint32, earlier *survey) {
	if s.clusterMap.Recovery.TermEpoch > earlier.clusterMap.Epoch {
		s.setLowestFloors(partitions, earlier)
	}
}

// setLowestFloors sets the floors of partitions to the map's lowest term, on each member that still has its boot ID
// from earlier, a survey from before that term existed. Agents supply the floors of the other members, and of those that fail.
func (s *survey) setLowestFloors(partitions []uint32, earlier *survey) {
	hasMap, bootIDs := make([]bool, len(s.clusterMap.Servers)), map[string]uint64{}
	for index, server := range s.clusterMap.Servers {
		hasMap[index] = s.hasConfirmedMap(server.ID)
		if hasMap[index] && earlier.hasConfirmedMap(server.ID) {
			bootIDs[server.ID] = earlier.bootIDs[server.ID]
		}
	}
	isSelected := make([]bool, s.clusterMap.PartitionCount)
	for _, partition := range partitions {
		// With fewer members, an agent with the previous map could still set a floor below the promises of the new term.
		isSelected[partition] = s.clusterMap.CountMembers(partition, hasMap) >= s.clusterMap.Thresholds().WriteQuorum
	}
	s.SetFloors(s.clusterMap, bootIDs, s.clusterMap.Recovery.MinTerm(), func(partition uint32) bool { return isSelected[partition] })
}
