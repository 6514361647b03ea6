package recovery

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
)

// This file finds returned disks on the servers that an unfinished change has removed from a suspended partition's group.
// Such a former member deletes its copies in the closing epoch.

// findUnreadCopies sets s.unreadCopies. It returns the former members that report such a copy, and those that do not answer.
func (s *survey) findUnreadCopies(ignoredIDs []string) (unreadIDs, silentIDs []string) {
	s.unreadCopies = map[uint32][]string{}
	if len(s.former) == 0 {
		return nil, nil
	}
	partitionsByID := map[string][]uint32{}
	for partition := range uint32(s.clusterMap.PartitionCount) {
		for _, server := range s.listGroupServers(partition)[s.clusterMap.GroupSize:] {
			if mayHaveReturnedDisk(s.clusterMap, partition, server.ID) && !slices.Contains(ignoredIDs, server.ID) {
				partitionsByID[server.ID] = append(partitionsByID[server.ID], partition)
			}
		}
	}
	s.RunFanOut(remote.FanOut{
		Servers: s.allServers,
		GetRequest: func(index int) *wire.Request {
			if partitions := partitionsByID[s.allServers[index].ID]; len(partitions) > 0 {
				return scan.NewSummarizeRequest(s.clusterMap, partitions)
			}
			return nil
		},
		HandleReply: func(index int, reply *wire.Reply) {
			id := s.allServers[index].ID
			partitions := partitionsByID[id]
			if reply == nil {
				silentIDs = mergeIDs(silentIDs, []string{id})
			} else if partitions = scan.SelectPartitions(partitions, reply, IsUnreadFormerCopy); len(partitions) > 0 {
				unreadIDs = mergeIDs(unreadIDs, []string{id})
			}
			for _, partition := range partitions {
				s.unreadCopies[partition] = append(s.unreadCopies[partition], id)
			}
		},
	})
	return unreadIDs, silentIDs
}

// IsUnreadFormerCopy reports whether summary, from a server outside the partition's group, shows copies that no recovery has read.
func IsUnreadFormerCopy(summary *wire.Summary) bool { return summary.UndecidedCount > 0 }

func (s *survey) hasUnreadCopies(partition uint32) bool { return len(s.unreadCopies[partition]) > 0 }

// addConfirmations adds the partition to the ConfirmCopies that tells a former member that this run has read its copies.
func (p *partitionRecovery) addConfirmations() {
	for index := p.GroupSize; index < len(p.servers); index++ {
		id := p.servers[index].ID
		if mayHaveReturnedDisk(p.clusterMap, p.partition, id) && p.hasConfirmedMap(id) && p.isParticipant(index) {
			p.recovery.confirmations[id] = append(p.recovery.confirmations[id], p.partition)
		}
	}
}

// newConfirmationRequest returns nil if r.allServers[index] needs none.
func (r *recovery) newConfirmationRequest(index int, bootID uint64) *wire.Request {
	partitions := r.confirmations[r.allServers[index].ID]
	if len(partitions) == 0 {
		return nil
	}
	return wire.NewCommandRequest(r.clusterMap.ID(), &wire.ConfirmCopies{BootID: bootID, Partitions: partitions})
}
