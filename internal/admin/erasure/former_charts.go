package erasure

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/erasurelist"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// addFormerLists has the archives destroy the values from before patients left their former charts. stateKeys are all of
// import's own records. The log gets the lists before those records lose the patients, so a repetition still knows them.
func (e *Eraser) addFormerLists(ctx context.Context, log *erasureLog, patients []erasurelist.SourcePatient, stateKeys map[string]bool) error {
	isErased := func(patient erasurelist.SourcePatient) bool { return slices.Contains(patients, patient) }
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(stateKeys)), func(key string) bool {
		return len(patients) == 0 || !strings.HasPrefix(key, records.DeparturesKeyPrefix)
	})
	var mutex sync.Mutex
	found, changedKeys := map[string]erasurelist.Departure{}, map[string]bool{}
	err := e.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		departures, _, _ := bulk.DecodeState[erasurelist.Departures](current.Plaintext) // A damaged record names no patient.
		mutex.Lock()
		defer mutex.Unlock()
		for listKey, departure := range departures.Lists {
			if slices.ContainsFunc(departure.Patients, isErased) {
				found[listKey] = departure
				changedKeys[key] = true
			}
		}
		return nil
	})
	if err != nil || len(found) == 0 {
		return err
	}
	if log.FormerLists == nil {
		log.FormerLists = map[string]wire.Version{}
	}
	err = e.visitRecords(ctx, slices.Collect(maps.Keys(found)), func(_ context.Context, key string, current records.Record) error {
		first := found[key].ETag.ConvertToVersion()
		if found[key].ClusterID != e.ClusterID || current.Version.Less(first) { // The versions have begun again since.
			first = current.Version
		}
		mutex.Lock()
		defer mutex.Unlock()
		log.FormerLists[key] = first
		return nil
	})
	if err == nil {
		err = e.addPendingKeys(log, slices.Collect(maps.Keys(found)))
	}
	for key := range changedKeys {
		if err == nil {
			err = bulk.UpdateState(ctx, e.newStore(), key, func(departures *erasurelist.Departures) error {
				for listKey, departure := range departures.Lists {
					departure.Patients = slices.DeleteFunc(departure.Patients, isErased)
					departures.Lists[listKey] = departure
				}
				return nil
			})
		}
	}
	return err
}

// addUnfinishedFormerLists is addFormerLists for a repetition. That deletes the bindings of
// unfinished erasures too, without which no later attempt could find their patients.
func (e *Eraser) addUnfinishedFormerLists(ctx context.Context, log *erasureLog, state bulk.ErasedState) error {
	unfinished := log.Erasures.SelectUnfinished()
	if len(state.Patients) == 0 || len(unfinished.Patients) == 0 {
		return nil
	}
	if e.ScanRecords == nil {
		return ErrNeedsAdministrator
	}
	found := newFoundKeys(unfinished)
	if err := e.searchServers(ctx, found); err != nil {
		return err
	}
	return e.addFormerLists(ctx, log, state.Patients, found.stateKeys)
}

// clearDepartures empties the records of departures from the charts of erasures, once log has those charts' tombstones.
func (e *Eraser) clearDepartures(ctx context.Context, log *erasureLog, erasures bulk.Erasures) error {
	var keys, usedKeys []string
	for patientID := range erasures.Patients {
		if _, isDeleted := log.Tombstones[chart.FormatKey(patientID, "Patient")]; isDeleted {
			keys = append(keys, records.FormatDeparturesKey(patientID))
		}
	}
	var mutex sync.Mutex
	err := e.visitRecords(ctx, keys, func(_ context.Context, key string, current records.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		if departures, _, _ := bulk.DecodeState[erasurelist.Departures](current.Plaintext); len(departures.Lists) > 0 {
			usedKeys = append(usedKeys, key)
		}
		return nil
	})
	if err != nil || len(usedKeys) == 0 {
		return err
	}
	if err := e.addPendingKeys(log, usedKeys); err != nil {
		return err
	}
	return e.visitRecords(ctx, usedKeys, func(ctx context.Context, key string, _ records.Record) error {
		return bulk.UpdateState(ctx, e.newStore(), key, func(departures *erasurelist.Departures) error {
			departures.Lists = nil
			return nil
		})
	})
}
