package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/storage"
)

// This file has what restore, recover and erase status need of the erasures.

// ShareErasures adds the log and added to the cluster's list, unless isDryRun, and returns all of them.
func (e *Eraser) ShareErasures(ctx context.Context, added bulk.Erasures, isDryRun bool) (bulk.Erasures, error) {
	log, err := e.loadLog()
	if err != nil {
		return bulk.Erasures{}, err
	}
	store := e.newStore()
	if !isDryRun {
		return store.MergeErasures(ctx, log.Erasures.Merge(added))
	}
	listed, err := store.ReadErasures(ctx)
	return listed.Merge(log.Erasures).Merge(added), err
}

// RepeatErasures erases what a restore or a recovery has brought back: the erased charts in import's
// own records, and each value that is older than its tombstone. It keeps what clients have written since.
func (e *Eraser) RepeatErasures(ctx context.Context) error {
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err != nil {
		return err
	}
	if log.Erasures, err = e.newStore().MergeErasures(ctx, log.Erasures); err != nil || log.Erasures.IsEmpty() {
		return err
	}
	_, err = e.destroyData(ctx, &log, log.Erasures, func([]string) error {
		staleKeys, err := e.findStaleKeys(ctx, log)
		if err != nil {
			return err
		}
		return e.writeTombstones(ctx, &log, staleKeys)
	})
	return err
}

// RepeatAfterRecovery is RepeatErasures, unless the log is empty. It then reads no record, because some may await settle.
func (e *Eraser) RepeatAfterRecovery(ctx context.Context) error {
	log, err := e.loadLog()
	if err == nil && !log.Erasures.IsEmpty() {
		err = e.RepeatErasures(ctx)
	}
	if err != nil {
		return fmt.Errorf("the partitions are recovered, but erased values may have returned; "+
			"settle the undecided records, and run the command again: %w", err)
	}
	return nil
}

// RepeatBeforeResumption is RepeatAfterRecovery for suspended partitions. No client waits for an
// archive, so it only logs the keys that the archives have to erase. The next repetition sends those.
func (e *Eraser) RepeatBeforeResumption(ctx context.Context) error {
	withoutArchives := *e
	withoutArchives.defersArchives = true
	return withoutArchives.RepeatAfterRecovery(records.WithSuspendedPartitions(ctx))
}

// findStaleKeys returns the erased keys that have a lower version than their tombstones, and no new data.
func (e *Eraser) findStaleKeys(ctx context.Context, log erasureLog) (staleKeys []string, err error) {
	var mutex sync.Mutex
	err = e.visitRecords(ctx, slices.Collect(maps.Keys(log.Tombstones)), func(_ context.Context, key string, current records.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case !current.Version.Less(log.Tombstones[key]):
		case isFromLaterBackup(log.Erasures, key, current):
			log.Tombstones[key] = current.Version // After lost disks, the versions have begun again.
		default:
			staleKeys = append(staleKeys, key)
		}
		return nil
	})
	return staleKeys, err
}

// isFromLaterBackup reports whether a restore has taken current from a backup that began after every erasure of key.
func isFromLaterBackup(erasures bulk.Erasures, key string, current records.Record) bool {
	backupTime := provenance.Decode(bulk.GetPlaintext(current)).BackupTime
	followsBackup := func(erasure bulk.Erasure) bool { return erasure.FollowsBackup(backupTime) }
	return backupTime != 0 && !erasures.Select(followsBackup).HasKey(key)
}

// Status describes the erasure of one key or patient.
type Status struct {
	Key       string    `json:"key,omitempty"`
	PatientID string    `json:"patient,omitempty"`
	StartedAt time.Time `json:"started"`
	// FinishedAt and Deadline are zero if the erasure must be repeated.
	FinishedAt time.Time `json:"finished,omitzero"`
	// Deadline is when every correct server that runs has removed the erased values from its files.
	Deadline time.Time `json:"deadline,omitzero"`
}

// ListStatuses returns the erasures of the log and the cluster, oldest first.
func (e *Eraser) ListStatuses(ctx context.Context) ([]Status, error) {
	if e.LogPath == "" {
		return nil, ErrNeedsAdministrator
	}
	erasures, err := e.ShareErasures(ctx, bulk.Erasures{}, true)
	statuses := []Status{}
	addStatus := func(status Status, erasure bulk.Erasure) {
		status.StartedAt = time.UnixMicro(erasure.StartedAt).UTC()
		if erasure.IsFinished() {
			status.FinishedAt = time.UnixMicro(erasure.FinishedAt).UTC()
			status.Deadline = status.FinishedAt.Add(storage.PurgeDeadline)
		}
		statuses = append(statuses, status)
	}
	for key, erasure := range erasures.Keys {
		addStatus(Status{Key: key}, erasure)
	}
	for patientID, erasure := range erasures.Patients {
		addStatus(Status{PatientID: patientID}, erasure)
	}
	slices.SortFunc(statuses, func(a, b Status) int {
		return cmp.Or(a.StartedAt.Compare(b.StartedAt), cmp.Compare(a.Key, b.Key), cmp.Compare(a.PatientID, b.PatientID))
	})
	return statuses, err
}

// CheckFinished returns an error if one of statuses is unfinished.
func CheckFinished(statuses []Status) error {
	if slices.ContainsFunc(statuses, func(status Status) bool { return status.FinishedAt.IsZero() }) {
		return errors.New("an erasure is unfinished; run it again")
	}
	return nil
}
