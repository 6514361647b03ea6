package fhirimport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file finds the charts that may have another person than in a backup, although the cluster's chart shard does not say so.

// maxSmallChartCount is the number of charts up to which a partition may well survive without any record of a backup.
const maxSmallChartCount = 256

func isChartShardKey(key string) bool {
	_, sourcePath := bulk.ParseStateKey(key)
	return strings.HasPrefix(key, chartShardPrefix) && sourcePath == ""
}

func isLedgerShardKey(key string) bool {
	source, _ := bulk.ParseStateKey(key)
	return strings.HasPrefix(key, formatShardPrefix(source))
}

// FindLastReassignment implements bulk.Ledgers.
func (*Cluster) FindLastReassignment(record envelope.Plaintext) (reassignedAt int64, isDeferred bool) {
	if !isChartShardKey(record.Key) {
		departedAt := getListDepartureTime(record)
		return departedAt, departedAt != 0
	}
	shard, _, _ := bulk.DecodeState[chartShard](record) // a damaged shard names nobody
	for _, chart := range shard.Charts {
		reassignedAt = max(reassignedAt, chart.ReassignedAt)
	}
	return reassignedAt, true
}

// getListDepartureTime returns 0 unless record is a list, other than a Patient, from which a patient has left.
func getListDepartureTime(record envelope.Plaintext) int64 {
	if chart.ParsePatientID(record.Key) == "" || chart.IsPatientKey(record.Key) {
		return 0
	}
	return provenance.Decode(record).GetDepartureTime()
}

// findForeignCharts reads the backup once, and compares it with the cluster if a recovery has followed it, or if it is
// another cluster's and this one has sources. It sets all that IsReassigned and ListUnprovenLists need.
func (s *ledgerGuard) findForeignCharts(ctx context.Context) error {
	comparesPersons := s.FollowsRecovery
	if !s.IsOwnBackup {
		sources, _, err := readStateRecord(ctx, s.store, registryKey)
		if err != nil {
			return err
		}
		comparesPersons = sources.Exists()
	}
	overlappedSources := slices.DeleteFunc(slices.Collect(maps.Keys(s.SourceStates)), s.isConsistent)
	hasOverlap := len(overlappedSources) > 0
	err := bulk.RunTasks(ctx, s.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return s.VisitRecords(func(record bulk.Record) error {
			isShard := isChartShardKey(record.Key)
			isList := chart.ParsePatientID(record.Key) != ""
			if isShard {
				s.addSavedCharts(record.Plaintext, hasOverlap)
			}
			if isShard && s.IsOwnBackup && !hasOverlap {
				if err := submit(s.newReturnedChartsTask(record.Plaintext)); err != nil {
					return err
				}
			}
			s.addSavedMembers(record.Plaintext)
			if len(s.ErasedPatients) > 0 && isLedgerShardKey(record.Key) {
				s.addErasedLists(record)
			}
			if hasOverlap && isList {
				s.addOverlappedList(record.Plaintext, overlappedSources)
			}
			if departedAt := provenance.Decode(record.Plaintext).GetDepartureTime(); s.Overwrite && departedAt != 0 {
				s.addSavedDeparture(record.Key, departedAt)
			}
			if hasOverlap && s.mayFollowExportStart(getListDepartureTime(record.Plaintext)) {
				s.vacatedCharts.Store(chart.ParsePatientID(record.Key), true)
			}
			if s.FollowsRecovery && isList {
				s.addSavedList(record.Plaintext)
			}
			namesPersons := isShard || chart.IsPatientKey(record.Key)
			showsChange := s.FollowsRecovery && (isList || isLedgerShardKey(record.Key))
			if !comparesPersons || (!namesPersons && !showsChange) {
				return ctx.Err()
			}
			record.Value = bytes.Clone(record.Value)
			record.Provenance = bytes.Clone(record.Provenance)
			return submit(bulk.Task{ValueBytes: len(record.Value), Run: func(ctx context.Context) error {
				return s.comparePersons(ctx, record)
			}})
		})
	})
	if err != nil || !s.FollowsRecovery {
		return err
	}
	return cmp.Or(s.findFirstPatients(ctx), s.compareSurvivors(ctx))
}

