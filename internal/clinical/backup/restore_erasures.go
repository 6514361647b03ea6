package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// A restore skips the records that were erased after its backup began. It cannot skip import's own
// records, which each cover many patients, so it restores them and then repeats the erasures.

func (s *stateRestorer) newEraser() *erasure.Eraser {
	c := s.restorer.Cluster
	return &erasure.Eraser{Cluster: c.Cluster, Ledgers: c.Ledgers, LogPath: c.ErasureLogPath, Options: s.options.Options, CheckAgents: c.CheckAgents}
}

// selectsState reports whether o may select one of import's own records.
func (o RestoreOptions) selectsState() bool {
	overlapsState := func(prefix string) bool {
		return bulk.IsStateKey(prefix) || strings.HasPrefix(bulk.StatePrefix, prefix) //nolint:gocritic // the shorter prefix selects it
	}
	return !o.hasSelection() || slices.ContainsFunc(o.Keys, bulk.IsStateKey) || slices.ContainsFunc(o.Prefixes, overlapsState)
}

// prepareErasures sets s.erasures, and adds those of the backup and of the administrator's log to the cluster's list.
// It has the last check that can refuse the backup, so it also calls recordStart.
func (s *stateRestorer) prepareErasures(ctx context.Context) error {
	var err error
	s.erasures, err = s.newEraser().ShareErasures(ctx, s.describeBackup(), s.options.IsDryRun)
	if err == nil && len(s.erasures.Patients) > 0 && s.options.selectsState() && !s.options.IsDryRun && s.store.ScanRecords == nil {
		return errors.New("a patient was erased after the backup began, and only the administrator can repeat " +
			"that in import's own records, so no record was written; use admin.toml")
	}
	s.omitEarlierErasedPatients()
	if err == nil && s.options.recordStart != nil {
		err = s.options.recordStart()
	}
	return err
}

// omitEarlierErasedPatients removes from s.erasures the sources' patients whose erasure precedes the backup, although
// that of their chart was repeated. The backup has such a patient only if an operator has confirmed it in another chart.
func (s *stateRestorer) omitEarlierErasedPatients() {
	saved := s.source.erasures
	overlapping := saved.SelectAfterBackup(saved, s.describeBackup().StartedAt)
	for chartID, patients := range s.erasures.SourcePatients {
		if saved.HasPatient(chartID) && !overlapping.HasPatient(chartID) {
			s.erasures.SourcePatients[chartID] = slices.DeleteFunc(slices.Clone(patients), func(patient erasurelist.SourcePatient) bool {
				return slices.Contains(saved.SourcePatients[chartID], patient)
			})
		}
	}
}

func (s *stateRestorer) describeBackup() erasure.Backup {
	return erasure.Backup{
		ClusterID: s.source.Summary.ClusterID, StartedAt: s.source.Summary.StartedAt.UnixMicro(),
		Erasures: s.source.erasures, LogPath: s.restorer.SourceLogPath, HasSelection: !s.options.selectsState(),
	}
}

// isUnadoptedDeletion reports whether record is a tombstone of an erasure that another cluster has yet to finish.
// No restore adopts that erasure, so only the tombstone removes an earlier backup's copy.
func (s *stateRestorer) isUnadoptedDeletion(record bulk.Record) bool {
	isUnfinished := func(erasures bulk.Erasures) bool { return !erasures.SelectKey(record.Key).SelectUnfinished().IsEmpty() }
	return record.Deleted && !s.restorer.isOwnBackup() && isUnfinished(s.source.erasures) && isUnfinished(s.erasures)
}

// skipErasedRecord keeps the request IDs of record, so that no repeated request stores its value again.
func (s *stateRestorer) skipErasedRecord(ctx context.Context, record bulk.Record) (Difference, error) {
	var err error
	if len(record.Requests) > 0 && !s.options.IsDryRun {
		_, err = s.restorer.Records.FenceSkippedRecord(ctx, record.Key, record.Requests)
	}
	return Difference{Key: record.Key, Reason: string(bulk.OutcomeErased)}, bulk.DescribeRecordError(record.Key, err)
}

// checkErasures follows the last record. It marks the erasures that have begun meanwhile as unfinished.
func (s *stateRestorer) checkErasures(ctx context.Context) error {
	if s.options.IsDryRun {
		return nil
	}
	listed, err := s.store.ReadErasures(ctx)
	missed := listed.SelectAfterBackup(s.source.erasures, s.describeBackup().StartedAt)
	markMissed := func(targets, known map[string]bulk.Erasure) {
		for target, erasure := range targets {
			targets[target] = bulk.Erasure{StartedAt: max(time.Now().UnixMicro(), erasure.StartedAt+1, erasure.FinishedAt+1)}
			if _, isKnown := known[target]; isKnown {
				delete(targets, target)
			}
		}
	}
	markMissed(missed.Keys, s.erasures.Keys)
	markMissed(missed.Patients, s.erasures.Patients)
	if err != nil || missed.IsEmpty() {
		return err
	}
	_, err = s.store.MergeErasures(ctx, missed)
	return errors.Join(err, errors.New(`an erasure has begun during the restore, which may have written its records again; `+
		`repeat what "maskstore erase status" lists as unfinished`))
}

