package erasure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records"
)

// This file names what a recovery may have returned of the erasures that only the cluster or a backup lists.
// It deletes nothing, because only a tombstone separates erased data from new data.

// selectMissedErasures returns the finished erasures of listed whose tombstones l lacks, or has only from an earlier attempt.
func (l *erasureLog) selectMissedErasures(listed bulk.Erasures) bulk.Erasures {
	finished := listed.Select(bulk.Erasure.IsFinished).SelectAgainst(l.selectFinal(listed), isUnlisted)
	unlogged := finished.Merge(bulk.Erasures{})
	maps.DeleteFunc(unlogged.Patients, func(patientID string, _ bulk.Erasure) bool { return l.hasPatientErasure(patientID) })
	maps.DeleteFunc(unlogged.Keys, func(key string, _ bulk.Erasure) bool {
		_, hasTombstone := l.Tombstones[key]
		return hasTombstone
	})
	return unlogged.Merge(finished.SelectAgainst(l.Executed, func(erasure, executed bulk.Erasure) bool {
		return executed.StartedAt != 0 && executed.StartedAt < erasure.StartedAt
	}))
}

// hasPatientErasure reports whether l has the tombstones of an erasure of patientID, and not only those of single keys in its chart.
// Release 0.6.0 has logged no Executed, but the tombstone of the Patient list.
func (l *erasureLog) hasPatientErasure(patientID string) bool {
	key := chart.FormatPatientKey(patientID)
	_, hasTombstone := l.Tombstones[key]
	return l.Executed.Patients[patientID].StartedAt != 0 || (hasTombstone && l.Executed.Keys[key].StartedAt == 0)
}

// findUnloggedValues returns the keys of the missed erasures whose records or archives may have a returned value.
// It omits staleKeys, which the caller deletes.
func (e *Eraser) findUnloggedValues(ctx context.Context, log erasureLog, staleKeys []string) (keys []string, err error) {
	missed := log.selectMissedErasures(log.Erasures)
	if missed.IsEmpty() || !e.wasRecovered() || e.ScanRecords == nil {
		return nil, nil
	}
	found := newFoundKeys(missed)
	if err := e.searchServers(ctx, found); err != nil {
		return nil, err
	}
	for _, key := range staleKeys {
		delete(found.erasedKeys, key)
	}
	var mutex sync.Mutex
	err = e.visitRecords(ctx, found.listErasedKeys(), func(_ context.Context, key string, current records.Record) error {
		mayHaveReturned := current.Exists()
		if log.isFromLaterBackup(key, current) {
			mayHaveReturned = replacesChoice(current, log.Tombstones[key])
		}
		mutex.Lock()
		defer mutex.Unlock()
		if mayHaveReturned {
			keys = append(keys, key)
		}
		return nil
	})
	return keys, err
}

// hasListedErasures returns false if the cluster's list is unreadable.
func (e *Eraser) hasListedErasures(ctx context.Context) bool {
	listed, err := e.newStore().ReadErasures(ctx)
	return err == nil && !listed.IsEmpty()
}

// CheckRecovery returns an error if a recovery may have returned erased values that no repetition has deleted.
func (e *Eraser) CheckRecovery(ctx context.Context) error {
	if !e.wasRecovered() {
		return nil
	}
	log, err := e.loadLog()
	if err != nil {
		return err
	}
	if e.Store.Map().Recovery.CountSuspendedPartitions() > 0 {
		return errors.New(`the suspended partitions may have erased values, until a restore or "maskstore recover --accept-data-loss" has finished`)
	}
	listed, err := e.newStore().ReadErasures(ctx)
	if flags := formatTargets(log.selectMissedErasures(listed.Merge(log.Erasures))); len(flags) > 0 {
		return fmt.Errorf("a recovery may have returned erased values, and %s lacks the tombstones of %s; erase these again, unless their values are new",
			e.LogPath, strings.Join(flags, " "))
	}
	return err
}
