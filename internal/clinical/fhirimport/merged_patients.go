package fhirimport

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// This file marks the lists of a person whose entries are in several charts. See journal/merged-patients.md.

// splitCharts is what one command has found out from the source's open patient-merged conflicts.
type splitCharts struct {
	mutex        sync.Mutex                      // guards chartIDs
	chartIDs     map[fhir.SourcePatient][]string // of the charts whose lists need the mark of that patient
	markedCharts sync.Map                        // has the ID of each chart that markSplitChart has finished
}

func (c *splitCharts) addChart(owner fhir.SourcePatient, chartID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chartIDs[owner] = append(c.chartIDs[owner], chartID)
}

// listKeys returns the sorted keys of the lists that need the mark of owner.
func (c *splitCharts) listKeys(owner fhir.SourcePatient) (keys []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chartID := range c.chartIDs[owner] {
		keys = mergeKeys(keys, listSplitKeys(chartID))
	}
	return keys
}

// listSplitKeys returns the keys of all lists of a chart, apart from the Patient, whose write would change whom it admits.
func listSplitKeys(chartID string) (keys []string) {
	for _, resourceType := range chart.ResourceTypes {
		if resourceType != "Patient" {
			keys = append(keys, chart.FormatKey(chartID, resourceType))
		}
	}
	return keys
}

// markSplitCharts precedes the write of each conflict. Every command visits every open conflict, so updateGapMarks
// clears the marks that this has not renewed.
func (b *batch) markSplitCharts(ctx context.Context) error {
	if b.pass != passChanges && b.pass != passLinks {
		return nil
	}
	for _, list := range b.lists {
		for _, conflict := range list.result.Ledger.Conflicts {
			err := b.visitMergedCharts(ctx, conflict, func(chartID string, linking fhir.SourcePatient) error {
				return b.bindings.markSplitChart(ctx, chartID, linking)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// visitMergedCharts calls visit for the charts on both sides of a patient-merged conflict, and for none of any other.
// linking is the patient that has the link.
func (r *importRun) visitMergedCharts(
	ctx context.Context, conflict merge.Conflict, visit func(chartID string, linking fhir.SourcePatient) error,
) error {
	var chartIDs []string
	addBoundCharts := func(patient fhir.SourcePatient) error {
		shard, _, err := bulk.ReadState[ledgerShard](ctx, r.store, formatShardKey(r.source.Name, plan.GetPatientShard(patient)))
		chartIDs = append(chartIDs, shard.Bindings[patient].ListHeldCharts()...)
		return err
	}
	if conflict.ListLinks() == nil {
		return nil
	}
	linking := fhir.HashPatientID(fhir.Reference{Name: fhir.Name(conflict.Resource)}.GetID())
	claimedChartID := chart.ParsePatientID(conflict.Key)
	members, err := r.readMembers(ctx, claimedChartID)
	if err = cmp.Or(err, addBoundCharts(linking)); err != nil {
		return err
	}
	linkingID := identity.MemberID{Source: r.source.Name, Patient: linking}
	// A chart that has never admitted linking may be another person's.
	if slices.ContainsFunc(members, func(member identity.Member) bool { return member.MemberID == linkingID }) {
		chartIDs = append(chartIDs, claimedChartID)
	}
	baseURL := cmp.Or(r.plan.Options.BaseURL, r.plan.Export.BaseURL, r.previousBaseURL)
	for _, reference := range conflict.ListLinks() {
		chartIDs = append(chartIDs, fhir.ParseChartReference(reference, baseURL))
		sourceID := cmp.Or(fhir.ParseUnmappedPatient(reference, r.source.Name), fhir.ParseOtherSchemePatient(reference, baseURL))
		if sourceID != "" {
			if err := addBoundCharts(fhir.HashPatientID(sourceID)); err != nil {
				return err
			}
		}
	}
	for _, chartID := range mergeKeys(chartIDs, nil) { // A link names the chart that its patient had then.
		members, err := r.readMembers(ctx, chartID)
		for _, member := range members {
			if err == nil && member.IsFormer && member.Source == r.source.Name {
				err = addBoundCharts(member.Patient)
			}
		}
		if err != nil {
			return err
		}
	}
	for _, chartID := range mergeKeys(chartIDs, nil) {
		if chartID == "" || r.erasures.HasChartKey(chart.FormatPatientKey(chartID)) {
			continue
		}
		if err := visit(chartID, linking); err != nil {
			return err
		}
	}
	return nil
}

func (r *importRun) readMembers(ctx context.Context, chartID string) ([]identity.Member, error) {
	charts, _, err := bulk.ReadState[chartShard](ctx, r.store, formatChartShardKey(plan.GetShard(chartID)))
	return charts.Charts[chartID].Members, err
}

// markSplitChart marks every list of the chart with chartID, also if that has no Patient, which any writer may yet add.
func (s *bindingStage) markSplitChart(ctx context.Context, chartID string, linking fhir.SourcePatient) error {
	if _, isMarked := s.split.markedCharts.Load(chartID); isMarked {
		return nil
	}
	owner, err := s.findMarkOwner(ctx, chartID, linking)
	if err != nil {
		return err
	}
	keys := listSplitKeys(chartID)
	s.split.addChart(owner, chartID)
	if err := s.trackKeys(ctx, owner, keys); err != nil {
		return err
	}
	for _, key := range keys {
		if err := s.writeMark(ctx, key, formatMarkOwner(s.source.Name, owner), true); err != nil {
			return bulk.DescribeRecordError(key, err)
		}
	}
	s.split.markedCharts.Store(chartID, true)
	return nil
}

// trackKeys adds keys to the MarkedKeys of owner, whose binding an undo may have removed.
func (s *bindingStage) trackKeys(ctx context.Context, owner fhir.SourcePatient, keys []string) error {
	shard := plan.GetPatientShard(owner)
	s.addShard(&s.gapShards, shard)
	return s.updateShard(ctx, shard, func(stored *ledgerShard) error {
		binding := stored.Bindings[owner]
		previousCount := len(binding.MarkedKeys)
		if binding.MarkedKeys = mergeKeys(binding.MarkedKeys, keys); len(binding.MarkedKeys) == previousCount {
			return bulk.ErrUnchanged
		}
		if stored.Bindings == nil {
			stored.Bindings = bindingMap{}
		}
		stored.Bindings[owner] = binding
		return nil
	})
}

// findMarkOwner returns the patient whose binding tracks the marks of the chart with chartID: one that the source has
// bound to it, or else linking.
func (s *bindingStage) findMarkOwner(ctx context.Context, chartID string, linking fhir.SourcePatient) (fhir.SourcePatient, error) {
	members, err := s.readMembers(ctx, chartID)
	for _, member := range members {
		if !member.IsFormer && member.Source == s.source.Name {
			return member.Patient, nil
		}
	}
	return linking, err
}
