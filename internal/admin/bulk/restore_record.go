package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// recordRestorer restores single records of one backup.
type recordRestorer struct {
	*Cluster
	header   backup.Header
	isDryRun bool
	// prepareWrite precedes each write of a record of the backup, and returns the value to write.
	prepareWrite func(ctx context.Context, record envelope.Plaintext, result comparison) ([]byte, error)
}

// comparison is the result of comparing a record of the cluster with the backup's.
type comparison struct {
	Difference
	isOutdated bool // the backup's value takes precedence even without Overwrite
	needsWrite bool // also of an identical value, whose provenance would let an older backup replace it
}

func (r *recordRestorer) isOwnBackup() bool { return r.header.ClusterID == r.clusterID }

// restoreRecord replaces exactly the version that it compared with record. Afterwards no
// conditional write that was interrupted before the call can take effect.
func (r *recordRestorer) restoreRecord(ctx context.Context, record backup.Record, overwrite bool) (Difference, error) {
	mayBePending := true
	for {
		difference, err := r.attemptRestore(ctx, record, overwrite, mayBePending)
		if errors.Is(err, conditional.ErrConflict) {
			mayBePending = false // the slot of every earlier proposal is decided
			continue
		}
		// A write with an unknown outcome can only replace that version, so comparing again is safe.
		isTemporary := errors.Is(err, register.ErrOutcomeUnknown) || errors.Is(err, register.ErrUnavailable)
		if !isTemporary || !clock.Sleep(ctx, retryDelay) {
			return difference, describeRecordError(record.Key, err)
		}
	}
}

func (r *recordRestorer) attemptRestore(ctx context.Context, record backup.Record, overwrite, mayBePending bool) (Difference, error) {
	provenance := r.newProvenance(record)
	current, err := r.records.Read(ctx, record.Key)
	result := r.compareRecords(current, record, provenance, overwrite)
	if errors.Is(err, records.ErrUndecryptable) && (overwrite || r.isDryRun) {
		difference := Difference{Key: record.Key, Reason: "undecryptable", IsReplaced: overwrite}
		result, err = comparison{Difference: difference, needsWrite: overwrite}, nil
	}
	switch {
	case err != nil:
	case result.needsWrite && !r.isDryRun:
		if overwrite && r.isOwnBackup() {
			// The operator's choice is newer than every backup that exists.
			provenance.BackupTime, provenance.BackupPosition = time.Now().UnixMicro(), merge.BackupPosition{}
		}
		if record.Value, err = r.prepareWrite(ctx, record.Plaintext, result); err == nil {
			err = r.replaceVersion(ctx, current.Version, provenance.AttachToSuccessor(record.Plaintext, current.Version))
		}
	case mayBePending && !result.IsReplaced:
		return r.decideProposal(ctx, current, result.Difference, overwrite)
	}
	return result.Difference, err
}

func (r *recordRestorer) newProvenance(record backup.Record) merge.Provenance {
	provenance, backupTime := merge.DecodeProvenance(record.Plaintext), r.header.StartedAt.UnixMicro()
	provenance.BackupTime, provenance.DefaultWriteID = backupTime, cmp.Or(provenance.DefaultWriteID, backupTime)
	provenance.BackupPosition = merge.NewBackupPosition(r.header.ClusterID, r.header.Epoch, record.Slot)
	return provenance
}

// decideProposal writes current again if an interrupted write may have proposed its successor, which no read
// shows. That either excludes the proposed value, or stores it and returns conditional.ErrConflict.
func (r *recordRestorer) decideProposal(ctx context.Context, current records.Record, difference Difference, overwrite bool) (Difference, error) {
	isPromised, err := r.records.IsSlotPromised(ctx, difference.Key, conditional.GetSuccessor(current.Version))
	switch {
	case err != nil || !isPromised:
	case !r.isDryRun:
		current.Key = difference.Key // a tombstone of settle has none
		err = r.replaceVersion(ctx, current.Version, r.newCopy(current, current.Value))
	case difference.Reason == string(OutcomeIdentical):
		difference.Reason, difference.IsReplaced = "pending", overwrite
	}
	return difference, err
}