// mayFollowExportStart takes the time of a change of person in the backup, or 0. Nothing says which of them
// the export has noticed, because that time is another host's. An earlier release's export has recorded none.
func (s *ledgerGuard) mayFollowExportStart(changedAt int64) bool {
	return changedAt != 0 && (s.HasReassignment || changedAt > s.BackupTime)
}

// addSavedCharts takes a chart shard of the backup. If a chart has changed its person during the export, each list may be either person's.
func (s *ledgerGuard) addSavedCharts(saved envelope.Plaintext, hasOverlap bool) {
	shard, _, _ := bulk.DecodeState[chartShard](saved) // a damaged shard names nobody
	for chartID, chart := range shard.Charts {
		if chart.ReassignedAt != 0 {
			s.savedReassignments[chartID] = chart.ReassignedAt
		}
		if hasOverlap && s.mayFollowExportStart(chart.ReassignedAt) {
			s.foreignCharts.Store(chartID, true)
		}
	}
}

// newReturnedChartsTask takes a chart shard of a backup that has overlapped no import. The task stores in
// s.returnedCharts, by chart ID, the ReassignedAt of each reassigned chart that has the backup's patients again.
func (s *ledgerGuard) newReturnedChartsTask(saved envelope.Plaintext) bulk.Task {
	savedShard, _, _ := bulk.DecodeState[chartShard](saved) // a damaged shard names nobody
	return bulk.Task{ValueBytes: len(saved.Value), Run: func(ctx context.Context) error {
		record, _, err := readStateRecord(ctx, s.store, saved.Key)
		currentShard, _, _ := bulk.DecodeState[chartShard](record.Plaintext)
		for chartID, current := range currentShard.Charts {
			if earlier := savedShard.Charts[chartID]; current.ReassignedAt > earlier.ReassignedAt && current.HasSamePatients(earlier) {
				s.returnedCharts.Store(chartID, current.ReassignedAt)
			}
		}
		return err
	}}
}

func (s *ledgerGuard) addContradictedChart(chartID string) {
	s.foreignCharts.Store(chartID, true)
	s.contradictedCharts.Store(chartID, true)
}

// comparePersons compares a list or a shard of the backup with the cluster's, unless the backup's is newer.
func (s *ledgerGuard) comparePersons(ctx context.Context, saved bulk.Record) error {
	current, err := s.store.Records.Read(ctx, saved.Key)
	if err == nil && current.Exists() && !s.IsRestoredFromSameCluster(current) {
		s.hasSurvivor.Store(true)
	}
	switch {
	case errors.Is(err, records.ErrUndecryptable):
		return nil
	case err != nil:
		return bulk.DescribeRecordError(saved.Key, err)
	case s.IsRestoredFromSameCluster(current), s.IsOwnBackup && s.IsOutdated(current, saved):
	case isChartShardKey(saved.Key):
		s.compareChartShards(saved.Plaintext, current.Plaintext)
	case isLedgerShardKey(saved.Key):
		return s.compareBindings(ctx, saved.Plaintext, current.Plaintext)
	case !chart.IsPatientKey(saved.Key):
		return s.compareLists(ctx, saved.Plaintext, current.Plaintext)
	case identity.ParsePatientRecord(saved.Value).Contradicts(identity.ParsePatientRecord(current.Value)):
		s.addContradictedChart(chart.ParsePatientID(saved.Key))
	case s.wasRemovedDuringExport(saved.Plaintext) && chart.HasEntries(current.Value):
		s.foreignCharts.Store(chart.ParsePatientID(saved.Key), true) // The export may have read the other lists before that.
	default:
		s.addJoinedSources(saved.Plaintext, current.Plaintext)
	}
	return nil
}

