package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// hasComparableVersions reports whether a lower version than the backup's proves a value of the cluster older.
// That ends once clients write after a recovery, because their versions can be below those that it has lost.
func hasComparableVersions(header archive.Header, clusterMap *cluster.Map) bool {
	return header.ClusterID == clusterMap.ClusterID && header.Epoch >= clusterMap.Recovery.ResumedEpoch
}

// followsRecovery reports whether the cluster may have lost versions since it wrote the backup.
func (r *recordRestorer) followsRecovery() bool {
	return r.isOwnBackup() && r.Store != nil && r.header.Epoch < r.Store.Map().Recovery.RecoveredEpoch
}

// awaitsRestore reports whether the suspension of a recovery has yet to end.
func (r *recordRestorer) awaitsRestore() bool {
	return r.Store != nil && r.Store.Map().Recovery.IsAwaitingRestore()
}

// mayHaveDiverged reports whether clients could write after such a loss. A version then shows no order, whether it is lower or higher.
func (r *recordRestorer) mayHaveDiverged() bool {
	return r.followsRecovery() && !hasComparableVersions(r.header, r.Store.Map())
}

// isOrderedByBackup reports whether stored is a restored value that yields to exactly the newer backups. Without a position it
// may be a later --overwrite by release 0.3.0, which kept the older backup's time, unless version is the record's first.
func isOrderedByBackup(version wire.Version, stored, restored provenance.Provenance) bool {
	isFirstVersion := bulk.GetSlot(version) == bulk.GetSlot(wire.Version{}.NextSlot())
	return stored.BackupTime == bulk.PlaceholderBackupTime || stored.BackupTime != 0 &&
		(stored.CompareBackups(restored) >= 0 || isFirstVersion || stored.BackupPosition.HasSameCluster(restored.BackupPosition))
}

// hasReplacedRecord reports whether record is itself a restored value, which a restore of a newer backup has replaced with current.
func (r *recordRestorer) hasReplacedRecord(current records.Record, stored provenance.Provenance, record bulk.Record) bool {
	source := provenance.Decode(record.Plaintext)
	return source.BackupTime != 0 && source.CompareBackups(stored) < 0 &&
		!r.precedesRecord(provenance.GetSourceVersion(current.Plaintext, current.Version), record)
}

// mayBeRevert reports whether a survivor above the backup's value may be a revert by release 0.6.0, which kept its target's
// BackupTime. The restore of a backup from before an earlier recovery, during this suspension, can give the same record.
func (r *recordRestorer) mayBeRevert(current records.Record, record bulk.Record, stored, restored provenance.Provenance) bool {
	if stored.BackupTime == 0 || !r.isSuspendedSinceBackup(record.Key) || !stored.BackupPosition.HasSameCluster(restored.BackupPosition) {
		return false
	}
	isAboveRecord := record.Slot.Less(bulk.GetSlot(provenance.GetSourceVersion(current.Plaintext, current.Version)))
	isEdit := provenance.Decode(record.Plaintext).BackupTime == 0
	return isAboveRecord && isEdit && stored.BackupPosition.GetEpoch() < r.Store.Map().Recovery.ResumedEpoch
}

// mayBeStaleCopy reports whether a copy below the backup's version counts as newer only by its BackupTime. It may be a stale
// survivor of an overwrite or of a move, or a value that an operator has restored during this suspension.
func (r *recordRestorer) mayBeStaleCopy(current records.Record, record bulk.Record, stored, restored provenance.Provenance) bool {
	return stored.BackupTime != 0 && !stored.BackupPosition.HasSameCluster(restored.BackupPosition) && r.isStale(current, record)
}

// isStale reports whether a recovery has returned the record to a value from before the backup's, or has published a losing proposal.
func (r *recordRestorer) isStale(current records.Record, record bulk.Record) bool {
	if !r.isSuspendedSinceBackup(record.Key) {
		return false
	}
	source := provenance.GetSourceVersion(current.Plaintext, current.Version)
	// A slot has one winner, which the export has read. The survivors may hold only the proposal of a loser.
	hasLostSlot := bulk.GetSlot(source) == record.Slot && !hasSameValue(current, record)
	return hasLostSlot || r.precedesRecord(source, record)
}

// isSuspendedSinceBackup reports whether key has a survivor of a recovery, whose version is comparable with the backup's.
func (r *recordRestorer) isSuspendedSinceBackup(key string) bool {
	if !r.isOwnBackup() || r.Store == nil {
		return false
	}
	clusterMap := r.Store.Map()
	isSuspended := clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(r.Keyring.GetRecordID(key)))
	return isSuspended && hasComparableVersions(r.header, clusterMap)
}

