package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// This file keeps another cluster's erasures away from this cluster's own patients, who may have the same IDs.

// ErrForeignErasures means that a restore has not begun, because no command could take back the erasures that it would add.
var ErrForeignErasures = errors.New("the backup is from another cluster, whose erasures would also bar this cluster's own data for good")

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
	source := provenance.NewBackupPosition(backup.ClusterID, 1, wire.Version{})
	own := newFoundKeys(added)
	err := e.visitRecords(ctx, own.request.listKnownKeys(), func(_ context.Context, key string, current records.Record) error {
		if current.Exists() && !provenance.Decode(current.Plaintext).BackupPosition.HasSameCluster(source) {
			own.addRecord(key)
		}
		return nil
	})
	wasRecovered := e.Store != nil && e.Store.Map().Recovery.RecoveredEpoch != 0
	if err != nil || (!wasRecovered && len(own.erasedKeys) == 0) {
		return err
	}
	targets := formatTargets(added)
	return fmt.Errorf("%w (%d, such as %s), so no record was written; if this cluster replaces that one, "+
		"copy its admin/%s to this administrator's directory",
		ErrForeignErasures, len(targets), strings.Join(targets[:min(len(targets), maxNamedTargetCount)], " "), logName)
}
