package replica

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// An unreadable tail of a segment may hold entries of any partition. Each partition gives them up
// when it is activated, and the log keeps the tail until all have.

// discardedTail voids the entries of its partitions from Start to the end of that segment.
type discardedTail struct {
	Start      storage.Location
	Partitions bitSet
	Exempt     []wire.RecordID `json:",omitempty"` // records of Partitions that were not decided without the tail
}

func (t *discardedTail) contains(partition int, location storage.Location) bool {
	return location.Segment == t.Start.Segment && !location.IsBefore(t.Start) && t.Partitions.contains(partition)
}

// isVoidedByTail requires controlMutex.
func (r *Replica) isVoidedByTail(record wire.RecordID, location storage.Location) bool {
	return slices.ContainsFunc(r.discards.finalTails, func(tail discardedTail) bool {
		return tail.contains(int(r.Map().GetPartition(record)), location) && !slices.Contains(tail.Exempt, record)
	})
}

// awaitsTailOf reports whether an unreadable tail may have entries of record. The caller holds controlMutex.
func (r *Replica) awaitsTailOf(record wire.RecordID) bool {
	return slices.ContainsFunc(r.discards.unreadableTails, func(start storage.Location) bool { return !r.isVoidedByTail(record, start) })
}

// listRecordsAwaitingTails returns the exempt records of the unreadable tails. The caller holds controlMutex.
func (r *Replica) listRecordsAwaitingTails() (records []wire.RecordID) {
	for _, tail := range r.discards.finalTails {
		records = append(records, tail.Exempt...)
	}
	return slices.DeleteFunc(records, func(record wire.RecordID) bool {
		return !r.getPartition(record).lifecycle.IsMember() || !r.awaitsTailOf(record)
	})
}

// isInDiscardedTail requires controlMutex.
func (d *discards) isInDiscardedTail(partition int, location storage.Location) bool {
	return slices.ContainsFunc(d.finalTails, func(tail discardedTail) bool { return tail.contains(partition, location) })
}

// awaitsTail reports whether an unreadable tail may have entries of partition. The caller holds controlMutex.
func (d *discards) awaitsTail(partition int) bool {
	return slices.ContainsFunc(d.unreadableTails, func(start storage.Location) bool { return !d.isInDiscardedTail(partition, start) })
}

// discardTails gives up the unreadable tails for every active partition. The caller holds controlMutex, and then saves the metadata.
func (r *Replica) discardTails() {
	d := &r.discards
	d.finalTails = slices.DeleteFunc(d.finalTails, func(tail discardedTail) bool { return !r.log.HasSegment(tail.Start.Segment) })
	r.deleteFingerprintsOfTails()
	for _, start := range d.unreadableTails {
		index := slices.IndexFunc(d.finalTails, func(tail discardedTail) bool { return tail.Start == start })
		if index < 0 {
			index, d.finalTails = len(d.finalTails), append(d.finalTails, discardedTail{Start: start, Partitions: newBitSet(len(r.partitions))})
		}
		tail := &d.finalTails[index]
		tail.Exempt = slices.DeleteFunc(tail.Exempt, func(record wire.RecordID) bool {
			return r.getPartition(record).getRecordState(record) == wire.StateActive
		})
		for partition := range r.partitions {
			if p := &r.partitions[partition]; p.getState() == wire.StateActive && !tail.Partitions.contains(partition) {
				tail.Partitions.add(partition)
				tail.Exempt = append(tail.Exempt, slices.SortedFunc(maps.Keys(p.undecided), wire.RecordID.Compare)...)
			}
		}
	}
}

// releaseTails lets the log delete the unreadable tails once no partition awaits them. The caller holds controlMutex, and has saved the metadata.
func (r *Replica) releaseTails() {
	awaitsTail := func(partition uint32) bool { return r.discards.awaitsTail(int(partition)) }
	if len(r.discards.unreadableTails) > 0 && !slices.ContainsFunc(*r.members.Load(), awaitsTail) && len(r.listRecordsAwaitingTails()) == 0 {
		r.discards.unreadableTails = nil
		r.log.DiscardUnreadableTails()
	}
}
