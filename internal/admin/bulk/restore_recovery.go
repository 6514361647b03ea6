package bulk

import (
	"fmt"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
)

// hasComparableVersions reports whether a lower version than the backup's proves a value of the cluster older.
// That ends once clients write after a recovery, because their versions can be below those that it has lost.
func hasComparableVersions(header backup.Header, clusterMap *cluster.Map) bool {
	return header.ClusterID == clusterMap.ClusterID && header.Epoch >= clusterMap.Recovery.ResumedEpoch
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
