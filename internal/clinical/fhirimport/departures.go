package fhirimport

import (
	"context"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// This file records that a patient has left a chart, so that no client reads the patient in that chart's history.

// addDeparture notes that patient leaves the chart with chartID. The caller holds s.stageMutex, or runs alone.
func (s *bindingStage) addDeparture(chartID string, patient fhir.SourcePatient) {
	if !s.erasures.HasPatient(chartID) {
		s.departures[chartID] = append(s.departures[chartID], newSourcePatient(s.source.Name, patient))
	}
}

// storeDepartures follows the removal of the entries. It precedes the release of the bindings,
// because only those show a repeated command which charts the patients have left.
func (s *bindingStage) storeDepartures(ctx context.Context) error {
	if len(s.departures) == 0 || s.options.IsDryRun {
		return nil
	}
	listKeys := map[string][]string{} // by chart ID; a source keeps the ledger of each list that it has ever written
	hasConflict := map[string]bool{}  // by key
	err := visitShards(ctx, s.options.Options, s.state.Shards, func(ctx context.Context, shard int) (int, error) {
		stored, encodedBytes, err := bulk.ReadState[ledgerShard](ctx, s.store, formatShardKey(s.source.Name, shard))
		s.stageMutex.Lock()
		defer s.stageMutex.Unlock()
		for key, ledger := range stored.Ledgers {
			if chartID := chart.ParsePatientID(key); len(s.departures[chartID]) > 0 {
				listKeys[chartID] = append(listKeys[chartID], key)
				hasConflict[key] = len(ledger.Conflicts) > 0
			}
		}
		return encodedBytes, err
	})
	if err != nil {
		return err
	}
	otherLists, err := s.findOtherETags(ctx, listKeys)
	if err != nil {
		return err
	}
	return bulk.RunTasks(ctx, s.options.Options, func(_ context.Context, submit bulk.SubmitFunc) error {
		for _, chartID := range slices.Sorted(maps.Keys(listKeys)) {
			err := submit(bulk.Task{Run: func(ctx context.Context) error {
				return s.storeChartDepartures(ctx, chartID, listKeys[chartID], hasConflict, otherLists[chartID])
			}})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// findOtherETags returns, by chart ID and key, the ETags of the other lists in the charts of listKeys.
// Clients' earlier values of those may be about the patients too, whatever a reviewer has seen in the current ones.
func (s *bindingStage) findOtherETags(ctx context.Context, listKeys map[string][]string) (map[string]map[string]erasurelist.ETag, error) {
	etags := map[string]map[string]erasurelist.ETag{}
	for chartID := range listKeys {
		etags[chartID] = map[string]erasurelist.ETag{}
	}
	err := s.visitChartLists(ctx, slices.Sorted(maps.Keys(listKeys)), func(_ context.Context, key string, list records.Record) error {
		chartID := chart.ParsePatientID(key)
		if !slices.Contains(listKeys[chartID], key) {
			s.stageMutex.Lock()
			defer s.stageMutex.Unlock()
			etags[chartID][key] = erasurelist.NewETag(list.Version)
		}
		return nil
	})
	return etags, err
}

// storeChartDepartures takes the keys of the source's lists in the chart, and the chart's result of findOtherETags.
func (s *bindingStage) storeChartDepartures(
	ctx context.Context, chartID string, listKeys []string, hasConflict map[string]bool, otherLists map[string]erasurelist.ETag,
) error {
	etags := maps.Clone(otherLists)
	for _, key := range listKeys {
		list, err := s.store.ReadIfDecryptable(ctx, key)
		if err != nil {
			return err
		}
		etags[key] = erasurelist.NewETag(list.Version)
	}
	return s.store.UpdateRecord(ctx, records.FormatDeparturesKey(chartID), func(current records.Record) (next envelope.Plaintext, err error) {
		departures, _, _ := bulk.DecodeState[erasurelist.Departures](current.Plaintext) // A damaged record must not stop the command.
		if departures.Lists == nil {
			departures.Lists = map[string]erasurelist.Departure{}
		}
		for key, etag := range etags {
			earlier, hasEarlier := departures.Lists[key]
			patients := earlier.Patients
			for _, patient := range s.departures[chartID] {
				if !slices.Contains(patients, patient) {
					patients = append(patients, patient)
				}
			}
			_, isOther := otherLists[key]
			departures.Lists[key] = erasurelist.Departure{
				ClusterID: s.ClusterID, ETag: etag, Patients: patients, Generation: s.getGeneration(key),
				KeepsEntries:  hasConflict[key] || (isOther && earlier.KeepsEntries),
				SparesImports: isOther && (!hasEarlier || earlier.SparesImports),
			}
		}
		next.Value, err = bulk.EncodeState(&departures)
		return next, err
	})
}

// getGeneration returns 0 in a cluster without servers.
func (s *bindingStage) getGeneration(key string) uint64 {
	if s.store.Store == nil {
		return 0
	}
	return s.store.Store.Map().Recovery.GetGeneration(s.store.Keyring.GetRecordID(key))
}