func (s *ledgerGuard) compareChartShards(saved, current envelope.Plaintext) {
	savedShard, _, _ := bulk.DecodeState[chartShard](saved) // a damaged shard names nobody
	currentShard, _, _ := bulk.DecodeState[chartShard](current)
	for chartID, chart := range savedShard.Charts {
		if chart.Contradicts(currentShard.Charts[chartID]) {
			s.addContradictedChart(chartID)
		}
	}
}

// compareBindings suspects each chart whose patient has left it, or has become another person, in a surviving ledger shard.
func (s *ledgerGuard) compareBindings(ctx context.Context, saved, current envelope.Plaintext) (err error) {
	savedShard, _, _ := bulk.DecodeState[ledgerShard](saved) // a damaged shard names nobody
	currentShard, _, _ := bulk.DecodeState[ledgerShard](current)
	for patient, earlier := range savedShard.Bindings {
		later := currentShard.Bindings[patient]
		isOther := earlier.Person != nil && later.Person != nil && earlier.Person.Contradicts(*later.Person)
		switch {
		case err != nil || earlier.ChartID == "":
		case !isOther && later.ChartID == earlier.ChartID:
			s.confirmBinding(earlier.ChartID)
		case currentShard.RunID > savedShard.RunID:
			err = s.suspectChart(ctx, earlier.ChartID)
		}
	}
	return err
}

// compareLists examines a surviving list that is at least as new as the backup's.
func (s *ledgerGuard) compareLists(ctx context.Context, saved, current envelope.Plaintext) error {
	chartID := chart.ParsePatientID(saved.Key)
	earlier, later := provenance.Decode(saved), provenance.Decode(current)
	savedURLs := listSourceURLs(saved.Value)
	isSaved := func(url string) bool { _, isFound := slices.BinarySearch(savedURLs, url); return isFound }
	keepsEntry := slices.ContainsFunc(listSourceURLs(current.Value), isSaved)
	hasDeparture := later.GetDepartureTime() > earlier.GetDepartureTime()
	if !bytes.Equal(saved.Value, current.Value) {
		s.updateEvidence(chartID, func(evidence *chartEvidence) {
			evidence.changedTypes = chart.AddListType(evidence.changedTypes, path.Base(saved.Key))
		})
	}
	switch {
	case hasDeparture && len(savedURLs) > 0 && !keepsEntry:
		s.vacatedCharts.Store(chartID, true)
		return s.suspectChart(ctx, chartID)
	case later.GetReassignmentTime() > earlier.GetReassignmentTime():
		return s.suspectChart(ctx, chartID)
	case keepsEntry && !hasDeparture && !envelope.HasIncompleteMark(current.Provenance): // an unbind keeps and marks an edited entry
		s.confirmBinding(chartID)
	case len(savedURLs) > 0 && isEmptyList(current): // an unbind of release 0.6.0 left no departure time
		s.addUnprovenSurvivor(saved.Key, newSourceMarks(saved.Value))
	}
	return nil
}

// suspectChart adds chartID to s.foreignCharts, unless its Patient or its chart shard has survived, which are better evidence.
func (s *ledgerGuard) suspectChart(ctx context.Context, chartID string) error {
	isLost, err := s.isPersonLost(ctx, chartID)
	if isLost {
		s.foreignCharts.Store(chartID, true)
	}
	return err
}

// isPersonLost reports whether neither the Patient nor the chart shard of chartID has survived.
func (s *ledgerGuard) isPersonLost(ctx context.Context, chartID string) (bool, error) {
	patient, err := s.store.ReadIfDecryptable(ctx, chart.FormatPatientKey(chartID))
	if err != nil || chart.HasEntries(patient.Value) {
		return false, err
	}
	shard, isDamaged, err := readStateRecord(ctx, s.store, formatChartShardKey(plan.GetShard(chartID)))
	isSurvivor := shard.Exists() && !isDamaged && !s.IsRestoredFromSameCluster(shard)
	return err == nil && !isSurvivor, err
}

