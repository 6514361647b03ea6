package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/erasure"
)

// A restore skips the records that were erased after its backup began. It cannot skip import's own
// records, which each cover many patients, so it restores them and then repeats the erasures.

func (s *stateRestorer) newEraser() *erasure.Eraser {
	c := s.restorer.Cluster
	return &erasure.Eraser{Cluster: c.Cluster, Ledgers: c.Ledgers, LogPath: c.ErasureLogPath, Options: s.options.Options}
}

// selectsState reports whether o may select one of import's own records.
func (o RestoreOptions) selectsState() bool {
	overlapsState := func(prefix string) bool {
		return bulk.IsStateKey(prefix) || strings.HasPrefix(bulk.StatePrefix, prefix) //nolint:gocritic // the shorter prefix selects it
	}
	return !o.hasSelection() || slices.ContainsFunc(o.Keys, bulk.IsStateKey) || slices.ContainsFunc(o.Prefixes, overlapsState)
}

// prepareErasures sets s.erasures, and adds those of the backup and of the administrator's log to the cluster's list.
func (s *stateRestorer) prepareErasures(ctx context.Context) error {
	all, err := s.newEraser().ShareErasures(ctx, s.source.erasures, s.options.IsDryRun)
	s.erasures = all.Select(s.followsBackup)
	if err == nil && len(s.erasures.Patients) > 0 && s.options.selectsState() && !s.options.IsDryRun && s.store.ScanRecords == nil {
		return errors.New("a patient was erased after the backup began, and only the administrator can repeat " +
			"that in import's own records, so no record was written; use admin.toml")
	}
	return err
}

func (s *stateRestorer) followsBackup(erasure bulk.Erasure) bool {
	return erasure.FollowsBackup(s.source.Summary.StartedAt.UnixMicro())
}

// checkErasures follows the last record. It marks the erasures that have begun meanwhile as unfinished.
func (s *stateRestorer) checkErasures(ctx context.Context) error {
	if s.options.IsDryRun {
		return nil
	}
	listed, err := s.store.ReadErasures(ctx)
	missed := listed.Select(s.followsBackup)
	markMissed := func(targets, known map[string]bulk.Erasure) {
		for target, erasure := range targets {
			targets[target] = bulk.Erasure{StartedAt: max(time.Now().UnixMicro(), erasure.FinishedAt+1)}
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

// repeatErasures follows the last record of all parts.
func (s *stateRestorer) repeatErasures(ctx context.Context) error {
	mayHaveErasedData := len(s.erasures.Patients) > 0 || s.restorer.followsRecovery()
	if !mayHaveErasedData || !s.options.selectsState() || s.options.IsDryRun || s.store.ScanRecords == nil {
		return nil
	}
	return s.newEraser().RepeatErasures(ctx)
}
