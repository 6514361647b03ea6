package fhirimport

import (
	"cmp"
	"context"
	"math"
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// This file applies package listcoverage to every patient of one command. Each command computes the verdict of each
// list anew, and the plan visits the lists whose ledgers have another one. See journal/list-coverage.md.

// unnumberedRun stands for the command's run until recordRun has numbered it.
const unnumberedRun = math.MaxInt64

// essentialTypes have a list for each patient as soon as an export covers them, even if no export has such a resource.
var essentialTypes = []string{"AllergyIntolerance", "Condition", "MedicationRequest"}

// coverageStage is the coverage of one command.
type coverageStage struct {
	*importRun
	export      exportCoverage
	repeatedRun int64                // the number of the run that the command continues, or unnumberedRun
	periods     listcoverage.Periods // of the source after the command
	types       []string             // of which each of the source's patients has a list

	// importRun.mutex guards the following.
	needsFinalPass  bool // see planUndoneVerdicts
	revocationCount int  // of the patients who lose coverage
	// exceptions has the patients that a complete export of a Group does not select, or that one of named patients does.
	exceptions map[fhir.SourcePatient]bool
}

// newCoverageStage requires that the command has begun. next is zero for an undo.
func (r *importRun) newCoverageStage(next run) *coverageStage {
	s := &coverageStage{importRun: r, repeatedRun: unnumberedRun, exceptions: map[fhir.SourcePatient]bool{}}
	runs := r.state.Runs
	if !r.source.IsUndo && r.state.repeatsLastRun(next) {
		s.repeatedRun = runs[len(runs)-1].Number
		runs = runs[:len(runs)-1]
	}
	earlier := r.state.getPeriods(runs)
	s.export = r.describeExport(next.Export, earlier)
	if repeated := r.state.findRun(s.repeatedRun); repeated != nil && len(s.export.periods) == 0 {
		s.export.periods = repeated.Periods // The first attempt had other flags.
	}
	s.periods = earlier.Merge(s.export.periods)
	imported := r.state.getCoverage(r.state.Runs)
	for _, resourceType := range chart.ResourceTypes {
		isNamed := r.plan.ExportedTypes[resourceType] || slices.Contains(r.plan.Options.RequestedTypes, resourceType) ||
			slices.Contains(essentialTypes, resourceType) || s.periods.GetFirst(resourceType).IsEmptyType
		if resourceType != "Patient" && (imported[resourceType] != nil || (isNamed && s.periods[resourceType] != nil)) {
			s.types = append(s.types, resourceType)
		}
	}
	return s
}

// getPeriods returns s.Periods after those of runs that have finished and were not undone.
func (s *sourceState) getPeriods(runs []run) listcoverage.Periods {
	periods := s.Periods
	for _, r := range runs {
		if !r.isUndone() && !s.isInterrupted(r.Number) {
			periods = periods.Merge(r.Periods)
		}
	}
	return periods
}

func (s *sourceState) isInterrupted(runNumber int64) bool {
	return slices.ContainsFunc(s.Problems, func(problem sourceProblem) bool {
		return problem.Kind == problemInterruptedImport && problem.RunNumber == runNumber
	})
}

func (s *sourceState) isExpired(runNumber int64) bool {
	return runNumber == 0 || (len(s.Runs) > 0 && runNumber < s.Runs[0].Number)
}

// loadLog returns the log of binding without the runs that were undone, or that a restore has lost.
// rows show whether the source still has a patient of an earlier release.
func (s *coverageStage) loadLog(binding identity.Binding, rows []identity.LedgerRow) listcoverage.Log {
	if len(binding.Coverage) == 0 && len(binding.ListCharts()) > 0 {
		isPresent := func(row identity.LedgerRow) bool { return row.SourceID != "" && row.IsPresent }
		isOmitted := binding.Person != nil && binding.SameAs == 0 && len(rows) > 0 && !slices.ContainsFunc(rows, isPresent)
		return listcoverage.Log{{Change: listcoverage.NewConvertedState(!isOmitted && !binding.IsAbsent())}}
	}
	isLost := func(runNumber int64) bool { return !s.state.isExpired(runNumber) && s.state.findRun(runNumber) == nil }
	return binding.Coverage.RevertRuns(s.state.isUndone, s.state.findLastExportRun()).RevertRuns(isLost, math.MaxInt64)
}

func (s *coverageStage) getState(log listcoverage.Log) listcoverage.State {
	return log.GetState(func(runNumber int64) bool { return runNumber != s.repeatedRun && s.state.isInterrupted(runNumber) })
}

// decidePatient returns the log of current after the command, and plans the verdicts of its lists.
// base and next are its binding before and after the export's claim.
func (s *coverageStage) decidePatient(current *patientCase, base, next identity.Binding) (listcoverage.Log, error) {
	log := s.loadLog(base, current.rows)
	if !s.export.IsIrregular && s.plan.HasExport() {
		log = slices.DeleteFunc(log, func(entry listcoverage.Entry) bool { return entry.RunNumber == s.repeatedRun })
	}
	previous := s.getState(log)
	presence := s.export.findPresence(current.patient, current.claim, base)
	change := s.export.Decide(previous, presence)
	state := previous.Apply(change)
	if state != previous || len(log) == 0 {
		isFinal := func(runNumber int64) bool { return s.state.isExpired(runNumber) && !s.state.isInterrupted(runNumber) }
		log = append(log.Compact(isFinal), listcoverage.Entry{RunNumber: unnumberedRun, Change: change})
	}
	if s.source.IsUndo { // It is no run.
		log = s.loadLog(base, current.rows)
		if !s.needsFinalPass {
			return log, nil
		}
		next.ClaimedChartID = next.ChartID
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state.Granted != previous.Granted && !state.Granted.Contains(previous.Granted) {
		s.revocationCount++
	}
	switch isSelected := s.export.Selects(previous, presence); {
	case s.export.named != nil && isSelected:
		s.exceptions[current.patient] = true
	case s.export.isWhole && s.export.Scope.IsGroup() && !isSelected && !s.export.roster.IsWithdrawn(current.patient):
		s.exceptions[current.patient] = true
	}
	return log, s.planVerdicts(current.patient, state, next.State)
}

// mayOmit implements plan.History.MayOmit. A patient who has left a Group keeps its entries.
func (s *coverageStage) mayOmit(resourceType string, patient fhir.SourcePatient) bool {
	if s.export.named == nil {
		return s.plan.CompleteTypes[resourceType] && !s.exceptions[patient]
	}
	typeSet := listcoverage.NewTypeSet(resourceType)
	return s.exceptions[patient] && resourceType != "Patient" && s.export.HistoryTypes.Contains(typeSet)
}

// planVerdicts adds the verdicts of patient, who has state, to the lists of its charts. It requires importRun.mutex.
func (s *coverageStage) planVerdicts(patient fhir.SourcePatient, state listcoverage.State, binding identity.State) (err error) {
	for _, resourceType := range essentialTypes {
		if !slices.Contains(s.types, resourceType) {
			err = cmp.Or(err, s.plan.AddVerdict(patient, binding, resourceType, listcoverage.Verdict{}))
		}
	}
	for _, resourceType := range s.types {
		err = cmp.Or(err, s.plan.AddVerdict(patient, binding, resourceType, state.GetVerdict(s.periods, resourceType)))
		// While a block keeps the patient's entries in a former chart, nothing shows whose list that chart has.
		for _, chartID := range binding.FormerChartIDs {
			former := identity.State{ChartID: chartID}
			if s.source.IsUndo && binding.IsBlocked() { // The plan of an undo blocks no list.
				former.ClaimedChartID = chartID
			}
			err = cmp.Or(err, s.plan.AddVerdict(patient, former, resourceType, listcoverage.Verdict{Status: listcoverage.Unknown}))
		}
	}
	return err
}

// planUndoneVerdicts is decidePatient for the bindings of one shard, which an undo reverts only after the lists.
// A binding stays if a later run has stated the patient. Only the merge shows that, so its lists are unknown until then.
func (s *coverageStage) planUndoneVerdicts(bindings bindingMap) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastExportRun := s.state.findLastExportRun()
	for patient, binding := range bindings {
		s.needsFinalPass = s.needsFinalPass || len(binding.Coverage) == 0 // Its conversion needs its rows.
		reverted := binding
		reverted.RevertRuns(s.state.isUndone, nil)
		// The first reverted revision may be that of an earlier undo, which has left the binding.
		if reverted.ChartID != binding.ChartID && lastExportRun > binding.History[len(reverted.History)].RunNumber {
			s.needsFinalPass = true
			err = cmp.Or(err, s.planVerdicts(patient, listcoverage.State{}, binding.State))
		}
		if reverted.IsBlocked() { // The plan of an undo blocks no list.
			reverted.ClaimedChartID = reverted.ChartID
		}
		err = cmp.Or(err, s.planVerdicts(patient, s.getState(s.loadLog(binding, nil)), reverted.State))
	}
	return err
}

// revertBindings is bindingStage.revertBindings, followed by the verdicts that planUndoneVerdicts has left open.
func (s *coverageStage) revertBindings(ctx context.Context) error {
	if s.needsFinalPass = s.needsFinalPass && !s.options.IsDryRun; !s.needsFinalPass {
		return s.bindings.revertBindings(ctx, func(string, merge.Ledger) error { return nil })
	}
	if err := s.plan.ClearLists(); err != nil {
		return err
	}
	if err := s.bindings.revertBindings(ctx, s.plan.AddStoredVerdict); err != nil {
		return err
	}
	s.result.UncoveredCount = 0
	return s.mergeLists(ctx, passCoverage)
}

// findLastExportRun returns the number of the last run with an export that was not undone, or 0.
func (s *sourceState) findLastExportRun() (number int64) {
	for _, r := range s.Runs {
		if !r.isUndone() && r.Export.Sequence != 0 {
			number = r.Number
		}
	}
	return number
}

// numberEntries returns log with the number of the command's run in place of unnumberedRun.
func (s *coverageStage) numberEntries(log listcoverage.Log) listcoverage.Log {
	log = slices.Clone(log)
	for index, entry := range log {
		if entry.RunNumber == unnumberedRun {
			log[index].RunNumber = s.source.RunNumber
		}
	}
	return log
}
