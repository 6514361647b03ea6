package fhirimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// A confirmation, an unbinding and their undos change bindings, charts and lists in separate writes. Until the last
// write those disagree, so no other command may decide anything from them. This file has the refusals that ensure it.

// findUnfinishedBindingChange returns the problem of the last interrupted command that changes bindings, and its run.
// The run is nil if there is no such command.
func (s *sourceState) findUnfinishedBindingChange() (last sourceProblem, lastRun *run) {
	for _, problem := range s.Problems {
		found := s.findRun(problem.RunNumber)
		isCurrent := found != nil && found.ChangesBindings && found.isUndone() == (problem.Kind == problemInterruptedUndo)
		if isCurrent && problem.RunNumber > last.RunNumber {
			last, lastRun = problem, found
		}
	}
	return last, lastRun
}

func newUnfinishedError(source string, problem sourceProblem) error {
	runID := formatRunID(source, problem.RunNumber)
	if problem.Kind == problemInterruptedUndo {
		return fmt.Errorf("the undo of run %s was interrupted, and this command depends on its result, "+
			"so no list was written; run that undo again first", runID)
	}
	return fmt.Errorf("run %s was interrupted while it confirmed or ended a binding, so no list was written; "+
		"run the same command again, or undo it first", runID)
}

// checkUnfinishedBindingChange refuses next unless it repeats the source's interrupted change of bindings. A run that
// can be neither repeated nor undone must not stop the source, so next may finish it after a restore or on request.
func (r *importRun) checkUnfinishedBindingChange(next run) error {
	problem, interrupted := r.state.findUnfinishedBindingChange()
	if interrupted == nil || interrupted.FollowsLostRun || r.state.repeatsLastRun(next) {
		return nil
	}
	if r.keepsStored(problem) && r.state.mayDismissProblem(problem, next) {
		return nil
	}
	return newUnfinishedError(r.source.Name, problem)
}

// abandonBindingUndo turns an interrupted undo of a change of bindings into an unfinished run, which imports finish.
// A restored ledger may lack entries that the undo would have to remove, so it can never be repeated.
func (s *sourceState) abandonBindingUndo() {
	if _, undone := s.findUnfinishedBindingChange(); undone != nil && undone.isUndone() {
		undone.UndoneAfter = 0
		undone.FirstUndoneAfter = 0
		s.removeProblems(func(problem sourceProblem) bool {
			return problem.Kind == problemInterruptedUndo && problem.RunNumber == undone.Number
		})
		s.addProblem(sourceProblem{
			Kind: problemInterruptedImport, RunNumber: undone.Number, Export: undone.Export, Types: undone.CompleteTypes,
		})
	}
}

// keepsEntries reports whether a resolution may keep an entry that an interrupted undo has yet to remove. The undo
// would then end the binding without that entry.
func (r *importRun) keepsEntries() bool {
	for conflict, resolution := range r.options.Resolutions {
		if resolution == merge.KeepStored && conflict.Reason == merge.ReasonOutOfDate {
			return true
		}
	}
	return false
}

// checkOtherUndos refuses a command while the undo of another run is interrupted, if the command isExclusive or that run
// has changed bindings. runNumber is that of the run that the command undoes, or 0.
func (s *sourceState) checkOtherUndos(source string, runNumber int64, isExclusive bool) error {
	var refusal error
	for _, problem := range s.Problems {
		undone := s.findRun(problem.RunNumber)
		switch {
		case problem.Kind != problemInterruptedUndo || undone == nil:
		case problem.RunNumber == runNumber:
			return nil
		case isExclusive || undone.ChangesBindings:
			refusal = newUnfinishedError(source, problem)
		}
	}
	return refusal
}

