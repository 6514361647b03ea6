package erasure

import (
	"context"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// This file handles the erasures with signed tombstones, which are final. Those of releases before 0.8.0 have ordinary
// tombstones, and their keys may have new values (returned_values.go).
//
// Any client can add a target to the cluster's list, so that list never makes a command sign a tombstone. Only the
// administrator's log, a backup, or another signed tombstone of the target does.

// eraseRecords stores the signed tombstone of each key.
func (e *Eraser) eraseRecords(ctx context.Context, log *erasureLog, keys []string) error {
	return e.deleteRecords(ctx, log, keys, func(ctx context.Context, key string, _ records.Record) (wire.Version, error) {
		return e.EraseRecord(ctx, key)
	})
}

// selectFinal returns those of erasures that l knows to be final in its own cluster.
func (l *erasureLog) selectFinal(erasures bulk.Erasures) bulk.Erasures {
	final := erasures.Merge(bulk.Erasures{})
	maps.DeleteFunc(final.Keys, func(key string, _ bulk.Erasure) bool {
		return !l.Tombstones[key].IsErasure() && !l.Final.HasKey(key)
	})
	maps.DeleteFunc(final.Patients, func(patientID string, _ bulk.Erasure) bool {
		return !l.Tombstones[chart.FormatPatientKey(patientID)].IsErasure() && !l.Final.HasPatient(patientID)
	})
	return final
}

// FindFinal returns those of erasures of which the cluster has a signed tombstone. It reads one record of each.
func (e *Eraser) FindFinal(ctx context.Context, erasures bulk.Erasures) (bulk.Erasures, error) {
	keys := slices.Collect(maps.Keys(erasures.Keys))
	for patientID := range erasures.Patients {
		keys = append(keys, chart.FormatPatientKey(patientID))
	}
	return e.findFinalByKeys(ctx, erasures, keys)
}

// findFinalByKeys takes keys that only the erasure of their own target covers.
func (e *Eraser) findFinalByKeys(ctx context.Context, erasures bulk.Erasures, keys []string) (bulk.Erasures, error) {
	found := newFoundKeys(erasures)
	keys = slices.DeleteFunc(keys, func(key string) bool { return records.ValidateKey(key) != nil })
	err := e.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		if current.IsErased() {
			found.addRecord(key)
		}
		return nil
	})
	final := erasures.SelectAgainst(found.selectUnfoundTargets(), isUnlisted)
	maps.DeleteFunc(final.Patients, func(patientID string, _ bulk.Erasure) bool { // --key can erase a chart's other records.
		listKeys, _ := chart.ListKeys(patientID)
		return !slices.ContainsFunc(listKeys, func(key string) bool { return found.erasedKeys[key] })
	})
	return final, err
}

// repeatFinalErasures signs again each tombstone that a recovery has lost.
func (e *Eraser) repeatFinalErasures(ctx context.Context, log *erasureLog) error {
	if e.EraseRecord == nil {
		return nil
	}
	unproven := log.Erasures.SelectAgainst(log.selectFinal(log.Erasures), isUnlisted)
	proven, err := e.findFinalByKeys(ctx, unproven, convertToRequest(unproven).listKnownKeys())
	if err != nil {
		return err
	}
	log.Final = log.Final.Merge(proven)
	final := log.selectFinal(log.Erasures)
	unlogged := final.Merge(bulk.Erasures{}) // Only a scan finds the other keys of these charts.
	maps.DeleteFunc(unlogged.Patients, func(patientID string, _ bulk.Erasure) bool {
		return log.Tombstones[chart.FormatPatientKey(patientID)].IsErasure()
	})
	found := newFoundKeys(bulk.Erasures{Patients: unlogged.Patients})
	if err := e.searchServers(ctx, found); err != nil {
		return err
	}
	keys := slices.Concat(convertToRequest(final).listKnownKeys(), found.listErasedKeys())
	for key, tombstone := range log.Tombstones {
		if tombstone.IsErasure() {
			keys = append(keys, key)
		}
	}
	lost := newFoundKeys(final)
	err = e.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		if !current.IsErased() || !log.Tombstones[key].IsErasure() {
			lost.addRecord(key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.eraseRecords(ctx, log, lost.listErasedKeys())
}
