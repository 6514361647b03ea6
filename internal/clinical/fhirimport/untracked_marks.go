package fhirimport

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file finds the marks that a binding's MarkedKeys lack after a restore. See journal/untracked-marks.md.

// trackRestoredMarks adds each such mark to its binding. The mark's cause is lost, so it becomes a gap, unless the source
// has never exported the list's type. Then only a merge can have set it, and updateGapMarks clears it unless one is open.
func (s *bindingStage) trackRestoredMarks(ctx context.Context) error {
	if !s.hasRestoredLists || s.awaitsRepeatedImports() || s.options.IsDryRun {
		return nil
	}
	exportedTypes := s.listExportedTypes()
	var lastExport order.Export
	for _, past := range s.state.PastExports {
		if past.Export.Sequence > lastExport.Sequence {
			lastExport = past.Export
		}
	}
	splitCharts, err := s.findSplitCharts(ctx, exportedTypes)
	if err != nil {
		return err
	}
	return visitShards(ctx, s.options.Options, s.state.Shards, func(ctx context.Context, shard int) (int, error) {
		stored, encodedBytes, err := s.readShard(ctx, shard)
		if err != nil {
			return 0, err
		}
		if err := s.trackResolvedMerges(ctx, stored.Ledgers); err != nil {
			return 0, err
		}
		if err := s.trackLostMerges(ctx, stored.Bindings, splitCharts); err != nil {
			return 0, err
		}
		untrackedKeys, err := s.findUntrackedKeys(ctx, stored.Bindings)
		if err != nil || len(untrackedKeys) == 0 {
			return encodedBytes, err
		}
		s.addShard(&s.gapShards, shard)
		s.addShard(&s.conflictShards, shard)
		return encodedBytes, s.updateShard(ctx, shard, func(current *ledgerShard) error {
			for patient, keys := range untrackedKeys {
				binding := current.Bindings[patient]
				binding.MarkedKeys = mergeKeys(binding.MarkedKeys, keys)
				for _, key := range keys {
					gap := identity.Gap{Export: lastExport, Type: path.Base(key), Cause: identity.Unrepeatable}
					if slices.Contains(exportedTypes, gap.Type) {
						binding.Gaps = identity.AddGap(binding.Gaps, gap)
					}
				}
				s.updateGaps(patient, &binding)
				current.Bindings[patient] = binding
			}
			return nil
		})
	})
}