// mayBeFailedWrite reports whether a survivor above the backup's value may be a write that this value has excluded.
// No b+1 servers have committed such a write, so recover or settle has saved its ballot, which is below the backup's.
// The other conditions only add suspects: another directory may have run those commands, and a liar may state any ballot.
func (r *recordRestorer) mayBeFailedWrite(current records.Record, record bulk.Record) bool {
	source := provenance.GetSourceVersion(current.Plaintext, current.Version)
	isMarkedCopy := provenance.Decode(current.Plaintext).IsIncomplete(provenance.RestoreOwner)
	isChoice := source != current.Version && !isMarkedCopy
	// An edit keeps its counter, so the failed writes that precede it can have any higher one.
	mayBeEdit := record.Slot.Sequence > 0 || r.header.Epoch == 0
	isUnorderedChoice := isChoice && (mayBeEdit || source.Counter <= record.Slot.Counter)
	isSuspect := source.Sequence == 0 && (isUnorderedChoice || source.UnixNano < r.header.StartedAt.UnixNano())
	if !record.Slot.Less(bulk.GetSlot(source)) || !r.isSuspendedSinceBackup(record.Key) {
		return false
	}
	ballot, wasUnstable := r.Survivors.Find(r.Keyring.GetRecordID(record.Key), source)
	return isSuspect || wasUnstable && (record.Ballot.IsZero() || ballot.Less(record.Ballot))
}

// CheckRecovery returns an error unless a finished restore of all of b, which began under
// clusterMap, has left every record at least as new as it was when the backup began.
// After a recovery, the cluster's latest backup must also be restored, as far as lastExport shows; that may be zero.
func (b *Backup) CheckRecovery(clusterMap *cluster.Map, counts bulk.Counts, lastExport ExportHistory) error {
	if count := len(b.Summary.OmittedRecordIDs); count > 0 {
		return fmt.Errorf("the backup lacks %d records", count)
	}
	restores := lastExport.Restores.selectSuspension(clusterMap)
	switch later, isUnfinished := restores.findUnfinishedRestore(b.Summary.Header, clusterMap.Recovery.IsAwaitingRestore()); {
	case isUnfinished:
		return fmt.Errorf("the restore of a later backup, exported at %s, has not finished or has unapplied deletions; repeat it, or restore a complete backup that follows it",
			later.StartedAt.UTC().Format(time.RFC3339))
	case !clusterMap.Recovery.IsAwaitingRestore(): // A restore has suspended the empty cluster.
	case b.Summary.ClusterID != clusterMap.ClusterID:
		return errors.New("the backup is from another cluster, so it lacks the writes to this one")
	case b.Summary.RecordCount == 0:
		return errors.New("the backup has no record")
	case lastExport.hasLaterExport(b.Summary.Header):
		if err := lastExport.checkRequiredExports(restores); err != nil {
			return err
		}
	}
	if clusterID, isFound := restores.findForeignCluster(); isFound && clusterMap.Recovery.IsAwaitingRestore() {
		return fmt.Errorf("a restore may have written records of the other cluster %s; if it was a mistake, run this command with --dry-run --json, "+
			`replace only the records with the reason "restored" with --overwrite --key KEY, end the suspension while clients are stopped, `+
			"and delete the records that only that cluster has; otherwise finish that restore, and end the suspension", clusterID)
	}
	hasWholeVersions := b.Summary.Epoch != 0
	if count := counts.SkippedEdited - counts.Marked + counts.SkippedImported; count > 0 && (!hasWholeVersions || !hasComparableVersions(b.Summary.Header, clusterMap)) {
		return fmt.Errorf("%d records keep a value that may be older than the backup's; --dry-run lists them, and --overwrite replaces them", count)
	}
	return nil
}

// HasValue reports whether some record of the cluster is not known to be deleted.
// Those of fleet publish do not count, nor do import's own, which even a refused import writes.
func (c *Cluster) HasValue(ctx context.Context, timeout time.Duration) (bool, error) {
	if c.ScanRecords == nil {
		return false, errors.New("only the admin role may list records; use admin.toml")
	}
	errFound := errors.New("a record has a value")
	err := c.ScanRecords(ctx, bulk.Options{Timeout: timeout, RequiresDecryption: true}, func(record envelope.Plaintext) error {
		if envelope.IsHostKey(record.Key) || bulk.IsStateKey(record.Key) {
			return nil
		}
		return errFound
	})
	if errors.Is(err, errFound) || errors.Is(err, records.ErrUndecryptable) {
		return true, nil
	}
	return false, err
}
