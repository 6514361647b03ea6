package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/util/clock"
)

// recordRestorer restores single records of one backup.
type recordRestorer struct {
	*Cluster
	header   archive.Header
	isDryRun bool
	guard    bulk.LedgerGuard
	// hasSelection means that the operator has named the records.
	hasSelection  bool
	savedErasures bulk.Erasures // the backup's own list
}

// comparison is the result of comparing a record of the cluster with the backup's.
type comparison struct {
	Difference
	isOutdated bool // the backup's value takes precedence even without Overwrite
	needsWrite bool // also of an identical value, whose provenance would let an older backup replace it
	// isOlderCopy means that the record has an earlier state of the backup's, which no import has written since.
	isOlderCopy bool
}

func (r *recordRestorer) isOwnBackup() bool { return r.header.ClusterID == r.ClusterID }

// restoreRecord replaces exactly the version that it compared with record. Afterwards no
// conditional write that was interrupted before the call can take effect.
func (r *recordRestorer) restoreRecord(ctx context.Context, record bulk.Record, overwrite bool) (Difference, error) {
	mayBePending := true
	var unconfirmed Difference
	for {
		difference, err := r.attemptRestore(ctx, record, overwrite, mayBePending)
		if errors.Is(err, register.ErrOutcomeUnknown) && difference.IsReplaced {
			unconfirmed = difference
		}
		if errors.Is(err, records.ErrConflict) || errors.Is(err, register.ErrErased) {
			mayBePending = false // the slot of every earlier proposal is decided
			continue
		}
		// A write with an unknown outcome can only replace that version, so comparing again is safe.
		isTemporary := errors.Is(err, register.ErrOutcomeUnknown) || errors.Is(err, register.ErrUnavailable)
		if !isTemporary || !clock.Sleep(ctx, bulk.RetryDelay) {
			return confirmReplacement(unconfirmed, difference), bulk.DescribeRecordError(record.Key, err)
		}
	}
}

// confirmReplacement returns unconfirmed, the Difference of a write with an unknown outcome, if the next
// comparison has found its value. Otherwise, or if there was no such write, it returns found.
func confirmReplacement(unconfirmed, found Difference) Difference {
	if unconfirmed.IsReplaced && found.getOutcome() == bulk.OutcomeIdentical {
		return unconfirmed
	}
	return found
}

func (r *recordRestorer) attemptRestore(ctx context.Context, record bulk.Record, overwrite, mayBePending bool) (Difference, error) {
	current, err := r.Records.Read(ctx, record.Key)
	if current.IsErased() {
		return Difference{Key: record.Key, Reason: string(bulk.OutcomeErased)}, err
	}
	isFiltered := false
	if !hasSameValue(current, record) { // See LedgerGuard.ListErasedLeftovers for the other case.
		record.Plaintext, isFiltered = r.guard.RemoveErasedEntries(record.Plaintext)
	}
	restored := r.newProvenance(record)
	result := r.compareRecords(current, record, restored, overwrite)
	if errors.Is(err, records.ErrUndecryptable) && (overwrite || r.isDryRun) {
		difference := Difference{Key: record.Key, Reason: "undecryptable", IsReplaced: overwrite}
		result, err = comparison{Difference: difference, needsWrite: overwrite}, nil
	}
	if err == nil && hasSameValue(current, record) && r.guard.PrecedesReturn(record.Key) { // The recovery may have lost a later version.
		return r.skipRecord(ctx, current, record, true)
	}
	dropsMarks := result.isOlderCopy && current.IsIncomplete() // also if the values are equal
	if err == nil && (result.IsReplaced || dropsMarks) {
		var isReassigned bool
		if isReassigned, err = r.guard.IsReassigned(ctx, record.Key, result.isOutdated); isReassigned {
			return r.skipRecord(ctx, current, record, result.isOutdated)
		}
		addsPatient := chart.IsPatientKey(record.Key) && chart.HasEntries(record.Value) && !chart.HasEntries(current.Value)
		if err == nil && addsPatient && !r.isDryRun {
			result.unprovenKeys, err = r.markUnprovenLists(ctx, record.Key)
		}
	}
	awaitsReview := result.needsWrite || provenance.Decode(current.Plaintext).IsIncomplete(provenance.RestoreOwner)
	result.isFiltered = isFiltered && awaitsReview && !r.isDryRun
	switch {
	case err != nil:
	case result.needsWrite && !r.isDryRun:
		r.applyOverwrite(&restored, overwrite)
		// Only import may remove a source's mark.
		stored := provenance.Decode(current.Plaintext)
		if result.IsReplaced {
			stored.SetIncomplete(provenance.RestoreOwner, false)
		}
		restored.AddListTypes(stored.ListTypes)
		hasOwnMarks := !result.isOlderCopy && restored.AddIncompleteMarks(stored)
		if hasOwnMarks && !r.isOwnBackup() { // That cluster's later backups lack the mark, so the list must not count as their copy.
			restored.BackupTime = 0
			restored.BackupPosition = provenance.BackupPosition{}
		}
		write := bulk.RestoredWrite{Record: record.Plaintext, IsReplaced: result.IsReplaced, IsOutdated: result.isOutdated}
		if record.Value, err = r.guard.PrepareWrite(ctx, write); err == nil {
			err = r.writeRecord(ctx, current.Version, record, restored)
		}
	case r.isDryRun && overwrite && result.getOutcome() == bulk.OutcomeIdentical:
		if r.hasInterruptedWrite(ctx, record.Key, current.Version) {
			result.Reason = reasonPending
			result.IsReplaced = true
		}
	case result.IsReplaced || r.isDryRun:
	case mayBePending:
		err = r.fenceVersion(ctx, record, current.Version)
	case len(record.Requests) > 0:
		_, err = r.Records.FenceSkippedRecord(ctx, record.Key, record.Requests)
	}
	return result.Difference, err
}

