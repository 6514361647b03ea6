package erasure

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// formerLists are the lists that erased patients have left.
type formerLists struct {
	departures map[string]erasurelist.Departure // by the list's key; with only the erased Patients
	recordKeys map[string]bool                  // of the records that have those
}

// findDepartures returns the recorded departures of patients. stateKeys are all of import's own records.
func (e *Eraser) findDepartures(ctx context.Context, patients []erasurelist.SourcePatient, stateKeys map[string]bool) (formerLists, error) {
	isOther := func(patient erasurelist.SourcePatient) bool { return !slices.Contains(patients, patient) }
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(stateKeys)), func(key string) bool {
		return len(patients) == 0 || !strings.HasPrefix(key, records.DeparturesKeyPrefix)
	})
	var mutex sync.Mutex
	found := formerLists{departures: map[string]erasurelist.Departure{}, recordKeys: map[string]bool{}}
	err := e.visitRecords(ctx, keys, func(ctx context.Context, key string, current records.Record) error {
		stored, _, _ := bulk.DecodeState[erasurelist.Departures](current.Plaintext) // A damaged record names no patient.
		lost, err := e.listLostDepartures(ctx, key)
		mutex.Lock()
		defer mutex.Unlock()
		for index, departures := range append([]erasurelist.Departures{stored}, lost...) {
			for listKey, departure := range departures.Lists {
				departure.Patients = slices.DeleteFunc(departure.Patients, isOther)
				if _, hasLater := found.departures[listKey]; len(departure.Patients) == 0 || hasLater {
					continue
				}
				found.departures[listKey] = departure
				if index == 0 {
					found.recordKeys[key] = true
				}
			}
		}
		return err
	})
	return found, err
}

// listUnrecordedKeys returns the former lists of state whose chart has no departure of their patient, as after a move by
// release 0.6.0. The charts in log are covered, because that release's moves precede every boundary there.
func (f formerLists) listUnrecordedKeys(state bulk.ErasedState, log *erasureLog) (keys []string) {
	recorded := map[string][]erasurelist.SourcePatient{} // by chart ID
	for key, departure := range f.departures {
		recorded[chart.ParsePatientID(key)] = append(recorded[chart.ParsePatientID(key)], departure.Patients...)
	}
	for key, patients := range state.FormerLists {
		isUnrecorded := func(patient erasurelist.SourcePatient) bool {
			return !slices.Contains(recorded[chart.ParsePatientID(key)], patient)
		}
		if _, isLogged := log.FormerLists[key]; !isLogged && slices.ContainsFunc(patients, isUnrecorded) {
			keys = append(keys, key)
		}
	}
	return keys
}

// addEditedLists adds to unrecordedKeys the other lists of their charts that a departure recorded now would have the erasure cover.
func (e *Eraser) addEditedLists(ctx context.Context, log *erasureLog, unrecordedKeys []string) ([]string, error) {
	otherKeys := map[string]bool{}
	for _, key := range unrecordedKeys {
		for _, resourceType := range chart.ResourceTypes {
			otherKeys[chart.FormatKey(chart.ParsePatientID(key), resourceType)] = true
		}
	}
	maps.DeleteFunc(otherKeys, func(key string, _ bool) bool {
		_, isLogged := log.FormerLists[key]
		return isLogged || slices.Contains(unrecordedKeys, key) || records.ValidateKey(key) != nil
	})
	var mutex sync.Mutex
	keys := slices.Clone(unrecordedKeys)
	err := e.visitRecords(ctx, slices.Collect(maps.Keys(otherKeys)), func(ctx context.Context, key string, current records.Record) error {
		if current.Version.IsZero() {
			return nil
		}
		departure := erasurelist.Departure{ClusterID: e.ClusterID, ETag: erasurelist.NewETag(current.Version), Generation: e.getGeneration(key)}
		isAffected, err := e.mayHaveEarlierEdit(ctx, key, departure)
		mutex.Lock()
		defer mutex.Unlock()
		if isAffected {
			keys = append(keys, key)
		}
		return err
	})
	return keys, err
}

