package fhirimport

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file keeps a restore from combining the states of a chart from before and after a patient has left it.
// See journal/vacated-lists.md.

// addSavedMembers notes the bindings and the lists of each patient in saved if that is a ledger shard of the backup.
func (s *ledgerGuard) addSavedMembers(saved envelope.Plaintext) {
	if !s.Overwrite || !isLedgerShardKey(saved.Key) {
		return
	}
	source, _ := bulk.ParseStateKey(saved.Key)
	shard, _, _ := bulk.DecodeState[ledgerShard](saved) // a damaged shard names nobody
	for patient, binding := range shard.Bindings {
		if binding.ChartID != "" {
			member := savedMember{identity.MemberID{Source: source, Patient: patient}, shard.RunID}
			s.savedMembers[binding.ChartID] = append(s.savedMembers[binding.ChartID], member)
		}
	}
	for key, ledger := range shard.Ledgers {
		for _, row := range ledger.ListPatientRows(key, false) {
			owner := chartMember{identity.MemberID{Source: source, Patient: row.Patient}, row.ChartID}
			s.savedListTypes[owner] = chart.AddListType(s.savedListTypes[owner], path.Base(key))
		}
	}
}

// chartMember is a patient in a chart. Patient is 0 for the rows that name no patient.
type chartMember struct {
	identity.MemberID
	chartID string
}

// savedMember is a patient that the backup binds to a chart.
type savedMember struct {
	identity.MemberID
	shardRunID int64 // of the backup's shard with that binding
}

// boundCharts caches the bindings of one of the cluster's ledger shards.
type boundCharts struct {
	mutex    sync.Mutex
	runID    int64
	chartIDs map[fhir.SourcePatient]string // nil until the shard has been read
}

// hasOtherOccupant reports whether a patient that the backup binds to the chart of key has left it, and the chart
// has entries, which may then be another person's. The first call for a chart precedes the restore's writes to it.
func (s *ledgerGuard) hasOtherOccupant(ctx context.Context, key string) (bool, error) {
	chartID := chart.ParsePatientID(key)
	hasLeft, err := s.hasFormerMember(ctx, chartID)
	if err == nil && !hasLeft {
		hasLeft, err = s.isVacatedForClient(ctx, key)
	}
	if !hasLeft || err != nil {
		return false, err
	}
	check, _ := s.occupancyChecks.LoadOrStore(chartID, sync.OnceValues(func() (bool, error) { return s.hasOwnEntries(ctx, chartID) }))
	isOccupied, err := check.(func() (bool, error))()
	if err != nil {
		s.occupancyChecks.Delete(chartID)
	}
	if !isOccupied || err != nil {
		return false, err
	}
	isUnaffected, err := s.isListOfRemainingMember(ctx, key)
	return !isUnaffected && err == nil, err
}

// isListOfRemainingMember reports whether the backup's list with key provably has no entry of a patient that has left
// its chart, and another patient of the backup is still bound to that chart, with its source's entry in the Patient record.
func (s *ledgerGuard) isListOfRemainingMember(ctx context.Context, key string) (hasRemainingMember bool, err error) {
	chartID := chart.ParsePatientID(key)
	patient, err := s.store.ReadIfDecryptable(ctx, chart.FormatPatientKey(chartID))
	if err != nil {
		return false, err
	}
	patientSources := newSourceMarks(patient.Value)
	for _, member := range s.savedMembers[chartID] {
		boundChartID, _, err := s.readBinding(ctx, member.MemberID)
		switch {
		case err != nil:
			return false, err
		case boundChartID == chartID:
			hasRemainingMember = hasRemainingMember || patientSources.IsIncomplete(member.Source)
		case s.mayHaveSavedEntry(member.MemberID, key):
			return false, nil
		}
	}
	return hasRemainingMember, nil
}

// mayHaveSavedEntry reports whether the backup's list with key may have an entry of the patient id.
func (s *ledgerGuard) mayHaveSavedEntry(id identity.MemberID, key string) bool {
	hasRow := func(owner identity.MemberID) bool {
		return chart.HasListType(s.savedListTypes[chartMember{owner, chart.ParsePatientID(key)}], path.Base(key))
	}
	isTracked := s.isConsistent(id.Source) && !chart.IsPatientKey(key) && slices.Contains(chart.ResourceTypes, path.Base(key))
	return !isTracked || hasRow(id) || hasRow(identity.MemberID{Source: id.Source})
}

// isVacatedForClient reports whether import has vacated a list in the chart of key since the backup, and a client has stored
// its Patient. The binding outlasts a source's deletion of its patient, and the first phases of an undo,
// and a backup that has overlapped an undo may lack it.
func (s *ledgerGuard) isVacatedForClient(ctx context.Context, key string) (bool, error) {
	chartID := chart.ParsePatientID(key)
	patient, err := s.store.ReadIfDecryptable(ctx, chart.FormatPatientKey(chartID))
	if err != nil || !chart.HasEntries(patient.Value) || len(listSourceURLs(patient.Value)) > 0 {
		return false, err
	}
	for _, resourceType := range chart.ResourceTypes {
		listKey := chart.FormatKey(chartID, resourceType)
		if listKey != key && !chart.HasListType(envelope.FindListTypes(patient.Provenance), resourceType) {
			continue
		}
		list, err := s.store.ReadIfDecryptable(ctx, listKey)
		if err != nil || s.mayHaveDepartedSinceBackup(listKey, list.Plaintext) {
			return err == nil, err
		}
	}
	return false, nil
}