// checkErasedLeftovers precedes repeatErasures, which would finish the erasures of patients that other charts still have.
func (s *stateRestorer) checkErasedLeftovers() error {
	keys := s.restorer.guard.ListErasedLeftovers()
	if len(keys) == 0 || s.options.IsDryRun {
		return nil
	}
	return fmt.Errorf("%w: an erased patient has entries in %s; restore a backup that follows the erasure, "+
		`or run "maskstore import unbind" for that patient and repeat this restore`, erasure.ErrUnadopted, joinFirstItems(keys))
}

// checkSkippedValues names, in s.erasureErr, the skipped values of all parts that may have followed their erasure.
func (s *stateRestorer) checkSkippedValues(ctx context.Context) error {
	unordered, err := s.newEraser().SelectUnordered(s.describeBackup(), s.erasures)
	cause := erasure.ErrUnorderedErasure
	if s.source.lacksErasures {
		unordered, cause = s.erasures, erasure.ErrBackupLacksErasures
	}
	if err != nil || unordered.IsEmpty() {
		return err
	}
	var keys []string
	isSelected := s.options.getSelector()
	_, err = s.source.VisitRecords(func(record bulk.Record) error {
		if unordered.HasKey(record.Key) && !record.Deleted && isSelected(record.Key) {
			keys = append(keys, strconv.Quote(record.Key))
		}
		return ctx.Err()
	})
	if len(keys) > 0 {
		s.erasureErr = fmt.Errorf("the values of %s were not restored: %w", joinFirstItems(keys), cause)
	}
	return err
}

// checkRestoredKeys names, in s.erasureErr, the keys of all parts that an erasure has left with an outdated record.
func (s *stateRestorer) checkRestoredKeys(ctx context.Context) error {
	if s.options.IsDryRun || s.restorer.isOwnBackup() || (s.erasures.IsEmpty() && s.source.erasures.IsEmpty()) {
		return nil
	}
	var skippedKeys, newKeys []string
	isSelected := s.options.getSelector()
	_, err := s.source.VisitRecords(func(record bulk.Record) error {
		switch {
		case !isSelected(record.Key):
		case s.erasures.HasKey(record.Key):
			skippedKeys = append(skippedKeys, record.Key)
		case s.source.erasures.HasKey(record.Key) && !record.Deleted:
			newKeys = append(newKeys, record.Key)
		}
		return ctx.Err()
	})
	if err == nil {
		err = s.newEraser().CheckRestoredKeys(ctx, s.describeBackup(), s.erasures, skippedKeys, newKeys)
	}
	return s.deferOperatorError(err)
}

// deferOperatorError adds err to s.erasureErr if it belongs there, and otherwise returns it.
func (s *stateRestorer) deferOperatorError(err error) error {
	if erasure.NeedsOperator(err) {
		s.erasureErr, err = errors.Join(s.erasureErr, err), nil
	}
	return err
}

// repeatErasures follows the last record of all parts.
func (s *stateRestorer) repeatErasures(ctx context.Context) error {
	if s.options.IsDryRun || s.store.ScanRecords == nil {
		return nil
	}
	if mayHaveErasedData := len(s.erasures.Patients) > 0 || s.restorer.followsRecovery(); mayHaveErasedData && s.options.selectsState() {
		if err := s.deferOperatorError(s.newEraser().RepeatErasures(ctx)); err != nil {
			return err
		}
	}
	return s.deferOperatorError(s.newEraser().AdoptErasures(ctx, s.describeBackup()))
}

// findSourceLog returns Cluster.SourceLogPath. The other parts get the erasures from part 1.
func (r FileRestore) findSourceLog(source *Backup) (string, error) {
	_, store, err := r.Configuration.Open()
	if err != nil || source.Summary.ClusterID == store.Map().ClusterID || !r.Options.Part.finishesRestore() {
		return "", err
	}
	path, err := erasure.FindSourceLog(source.Summary.ClusterID, r.SecretsPath, erasure.GetLogPath(r.Configuration))
	if r.HasNoErasureLog {
		return path, nil
	}
	return path, err
}

// beginErasureSnapshot precedes the scan of an export. Its result changes the scanned list of erasures, so that
// only those erasures count as finished which precede every record of the backup. A restore then needs no clock.
func (c *Cluster) beginErasureSnapshot(ctx context.Context, options bulk.Options) func(bulk.Record) bulk.Record {
	initial, readErr := (&bulk.StateStore{Cluster: c.Cluster, Options: options}).ReadErasures(ctx)
	// After a failure the backup lacks some of these, and only the administrator's log shows that they are final.
	final, _ := (&erasure.Eraser{Cluster: c.Cluster, Options: options}).FindFinal(ctx, initial)
	return func(record bulk.Record) bulk.Record {
		if record.Key != bulk.ErasuresKey || record.Deleted || record.IsOmitted {
			return record
		}
		scanned, _, err := bulk.DecodeState[bulk.Erasures](record.Plaintext)
		snapshot := scanned.Merge(bulk.Erasures{}) // It has none of the fields that only an export may set.
		if readErr == nil {
			snapshot = initial.Merge(scanned.WithFinishTime(0))
			snapshot.PrecedesBackup = true
		}
		snapshot.FinalKeys = slices.Sorted(maps.Keys(final.Keys))
		snapshot.FinalPatients = slices.Sorted(maps.Keys(final.Patients))
		if value, encodeErr := bulk.EncodeState(&snapshot); err == nil && encodeErr == nil {
			record.Value = value
		}
		return record
	}
}
