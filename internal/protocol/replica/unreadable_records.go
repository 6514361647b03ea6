package replica

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Unreadable data may hold the last copy of an undecided record, so it outlasts the partition's activation until the record is decided.

// getStateIfReadable returns the state that record would have if all of its data were readable.
func (p *partition) getStateIfReadable(record wire.RecordID) wire.State {
	switch {
	case !p.lifecycle.IsCompleteIfReadable():
		return wire.StateIncomplete
	case p.unreadableRecords[record]:
		return wire.StateRecovering
	}
	return max(wire.StateRecovering, p.undecided[record])
}

// lacksUnreadableVersion reports whether the end of read errors may restore a version of record. The caller holds controlMutex.
func (r *Replica) lacksUnreadableVersion(record wire.RecordID) bool {
	return r.awaitsTailOf(record) || slices.ContainsFunc(r.discards.provisional, func(discard provisionalDiscard) bool {
		return discard.Record == record && !discard.unreadable.IsZero() && !r.isReplaced(&discard)
	})
}

// classifyUndecided returns the state of an undecided record, and updates unreadableRecords. The caller holds controlMutex.
func (r *Replica) classifyUndecided(record wire.RecordID) wire.State {
	p := r.getPartition(record)
	state := p.getStateIfReadable(record)
	delete(p.unreadableRecords, record)
	if state == wire.StateIncomplete || !r.lacksUnreadableVersion(record) {
		return state
	}
	if p.unreadableRecords == nil {
		p.unreadableRecords = map[wire.RecordID]bool{}
	}
	p.unreadableRecords[record] = true
	return wire.StateIncomplete
}

// markExemptRecordsUndecided follows the replay, which lacks their entries in the unreadable tails.
func (r *Replica) markExemptRecordsUndecided() {
	for _, record := range r.listRecordsAwaitingTails() {
		if p := r.getPartition(record); p.getStateIfReadable(record) != wire.StateIncomplete {
			p.setUndecided(record, r.classifyUndecided(record))
		}
	}
}

func (p *partition) setUndecided(record wire.RecordID, state wire.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.undecided == nil {
		p.undecided = map[wire.RecordID]wire.State{}
	}
	p.undecided[record] = state
}

// hasReadErrors is wire.ControlReply.HasReadErrors. The caller holds controlMutex.
func (r *Replica) hasReadErrors(partition uint32) bool {
	isInPartition := func(record wire.RecordID) bool { return r.Map().GetPartition(record) == partition }
	if r.discards.awaitsTail(int(partition)) || slices.ContainsFunc(r.listRecordsAwaitingTails(), isInPartition) {
		return true
	}
	return slices.ContainsFunc(r.discards.provisional, func(discard provisionalDiscard) bool {
		return isInPartition(discard.Record) && !discard.unreadable.IsZero() && !r.isReplaced(&discard)
	})
}

// hasUnreadableData is wire.DiskPosition.HasUnreadableData for one partition. The caller holds controlMutex.
func (r *Replica) hasUnreadableData(partition uint32) bool {
	p := &r.partitions[partition]
	return p.lifecycle.Phase == lifecycle.Unreadable || len(p.unreadableRecords) > 0
}
