package replica

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file discards versions whose values are corrupt or unreadable.
//
// A discard is provisional while its partition is incomplete: a restart replays the version and verifies
// it again, and an unreadable value stays in the log. The partition's activation makes the discard final,
// except of an undecided record's unreadable version.

// readRetryInterval separates the attempts to read an unreadable value.
const readRetryInterval = time.Second

// discardedVersion voids the log entries of Version that precede End. If the version was committed it
// also voids those of lower versions, which only its commit entry had voided.
type discardedVersion struct {
	Record       wire.RecordID
	Version      wire.Version
	WasCommitted bool
	End          storage.Location
}

func (d *discardedVersion) voidsEntry(entry *storage.Entry) bool {
	return entry.Location.IsBefore(d.End) && (entry.Version == d.Version || d.WasCommitted && entry.Version.Less(d.Version))
}

type provisionalDiscard struct {
	discardedVersion
	unreadable storage.Location // the value, which is not released yet, or zero
}

// discards are guarded by Replica.controlMutex.
type discards struct {
	final           []discardedVersion // see metadata.Discarded
	provisional     []provisionalDiscard
	finalTails      []discardedTail    // see metadata.DiscardedTails
	unreadableTails []storage.Location // see storage.Damage
	nextRetryIndex  int
}

// markIncomplete records a loss that only a catch-up or a recovery repairs.
func (p *partition) markIncomplete() {
	p.applyEvent(lifecycle.DataLost)
	p.unreadableRecords = nil
}

// discardCorruptValue removes a version whose value is corrupt or unreadable, so that a repair
// agent's Store replaces it, and marks its partition incomplete. It reports false, and
// does nothing, if the index no longer refers to that value or storage has failed.
func (r *Replica) discardCorruptValue(corrupt recordVersion, cause error) bool {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	p := r.getPartition(corrupt.record)
	p.mutex.Lock()
	if r.Err() != nil || !p.holdsValue(corrupt.record, corrupt.storedVersion) {
		p.mutex.Unlock()
		return false
	}
	previousPhase := p.lifecycle.Phase
	r.bootID.Store(r.options.Random())
	unused := r.removeCorruptVersion(corrupt, cause)
	p.mutex.Unlock()
	// Compaction may erase the evidence once it is released, so the mark must be durable first.
	isMarkDurable := p.lifecycle.Phase == previousPhase
	if isMarkDurable || r.saveMetadata(r.Map(), r.Revocations()) == nil {
		r.log.Release(unused)
	}
	return true
}

// removeCorruptVersion returns the location that the caller must release, which is zero after a read error.
func (r *Replica) removeCorruptVersion(corrupt recordVersion, cause error) (unused storage.Location) {
	p := r.getPartition(corrupt.record)
	discard := r.newDiscard(p, corrupt)
	if errors.Is(cause, storage.ErrUnreadable) {
		p.applyEvent(lifecycle.ReadFailed)
		discard.unreadable = corrupt.location
	} else {
		p.markIncomplete()
		unused = corrupt.location
	}
	r.discards.provisional = append(r.discards.provisional, discard)
	p.removeVersion(corrupt.record, corrupt.storedVersion)
	p.acceptor.DropFloor()
	r.options.Logger.Error("discarded a corrupt value; its partition is incomplete until it is repaired",
		"partition", r.Map().GetPartition(corrupt.record), "error", cause)
	return unused
}

// newDiscard describes a version that p holds. The caller holds the lock of its partition, which orders End with the record's entries.
func (r *Replica) newDiscard(p *partition, stored recordVersion) provisionalDiscard {
	_, isCommitted, _ := p.findVersion(stored.record, stored.version)
	return provisionalDiscard{discardedVersion: discardedVersion{stored.record, stored.version, isCommitted, r.log.GetEnd()}}
}

