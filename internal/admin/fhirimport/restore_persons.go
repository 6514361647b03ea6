package fhirimport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/identity"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
)

// This file finds the charts that may have another person than in a backup, although the cluster's chart shard does not say so.

func isChartShardKey(key string) bool {
	_, path := bulk.ParseStateKey(key)
	return strings.HasPrefix(key, chartShardPrefix) && path == ""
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

// findForeignCharts sets s.foreignCharts and s.vacatedCharts. It reads the backup once more if that has overlapped an import, if a recovery has
// followed it, or if it is another cluster's and this one has sources.
func (s *ledgerGuard) findForeignCharts(ctx context.Context) error {
	comparesPersons := s.FollowsRecovery
	if !s.IsOwnBackup {
		sources, _, err := readStateRecord(ctx, s.store, registryKey)
		if err != nil {
			return err
		}
		comparesPersons = sources.Exists()
	}
	hasOverlap := len(s.ConsistentSources) < len(s.SourceStates)
	if !hasOverlap && !comparesPersons {
		return nil
	}
	err := bulk.RunTasks(ctx, s.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return s.VisitRecords(func(record bulk.Record) error {
			isShard := isChartShardKey(record.Key)
			if isShard {
				s.findOverlappedCharts(record.Plaintext)
			}
			if hasOverlap && getListDepartureTime(record.Plaintext) > s.BackupTime {
				s.vacatedCharts.Store(chart.ParsePatientID(record.Key), true)
			}
			namesPersons := isShard || chart.IsPatientKey(record.Key)
			showsChange := s.FollowsRecovery && (chart.ParsePatientID(record.Key) != "" || isLedgerShardKey(record.Key))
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
	if err != nil || !s.FollowsRecovery || !s.hasSurvivor.Load() {
		return err
	}
	return s.findReassignedLists(ctx)
}

// findOverlappedCharts adds the charts that have changed their persons during the export. Each list may be either person's.
func (s *ledgerGuard) findOverlappedCharts(saved envelope.Plaintext) {
	shard, _, _ := bulk.DecodeState[chartShard](saved) // a damaged shard names nobody
	for chartID, chart := range shard.Charts {
		if chart.ReassignedAt > s.BackupTime {
			s.foreignCharts.Store(chartID, true)
		}
	}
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
		s.foreignCharts.Store(chart.ParsePatientID(saved.Key), true)
	}
	return nil
}

func (s *ledgerGuard) compareChartShards(saved, current envelope.Plaintext) {
	savedShard, _, _ := bulk.DecodeState[chartShard](saved) // a damaged shard names nobody
	currentShard, _, _ := bulk.DecodeState[chartShard](current)
	for chartID, chart := range savedShard.Charts {
		if chart.Contradicts(currentShard.Charts[chartID]) {
			s.foreignCharts.Store(chartID, true)
		}
	}
}

// compareBindings suspects each chart whose patient has left it, or has become another person, in a surviving ledger shard.
func (s *ledgerGuard) compareBindings(ctx context.Context, saved, current envelope.Plaintext) (err error) {
	savedShard, _, _ := bulk.DecodeState[ledgerShard](saved) // a damaged shard names nobody
	currentShard, _, _ := bulk.DecodeState[ledgerShard](current)
	if currentShard.RunID <= savedShard.RunID {
		return nil
	}
	for patient, earlier := range savedShard.Bindings {
		later := currentShard.Bindings[patient]
		isOther := earlier.Person != nil && later.Person != nil && earlier.Person.Contradicts(*later.Person)
		if hasChanged := isOther || later.ChartID != earlier.ChartID; err == nil && hasChanged && earlier.ChartID != "" {
			err = s.suspectChart(ctx, earlier.ChartID)
		}
	}
	return err
}

// compareLists finds a surviving list from which a patient has left since the backup, without returning.
func (s *ledgerGuard) compareLists(ctx context.Context, saved, current envelope.Plaintext) error {
	if provenance.Decode(current).GetDepartureTime() <= provenance.Decode(saved).GetDepartureTime() {
		return nil
	}
	savedURLs, currentURLs := listSourceURLs(saved.Value), listSourceURLs(current.Value)
	isSaved := func(url string) bool { _, isFound := slices.BinarySearch(savedURLs, url); return isFound }
	if len(savedURLs) == 0 || slices.ContainsFunc(currentURLs, isSaved) {
		return nil
	}
	chartID := chart.ParsePatientID(saved.Key)
	s.vacatedCharts.Store(chartID, true)
	return s.suspectChart(ctx, chartID)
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

// findReassignedLists reads every list of each chart in the backup whose person is lost, because the lists of a
// new person may have other types than the backup's. It adds the chart to s.foreignCharts if one shows a later reassignment.
func (s *ledgerGuard) findReassignedLists(ctx context.Context) error {
	var lostCharts sync.Map // has chart IDs as its keys
	err := bulk.RunTasks(ctx, s.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return s.VisitRecords(func(record bulk.Record) error {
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
		for chartID := range lostCharts.Range {
			for _, resourceType := range chart.ResourceTypes {
				key := chart.FormatKey(chartID.(string), resourceType)
				if err := submit(bulk.Task{Run: func(ctx context.Context) error { return s.checkReassignmentTime(ctx, key) }}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (s *ledgerGuard) checkReassignmentTime(ctx context.Context, key string) error {
	list, err := s.store.ReadIfDecryptable(ctx, key)
	if err == nil && provenance.Decode(list.Plaintext).GetReassignmentTime() > s.BackupTime {
		s.foreignCharts.Store(chart.ParsePatientID(key), true)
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
