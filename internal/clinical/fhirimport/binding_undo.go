package fhirimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// checkLostRuns refuses the undo of the run with number if a later run, which a restore has removed from the source's
// state, has taken a patient out of a chart.
func (s *bindingStage) checkLostRuns(bindings bindingMap, number int64) error {
	for _, binding := range bindings {
		for _, revision := range binding.History {
			isLost := revision.RunNumber > number && s.state.findRun(revision.RunNumber) == nil
			if chartID := revision.Previous.ChartID; isLost && chartID != "" && chartID != binding.ChartID {
				return fmt.Errorf("the run cannot be undone, because a restore has lost the later run that took a "+
					"patient out of Patient/%s; import a new complete export instead", chartID)
			}
		}
	}
	return nil
}

// queueReturns queues the reservation of each chart to which the undo returns a patient,
// and notes the charts that stay blocked or that a patient leaves.
func (s *bindingStage) queueReturns(bindings bindingMap) (err error) {
	for patient, binding := range bindings {
		reverted := binding
		reverted.RevertRuns(s.state.isUndone, nil)
		if reverted.IsLeavingCharts() && !reverted.Equal(binding.State) {
			return fmt.Errorf("the run cannot be undone, because it has finished an interrupted run that took a patient "+
				"out of Patient/%s; import a new complete export instead", reverted.FormerChartIDs[0])
		}
		if reverted.IsBlocked() {
			s.blocked.addCharts(reverted.ListCharts(), 0)
		}
		if reverted.HasOpenGap() {
			s.addShard(&s.gapShards, plan.GetPatientShard(patient))
		}
		s.addVacatedCharts(patient, binding.State, reverted.State)
		for _, chartID := range reverted.ListHeldCharts() {
			// An interrupted move can have released a chart that the stored binding still holds.
			if chartID != binding.ChartID && !reverted.Equal(binding.State) {
				subject := verdict{Patient: patient, State: identity.State{Person: reverted.Person}}
				request := chartRequest{Operation: operationReturn, ChartID: chartID, Verdict: subject}
				err = cmp.Or(err, s.chartUpdates.Add(plan.GetShard(chartID), request))
				if s.options.IsDryRun { // it stores no return, so revertBindings must apply it to its copy of the chart
					err = cmp.Or(err, s.addRequest(request))
				}
			}
		}
	}
	return err
}

// addVacatedCharts notes the charts that a patient leaves when an undo reverts its State from current to reverted.
func (s *bindingStage) addVacatedCharts(patient fhir.SourcePatient, current, reverted identity.State) {
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	for _, chartID := range current.ListHeldCharts() {
		if !slices.Contains(reverted.ListHeldCharts(), chartID) {
			s.vacatedCharts[chartID] = true
			s.addDeparture(chartID, patient)
			if reverted.ChartID != "" { // otherwise the chart keeps its person, as after Unbind
				s.reassignedCharts[chartID] = true
			}
		}
	}
}

// queueEntryReturn makes checkReturns cover the entry that the undo of step puts back. No binding need show that return:
// the run may predate bindings, or may have removed what a restore had brought back into a former chart.
func (s *bindingStage) queueEntryReturn(step merge.Step, row merge.Row, isRepeated bool) error {
	isPending := func(problem sourceProblem) bool {
		return problem.Kind == problemInterruptedUndo && problem.RunNumber == step.RunNumber
	}
	request := chartRequest{
		Operation: operationCheckEntry, ChartID: chart.ParsePatientID(step.Key), Verdict: verdict{Patient: step.FindPatient()},
	}
	switch {
	case !step.RemovesEntry() || request.ChartID == "":
		return nil
	case step.PredatesBindings && request.Verdict.Patient != 0 && step.RunNumber == s.undoneRun && !isRepeated:
		request.Operation = operationCheck
	case merge.IsChangedLater(row, step) || !slices.ContainsFunc(s.state.Problems, isPending):
		return nil
	}
	return s.chartUpdates.Add(plan.GetShard(request.ChartID), request)
}

// checkReturns refuses an undo that would put a patient's entries back into a chart that is now another person's.
func (s *bindingStage) checkReturns(ctx context.Context) error {
	checkShard := func(ctx context.Context, shard int, items plan.ShardItems[chartRequest]) (int, error) {
		charts, encodedBytes, err := bulk.ReadState[chartShard](ctx, s.store, formatChartShardKey(shard))
		requests, decodeErr := items.Decode()
		for _, request := range requests {
			target := charts.Charts[request.ChartID]
			id := identity.MemberID{Source: s.source.Name, Patient: request.Verdict.Patient}
			if request.Operation == operationReturn && s.erasures.HasPatient(request.ChartID) {
				return 0, fmt.Errorf("the run cannot be undone, because it has moved a patient out of Patient/%s, "+
					"which is erased", request.ChartID)
			}
			if request.Operation == operationCheck && target.HasOnlyOthers(id) {
				return 0, fmt.Errorf("the run cannot be undone, because it has removed entries from Patient/%s, to which "+
					"only other patients are bound; if the source has not imported since the upgrade, do that first",
					request.ChartID)
			}
			if err := cmp.Or(s.checkReturn(target, request), s.checkClientPersons(ctx, target, request)); err != nil {
				return 0, err
			}
			if err := s.checkAdmission(ctx, request.ChartID, target.ListLaterPersons(id), false); err != nil {
				return 0, fmt.Errorf("the run cannot be undone: %w", err)
			}
			if request.Operation != operationCheckEntry && target.HasSuccessors(id) {
				s.addReassignedCharts(request.ChartID)
			}
		}
		return encodedBytes, cmp.Or(err, decodeErr)
	}
	return visitQueuedShards(ctx, s.options.Options, s.chartUpdates, plan.ShardSet{}, checkShard)
}

// checkReturn refuses the return of the patient of request to target if another source has given that to another person.
func (s *bindingStage) checkReturn(target identity.Chart, request chartRequest) error {
	if target.MayReturn(identity.MemberID{Source: s.source.Name, Patient: request.Verdict.Patient}) {
		return nil
	}
	return fmt.Errorf("the run cannot be undone, because another source has since bound another person "+
		"to Patient/%s; unbind that patient first", request.ChartID)
}

// storeReturns writes the reservations of queueReturns, before any entry returns to those charts.
func (s *bindingStage) storeReturns(ctx context.Context) error {
	if s.options.IsDryRun {
		return s.chartUpdates.Close()
	}
	return s.storeCharts(ctx)
}

// selectAdditions returns the steps by which the run with number has added resources to a list. steps are newest first.
func selectAdditions(steps []merge.Step, number int64) []merge.Step {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step merge.Step) bool { return step.RunNumber != number })
	wasListed := map[fhir.Name]bool{}
	for _, step := range steps {
		wasListed[step.Name] = !step.Base.IsZero()
	}
	return slices.DeleteFunc(steps, func(step merge.Step) bool { return wasListed[step.Name] })
}

// revertBindings takes the undone runs back from the bindings and the charts. The charts come first, because only
// the stored bindings show a repeated undo which members it must release.
func (s *bindingStage) revertBindings(ctx context.Context, visit ledgerVisitor) error {
	err := s.decideBindings(ctx, visit)
	if err != nil || s.options.IsDryRun {
		return err
	}
	if err := s.updateSource(ctx, func(*sourceState) error { return nil }); err != nil { // adds the verdicts' shards
		return err
	}
	if err := s.storeCharts(ctx); err != nil {
		return err
	}
	return s.storeVerdicts(ctx)
}
