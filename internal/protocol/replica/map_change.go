package replica

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
)

// mapChange is what the step from one map to a newer one means for one server.
type mapChange struct {
	current, next *cluster.Map
	members       []uint32 // the server's partitions in next
	// uninterrupted omits those of which the server may not have been a member in an epoch that it never saw.
	uninterrupted []uint32

	skipsEpoch        bool
	followsRecovery   bool
	hasMissedRecovery bool
	// omitsSuspension means that the signer did not know of the current one: a recovery
	// from an old copy of the administrator's directory may have lower epochs than a map from before it.
	omitsSuspension bool
}

func newMapChange(serverID string, current, next *cluster.Map) *mapChange {
	return &mapChange{
		current: current, next: next,
		members:           next.GetPartitionsOf(serverID),
		uninterrupted:     next.GetUninterruptedPartitions(serverID, current.Epoch),
		skipsEpoch:        !next.IsDerivedFrom(current),
		followsRecovery:   current.Epoch < next.Recovery.RecoveredEpoch,
		hasMissedRecovery: current.Epoch < next.Recovery.MinEpochs[serverID],
		omitsSuspension:   current.Recovery.IsAwaitingRestore() && !next.Recovery.IncludesRecoveries(&current.Recovery),
	}
}

// endsMembershipChange reports whether former members delete their copies.
func (c *mapChange) endsMembershipChange() bool { return len(c.next.PreviousServers) == 0 }

// applyMapChange returns the records that the server must release once the map is durable. The caller holds every lock.
func (r *Replica) applyMapChange(change *mapChange) (deleted []*partition) {
	isReturned := change.hasMissedRecovery && r.hasCompleteRecords()
	entersRecovery := change.omitsSuspension
	for index := range uint32(len(r.partitions)) {
		p := &r.partitions[index]
		p.applyRecoveryOfMap(change, index, isReturned)
		if p.applyMembershipOfMap(change, index) {
			entersRecovery = true
		}
		if !p.lifecycle.IsMember() && change.endsMembershipChange() && p.hasRecords() {
			r.deletedAt[index] = change.next.Epoch
			deleted = append(deleted, p.detachRecords())
		}
	}
	if entersRecovery {
		r.bootID.Store(r.options.Random())
	}
	return deleted
}

// applyRecoveryOfMap has isReturned set if the data directory is complete and has missed the map's recovery.
func (p *partition) applyRecoveryOfMap(change *mapChange, index uint32, isReturned bool) {
	needsAnotherRecovery := change.hasMissedRecovery || change.omitsSuspension
	if needsAnotherRecovery || change.endsMembershipChange() || containsPartition(change.members, index) {
		p.applyEvent(lifecycle.ConfirmationExpired)
	}
	if isReturned {
		p.applyEvent(lifecycle.RecoveryMissed)
	}
	if change.followsRecovery {
		p.applyEvent(lifecycle.RecoveryInstalled)
		p.unreadableRecords = nil
	}
	if change.omitsSuspension && change.current.Recovery.IsPartitionSuspended(index) {
		p.markIncomplete()
	}
}

// applyMembershipOfMap reports whether the partition needs a catch-up that begins after this call.
func (p *partition) applyMembershipOfMap(change *mapChange, index uint32) (entersRecovery bool) {
	if p.lifecycle.IsMember() && !change.hasMissedRecovery && containsPartition(change.uninterrupted, index) {
		if change.skipsEpoch {
			p.applyEvent(lifecycle.EpochSkipped)
		}
		return change.skipsEpoch
	}
	event := lifecycle.Left
	if containsPartition(change.members, index) {
		event = lifecycle.Joined
	}
	p.applyEvent(event)
	p.acceptor.LoseTerm()
	p.undecided, p.unreadableRecords = nil, nil
	return event == lifecycle.Joined
}

func containsPartition(ascending []uint32, index uint32) bool {
	_, isFound := slices.BinarySearch(ascending, index)
	return isFound
}
