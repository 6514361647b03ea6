package repair

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file sets floors without a vote. A command may do that with the lowest term of a map that it signs
// after it has read the servers' boot IDs, because no server can have lost a promise in that term before.

// SetInitialFloors gives every server its first floors, so that writes continue without a pause when the caller
// then activates ballots. A server that it misses, or that restarts meanwhile, gets its floors from an agent.
func SetInitialFloors(env remote.Environment) {
	s := startSurvey(env, nil)
	// A server that was restored to an earlier map may have lost promises, so the boot IDs must precede this check.
	s.ExchangeMaps(s.allServers)
	if env.Store().Map() != s.clusterMap || s.clusterMap.UsesBallots() {
		return
	}
	partitions := make([]uint32, s.clusterMap.PartitionCount)
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	s.setLowestFloors(partitions, s)
}

// skipExistingTerms makes the lowest term of next exceed every term that any server has or has lost.
func skipExistingTerms(next *cluster.Map) {
	if next.UsesBallots() {
		next.Recovery.TermEpoch = next.Epoch
	}
}

// setFloorsOfNewTerm follows a map that the command has signed with skipExistingTerms, after the survey earlier.
func (s *survey) setFloorsOfNewTerm(partitions []uint32, earlier *survey) {
	if earlier.clusterMap.UsesBallots() && s.clusterMap.Recovery.TermEpoch > earlier.clusterMap.Epoch {
		s.setLowestFloors(partitions, earlier)
	}
}

// setLowestFloors sets the floors of partitions to the map's lowest term, on each member that still has its boot ID
// from earlier, a survey from before that term existed. Agents supply the floors of the other members, and of those that fail.
func (s *survey) setLowestFloors(partitions []uint32, earlier *survey) {
	servers := s.clusterMap.Servers
	floors := make([][]wire.PartitionTerm, len(servers))
	hasMap := make([]bool, len(servers))
	for index, server := range servers {
		hasMap[index] = s.hasConfirmedMap(server.ID)
	}
	for _, partition := range partitions {
		if s.clusterMap.CountMembers(partition, hasMap) < s.clusterMap.Thresholds().WriteQuorum {
			continue // An agent with the previous map could still set a floor below the promises of the new term.
		}
		for _, index := range s.clusterMap.GetGroup(partition) {
			floors[index] = append(floors[index], wire.PartitionTerm{Partition: partition, Term: s.clusterMap.Recovery.MinTerm()})
		}
	}
	s.RunFanOut(remote.FanOut{
		Servers: servers,
		GetRequest: func(index int) *wire.Request {
			bootID, hasBootID := earlier.bootIDs[servers[index].ID]
			if len(floors[index]) == 0 || !hasMap[index] || !hasBootID {
				return nil
			}
			request := remote.NewSetFloorRequest(bootID, floors[index])
			request.Map = s.clusterMap.ID()
			return request
		},
		HandleReply: func(int, *wire.Reply) {},
	})
}