// checkKeptEntries returns an error while a conflict keeps an edited entry of a patient of state in a former chart.
func (e *Eraser) checkKeptEntries(ctx context.Context, state bulk.ErasedState, stateKeys map[string]bool) error {
	found, err := e.findDepartures(ctx, state.Patients, stateKeys)
	if err != nil {
		return err
	}
	maps.DeleteFunc(found.departures, func(_ string, departure erasurelist.Departure) bool { return !departure.KeepsEntries })
	// Release 0.6.0 has recorded no departure and has marked no such list, so only the ledger shows the entry.
	keys := slices.AppendSeq(slices.Collect(maps.Keys(found.departures)), maps.Keys(state.ConflictedLists))
	slices.Sort(keys)
	return e.visitRecords(ctx, slices.Compact(keys), func(_ context.Context, key string, current records.Record) error {
		keepsEntry := current.IsIncomplete() && hasEntryOfSources(current.Value, found.departures[key].Patients)
		if keepsEntry || (len(state.ConflictedLists[key]) > 0 && chart.HasEntries(current.Value)) {
			return errors.New("the patient has left this list, which may still have an edited entry; " +
				`resolve its conflicts (see "maskstore import conflicts"), and run the command again`)
		}
		return nil
	})
}

// addFormerLists has the archives destroy the values from before the patients of state left their former charts. The log
// gets the lists before import's own records, which are stateKeys, lose the patients, so a repetition still knows them.
func (e *Eraser) addFormerLists(ctx context.Context, log *erasureLog, state bulk.ErasedState, stateKeys map[string]bool) error {
	found, err := e.findDepartures(ctx, state.Patients, stateKeys)
	keys := found.listUnrecordedKeys(state, log)
	if err == nil {
		keys, err = e.addEditedLists(ctx, log, keys)
	}
	for key, departure := range found.departures {
		isAffected := !departure.SparesImports
		if err == nil && !isAffected {
			isAffected, err = e.mayHaveEarlierEdit(ctx, key, departure)
		}
		if isAffected {
			keys = append(keys, key)
		}
	}
	if err == nil {
		err = e.logFormerLists(ctx, log, keys, found.departures)
	}
	isErased := func(patient erasurelist.SourcePatient) bool { return slices.Contains(state.Patients, patient) }
	for key := range found.recordKeys {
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

// logFormerLists stores the first version of each list with keys that has no erased entry. Unless one of departures proves an earlier one, that is the current version.
func (e *Eraser) logFormerLists(ctx context.Context, log *erasureLog, keys []string, departures map[string]erasurelist.Departure) error {
	if len(keys) == 0 {
		return nil
	}
	if log.FormerLists == nil {
		log.FormerLists = map[string]wire.Version{}
	}
	if log.FormerGenerations == nil {
		log.FormerGenerations = map[string]*uint64{}
	}
	var mutex sync.Mutex
	err := e.visitRecords(ctx, keys, func(ctx context.Context, key string, current records.Record) (err error) {
		departure, isRecorded := departures[key]
		boundary := formerBoundary{first: departure.ETag.ConvertToVersion()}
		hasRestarted := departure.ClusterID != e.ClusterID || departure.Generation < e.getGeneration(key) // The versions have begun again since.
		switch {
		case isRecorded && !departure.KeepsEntries && hasRestarted:
			boundary, err = e.findFormerBoundary(ctx, key, current, departure)
		case !isRecorded || departure.KeepsEntries || current.Version.Less(boundary.first):
			boundary.first = current.Version
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		log.FormerLists[key] = boundary.first
		delete(log.FormerGenerations, key)
		if boundary.generation != nil {
			log.FormerGenerations[key] = boundary.generation
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.addPendingKeys(log, keys)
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
	boundPatients := maps.Clone(state.BoundPatients)
	maps.DeleteFunc(boundPatients, func(chartID string, _ []erasurelist.SourcePatient) bool { return !unfinished.HasPatient(chartID) })
	if err := e.addErasures(ctx, log, bulk.Erasures{SourcePatients: boundPatients}); err != nil {
		return err
	}
	return e.addFormerLists(ctx, log, state, found.stateKeys)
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
			*departures = erasurelist.Departures{}
			return nil
		})
	})
}