// writeRecord replaces base with record, and gives it the provenance restored.
func (r *recordRestorer) writeRecord(ctx context.Context, base wire.Version, record bulk.Record, restored provenance.Provenance) error {
	if base.IsZero() && erasure.NeedsPlaceholder(record.Plaintext) {
		oldest := provenance.Provenance{Origin: provenance.Origin{BackupTime: bulk.PlaceholderBackupTime}}
		tombstone := envelope.Plaintext{Key: record.Key, Writer: cmp.Or(r.Identity.ID, record.Writer), Deleted: true}
		var err error
		if base, err = r.Records.Replace(ctx, base, oldest.AttachToSuccessor(tombstone, base)); err != nil {
			return err
		}
	}
	next := restored.AttachToSuccessor(record.Plaintext, base)
	return r.replaceVersion(ctx, base, records.RestoredValue{Plaintext: next, Requests: record.Requests})
}

// fenceVersion decides every interrupted write of the record, which no read may show.
// It returns records.ErrConflict if one of them, or any other write, has replaced compared.
func (r *recordRestorer) fenceVersion(ctx context.Context, record bulk.Record, compared wire.Version) error {
	fenced, err := r.Records.FenceSkippedRecord(ctx, record.Key, record.Requests)
	if err == nil && fenced != compared {
		return records.ErrConflict
	}
	return err
}

// applyOverwrite makes the operator's choice of a value of this cluster newer than every backup that exists.
// A whole restore during a recovery is no such choice, because the suspension goes on to require the latest backup.
func (r *recordRestorer) applyOverwrite(restored *provenance.Provenance, overwrite bool) {
	refillsCluster := !r.hasSelection && r.awaitsRestore()
	if overwrite && r.isOwnBackup() && !refillsCluster {
		restored.BackupTime = time.Now().UnixMicro()
		restored.BackupPosition = provenance.BackupPosition{}
	}
}

func (r *recordRestorer) newProvenance(record bulk.Record) provenance.Provenance {
	restored, backupTime := provenance.Decode(record.Plaintext), r.header.StartedAt.UnixMicro()
	restored.BackupTime, restored.DefaultWriteID = backupTime, cmp.Or(restored.DefaultWriteID, backupTime)
	restored.BackupPosition = provenance.NewBackupPosition(r.header.ClusterID, r.header.Epoch, record.Slot)
	return restored
}

// newCopy returns a successor of current that has value, and does not count as a client's edit. After a recovery it
// names the source version of current, because the slot of the copy would hide from a later backup that the value is stale.
func (r *recordRestorer) newCopy(current records.Record, value []byte) envelope.Plaintext {
	return r.newMarkedCopy(current, value, provenance.Provenance{})
}

// newMarkedCopy is newCopy, and adds the incomplete marks of marks.
func (r *recordRestorer) newMarkedCopy(current records.Record, value []byte, marks provenance.Provenance) envelope.Plaintext {
	version := current.Version.NextSlot()
	next := provenance.Rebind(current.Plaintext, current.Version, current.IsFirstFormat, value, version)
	next = provenance.InheritMarks(next, marks)
	if r.followsRecovery() || r.awaitsRestore() {
		next.Provenance = provenance.AppendSourceVersion(next.Provenance, version, provenance.GetSourceVersion(current.Plaintext, current.Version))
	}
	return next
}

