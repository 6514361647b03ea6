package fhirimport

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// storeBindings makes the result of decideBindings durable. If the command is interrupted between the steps,
// sourceState.HasCheckedBindings is false, and the next one asks every chart again.
//
// The bindings come first, so that an undo finds every member. A patient's entries leave its former charts before
// those admit anybody else.
func (s *bindingStage) storeBindings(ctx context.Context) error {
	if s.options.IsDryRun {
		return nil
	}
	for _, step := range []func(context.Context) error{s.storeVerdicts, s.vacateCharts, s.storeCharts} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	for patient, departed := range s.leavers {
		departed.State.FormerChartIDs = nil
		if err := s.addVerdict(verdict{Patient: patient, State: departed.State}); err != nil {
			return err
		}
	}
	if s.verdictShards == (plan.ShardSet{}) {
		return nil
	}
	return s.storeVerdicts(ctx)
}

// listChangedShards returns the shards in which applyVerdicts may change a binding.
func (s *bindingStage) listChangedShards() plan.ShardSet {
	shards := s.gapShards
	if s.blocked.hasSkipped {
		shards.AddShards(s.state.Shards) // a blocked chart may belong to a patient without a verdict
	}
	return shards
}

// storeVerdicts writes s.verdicts and the gaps, and leaves s.verdicts empty.
func (s *bindingStage) storeVerdicts(ctx context.Context) error {
	storeShard := func(ctx context.Context, shard int, items plan.ShardItems[verdict]) (int, error) {
		verdicts, err := items.Decode()
		if err != nil {
			return 0, err
		}
		return s.shards[shard].encodedBytes, s.updateShard(ctx, shard, func(stored *ledgerShard) error {
			bindings := s.applyVerdicts(stored.Bindings, verdicts)
			for _, binding := range bindings {
				if hasBindingConflict(binding) {
					s.addShard(&s.conflictShards, shard)
				}
			}
			if maps.EqualFunc(bindings, stored.Bindings, identity.Binding.IsIdentical) {
				return bulk.ErrUnchanged
			}
			stored.Bindings = bindings
			return nil
		})
	}
	err := visitQueuedShards(ctx, s.options.Options, s.verdicts, s.listChangedShards(), storeShard)
	s.verdictShards = plan.ShardSet{}
	return cmp.Or(err, s.verdicts.Close())
}

type bindingMap = map[fhir.SourcePatient]identity.Binding

// applyVerdicts returns the bindings of one shard after this command. Applying it twice has no further effect.
func (s *bindingStage) applyVerdicts(stored bindingMap, verdicts []verdict) bindingMap {
	bindings := make(bindingMap, max(len(stored), len(verdicts)))
	maps.Copy(bindings, stored)
	for _, next := range verdicts {
		binding := bindings[next.Patient]
		if next.Coverage != nil {
			binding.Coverage = s.listCoverage.numberEntries(*next.Coverage)
			bindings[next.Patient] = binding
			continue
		}
		binding = *cmp.Or(next.Base, &binding)
		binding.Coverage = bindings[next.Patient].Coverage
		binding.SourceID = cmp.Or(next.SourceID, binding.SourceID)
		if s.source.RunNumber == 0 { // the command is no run, so nothing undoes it
			binding.State = next.State
		} else {
			binding.ForgetRuns(s.state.Runs[0].Number)
			binding.SetState(next.State, s.source.RunNumber)
		}
		bindings[next.Patient] = binding
	}
	for patient, binding := range bindings {
		if s.source.RunNumber != 0 {
			s.updateGaps(patient, &binding)
		}
		bindings[patient] = binding
		if binding.IsEmpty() {
			delete(bindings, patient)
		}
	}
	return bindings
}

// updateGaps opens the gaps that this run causes, and closes those that its export fills.
func (s *bindingStage) updateGaps(patient fhir.SourcePatient, binding *identity.Binding) {
	runNumber := s.source.RunNumber
	if leaving := s.leavers[patient]; leaving != nil {
		for _, gap := range leaving.gaps {
			gap.RunNumber = runNumber
			binding.Gaps = identity.AddGap(binding.Gaps, gap)
		}
	}
	if s.coverage.Export.Sequence == 0 {
		return
	}
	// The export has no resource of a patient who claims no chart, so it leaves out nothing of that patient either.
	isAbsent := len(binding.ListCharts()) == 0
	if isAbsent || (binding.ChartID != "" && !s.blocked.hasChart(binding.ChartID)) {
		if len(binding.Gaps) > 0 {
			binding.ForgetRuns(s.state.Runs[0].Number)
			binding.CloseGaps(s.coverage, runNumber)
		}
		return
	}
	cause := identity.Skipped
	if binding.PredatesPerson(s.coverage.Position(), nil) {
		cause = identity.Unrepeatable
	}
	for _, resourceType := range s.blocked.listSkippedTypes(patient, binding.ListCharts()) {
		gap := identity.Gap{
			Export:     s.coverage.Export,
			Type:       resourceType,
			IsComplete: slices.Contains(s.coverage.CompleteTypes, resourceType),
			Cause:      cause,
			RunNumber:  runNumber,
		}
		binding.Gaps = identity.AddGap(binding.Gaps, gap)
	}
}
