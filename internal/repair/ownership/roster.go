// Package ownership divides the partitions among repair agents (docs/recovery.md). It does no I/O.
//
// Ownership only saves work. Any agent may repair any partition at any time, so agents need not agree on it.
package ownership

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Roster is one agent's view of the running agents. In the zero Roster, that agent owns every partition.
type Roster struct {
	self  wire.AgentID
	peers []wire.AgentID
}

// NewRoster returns the roster of self and of the agents that at least voteCount of lists name.
// No list names an agent twice.
func NewRoster(self wire.AgentID, lists [][]wire.AgentID, voteCount int) Roster {
	votes := slices.Concat(lists...)
	slices.Sort(votes)
	var peers []wire.AgentID
	for index := voteCount - 1; index < len(votes); index++ {
		if id := votes[index]; id != self && id == votes[index-voteCount+1] {
			peers = append(peers, id)
		}
	}
	return Roster{self: self, peers: slices.Compact(peers)}
}

// CountAgents returns the number of agents, including this one.
func (r Roster) CountAgents() int { return len(r.peers) + 1 }

// IsOwner reports whether this agent ranks first for partition.
func (r Roster) IsOwner(partition uint32) bool { return r.IsAmongFirst(1, partition) }

// IsAmongFirst reports whether this agent is one of the first rankLimit in the rendezvous order of partition.
func (r Roster) IsAmongFirst(rankLimit int, partition uint32) bool {
	if rankLimit > len(r.peers) {
		return true
	}
	ownScore := computeScore(r.self, partition)
	rank := 0
	for _, peer := range r.peers {
		if computeScore(peer, partition) > ownScore {
			rank++
		}
		if rank == rankLimit {
			return false
		}
	}
	return true
}

// SelectPartitions returns those of partitions that this agent owns, and the others for which it is among the first rankLimit.
func (r Roster) SelectPartitions(partitions []uint32, rankLimit int) (owned, takenOver []uint32) {
	for _, partition := range partitions {
		switch {
		case r.IsOwner(partition):
			owned = append(owned, partition)
		case r.IsAmongFirst(rankLimit, partition):
			takenOver = append(takenOver, partition)
		}
	}
	return owned, takenOver
}

// ComputeShare returns this agent's part of a limit that all agents share for a server with the given partitions.
// The parts of agents with equal rosters add up to between 1 and 2, because one without a partition may still take over.
func (r Roster) ComputeShare(partitions []uint32) float64 {
	owned, _ := r.SelectPartitions(partitions, 1)
	return max(float64(len(owned))/float64(max(len(partitions), 1)), 1/float64(r.CountAgents()))
}

// computeScore must not change between releases, or their agents would repeat each other's work during an upgrade.
func computeScore(agent wire.AgentID, partition uint32) uint64 {
	var input [8]byte
	binary.BigEndian.PutUint32(input[:4], uint32(agent))
	binary.BigEndian.PutUint32(input[4:], partition)
	return xxh3.Hash(input[:])
}
