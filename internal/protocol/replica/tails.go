package replica

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// An unreadable tail of a segment may hold entries of any partition. Each partition gives them up
// when it is activated, and the log keeps the tail until all have.

// discardedTail voids the entries of its partitions from Start to the end of that segment.
type discardedTail struct {
	Start      storage.Location
	Partitions partitionSet
}

// isInDiscardedTail requires controlMutex.
func (d *discards) isInDiscardedTail(partition int, location storage.Location) bool {
	return slices.ContainsFunc(d.finalTails, func(tail discardedTail) bool {
		return location.Segment == tail.Start.Segment && !location.IsBefore(tail.Start) && tail.Partitions.contains(partition)
	})
}

// awaitsTail reports whether an unreadable tail may have entries of partition. The caller holds controlMutex.
func (d *discards) awaitsTail(partition int) bool {
	return slices.ContainsFunc(d.unreadableTails, func(start storage.Location) bool { return !d.isInDiscardedTail(partition, start) })
}

// discardTails gives up the unreadable tails for every active partition. The caller holds controlMutex, and then saves the metadata.
func (r *Replica) discardTails() {
	d := &r.discards
	d.finalTails = slices.DeleteFunc(d.finalTails, func(tail discardedTail) bool { return !r.log.HasSegment(tail.Start.Segment) })
	for _, start := range d.unreadableTails {
		index := slices.IndexFunc(d.finalTails, func(tail discardedTail) bool { return tail.Start == start })
		if index < 0 {
			index, d.finalTails = len(d.finalTails), append(d.finalTails, discardedTail{start, newPartitionSet(len(r.partitions))})
		}
		for partition := range r.partitions {
			if r.partitions[partition].state == wire.StateActive {
				d.finalTails[index].Partitions.add(partition)
			}
		}
	}
}

// releaseTails lets the log delete the unreadable tails once no partition awaits them. The caller holds controlMutex, and has saved the metadata.
func (r *Replica) releaseTails() {
	awaitsTail := func(partition uint32) bool { return r.discards.awaitsTail(int(partition)) }
	if len(r.discards.unreadableTails) > 0 && !slices.ContainsFunc(*r.members.Load(), awaitsTail) {
		r.discards.unreadableTails = nil
		r.log.DiscardUnreadableTails()
	}
}
