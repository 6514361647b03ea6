package repair

import (
	"errors"
	"fmt"
	"strings"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file sets floors without a vote. A command may do that with the lowest term of a map that it signs
// after it has read the servers' boot IDs, because no server can have lost a promise in that term before.

// SetInitialFloors gives every server its first floors, so that writes continue without a pause when the caller
// then activates ballots. A server that it misses, or that restarts meanwhile, gets its floors from an agent.
func SetInitialFloors(env remote.Environment) error {
	s := startSurvey(env, nil)
	// A server that was restored to an earlier map may have lost promises, so the boot IDs must precede this check.
	s.ExchangeMaps(s.allServers)
	if env.Store().Map() != s.clusterMap || s.clusterMap.UsesBallots() {
		return errors.New("another command has signed a cluster map, or has activated ballots already")
	}
	partitions := make([]uint32, s.clusterMap.PartitionCount)
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	if failedIDs := s.setLowestFloors(partitions); len(failedIDs) > 0 {
		return fmt.Errorf("%s did not confirm the first floors", strings.Join(failedIDs, ", "))
	}
	return env.Err()
}

// skipExistingTerms makes the lowest term of next exceed every term that any server has or has lost.
func skipExistingTerms(next *cluster.Map) {
	if next.UsesBallots() {
		next.Recovery.TermEpoch = next.Epoch
	}
}

// setLowestFloors sets the floors of partitions to the map's lowest term, on each member that has kept its boot ID
// since before that term existed. It returns the IDs of those that did not confirm their floors.
func (s *survey) setLowestFloors(partitions []uint32) (failedIDs []string) {
	servers := s.clusterMap.Servers
	floors := make([][]wire.PartitionTerm, len(servers))
	for _, partition := range partitions {
		for _, index := range s.clusterMap.GetGroup(partition) {
			floors[index] = append(floors[index], wire.PartitionTerm{Partition: partition, Term: s.clusterMap.Recovery.MinTerm()})
		}
	}
	s.RunFanOut(remote.FanOut{
		Servers: servers,
		GetRequest: func(index int) *wire.Request {
			if len(floors[index]) == 0 || !s.hasKeptBootID(servers[index].ID) {
				return nil
			}
			request := remote.NewSetFloorRequest(s.bootIDs[servers[index].ID], floors[index])
			request.Map = s.clusterMap.ID()
			return request
		},
		HandleReply: func(index int, reply *wire.Reply) {
			if reply == nil {
				failedIDs = mergeIDs(failedIDs, []string{servers[index].ID})
			}
		},
	})
	return failedIDs
}

// hasKeptBootID reports whether a server has confirmed the survey's map, and has shown only one boot ID during the run.
func (s *survey) hasKeptBootID(serverID string) bool {
	_, takesPart := s.bootIDs[serverID]
	return takesPart && !s.hasRestarted[serverID]
}
