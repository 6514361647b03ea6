package fhirimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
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

// EarlierUndo describes a finished undo that Undo has repeated.
type EarlierUndo struct {
	// LaterRunID is the last run since that undo that is still in effect, or empty. It may be a
	// repetition of the undone command, and so the run that the operator meant to undo.
	LaterRunID string `json:"laterRun,omitempty"`
}

// Undo reverts what one run did to each resource that no later run of its source has stated. It may be repeated.
// Of options it uses Options, IsDryRun, ReviewedChartIDs and the callbacks. temporaryDirectory may be empty.
func (c *Cluster) Undo(
	ctx context.Context,
	runID, temporaryDirectory string,
	options ImportOptions,
) (ImportResult, error) {
	source, number, err := ParseRunID(runID)
	if err != nil {
		return ImportResult{}, err
	}
	r := c.newImportRun(newEmptyPlan(source, temporaryDirectory), options)
	defer r.plan.Close()
	if err := r.findUnfinishedSources(ctx); err != nil {
		return r.result, err
	}
	sources, err := readSources(ctx, r.store, source)
	if err != nil {
		return r.result, err
	}
	if err := r.checkSite(sources[0]); err != nil {
		return r.result, err
	}
	r.source = merge.Source{Name: source, OwnsLegacyLists: sources[0].OwnsLegacyLists, IsUndo: true}
	r.source.ListWithheldVersions = r.listWithheldVersions
	r.definesPatientIDs = sources[0].DefinesPatientIDs
	r.undoneRun = number
	r.source.UndoneRun = number
	r.result.RunID = formatRunID(source, number)
	markUndone := func(state *sourceState) error { return state.markUndone(source, number) }
	// The state is marked only once the logs have been read, so that a missing part changes nothing.
	isRepeated := false
	err = r.beginCommand(ctx, func(state *sourceState) error {
		isRepeated = state.isUndone(number)
		undone := cmp.Or(state.findRun(number), &run{})
		overlapErr := state.checkOtherUndos(source, number, undone.ChangesBindings)
		r.result.EarlierUndo = state.findFinishedUndo(source, number)
		return cmp.Or(r.checkUnfinishedErasures(), markUndone(state), overlapErr)
	})
	if err != nil {
		return r.result, err
	}
	r.source.AwaitsRepeatedImports = r.awaitsRepeatedImports()
	r.listCoverage = r.newCoverageStage(run{})
	r.bindings = r.newBindingStage(identity.Coverage{})
	defer r.bindings.close()
	defer r.listTypes.close()
	r.source.UnfinishedRun = r.findLastUnfinishedImport(run{})
	if err := r.planUndo(ctx, number, isRepeated); err != nil {
		return r.result, err
	}
	if err := cmp.Or(r.bindings.checkDepartures(), r.bindings.checkReturns(ctx)); err != nil {
		return r.result, err
	}
	editedKeys, err := r.bindings.findEditedLists(ctx)
	if err = cmp.Or(err, checkEditedLists(editedKeys)); err != nil {
		return r.result, err
	}
	err = r.updateSource(ctx, func(state *sourceState) error {
		state.HasCheckedBindings = false
		return markUndone(state)
	})
	if err != nil {
		return r.result, err
	}
	err = r.executeUndo(ctx)
	return r.result, r.result.DescribeInterruption(err)
}

// vacatesCharts reports whether an undo first removes the entries that its run has added to bindingStage.vacatedCharts.
func (r *importRun) vacatesCharts() bool { return r.state.findRun(r.undoneRun).ChangesBindings }

// executeUndo reverts the bindings last, because a patient stays bound if the remaining runs have stated its resources.
func (r *importRun) executeUndo(ctx context.Context) error {
	vacateCharts := func(ctx context.Context) error {
		if r.options.IsDryRun || !r.vacatesCharts() {
			return nil
		}
		return r.mergeDepartures(ctx)
	}
	for _, phase := range []func(context.Context) error{
		r.revertBaseURL,
		r.bindings.storeReturns,
		r.bindings.setGapMarks,
		vacateCharts,
		r.mergeChanges,
		r.bindings.storeDepartures,
		r.listCoverage.revertBindings,
		r.bindings.updateGapMarks,
		r.bindings.reportBindingConflicts,
	} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	// An undo also applies the logs of the interrupted undos, and so finishes them.
	return r.finishCommand(ctx, func(state *sourceState) {
		state.HasCheckedBindings = true
		state.removeProblems(func(problem sourceProblem) bool { return state.isUndone(problem.RunNumber) })
	})
}

// planUndo visits each list that has a step, a conflict, or a Medication whose update is undone.
func (r *importRun) planUndo(ctx context.Context, number int64, isRepeated bool) error {
	medications, wasDeleted := map[fhir.Name]int64{}, map[fhir.Name]bool{}
	r.source.RevertedMedications = medications
	firstNumber := r.state.findFirstRevertedRun()
	err := visitShards(ctx, r.options.Options, r.state.Shards, func(ctx context.Context, shard int) (int, error) {
		state, shardBytes, err := r.readShard(ctx, shard)
		if err == nil {
			err = cmp.Or(r.bindings.checkLostRuns(state.Bindings, firstNumber), r.bindings.queueReturns(state.Bindings),
				r.listCoverage.planUndoneVerdicts(state.Bindings))
		}
		if err != nil {
			return 0, err
		}
		stepsByKey, encodedBytes, err := r.readSteps(ctx, shard, state.UndoLogs)
		r.shards[shard].stepBytes = encodedBytes
		for key, ledger := range state.Ledgers {
			if err == nil && len(stepsByKey[key]) == 0 { // reportResult adds the reverted rows of the other lists
				err = r.bindings.addLedgerRows(key, ledger)
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for key, steps := range stepsByKey {
			for _, step := range steps {
				if step.HasReplacedValue && step.RunNumber == number && !isRepeated {
					return 0, fmt.Errorf("the run cannot be undone, because it has replaced a value of %s that was not a "+
						"Bundle; import a new complete export, and restore that record from a backup", key)
				}
				err = cmp.Or(err, r.bindings.queueEntryReturn(step, state.Ledgers[key].Rows[step.Name], isRepeated))
				if step.Name.IsMedication() && step.IsRewritten && bulk.IsStateKey(key) {
					medications[step.Name] = min(step.RunNumber, cmp.Or(medications[step.Name], step.RunNumber))
					wasDeleted[step.Name] = wasDeleted[step.Name] || step.Row != nil && step.Row.State.Presence == order.Deleted
				}
			}
			if err == nil {
				err = r.plan.AddVisit(key)
			}
			// A restore may have returned a Patient that the run has not written, and that must leave with these entries.
			if chartID := chart.ParsePatientID(key); err == nil && chartID != "" && slices.ContainsFunc(r.state.Problems, isRestoredLists) {
				err = r.plan.AddVisit(chart.FormatPatientKey(chartID))
			}
		}
		return shardBytes + encodedBytes, err
	})
	if err != nil {
		return err
	}
	r.needsFence = false
	return r.scanLedgers(ctx, func(key string, ledger merge.Ledger) error {
		needsVisit := ledger.NeedsVisit()
		for name := range ledger.Rows {
			needsVisit = needsVisit || medications[name] != 0
			if wasDeleted[name] && !bulk.IsStateKey(key) {
				if err := r.plan.AddTakenMedication(key, name); err != nil {
					return err
				}
			}
		}
		if err := r.plan.AddStoredVerdict(key, ledger); err != nil || !needsVisit {
			return err
		}
		return r.plan.AddVisit(key)
	})
}
