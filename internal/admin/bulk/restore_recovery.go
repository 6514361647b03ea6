package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// hasComparableVersions reports whether a lower version than the backup's proves a value of the cluster older.
// That ends once clients write after a recovery, because their versions can be below those that it has lost.
func hasComparableVersions(header backup.Header, clusterMap *cluster.Map) bool {
	return header.ClusterID == clusterMap.ClusterID && header.Epoch >= clusterMap.Recovery.ResumedEpoch
}

// followsRecovery reports whether the cluster may have lost versions since it wrote the backup.
func (r *recordRestorer) followsRecovery() bool {
	return r.isOwnBackup() && r.store != nil && r.header.Epoch < r.store.Map().Recovery.RecoveredEpoch
}

// mayHaveDiverged reports whether clients could write after such a loss. A version then shows no order, whether it is lower or higher.
func (r *recordRestorer) mayHaveDiverged() bool {
	return r.followsRecovery() && !hasComparableVersions(r.header, r.store.Map())
}

// isOrderedByBackup reports whether stored is a restored value that yields to exactly the newer backups. Without a position it
// may be a later --overwrite by release 0.3.0, which kept the older backup's time, unless version is the record's first.
func isOrderedByBackup(version wire.Version, stored, restored merge.Provenance) bool {
	isFirstVersion := getSlot(version) == getSlot(conditional.GetSuccessor(wire.Version{}))
	return stored.BackupTime != 0 &&
		(stored.CompareBackups(restored) >= 0 || isFirstVersion || stored.BackupPosition.HasSameCluster(restored.BackupPosition))
}

// hasReplacedRecord reports whether record is itself a restored value, which a restore of a newer backup has replaced with current.
func (r *recordRestorer) hasReplacedRecord(current records.Record, stored merge.Provenance, record backup.Record) bool {
	source := merge.DecodeProvenance(record.Plaintext)
	return source.BackupTime != 0 && source.CompareBackups(stored) < 0 &&
		!r.precedesRecord(recovery.GetSourceVersion(current.Plaintext, current.Version), record)
}

// isStale reports whether a recovery has returned the record to a value from before the backup's.
func (r *recordRestorer) isStale(current records.Record, record backup.Record) bool {
	if !r.isOwnBackup() || r.store == nil {
		return false
	}
	clusterMap := r.store.Map()
	isSuspended := clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(r.keyring.GetRecordID(record.Key)))
	return isSuspended && hasComparableVersions(r.header, clusterMap) && r.precedesRecord(recovery.GetSourceVersion(current.Plaintext, current.Version), record)
}

// CheckRecovery returns an error unless a finished restore of all of b, which began under
// clusterMap, has left every record at least as new as it was when the backup began.
func (b *Backup) CheckRecovery(clusterMap *cluster.Map, counts Counts) error {
	if count := len(b.Summary.OmittedRecordIDs); count > 0 {
		return fmt.Errorf("the backup lacks %d records", count)
	}
	hasWholeVersions := b.Summary.Epoch != 0
	if count := counts.SkippedEdited + counts.SkippedImported; count > 0 && (!hasWholeVersions || !hasComparableVersions(b.Summary.Header, clusterMap)) {
		return fmt.Errorf("%d records keep a value that may be older than the backup's; --dry-run lists them, and --overwrite replaces them", count)
	}
	return nil
}

// checkSuspensionSince keeps an export from passing off what a recovery has left as a complete backup.
func (c *Cluster) checkSuspensionSince(epoch uint64) error {
	if state := &c.coordinator.Map().Recovery; state.CountSuspendedPartitions() > 0 || state.ResumedEpoch > epoch {
		return fmt.Errorf("%w: partitions were suspended during the export: %w", register.ErrUnavailable, cluster.ErrAwaitsRestore)
	}
	return nil
}

// findTombstoneKeys returns those of source's keyless tombstones whose records have a value in the cluster, with their keys.
func (c *Cluster) findTombstoneKeys(ctx context.Context, source *Backup, options RestoreOptions) (tombstones []backup.Record, err error) {
	if len(source.keylessTombstones) == 0 || options.hasSelection() {
		return nil, nil
	}
	if c.scanRecords == nil {
		return nil, fmt.Errorf("the backup has %d deletions without a key, for which restore must list the records; use admin.toml", len(source.keylessTombstones))
	}
	byID := map[string]backup.Record{}
	for _, tombstone := range source.keylessTombstones {
		byID[tombstone.Key] = tombstone
	}
	var mutex sync.Mutex
	err = c.scanRecords(ctx, options.Options, func(record envelope.Plaintext) error {
		if tombstone, isDeleted := byID[source.keyring.GetRecordID(record.Key).String()]; isDeleted {
			mutex.Lock()
			defer mutex.Unlock()
			tombstone.Key, tombstone.IsKeyless = record.Key, false
			tombstones = append(tombstones, tombstone)
		}
		return nil
	})
	return tombstones, err
}

// MayHaveValue is false if every record of the cluster is known to be deleted.
func (c *Cluster) MayHaveValue(ctx context.Context) bool {
	errFound := errors.New("a record has a value")
	return c.scanRecords == nil || c.scanRecords(ctx, Options{requiresDecryption: true}, func(envelope.Plaintext) error { return errFound }) != nil
}
