package replica

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// replayLog builds the index. Nearly every version is pending for only a few
// entries, so all partitions share one small map of pending lists until the end.
func (r *Replica) replayLog() error {
	pendingLists := map[wire.RecordID][]pendingVersion{}
	discarded := map[wire.RecordID][]discardedVersion{}
	for _, discard := range r.discards.final {
		discarded[discard.Record] = append(discarded[discard.Record], discard)
	}
	var epochErr error
	fingerprints := map[uint32]uint64{}
	damage, err := r.log.Replay(func(entry storage.Entry) {
		if err := r.checkEntryEpoch(&entry); epochErr == nil {
			epochErr = err
		}
		r.addFingerprint(fingerprints, &entry)
		isVoid := slices.ContainsFunc(discarded[entry.Record], func(discard discardedVersion) bool { return discard.voidsEntry(&entry) })
		if isVoid || r.isVoidedByTail(entry.Record, entry.Location) || r.isDeletedRegister(&entry.Version) {
			if entry.Kind.HasValue() {
				r.log.Release(entry.Location)
			}
			return
		}
		if pending := r.replayEntry(entry, pendingLists[entry.Record]); len(pending) > 0 {
			pendingLists[entry.Record] = pending
		} else {
			delete(pendingLists, entry.Record)
		}
	})
	if err != nil {
		return err
	}
	oldSegmentErr := cmp.Or(epochErr, r.checkFingerprints(fingerprints, damage.UnreadableTails))
	damage.Loss = cmp.Or(damage.Loss, oldSegmentErr)
	for record, pending := range pendingLists {
		r.getPartition(record).setPending(record, pending)
	}
	// The log may have lost its end, and the entries that take that place are not void.
	for index, discard := range r.discards.final {
		if end := r.log.GetEnd(); end.IsBefore(discard.End) {
			r.discards.final[index].End = end
		}
	}
	r.verifyIndex(damage)
	if oldSegmentErr != nil { // Every partition is now incomplete, so its repair checks the replayed values.
		r.setRecoveryBoundary(r.recoveryBoundary.Epoch)
	}
	r.markExemptRecordsUndecided()
	r.opening.AtOpening, r.opening.BeforeRepair = r.getReplayedPositions(damage)
	return nil
}

// getReplayedPositions precedes Log.Start, whose repairs would let an old copy pass a saved position.
// The positions are zero after a loss, which has made every partition incomplete anyway.
func (r *Replica) getReplayedPositions(damage storage.Damage) (atOpening, beforeRepair wire.LogPosition) {
	if damage.Loss != nil {
		return wire.LogPosition{}, wire.LogPosition{}
	}
	atOpening, beforeRepair = wire.LogPosition(r.log.GetPosition()), r.opening.BeforeRepair
	switch {
	case beforeRepair.Length == wire.UnknownLength:
		beforeRepair.Length = r.log.GetSegmentLength(beforeRepair.Segment)
	case beforeRepair == wire.LogPosition{} && r.log.HasDamagedEnd():
		beforeRepair = atOpening
	}
	return atOpening, beforeRepair
}

// replayEntry applies an entry to its record, and returns the record's new pending list. Compaction reorders
// entries, so a commit may precede its value: the committed location is then zero until the value follows.
func (r *Replica) replayEntry(entry storage.Entry, pending []pendingVersion) []pendingVersion {
	partitionIndex := r.Map().GetPartition(entry.Record)
	p, record := &r.partitions[partitionIndex], entry.Record
	committed := p.committed.getVersion(record)
	stored := storedVersion{version: entry.Version}
	if entry.Kind.HasValue() {
		stored.location = entry.Location
	}
	order := entry.Version.Compare(committed.version)
	if order < 0 || entry.Epoch < r.deletedAt[partitionIndex] {
		r.log.Release(stored.location)
		return pending
	}
	if order == 0 {
		p.committed.setVersion(record, r.selectCopy(committed, stored))
		return pending
	}
	index, found := findPending(pending, entry.Version)
	if found {
		stored = r.selectCopy(pending[index].storedVersion, stored)
		pending = slices.Delete(pending, index, index+1)
	}
	switch entry.Kind {
	case storage.KindValue:
		pending = slices.Insert(pending, index, pendingVersion{storedVersion: stored, holding: acceptor.HoldingReplayed})
	case storage.KindRemoval:
		if r.log.Release(stored.location); len(pending) == 0 && committed.version.IsZero() {
			p.committed.removeRecord(record)
			return nil
		}
	default:
		r.log.Release(committed.location)
		for _, lower := range pending[:index] {
			r.log.Release(lower.location)
		}
		committed, pending = stored, pending[index:]
	}
	p.committed.setVersion(record, committed)
	return pending
}

// selectCopy keeps the later of two copies of a version, which may replace a corrupt one.
func (r *Replica) selectCopy(earlier, later storedVersion) storedVersion {
	if later.location.IsZero() {
		return earlier
	}
	r.log.Release(earlier.location)
	return later
}

// verifyIndex builds the summaries and discards the corrupt versions. It reads every value of an
// incomplete partition, because Replay may have restored a version that was discarded before the restart.
func (r *Replica) verifyIndex(damage storage.Damage) {
	if damage.Loss != nil {
		r.options.Logger.Error("stored entries are lost; every partition is incomplete until it is repaired", "error", damage.Loss)
	}
	r.discards.unreadableTails = damage.UnreadableTails
	for _, start := range damage.UnreadableTails {
		r.options.Logger.Error("stored entries are unreadable; every partition is incomplete until they are read or it is repaired",
			"segment", start.Segment, "offset", start.Offset)
	}
	for _, entry := range damage.Values {
		if p := r.getPartition(entry.Record); p.holdsValue(entry.Record, storedVersion{entry.Version, entry.Location}) {
			p.applyEvent(lifecycle.ReadFailed) // The loop below reads the value again, and tells corruption from a read error.
		}
	}
	var buffer []byte
	for index := range r.partitions {
		p, awaitsTail := &r.partitions[index], r.discards.awaitsTail(index)
		if lacksValue := p.buildSummary(); lacksValue && !awaitsTail || damage.Loss != nil {
			p.markIncomplete()
		}
		if damage.Loss != nil { // The manifest may be an old copy too.
			p.acceptor.LoseTerm()
		}
		if awaitsTail {
			p.applyEvent(lifecycle.ReadFailed)
		}
		if p.getState() != wire.StateIncomplete {
			continue
		}
		if !awaitsTail {
			p.applyEvent(lifecycle.ReadsResumed) // unless one of its values fails again
		}
		for _, stored := range p.listVersions() {
			_, err := r.log.ReadPayload(&buffer, stored.location, stored.version)
			if stored.location.IsZero() && awaitsTail {
				err = storage.ErrUnreadable // The value may be among the unreadable entries.
			}
			if err != nil {
				r.log.Release(r.removeCorruptVersion(stored, err))
			}
		}
	}
}

// buildSummary reports whether a committed version lacks its value.
func (p *partition) buildSummary() (lacksValue bool) {
	for record, committed := range p.committed.all {
		p.addToSummary(record, committed, true)
		lacksValue = lacksValue || !committed.version.IsZero() && committed.location.IsZero()
	}
	for record, versions := range p.pending {
		for _, pending := range versions {
			p.addToSummary(record, pending.storedVersion, false)
		}
	}
	return lacksValue
}
