package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file checks the erased keys after the restore of another cluster's backup.

// ErrUnappliedRecords means that an erasure has kept a restore from replacing records that may be outdated.
var ErrUnappliedRecords = errors.New("erased keys differ from the backup")

// CheckRestoredKeys follows the last record of another cluster's backup. later is the result of ShareErasures.
// skippedKeys are those of the backup's records that later covers, and newKeys those of its values that follow their erasures.
func (e *Eraser) CheckRestoredKeys(ctx context.Context, backup Backup, later bulk.Erasures, skippedKeys, newKeys []string) error {
	log, err := e.loadLog()
	if err != nil {
		return err
	}
	unadopted := later.SelectUnfinished().SelectAgainst(log.Foreign, func(erasure, other bulk.Erasure) bool {
		return !hasSameStart(erasure, other)
	})
	keys := slices.DeleteFunc(slices.Concat(skippedKeys, newKeys), func(key string) bool { return later.HasKey(key) && !unadopted.HasKey(key) })
	source := provenance.NewBackupPosition(backup.ClusterID, 1, wire.Version{})
	var mutex sync.Mutex
	var copiedKeys, deletedKeys []string
	err = e.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		stored := provenance.Decode(bulk.GetPlaintext(current))
		isFromSource := stored.BackupPosition.HasSameCluster(source)
		isNewData := stored.BackupTime > backup.StartedAt && log.isFromLaterBackup(key, current)
		mutex.Lock()
		defer mutex.Unlock()
		switch isSkipped := later.HasKey(key); {
		case isSkipped && current.Exists() && isFromSource && stored.BackupTime != 0 && !isNewData:
			copiedKeys = append(copiedKeys, key)
		case !isSkipped && !current.Exists() && !isFromSource: // A client's deletion of a copy keeps its BackupPosition.
			deletedKeys = append(deletedKeys, key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(
		newUnappliedError(copiedKeys, "keep an earlier backup's values, whose erasure is unfinished; "+
			"finish it in the backup's cluster, and restore a new backup with that cluster's "+logName),
		newUnappliedError(deletedKeys, "are deleted here, but the backup has values that follow the erasure in its cluster; "+
			"restore these keys with --overwrite, or erase them in that cluster again"))
}

// newUnappliedError returns nil if keys is empty.
func newUnappliedError(keys []string, description string) error {
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	return fmt.Errorf("%w: %q %s", ErrUnappliedRecords, keys, description)
}
