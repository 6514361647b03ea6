package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file keeps another cluster's erasures away from this cluster's own patients, who may have the same IDs.

// ErrForeignErasures means that a restore has not begun, because no command could take back the erasures that it would add.
var ErrForeignErasures = errors.New("the backup is from another cluster, whose erasures would also bar this cluster's own data for good")

// ErrUnorderedErasure means that a restore has skipped values for an erasure that the backup's cluster has not executed.
var ErrUnorderedErasure = errors.New("their erasure has run only in another cluster than the backup's, so they may be new data; " +
	"erase them in the backup's cluster too, or have a client store the new ones here")

// maxNamedTargetCount is the number of targets in the text of an ErrForeignErasures.
const maxNamedTargetCount = 10

// isSuccessor reports whether the operator has filled this cluster from the one with clusterID, or has copied its log.
func (l *erasureLog) isSuccessor(clusterID string) bool {
	return slices.Contains(l.FormerClusterIDs, clusterID) || slices.Contains(l.RestoredClusterIDs, clusterID)
}

// checkForeignErasures returns ErrForeignErasures if added, which are the erasures of backup's cluster that this one
// lacks, may be about other data here. That needs a value of its own under a target, or a recovery that may have lost one.
func (e *Eraser) checkForeignErasures(ctx context.Context, backup Backup, added bulk.Erasures) error {
	if added.IsEmpty() {
		return nil
	}
	if !e.wasRecovered() {
		if ownKeys, err := e.listOwnKeys(ctx, backup, added); err != nil || len(ownKeys) == 0 {
			return err
		}
	}
	targets := formatTargets(added)
	return fmt.Errorf("%w (%d, such as %s), so no record was written; if this cluster replaces that one, "+
		"copy its admin/%s to this administrator's directory",
		ErrForeignErasures, len(targets), strings.Join(targets[:min(len(targets), maxNamedTargetCount)], " "), logName)
}

// listOwnKeys returns the keys of targets whose records are no copies from a backup of backup's cluster.
// A deleted record counts too, because this cluster's earlier backups have its value.
func (e *Eraser) listOwnKeys(ctx context.Context, backup Backup, targets bulk.Erasures) ([]string, error) {
	search := e.searchServers
	if e.ScanRecords == nil { // Only a dry run needs no admin role.
		search = e.searchKnownKeys
	}
	found, own := newFoundKeys(targets), newFoundKeys(targets)
	if err := search(ctx, found); err != nil {
		return nil, err
	}
	source := provenance.NewBackupPosition(backup.ClusterID, 1, wire.Version{})
	err := e.visitRecords(ctx, found.listErasedKeys(), func(_ context.Context, key string, current records.Record) error {
		stored := provenance.Decode(current.Plaintext)
		if stored.BackupTime != bulk.PlaceholderBackupTime && !stored.BackupPosition.HasSameCluster(source) {
			own.addRecord(key)
		}
		return nil
	})
	return own.listErasedKeys(), err
}

// SelectUnordered returns those of later, which is the result of ShareErasures, that backup's values may have followed.
// An erasure covers every earlier value only in a cluster that has executed it. The clocks only add suspects.
func (e *Eraser) SelectUnordered(backup Backup, later bulk.Erasures) (bulk.Erasures, error) {
	log, err := e.loadLog()
	if err != nil {
		return bulk.Erasures{}, err
	}
	if backup.ClusterID == e.ClusterID {
		return later.SelectUnfinished().SelectAgainst(log.Foreign, hasSameStart), nil
	}
	sourceLog, err := readLog(backup.LogPath)
	executed := log.Foreign.Merge(sourceLog.Erasures).Merge(backup.Erasures)
	unexecuted := later.SelectAgainst(executed, func(erasure, other bulk.Erasure) bool { return !hasSameStart(erasure, other) })
	return unexecuted.SelectAgainst(backup.Erasures, func(erasure, saved bulk.Erasure) bool {
		return saved.FinishedAt != 0 || erasure.StartedAt < backup.StartedAt
	}), err
}

// hasSameStart is a condition for SelectAgainst.
func hasSameStart(erasure, other bulk.Erasure) bool { return erasure.StartedAt == other.StartedAt }
