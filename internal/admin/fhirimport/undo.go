package fhirimport

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
)

// ParseRunID returns the source and the number in an ImportResult.RunID.
func ParseRunID(runID string) (source string, number int64, err error) {
	index := strings.LastIndexByte(runID, '-')
	number, err = strconv.ParseInt(runID[index+1:], 10, 64)
	if index <= 0 || err != nil || number <= 0 {
		return "", 0, fmt.Errorf("the run is %.80q, expected an ID that import printed, such as north-12", runID)
	}
	return strings.ToLower(runID[:index]), number, nil
}

// Undo reverts what one run did to each resource that no later run of its source has stated. It may be repeated.
// Of options it uses Options, IsDryRun and the callbacks. temporaryDirectory may be empty.
func (c *Cluster) Undo(
	ctx context.Context,
	runID, temporaryDirectory string,
	options ImportOptions,
) (ImportResult, error) {
	source, number, err := ParseRunID(runID)
	if err != nil {
		return ImportResult{}, err
	}
	r := c.newImportRun(
		plan.NewPlan(plan.Options{Options: fhir.Options{Source: source}, TemporaryDirectory: temporaryDirectory}),
		options,
	)
	defer r.plan.Close()
	sources, err := readSources(ctx, r.store, source)
	if err != nil {
		return r.result, err
	}
	r.source = merge.Source{Name: source, OwnsLegacyLists: sources[0].OwnsLegacyLists, IsUndo: true}
	r.result.RunID = formatRunID(source, number)
	markUndone := func(state *sourceState) error { return state.markUndone(source, number) }
	// The state is marked only once the logs have been read, so that a missing part changes nothing.
	if err := r.beginCommand(ctx, markUndone); err != nil {
		return r.result, err
	}
	if err := r.planUndo(ctx, number); err != nil {
		return r.result, err
	}
	if err := r.updateSource(ctx, markUndone); err != nil {
		return r.result, err
	}
	if err := r.revertBaseURL(ctx); err != nil {
		return r.result, r.result.DescribeInterruption(err)
	}
	if err = r.mergeLists(ctx); err == nil {
		// An undo applies the logs of all undone runs, and so also finishes the interrupted undos.
		err = r.finishCommand(ctx, func(state *sourceState) {
			state.removeProblems(func(problem sourceProblem) bool {
				run := state.findRun(problem.RunNumber)
				return run != nil && run.isUndone()
			})
		})
	}
	return r.result, r.result.DescribeInterruption(err)
}

// planUndo visits each list that has a step, a conflict, or a Medication whose update is undone.
func (r *importRun) planUndo(ctx context.Context, number int64) error {
	medications, wasDeleted := map[fhir.Name]bool{}, map[fhir.Name]bool{}
	err := visitShards(ctx, r.options.Options, r.state.Shards, func(ctx context.Context, shard int) error {
		state, _, err := r.readShard(ctx, shard)
		if err != nil {
			return err
		}
		stepsByKey, encodedBytes, err := r.readSteps(ctx, shard, state.UndoLogs)
		r.shards[shard].stepBytes = encodedBytes
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for key, steps := range stepsByKey {
			for _, step := range steps {
				if err == nil && step.RunNumber == number {
					err = r.checkRestatedPatient(state.Ledgers[key], step)
				}
				if step.Name.IsMedication() && step.IsRewritten && bulk.IsStateKey(key) {
					medications[step.Name] = true
					wasDeleted[step.Name] = wasDeleted[step.Name] || step.Row != nil && step.Row.State.Presence == merge.Deleted
				}
			}
			if err == nil {
				err = r.plan.AddVisit(key)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	r.needsFence = false
	return r.scanLedgers(ctx, func(key string, ledger merge.Ledger) error {
		if err := r.checkLaterConfirmation(key, ledger, number); err != nil {
			return err
		}
		needsVisit := ledger.NeedsVisit()
		for name := range ledger.Rows {
			needsVisit = needsVisit || medications[name]
			if wasDeleted[name] && !bulk.IsStateKey(key) {
				if err := r.plan.AddTakenMedication(key, name); err != nil {
					return err
				}
			}
		}
		if !needsVisit {
			return nil
		}
		return r.plan.AddVisit(key)
	})
}

// checkRestatedPatient refuses the undo of step if that has confirmed a new person, whom a later run keeps in the chart.
func (r *importRun) checkRestatedPatient(ledger merge.Ledger, step merge.Step) error {
	row := ledger.Rows[step.Name]
	hasNewPerson := step.Row != nil && step.Base != step.NextBase && step.Row.Person != row.Person
	if ledger.ConfirmingRun != step.RunNumber || !hasNewPerson || !merge.IsChangedLater(row, step) {
		return nil
	}
	later := r.state.findRun(max(row.RunNumber, row.ChangeRunNumber))
	if later == nil || later.isUndone() {
		return nil
	}
	return fmt.Errorf("run %s has imported the Patient in %s whose identity run %s confirmed; undo it first",
		formatRunID(r.source.Name, later.Number), step.Key, formatRunID(r.source.Name, step.RunNumber))
}

// checkLaterConfirmation refuses the undo of run number while a later run's confirmation of its Patient is in force.
// Only that run's log can restore the former Patient.
func (r *importRun) checkLaterConfirmation(key string, ledger merge.Ledger, number int64) error {
	later := r.state.findRun(ledger.ConfirmingRun)
	if later == nil || later.Number <= number || later.isUndone() {
		return nil
	}
	for _, row := range ledger.Rows {
		if row.RunNumber == number && row.ChangeRunNumber >= later.Number {
			return fmt.Errorf("run %s has confirmed the identity of a Patient of run %s in %s; undo it first",
				formatRunID(r.source.Name, later.Number), formatRunID(r.source.Name, number), key)
		}
	}
	return nil
}
