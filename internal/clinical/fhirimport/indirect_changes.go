package fhirimport

import (
	"cmp"
	"context"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// This file compares the persons of the charts that an import changes although no resource names their patients.

// addChangedList notes that the command may change the list with key.
func (s *bindingStage) addChangedList(key string) error {
	chartID := chart.ParsePatientID(key)
	if chartID == "" {
		return nil
	}
	return s.changedCharts.Add(plan.GetShard(chartID), chartID)
}

// addDuplicateClaim makes the command compare the original of a duplicate that the export names, which has no person.
func (s *bindingStage) addDuplicateClaim(claim identity.Claim) error {
	if claim.SameAs == 0 || claim.ChartID == "" {
		return nil
	}
	return s.addChangedList(chart.FormatPatientKey(claim.ChartID))
}

// compareUnnamedPatients queues the requests for the changed charts' patients that decideCases has skipped.
// It follows the scan of the ledgers, because only those show which lists have a resource.
func (s *bindingStage) compareUnnamedPatients(ctx context.Context) error {
	if s.derivesBindings { // decideCases has skipped nobody
		return nil
	}
	if err := s.plan.VisitIndirectChanges(ctx, s.takenKeys, s.addChangedList); err != nil {
		return err
	}
	patients, shards := plan.NewShardQueue[fhir.SourcePatient](s.plan.Options), plan.ShardSet{}
	defer patients.Close()
	err := s.visitChangedMembers(ctx, func(patient fhir.SourcePatient) error {
		s.addShard(&shards, plan.GetPatientShard(patient))
		return patients.Add(plan.GetPatientShard(patient), patient)
	})
	if err != nil || shards == (plan.ShardSet{}) {
		return err
	}
	return bulk.RunTasks(ctx, s.options.Options, func(ctx context.Context, submitTask bulk.SubmitFunc) error {
		submit := s.addSizeEstimates(submitTask)
		claimReader := s.plan.Claims.OpenReader(ctx)
		defer claimReader.Close()
		patientReader := patients.OpenReader(ctx)
		defer patientReader.Close()
		return runShardTasks(ctx, s.options.Options, func(shard int) (shardTask, error) {
			claims, claimsErr := claimReader.ReadShard(shard)
			members, membersErr := patientReader.ReadShard(shard)
			if len(members) == 0 {
				return nil, cmp.Or(claimsErr, membersErr)
			}
			return func(ctx context.Context) (int, error) {
				cases, err := s.loadCases(ctx, shard, claims, nil, func(string, merge.Ledger) error { return nil })
				selected, decodeErr := members.Decode()
				if err = cmp.Or(err, decodeErr); err == nil {
					err = runAndWait(ctx, submit, s.listComparisons(cases, selected))
				}
				return s.shards[shard].encodedBytes + claims.CountBytes(), err
			}, cmp.Or(claimsErr, membersErr)
		})
	})
}

// visitChangedMembers calls visit concurrently for each patient that the source has bound to one of s.changedCharts.
func (s *bindingStage) visitChangedMembers(ctx context.Context, visit func(fhir.SourcePatient) error) error {
	visitShard := func(ctx context.Context, shard int, items plan.ShardItems[string]) (int, error) {
		charts, encodedBytes, err := bulk.ReadState[chartShard](ctx, s.store, formatChartShardKey(shard))
		chartIDs, decodeErr := items.Decode()
		err = cmp.Or(err, decodeErr)
		for _, chartID := range chartIDs {
			for _, member := range charts.Charts[chartID].Members {
				if err == nil && !member.IsFormer && member.Source == s.source.Name {
					err = visit(member.Patient)
				}
			}
		}
		return encodedBytes, err
	}
	return visitQueuedShards(ctx, s.options.Options, s.changedCharts, plan.ShardSet{}, visitShard)
}

// listComparisons returns a task for each of cases that is in selected and was skipped by decideCases.
func (s *bindingStage) listComparisons(cases []*patientCase, selected []fhir.SourcePatient) (tasks []bulk.Task) {
	slices.Sort(selected)
	for _, current := range cases {
		if _, isSelected := slices.BinarySearch(selected, current.patient); !isSelected || current.claim.ChartID != "" {
			continue
		}
		base := s.computeBase(current)
		next := s.applyClaim(base, current)
		isUnbound := slices.ContainsFunc(s.unboundIDs, func(id string) bool { return fhir.HashPatientID(id) == current.patient })
		if next.ClaimedChartID != "" && !isUnbound && !s.needsRequests(current, next) {
			tasks = append(tasks, bulk.Task{Run: func(ctx context.Context) error { return s.queueRequests(ctx, current, base, false) }})
		}
	}
	return tasks
}
