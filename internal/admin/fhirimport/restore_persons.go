package fhirimport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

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
func (*Cluster) FindLastReassignment(record envelope.Plaintext) (reassignedAt int64, isChartShard bool) {
	if !isChartShardKey(record.Key) {
		return 0, false
	}
	shard, _, _ := bulk.DecodeState[chartShard](record) // a damaged shard names nobody
	for _, chart := range shard.Charts {
		reassignedAt = max(reassignedAt, chart.ReassignedAt)
	}
	return reassignedAt, true
}

// findForeignCharts sets s.foreignCharts. It reads the backup once more if that has overlapped an import, if a recovery has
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
	if hasOverlap := len(s.ConsistentSources) < len(s.SourceStates); !hasOverlap && !comparesPersons {
		return nil
	}
	return bulk.RunTasks(ctx, s.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return s.VisitRecords(func(record bulk.Record) error {
			isShard := isChartShardKey(record.Key)
			if isShard {
				s.findOverlappedCharts(record.Plaintext)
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

// compareLists suspects the chart of a surviving list whose imported entries an import has all replaced, as a change of person does.
func (s *ledgerGuard) compareLists(ctx context.Context, saved, current envelope.Plaintext) error {
	if provenance.Decode(current).HasSameImports(provenance.Decode(saved)) {
		return nil
	}
	savedURLs, currentURLs := listSourceURLs(saved.Value), listSourceURLs(current.Value)
	isSaved := func(url string) bool { _, isFound := slices.BinarySearch(savedURLs, url); return isFound }
	if len(currentURLs) == 0 || len(savedURLs) == 0 || slices.ContainsFunc(currentURLs, isSaved) {
		return nil
	}
	return s.suspectChart(ctx, chart.ParsePatientID(saved.Key))
}

// suspectChart adds chartID to s.foreignCharts, unless its Patient or its chart shard has survived, which are better evidence.
func (s *ledgerGuard) suspectChart(ctx context.Context, chartID string) error {
	patient, err := s.store.ReadIfDecryptable(ctx, chart.FormatPatientKey(chartID))
	if err != nil || chart.HasEntries(patient.Value) {
		return err
	}
	shard, isDamaged, err := readStateRecord(ctx, s.store, formatChartShardKey(plan.GetShard(chartID)))
	if isSurvivor := shard.Exists() && !isDamaged && !s.IsRestoredFromSameCluster(shard); err == nil && !isSurvivor {
		s.foreignCharts.Store(chartID, true)
	}
	return err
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
