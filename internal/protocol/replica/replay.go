package replica

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// replayLog builds the index.
func (r *Replica) replayLog() error {
	builder := r.startIndexBuilder()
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
		builder.addEntry(&entry)
	})
	builder.finish()
	if err != nil {
		return err
	}
	oldSegmentErr := cmp.Or(epochErr, r.checkFingerprints(fingerprints, damage.UnreadableTails))
	damage.Loss = cmp.Or(damage.Loss, oldSegmentErr)
	// The log may have lost its end, and the entries that take that place are not void.
	for index, discard := range r.discards.final {
		if end := r.log.GetEnd(); end.IsBefore(discard.End) {
			r.discards.final[index].End = end
		}
	}
	r.verifyIndex(damage, builder.lacksValue)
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

// verifyIndex discards the corrupt versions. It reads every value of an
// incomplete partition, because Replay may have restored a version that was discarded before the restart.
func (r *Replica) verifyIndex(damage storage.Damage, lacksValue []bool) {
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
		if (lacksValue[index] && !awaitsTail) || damage.Loss != nil {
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