func (s *ledgerGuard) addSavedDeparture(key string, departedAt int64) {
	s.updateEvidence(chart.ParsePatientID(key), func(evidence *chartEvidence) {
		if evidence.departureTimes == nil {
			evidence.departureTimes = map[string]int64{}
		}
		evidence.departureTimes[key] = departedAt
	})
}

// mayHaveDepartedSinceBackup compares the departure time of the cluster's list with key with that of the backup's, and
// with no clock. A departure that the backup has may be from during the export if that has overlapped the list's source.
func (s *ledgerGuard) mayHaveDepartedSinceBackup(key string, list envelope.Plaintext) bool {
	current := provenance.Decode(list)
	savedTime := s.getEvidence(chart.ParsePatientID(key)).departureTimes[key]
	return current.GetDepartureTime() != 0 && (savedTime != current.GetDepartureTime() || s.hasOverlappedWriter(current))
}

// hasOverlappedWriter reports whether a source whose import has overlapped the export has written list.
func (s *ledgerGuard) hasOverlappedWriter(list provenance.Provenance) bool {
	for source := range s.SourceStates {
		if !s.isConsistent(source) && list.GetMark(source) != 0 {
			return true
		}
	}
	return false
}

// emptiesPatientsList reports whether the backup's list with key was vacated or filled during the export, and its chart has a Patient.
func (s *ledgerGuard) emptiesPatientsList(ctx context.Context, key string) (bool, error) {
	chartID := chart.ParsePatientID(key)
	isVacated := func(emptied emptiedList) bool { return emptied.key == key && emptied.hasDeparture }
	if !slices.ContainsFunc(s.getEvidence(chartID).emptiedLists, isVacated) {
		return false, nil
	}
	patient, err := s.store.ReadIfDecryptable(ctx, chart.FormatPatientKey(chartID))
	return chart.HasEntries(patient.Value), err
}

// hasOwnEntries reports whether the chart with chartID has an entry that no restore of this backup can have stored.
func (s *ledgerGuard) hasOwnEntries(ctx context.Context, chartID string) (bool, error) {
	for _, resourceType := range chart.ResourceTypes {
		list, err := s.store.ReadIfDecryptable(ctx, chart.FormatKey(chartID, resourceType))
		isRestored := provenance.Decode(bulk.GetPlaintext(list)).BackupTime >= s.BackupTime
		if err != nil || (chart.HasEntries(list.Value) && !isRestored) {
			return err == nil, err
		}
	}
	return false, nil
}

// hasFormerMember reports whether a patient that the backup binds to the chart with chartID is no longer bound to it.
func (s *ledgerGuard) hasFormerMember(ctx context.Context, chartID string) (hasLeft bool, err error) {
	for _, member := range s.savedMembers[chartID] {
		if hasLeft, err = s.hasLeftChart(ctx, member, chartID); hasLeft || err != nil {
			break
		}
	}
	return hasLeft, err
}

func (s *ledgerGuard) hasLeftChart(ctx context.Context, member savedMember, chartID string) (bool, error) {
	boundChartID, runID, err := s.readBinding(ctx, member.MemberID)
	return err == nil && runID > member.shardRunID && boundChartID != chartID, err
}

// readBinding returns the chart that the cluster binds member to, or "", and the RunID of that ledger shard.
func (s *ledgerGuard) readBinding(ctx context.Context, member identity.MemberID) (chartID string, runID int64, _ error) {
	key := formatShardKey(member.Source, plan.GetPatientShard(member.Patient))
	cached, _ := s.boundCharts.LoadOrStore(key, &boundCharts{})
	cache := cached.(*boundCharts)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.chartIDs == nil {
		record, _, err := readStateRecord(ctx, s.store, key)
		if err != nil {
			return "", 0, err
		}
		stored, _, _ := bulk.DecodeState[ledgerShard](record.Plaintext) // a damaged shard must not stop its own repair
		cache.runID = stored.RunID
		cache.chartIDs = map[fhir.SourcePatient]string{}
		for patient, binding := range stored.Bindings {
			cache.chartIDs[patient] = binding.ChartID
		}
	}
	return cache.chartIDs[member.Patient], cache.runID, nil
}

// findFirstPatients calls addJoinedSources for each chart that has an emptied list in the backup, but no Patient record.
func (s *ledgerGuard) findFirstPatients(ctx context.Context) error {
	var keys []string
	for chartID, evidence := range s.evidence {
		if len(evidence.vacatedLists) > 0 && !evidence.hasPatientRecord {
			keys = append(keys, chart.FormatPatientKey(chartID))
		}
	}
	return bulk.RunTasks(ctx, s.Options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for _, key := range keys {
			err = cmp.Or(err, submit(bulk.Task{Run: func(ctx context.Context) error {
				patient, err := s.store.ReadIfDecryptable(ctx, key)
				s.addJoinedSources(envelope.Plaintext{Key: key}, patient.Plaintext)
				return err
			}}))
		}
		return err
	})
}

// wasRemovedDuringExport reports whether saved, a Patient record of the backup, may have lost its last entry since the export began.
func (s *ledgerGuard) wasRemovedDuringExport(saved envelope.Plaintext) bool {
	return s.hasOverlappedWriter(provenance.Decode(saved)) && !chart.HasEntries(saved.Value)
}
