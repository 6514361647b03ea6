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
	return s.hasConfirmedMap(serverID) && !s.hasRestarted[serverID]
}

// findPartitionsWithoutFloors reports, for each partition, whether fewer members than a write quorum have a floor.
func (s *survey) findPartitionsWithoutFloors() []bool {
	lacksFloors := make([]bool, s.clusterMap.PartitionCount)
	if !s.clusterMap.UsesBallots() {
		return lacksFloors
	}
	servers := s.clusterMap.Servers
	floorCounts := make([]int, s.clusterMap.PartitionCount)
	s.RunFanOut(remote.FanOut{
		Servers: servers,
		GetRequest: func(index int) *wire.Request {
			if !s.hasConfirmedMap(servers[index].ID) {
				return nil
			}
			request := remote.NewReportTermsRequest(s.clusterMap.GetPartitionsOf(servers[index].ID))
			request.Map = s.clusterMap.ID()
			return request
		},
		HandleReply: func(index int, reply *wire.Reply) {
			for position, partition := range s.clusterMap.GetPartitionsOf(servers[index].ID) {
				if reply != nil && reply.Terms.Reports[position].State == wire.TermFloored {
					floorCounts[partition]++
				}
			}
		},
	})
	for partition, count := range floorCounts {
		lacksFloors[partition] = count < s.clusterMap.Thresholds().WriteQuorum
	}
	return lacksFloors
}
