package backup

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/envelope"
)

// visitSourceStates ignores the part, because every part's guard must know which sources the backup has replaced.
func (s *stateRestorer) visitSourceStates(_ context.Context, visit func(bulk.Record) error) (err error) {
	isSelected := s.options.getSelector()
	for _, record := range s.source.sourceStates {
		if err == nil && isSelected(record.Key) {
			err = visit(record)
		}
	}
	return err
}

// visitPhase calls visit for each selected record of phase, apart from the sources' states.
func (s *stateRestorer) visitPhase(ctx context.Context, phase chart.WritePhase, visit func(bulk.Record) error) error {
	for key := range s.scan.orders {
		tombstone := bulk.Record{Plaintext: envelope.Plaintext{Key: key, Deleted: true}}
		if chart.GetWritePhase(tombstone.Key, tombstone.Value) != phase || !s.options.Part.hasKey(key) {
			continue
		}
		if err := visit(tombstone); err != nil {
			return err
		}
	}
	if !s.source.hasPhase[phase] {
		return nil
	}
	isSelected := s.options.getSelector()
	_, err := s.source.VisitRecords(func(record bulk.Record) error {
		_, path := bulk.ParseStateKey(record.Key)
		isExcluded := record.IsOmitted || path == bulk.SourceStatePath || record.Key == receiptsKey || record.Key == bulk.ErasuresKey
		if isExcluded || !isSelected(record.Key) || !s.options.Part.hasKey(record.Key) || chart.GetWritePhase(record.Key, record.Value) != phase {
			return ctx.Err()
		}
		return visit(record)
	})
	return err
}

// readsAsEmpty reports whether list has neither an entry nor the mark of an incomplete list.
func readsAsEmpty(list envelope.Plaintext) bool {
	return !chart.HasEntries(list.Value) && !envelope.HasIncompleteMark(list.Provenance)
}

// findPatientKey returns the key of the Patient list of record's chart, or "" if record is no list or readsAsEmpty.
func findPatientKey(record bulk.Record) string {
	patientID := chart.ParsePatientID(record.Key)
	if patientID == "" || readsAsEmpty(record.Plaintext) {
		return ""
	}
	return chart.FormatPatientKey(patientID)
}

// checkUnselectedLists refuses a restore that would make a patient known without one of its lists.
// unselectedKeys has, by the key of a selected Patient list, those lists of its chart that are not selected.
func (c *Cluster) checkUnselectedLists(ctx context.Context, options bulk.Options, unselectedKeys map[string][]string) error {
	return bulk.RunTasks(ctx, options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for patientKey, keys := range unselectedKeys {
			if err == nil {
				err = submit(bulk.Task{Run: func(ctx context.Context) error { return c.checkChart(ctx, patientKey, keys) }})
			}
		}
		return err
	})
}

func (c *Cluster) checkChart(ctx context.Context, patientKey string, unselectedKeys []string) error {
	patient, err := c.ReadIfDecryptable(ctx, patientKey)
	if err != nil || chart.HasEntries(patient.Value) {
		return err
	}
	for _, key := range unselectedKeys {
		list, err := c.ReadIfDecryptable(ctx, key)
		if err != nil {
			return err
		}
		isEdited := !list.Version.IsZero() && !provenance.Decode(bulk.GetPlaintext(list)).IsImported
		if !isEdited && readsAsEmpty(list.Plaintext) {
			return fmt.Errorf("the selection has %s but not %s, whose entries the cluster lacks, so that list would read as "+
				"empty; no record was written; use --prefix %s", patientKey, key, chart.FormatKey(chart.ParsePatientID(key), ""))
		}
	}
	return nil
}