// checkOtherSources refuses the confirmations while another source that is or was bound to one of their charts has
// an unfinished change of bindings. The operator may have seen a chart to which that command has yet to write entries.
func (s *bindingStage) checkOtherSources(ctx context.Context) error {
	for _, source := range slices.Sorted(maps.Keys(s.confirmedChartSources)) {
		state, _, err := bulk.ReadState[sourceState](ctx, s.store, formatSourceKey(source))
		if err != nil {
			return err
		}
		if problem, interrupted := state.findUnfinishedBindingChange(); interrupted != nil && source != s.source.Name {
			return newUnfinishedError(source, problem)
		}
	}
	return nil
}

// errRestoreOverlaps is the refusal of checkUnfinishedBindingChanges.
var errRestoreOverlaps = errors.New("a restore with --overwrite must not overlap a change of bindings")

// checkUnfinishedBindingChanges refuses to overwrite while a source has an unfinished change of bindings, which may have yet
// to mark a chart as another person's. A restore without Overwrite stays possible, because that change may need lost records.
func (s *ledgerGuard) checkUnfinishedBindingChanges(ctx context.Context) error {
	if !s.Overwrite {
		return nil
	}
	sources, err := s.listSources(ctx)
	if err != nil {
		return err
	}
	for _, source := range sources {
		record, _, err := readStateRecord(ctx, s.store, formatSourceKey(source))
		if err != nil {
			return err
		}
		state, _, _ := bulk.DecodeState[sourceState](record.Plaintext) // a damaged state must not stop its own repair
		// A state from this backup does not count, so that an interrupted restore can be repeated.
		if problem, interrupted := state.findUnfinishedBindingChange(); interrupted != nil && !s.isFromBackup(record) {
			return fmt.Errorf("%w: %w", errRestoreOverlaps, newUnfinishedError(source, problem))
		}
	}
	return nil
}

// listInterruptedImports returns the problems of the unfinished imports of exports that no undo has taken back.
func (s *sourceState) listInterruptedImports() []sourceProblem {
	return slices.DeleteFunc(slices.Clone(s.Problems), func(problem sourceProblem) bool {
		return problem.Kind != problemInterruptedImport || problem.Export.Sequence == 0 || s.isUndone(problem.RunNumber)
	})
}

// checkInterruptedImports refuses a later export while an import is unfinished, because that is a gap: an incremental
// export does not have its changes again. An operator may accept that gap, unless the import had Patients. It may then
// have given an ID to another person without storing the binding.
func (r *importRun) checkInterruptedImports(next run) error {
	var last, lastWithPatients sourceProblem
	for _, problem := range r.state.listInterruptedImports() {
		if problem.Export.Sequence > last.Export.Sequence {
			last = problem
		}
		if slices.Contains(problem.Types, "Patient") && problem.Export.Sequence > lastWithPatients.Export.Sequence {
			lastWithPatients = problem
		}
	}
	sequence := slices.Min(r.state.listSequences(r.plan.Export, next.Export))
	isFollowed := func(problem sourceProblem) bool { return problem.Kind != "" && sequence > problem.Export.Sequence }
	switch {
	case isFollowed(lastWithPatients) && !slices.Contains(next.CompleteTypes, "Patient"):
		return fmt.Errorf("run %s was interrupted, and its Patients may not have been checked, so no list was written; "+
			"first run it again, or import a complete export with Patients", formatRunID(r.source.Name, lastWithPatients.RunNumber))
	case isFollowed(last) && !r.plan.Options.IsComplete && !r.options.AllowsGap:
		return fmt.Errorf("run %s was interrupted, and this export may lack its changes, so no list was written; "+
			"first run it again, or import a complete export", formatRunID(r.source.Name, last.RunNumber))
	}
	return nil
}

// findLastUnfinishedImport returns the number of the last interrupted import that next does not finish, or 0.
func (r *importRun) findLastUnfinishedImport(next run) (number int64) {
	for _, problem := range r.state.listInterruptedImports() {
		if !next.finishesImport(problem, r.plan.Types, r.bindings.coverage.Sequences) {
			number = max(number, problem.RunNumber)
		}
	}
	return number
}