// isReplaced reports whether the index has the version of discard again, or a higher committed one.
func (r *Replica) isReplaced(discard *provisionalDiscard) bool {
	p := r.getPartition(discard.Record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _, isHeld := p.findVersion(discard.Record, discard.Version)
	return isHeld && !discard.WasCommitted || !p.committed.getVersion(discard.Record).version.Less(discard.Version)
}

// isUnreadable reports whether a restart may find the version of entry again. The caller holds controlMutex.
func (r *Replica) isUnreadable(entry *storage.Entry) bool {
	return r.awaitsTailOf(entry.Record) || slices.ContainsFunc(r.discards.provisional, func(discard provisionalDiscard) bool {
		return !discard.unreadable.IsZero() && discard.Record == entry.Record && discard.Version == entry.Version
	})
}

// retryUnreadableValue reads the next unreadable value. If the index lacks it and it is
// intact, the storage fails, so that the reopening restores everything that is readable.
func (r *Replica) retryUnreadableValue() (found bool) {
	discard, found := r.selectUnreadableValue()
	if !found {
		return false
	}
	_, err := r.log.ReadPayload(&r.maintenance.valueBuffer, discard.unreadable, discard.Version)
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	index := slices.Index(r.discards.provisional, discard)
	switch {
	case index < 0:
	case r.isReplaced(&discard):
		r.completeRepairedPartitions()
	case errors.Is(err, storage.ErrUnreadable):
	case err == nil:
		_ = r.recordFailure(storage.ErrReadableAgain)
	default:
		p := r.getPartition(discard.Record)
		p.mutex.Lock()
		p.markIncomplete()
		p.mutex.Unlock()
		if r.saveMetadata(r.Map(), r.Revocations()) == nil {
			r.discards.provisional[index].unreadable = storage.Location{}
			r.log.Release(discard.unreadable)
		}
	}
	return true
}

// completeRepairedPartitions ends the read errors of each partition that has another copy of every unreadable version.
// The caller holds controlMutex.
func (r *Replica) completeRepairedPartitions() {
	hasCompleted := false
	for _, index := range *r.members.Load() {
		if p := &r.partitions[index]; p.lifecycle.Phase == lifecycle.Unreadable && !r.hasReadErrors(index) {
			p.mutex.Lock()
			p.applyEvent(lifecycle.ReadsResumed)
			p.mutex.Unlock()
			hasCompleted = true
		}
	}
	if hasCompleted {
		_ = r.saveActivation() // Maintain returns the failure.
	}
}

func (r *Replica) selectUnreadableValue() (provisionalDiscard, bool) {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	d := &r.discards
	for range d.provisional {
		d.nextRetryIndex = (d.nextRetryIndex + 1) % len(d.provisional)
		if discard := d.provisional[d.nextRetryIndex]; !discard.unreadable.IsZero() {
			return discard, true
		}
	}
	return provisionalDiscard{}, false
}

// saveActivation saves the metadata, and makes the discards of the partitions
// that are no longer incomplete final. The caller holds controlMutex.
func (r *Replica) saveActivation() error {
	d := &r.discards
	d.final = slices.DeleteFunc(d.final, func(discard discardedVersion) bool { return !r.log.HasEntriesBefore(discard.End) })
	r.discardTails()
	var unused []storage.Location
	d.provisional = slices.DeleteFunc(d.provisional, func(discard provisionalDiscard) bool {
		p, mayBeReadable := r.getPartition(discard.Record), !discard.unreadable.IsZero() || r.awaitsTailOf(discard.Record)
		if p.getState() == wire.StateIncomplete || mayBeReadable && p.undecided[discard.Record] == wire.StateIncomplete {
			return false
		}
		if !r.isReplaced(&discard) {
			d.final = append(d.final, discard.discardedVersion)
		}
		unused = append(unused, discard.unreadable)
		return true
	})
	if len(unused) > 0 { // The entries on which isReplaced has relied may still be buffered.
		if err := r.recordFailure(r.log.Sync()); err != nil {
			return err
		}
	}
	if err := r.saveMetadata(r.Map(), r.Revocations()); err != nil {
		return err
	}
	for _, location := range unused {
		r.log.Release(location)
	}
	r.releaseTails()
	return nil
}
