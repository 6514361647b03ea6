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
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/storage"
)

// This file repeats erasures, and lists them.

// ErrOutdatedLog means that a repetition has kept values which may be erased data, because they may also be new.
var ErrOutdatedLog = errors.New("that file may predate an earlier recovery; use its latest copy, or erase the keys again if their values are not new")

// RepeatErasures erases what a restore or a recovery has brought back: the erased charts in import's own records, and
// each value that is older than its tombstone. It keeps what clients have written since. It also updates every outdated archive.
// ErrOutdatedLog, which covers only suspended partitions, follows all of that.
func (e *Eraser) RepeatErasures(ctx context.Context) error {
	ambiguousKeys, err := e.repeatErasures(ctx)
	return cmp.Or(err, e.checkAmbiguousKeys(slices.DeleteFunc(ambiguousKeys, e.isServed)))
}

func (e *Eraser) checkAmbiguousKeys(keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return fmt.Errorf("the erased keys %q keep values below their tombstones in %s: %w", keys, e.LogPath, ErrOutdatedLog)
}

// repeatErasures also returns the ambiguousKeys of findStaleKeys.
func (e *Eraser) repeatErasures(ctx context.Context) (ambiguousKeys []string, err error) {
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err != nil {
		return nil, err
	}
	if log.Erasures, err = e.newStore().MergeErasures(ctx, log.Erasures); err != nil || log.Erasures.IsEmpty() {
		return nil, err
	}
	deleteStaleRecords := func(state bulk.ErasedState) (err error) {
		if err := e.addUnfinishedFormerLists(ctx, &log, state); err != nil {
			return err
		}
		var staleKeys []string
		if staleKeys, ambiguousKeys, err = e.findStaleKeys(ctx, log); err != nil {
			return err
		}
		return e.writeTombstones(ctx, &log, staleKeys)
	}
	_, err = e.destroyData(ctx, &log, log.Erasures, deleteStaleRecords, true)
	if err = cmp.Or(err, e.markErasedPatients(ctx, log.Erasures.Select(bulk.Erasure.IsFinished))); err != nil || e.defersArchives {
		return nil, err
	}
	return ambiguousKeys, e.updateOutdatedArchives(ctx, log)
}

// UpdateArchives applies the finished erasures to the outdated archives, and then returns the result of CheckArchives.
// It changes no value but the list of erasures.
func (e *Eraser) UpdateArchives(ctx context.Context) error {
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err == nil {
		err = e.replaceDamagedList(ctx, log)
	}
	if err == nil {
		log.Erasures, err = e.newStore().MergeErasures(ctx, log.Erasures)
	}
	if err == nil {
		err = e.adoptUnloggedErasures(ctx, &log)
	}
	if err == nil {
		_, _, err = e.findStaleKeys(ctx, log) // It dates the tombstones of release 0.6.0.
		err = cmp.Or(err, e.saveLog(log))
	}
	if err == nil {
		err = e.markErasedPatients(ctx, log.Erasures.Select(bulk.Erasure.IsFinished))
	}
	// An unfinished erasure may have yet to write its pending keys, and only its repetition does that.
	if err == nil && len(log.PendingKeys) > 0 && log.Erasures.SelectUnfinished().IsEmpty() {
		_, err = e.erasePendingKeys(ctx, &log, bulk.Erasures{})
	}
	if err == nil {
		err = e.updateOutdatedArchives(ctx, log)
	}
	if err != nil {
		return err
	}
	return e.CheckArchives(ctx)
}

// updateOutdatedArchives fails for a silent agent only if another one is outdated.
func (e *Eraser) updateOutdatedArchives(ctx context.Context, log erasureLog) error {
	update := e.beginArchiveUpdate(ctx, log.Erasures)
	if len(e.listOutdatedAgents(update)) == 0 {
		return nil
	}
	return e.finishArchiveUpdate(ctx, log, update, log.Erasures)
}

// replaceDamagedList replaces the cluster's list with that of log if it cannot be decoded.
func (e *Eraser) replaceDamagedList(ctx context.Context, log erasureLog) error {
	return e.visitRecords(ctx, []string{bulk.ErasuresKey}, func(ctx context.Context, key string, current records.Record) error {
		if !isUndecryptable(current) && bulk.IsDecodable[bulk.Erasures](current.Plaintext) {
			return nil
		}
		value, err := bulk.EncodeState(&log.Erasures)
		if err == nil {
			_, err = e.Records.Replace(ctx, current.Version, envelope.Plaintext{Key: key, Writer: e.Identity.ID, Value: value})
		}
		return err
	})
}