// replaceVersion continues a write until the deadline of ctx even if ctx is canceled, so that a signal leaves no proposal.
func (r *recordRestorer) replaceVersion(ctx context.Context, base wire.Version, restored records.RestoredValue) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
	}
	restored.FollowsLostWrites = r.followsRecovery()
	_, err := r.Records.RestoreValue(ctx, base, restored)
	return err
}

// compareRecords applies the order of precedence: imports, then restored values in the order of their backups, then edits.
func (r *recordRestorer) compareRecords(current records.Record, record bulk.Record, restored provenance.Provenance, overwrite bool) comparison {
	stored, reason, isOutdated := provenance.Decode(bulk.GetPlaintext(current)), string(bulk.OutcomeEdited), false
	if stored.IsImported {
		reason = string(bulk.OutcomeImported)
	}
	if r.followsRecovery() && stored.BackupTime != 0 && !stored.BackupPosition.HasSameCluster(restored.BackupPosition) {
		reason = "restored" // possibly from another cluster's backup; see CheckRecovery
	}
	switch unverified := provenance.Decode(current.Plaintext); {
	case current.Version.IsZero():
		reason, isOutdated = ReasonAbsent, true
	case (stored.BackupTime == 0 || stored.CompareBackups(restored) < 0) && r.isStale(current, record):
		reason, isOutdated = "stale", true
	case r.mayBeRevert(current, record, stored, restored), r.mayBeStaleCopy(current, record, stored, restored):
		reason = ReasonUnknownHistory
	case r.followsRecovery() && isOrderedByBackup(current.Version, stored, restored):
		if stored.CompareBackups(restored) < 0 && !r.hasReplacedRecord(current, stored, record) {
			reason, isOutdated = "restored", true
		}
	case r.mayHaveDiverged(), r.mayBeFailedWrite(current, record):
		reason = ReasonUnknownHistory
	case r.isOwnBackup() && !r.precedesRecord(current.Version, record):
		// The cluster has replaced the backup's value.
	case unverified.MayHideEdit(current.Version):
		if unverified.CompareBackups(restored) < 0 {
			reason, isOutdated = ReasonUnknownHistory, bulk.IsStateKey(record.Key) // no client edits those
		}
	case stored.BackupTime != 0:
		if stored.CompareBackups(restored) < 0 {
			reason, isOutdated = "restored", true
		}
	default:
		isOutdated = stored.IsImported && !restored.IsImported
	}
	isReplaced := isOutdated || overwrite
	isOlderCopy := isOutdated && (reason == "stale" || reason == "restored")
	difference := Difference{Key: record.Key, Reason: reason, Writer: current.Writer, IsDeleted: current.Deleted, IsReplaced: isReplaced}
	result := comparison{difference, isOutdated, isReplaced, isOlderCopy}
	lacksMark := isReplaced && stored.AddIncompleteMarks(restored)
	// An equal value with a later import's mark says that a client has removed what that import added.
	hasOtherImports := overwrite && !stored.HasSameImports(restored)
	if reason != ReasonAbsent && hasSameValue(current, record) && !lacksMark && !hasOtherImports {
		result.Reason, result.IsReplaced = string(bulk.OutcomeIdentical), false
		// The repetition of an erasure could take a choice of settle for a failed write.
		isUnprovenChoice := r.savedErasures.HasKey(record.Key) && current.Exists() && r.isSuspendedSinceBackup(record.Key) &&
			provenance.GetSourceVersion(current.Plaintext, current.Version) != current.Version && stored.BackupTime == 0
		result.needsWrite = isOutdated || isUnprovenChoice || overwrite && reason == ReasonUnknownHistory
	}
	return result
}

func hasSameValue(current records.Record, record bulk.Record) bool {
	return current.Deleted == record.Deleted && bytes.Equal(current.Value, record.Value)
}

// precedesRecord reports whether version is known to be below that of record, which is from this cluster's own backup.
func (r *recordRestorer) precedesRecord(version wire.Version, record bulk.Record) bool {
	slot := record.Slot
	if r.header.Epoch == 0 {
		// The format has no sequence, but that of record is at least its provenance's.
		slot.Origin, slot.Sequence = version.GetOrigin(), provenance.Decode(record.Plaintext).GetSequence()
		return !slot.Less(bulk.GetSlot(version))
	}
	return bulk.GetSlot(version).Less(slot)
}