// compareSurvivors reads every list of each chart in the backup whose person is lost, unless a survivor
// shows that its patient has stayed. The lists of a new person may have other types than the backup's.
func (s *ledgerGuard) compareSurvivors(ctx context.Context) error {
	unchangedSources, err := s.listSourcesWithSameBindings(ctx)
	if isTotalLoss := !s.hasSurvivor.Load() && len(s.evidence) > maxSmallChartCount; err != nil || isTotalLoss {
		return err
	}
	var lostCharts sync.Map      // has chart IDs as its keys
	isBound := map[string]bool{} // in the backup, by chart ID
	err = bulk.RunTasks(ctx, s.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return s.VisitRecords(func(record bulk.Record) error {
			if source, _ := bulk.ParseStateKey(record.Key); isLedgerShardKey(record.Key) {
				shard, _, _ := bulk.DecodeState[ledgerShard](record.Plaintext) // a damaged shard names nobody
				for _, binding := range shard.Bindings {
					isBound[binding.ChartID] = true
					if slices.Contains(unchangedSources, source) {
						s.confirmBinding(binding.ChartID)
					}
				}
			}
			if !chart.IsPatientKey(record.Key) {
				return ctx.Err()
			}
			chartID := chart.ParsePatientID(record.Key)
			return submit(bulk.Task{Run: func(ctx context.Context) error {
				isLost, err := s.isPersonLost(ctx, chartID)
				if isLost {
					lostCharts.Store(chartID, true)
				}
				return err
			}})
		})
	})
	if err != nil {
		return err
	}
	return bulk.RunTasks(ctx, s.Options, func(_ context.Context, submit bulk.SubmitFunc) error {
		for lost := range lostCharts.Range {
			chartID := lost.(string)
			if s.getEvidence(chartID).hasSameBinding {
				continue
			}
			for _, resourceType := range chart.ResourceTypes {
				key := chart.FormatKey(chartID, resourceType)
				err := submit(bulk.Task{Run: func(ctx context.Context) error { return s.checkSurvivor(ctx, key, isBound[chartID]) }})
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// checkSurvivor examines the list with key, in a chart whose person is lost. Only a chart that isBound to a source's
// patient can have been taken from that patient.
func (s *ledgerGuard) checkSurvivor(ctx context.Context, key string, isBound bool) error {
	chartID := chart.ParsePatientID(key)
	evidence := s.getEvidence(chartID)
	isSaved := chart.HasListType(evidence.savedTypes, path.Base(key))
	if chart.IsPatientKey(key) || (isSaved && !chart.HasListType(evidence.changedTypes, path.Base(key))) {
		return nil
	}
	list, err := s.store.ReadIfDecryptable(ctx, key)
	switch {
	case err != nil:
	case !isSaved && provenance.Decode(list.Plaintext).GetReassignmentTime() != 0:
		s.foreignCharts.Store(chartID, true)
	case isBound && !isEmptyList(list.Plaintext):
		s.addUnprovenSurvivor(key, newMarks(bulk.GetPlaintext(list)))
	}
	return err
}

// isListReassigned reports whether the command changes the person of the chart of the list with key.
func (s *bindingStage) isListReassigned(key string) bool {
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	return s.reassignedCharts[chart.ParsePatientID(key)]
}

// listSourceURLs returns the sorted names of the imported entries of list, apart from Medications, which patients share.
func listSourceURLs(list []byte) (urls []string) {
	for _, entry := range cmp.Or(fhir.ParseBundle(list), fhir.NewBundle()).Entries {
		name := fhir.Name(strings.TrimPrefix(entry.GetSourceURL(), fhir.FormatFullURL(entry.GetSourceName(), "")))
		if entry.HasSource() && !name.IsMedication() {
			urls = append(urls, entry.GetSourceURL())
		}
	}
	slices.Sort(urls)
	return urls
}