// RepeatAfterRecovery is RepeatErasures, unless the log is empty. It then reads no record, because some may await settle.
func (e *Eraser) RepeatAfterRecovery(ctx context.Context) error {
	var ambiguousKeys []string
	log, err := e.loadLog()
	if err == nil && !log.Erasures.IsEmpty() {
		ambiguousKeys, err = e.repeatErasures(ctx)
	}
	if err != nil {
		return fmt.Errorf("the partitions are recovered, but erased values may have returned; "+
			"settle the undecided records, and run the command again: %w", err)
	}
	return e.checkAmbiguousKeys(ambiguousKeys)
}

// RepeatBeforeResumption is RepeatAfterRecovery for suspended partitions. No client waits for an
// archive, so it only logs the keys that the archives have to erase. The next repetition sends those.
func (e *Eraser) RepeatBeforeResumption(ctx context.Context) error {
	withoutArchives := *e
	withoutArchives.defersArchives = true // It then returns no ErrOutdatedLog, which the next repetition reports.
	return withoutArchives.RepeatAfterRecovery(records.WithSuspendedPartitions(ctx))
}

// findStaleKeys returns the erased keys of suspended partitions that have a lower version than their tombstones, and no new data.
// Such a value is ambiguous if clients may have written it after a recovery that log does not know: in any other partition,
// and if log has missed the end of an earlier suspension. It records that the other tombstones are current.
func (e *Eraser) findStaleKeys(ctx context.Context, log erasureLog) (staleKeys, ambiguousKeys []string, err error) {
	var mutex sync.Mutex
	err = e.visitRecords(ctx, slices.Collect(maps.Keys(log.Tombstones)), func(_ context.Context, key string, current records.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		// The version of a choice of settle is above all others, however old its value is.
		age := provenance.GetSourceVersion(current.Plaintext, current.Version)
		isServed := e.isServed(key)
		mayBeNew := isServed || e.hasMissedRecovery(log.TombstoneEpochs[key])
		switch tombstone := log.Tombstones[key]; {
		case current.Version == tombstone || !age.Less(tombstone):
			log.TombstoneEpochs[key] = e.getEpoch()
		case log.isFromLaterBackup(key, current):
			log.Tombstones[key] = current.Version // After lost disks, the versions have begun again.
			log.TombstoneEpochs[key] = e.getEpoch()
		case mayBeNew && current.Exists():
			ambiguousKeys = append(ambiguousKeys, key)
		case !mayBeNew || (!isServed && current.Version.IsZero()):
			staleKeys = append(staleKeys, key)
		}
		return nil
	})
	slices.Sort(ambiguousKeys)
	return staleKeys, ambiguousKeys, err
}

// getEpoch returns 0 in a cluster without servers.
func (e *Eraser) getEpoch() uint64 {
	if e.Store == nil {
		return 0
	}
	return e.Store.Map().Epoch
}

// hasMissedRecovery reports whether a recovery before the last one may have ended without a repetition that
// has reached a tombstone from tombstoneEpoch. That repetition runs in the epoch before the suspension's end.
func (e *Eraser) hasMissedRecovery(tombstoneEpoch uint64) bool {
	if e.Store == nil {
		return false
	}
	recovery := &e.Store.Map().Recovery
	return len(recovery.RecoveryIDs) > 1 && tombstoneEpoch+1 < recovery.ResumedEpoch
}

// isServed reports whether clients can write key. They cannot in a cluster without servers.
func (e *Eraser) isServed(key string) bool {
	if e.Store == nil {
		return false
	}
	clusterMap := e.Store.Map()
	return !clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(e.Keyring.GetRecordID(key)))
}

// isFromLaterBackup reports whether a restore has taken current from a backup that began after every erasure of key.
func (l *erasureLog) isFromLaterBackup(key string, current records.Record) bool {
	stored := provenance.Decode(bulk.GetPlaintext(current))
	followedStarts, isLogged := l.BackupErasures[stored.BackupTime]
	mayFollowBackup := func(erasure bulk.Erasure) bool {
		if isLogged {
			return !slices.Contains(followedStarts, erasure.StartedAt)
		}
		// An overwrite states its own time instead of the backup's, and no position.
		hasPosition := stored.BackupPosition != provenance.BackupPosition{}
		return hasPosition || !erasure.IsFinished() || stored.BackupTime <= erasure.FinishedAt
	}
	return stored.BackupTime != 0 && l.Erasures.SelectKey(key).Select(mayFollowBackup).IsEmpty()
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
	log, err := e.loadLog()
	if err != nil {
		return nil, err
	}
	erasures, err := e.newStore().ReadErasures(ctx)
	erasures = erasures.Merge(log.Erasures)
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