// trackResolvedMerges tracks the marks that a merge has left in a chart to which the source has bound no patient.
func (s *bindingStage) trackResolvedMerges(ctx context.Context, ledgers map[string]merge.Ledger) error {
	for _, ledger := range ledgers {
		for _, conflict := range ledger.Accepted {
			err := s.visitMergedCharts(ctx, conflict, func(chartID string, linking fhir.SourcePatient) error {
				if chartID == chart.ParsePatientID(conflict.Key) {
					return nil // findUntrackedKeys reads that chart.
				}
				return s.trackSplitChart(ctx, chartID, linking)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// trackSplitChart tracks the marks of linking in the chart with chartID, unless the source has bound another patient to it.
func (s *bindingStage) trackSplitChart(ctx context.Context, chartID string, linking fhir.SourcePatient) error {
	owner, err := s.findMarkOwner(ctx, chartID, linking)
	if err != nil || owner != linking {
		return err
	}
	return s.trackKeys(ctx, owner, listSplitKeys(chartID))
}

// findSplitCharts returns, by owner, the IDs of the charts with a mark on a list outside exportedTypes, which only a merge
// of this source can have set. No record names the chart of a lost merge, so it scans all, if it confirms a restored ledger.
func (s *bindingStage) findSplitCharts(ctx context.Context, exportedTypes []string) (map[provenance.OwnerHash][]string, error) {
	chartIDs := map[provenance.OwnerHash][]string{}
	if s.ScanRecords == nil || !s.state.hasRestoredLedger() {
		return chartIDs, nil
	}
	var mutex sync.Mutex
	options := s.options.Options
	options.IncludesTombstones = true
	return chartIDs, s.ScanRecords(ctx, options, func(list envelope.Plaintext) error {
		chartID := chart.ParsePatientID(list.Key)
		if chartID == "" || !envelope.HasIncompleteMark(list.Provenance) || chart.IsPatientKey(list.Key) ||
			slices.Contains(exportedTypes, path.Base(list.Key)) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, owner := range provenance.Decode(list).ListIncompleteOwners() {
			if !slices.Contains(chartIDs[owner], chartID) {
				chartIDs[owner] = append(chartIDs[owner], chartID)
			}
		}
		return nil
	})
}

// trackLostMerges tracks the marks in splitCharts, a result of findSplitCharts, that belong to one of bindings.
func (s *bindingStage) trackLostMerges(ctx context.Context, bindings bindingMap, splitCharts map[provenance.OwnerHash][]string) error {
	for patient, binding := range bindings {
		for _, chartID := range splitCharts[provenance.HashOwner(formatMarkOwner(s.source.Name, patient))] {
			if slices.Contains(listRecentCharts(binding), chartID) {
				continue // findUntrackedKeys reads that chart.
			}
			if err := s.trackSplitChart(ctx, chartID, patient); err != nil {
				return err
			}
		}
	}
	return nil
}

// listRecentCharts returns the charts of binding since the oldest run that can be undone.
func listRecentCharts(binding identity.Binding) []string {
	chartIDs := binding.ListHeldCharts()
	for _, revision := range binding.History {
		chartIDs = mergeKeys(chartIDs, revision.Previous.ListHeldCharts())
	}
	return chartIDs
}

// awaitsRepeatedImports reports whether the ledger is restored, and no operator has confirmed it up to this command.
func (r *importRun) awaitsRepeatedImports() bool {
	return r.state.hasRestoredLedger() && !r.source.ConfirmsLedger
}

// listExportedTypes returns the types of the lists that the source's exports have had or covered, without Patient.
func (s *bindingStage) listExportedTypes() []string {
	types := slices.AppendSeq(slices.Collect(maps.Keys(s.state.Coverage)), maps.Keys(s.result.EntryCounts))
	for _, past := range s.state.Runs {
		types = slices.AppendSeq(append(types, past.CompleteTypes...), maps.Keys(past.Coverage))
	}
	return slices.DeleteFunc(types, func(resourceType string) bool {
		return resourceType == "Patient" || !slices.Contains(chart.ResourceTypes, resourceType)
	})
}

// findUntrackedKeys returns, by patient, the keys that have the patient's mark, and that the binding's MarkedKeys lack.
func (s *bindingStage) findUntrackedKeys(ctx context.Context, bindings bindingMap) (map[fhir.SourcePatient][]string, error) {
	untrackedKeys := map[fhir.SourcePatient][]string{}
	for patient, binding := range bindings {
		for _, chartID := range listRecentCharts(binding) {
			owner := formatMarkOwner(s.source.Name, patient)
			keys, err := s.listMarkedKeys(ctx, owner, chartID)
			if err != nil {
				return nil, err
			}
			for _, key := range keys {
				if !slices.Contains(binding.MarkedKeys, key) {
					untrackedKeys[patient] = append(untrackedKeys[patient], key)
				}
			}
		}
	}
	return untrackedKeys, nil
}

// listMarkedKeys returns the keys of the lists in the chart with chartID that have the mark of owner.
func (s *bindingStage) listMarkedKeys(ctx context.Context, owner, chartID string) (keys []string, err error) {
	for _, resourceType := range chart.ResourceTypes {
		key := chart.FormatKey(chartID, resourceType)
		list, err := s.store.ReadIfDecryptable(ctx, key)
		if err != nil {
			return nil, err
		}
		if provenance.Decode(list.Plaintext).IsIncomplete(owner) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