// newCopy returns a successor of current that has value, and does not count as a client's edit. After a recovery it
// names the source version of current, because the slot of the copy would hide from a later backup that the value is stale.
func (r *recordRestorer) newCopy(current records.Record, value []byte) envelope.Plaintext {
	version := conditional.GetSuccessor(current.Version)
	next := merge.RebindProvenance(current.Plaintext, current.Version, current.IsFirstFormat, value, version)
	if r.followsRecovery() || r.store != nil && r.store.Map().Recovery.IsAwaitingRestore() {
		next.Provenance = merge.AppendSourceVersion(next.Provenance, version, merge.GetSourceVersion(current.Plaintext, current.Version))
	}
	return next
}

// replaceVersion continues a write until the deadline of ctx even if ctx is canceled, so that a signal leaves no proposal.
func (r *recordRestorer) replaceVersion(ctx context.Context, base wire.Version, next envelope.Plaintext) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
	}
	replace := r.records.Replace
	if r.followsRecovery() {
		replace = r.records.ReplaceAfterLostWrites
	}
	_, err := replace(ctx, base, next)
	return err
}

// compareRecords applies the order of precedence: imports, then restored values in the order of their backups, then edits.
func (r *recordRestorer) compareRecords(current records.Record, record backup.Record, restored merge.Provenance, overwrite bool) comparison {
	stored, reason, isOutdated := merge.DecodeProvenance(getPlaintext(current)), string(OutcomeEdited), false
	if stored.IsImported {
		reason = string(OutcomeImported)
	}
	if r.followsRecovery() && stored.BackupTime != 0 && !stored.BackupPosition.HasSameCluster(restored.BackupPosition) {
		reason = "restored" // possibly from another cluster's backup; see CheckRecovery
	}
	switch unverified := merge.DecodeProvenance(current.Plaintext); {
	case current.Version.IsZero():
		reason, isOutdated = ReasonAbsent, true
	case (stored.BackupTime == 0 || stored.CompareBackups(restored) < 0) && r.isStale(current, record):
		reason, isOutdated = "stale", true
	case r.followsRecovery() && isOrderedByBackup(current.Version, stored, restored):
		if stored.CompareBackups(restored) < 0 && !r.hasReplacedRecord(current, stored, record) {
			reason, isOutdated = "restored", true
		}
	case r.mayHaveDiverged():
		reason = ReasonUnknownHistory
	case r.isOwnBackup() && !r.precedesRecord(current.Version, record):
		// The cluster has replaced the backup's value.
	case unverified.MayHideEdit(current.Version):
		if unverified.CompareBackups(restored) < 0 {
			reason, isOutdated = ReasonUnknownHistory, plan.IsStateKey(record.Key) // no client edits those
		}
	case stored.BackupTime != 0:
		if stored.CompareBackups(restored) < 0 {
			reason, isOutdated = "restored", true
		}
	default:
		isOutdated = stored.IsImported && !restored.IsImported
	}
	isReplaced := isOutdated || overwrite
	result := comparison{Difference{record.Key, reason, current.Writer, current.Deleted, isReplaced}, isOutdated, isReplaced}
	if reason != ReasonAbsent && hasSameValue(current, record) {
		result.Reason, result.IsReplaced = string(OutcomeIdentical), false
		result.needsWrite = isOutdated || overwrite && reason == ReasonUnknownHistory
	}
	return result
}

func hasSameValue(current records.Record, record backup.Record) bool {
	return current.Deleted == record.Deleted && bytes.Equal(current.Value, record.Value)
}

// precedesRecord reports whether version is known to be below that of record, which is from this cluster's own backup.
func (r *recordRestorer) precedesRecord(version wire.Version, record backup.Record) bool {
	slot := record.Slot
	if r.header.Epoch == 0 {
		// The format has no sequence, but that of record is at least its provenance's.
		slot.Origin, slot.Sequence = version.GetOrigin(), merge.DecodeProvenance(record.Plaintext).GetSequence()
		return !slot.Less(getSlot(version))
	}
	return getSlot(version).Less(slot)
}
