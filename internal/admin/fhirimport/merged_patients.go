package fhirimport

import (
	"cmp"
	"context"
	"path"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/identity"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/fhirapi"
	"pickett.example/maskstore/internal/records"
)

// This file marks the lists of a person whose entries are in several charts. See journal/merged-patients.md.

// splitCharts is what one command has found out from the source's open patient-merged conflicts.
type splitCharts struct {
	mutex          sync.Mutex                      // guards the following, and serializes markLinkedCharts
	linkedIDs      map[string][]string             // by chart ID, the sorted IDs of all charts of its person
	incompleteKeys map[fhir.SourcePatient][]string // of the lists that lack entries which a linked chart has
	markedLinks    sync.Map                        // has the joined chart IDs of each finished call of markLinkedCharts
}

// markSplitCharts precedes the write of each conflict, and follows the merges of all lists other than Patients.
// Every command visits every open conflict, so updateGapMarks clears the marks that this has not renewed.
func (b *batch) markSplitCharts(ctx context.Context) error {
	if b.pass != passChanges && b.pass != passLinks {
		return nil
	}
	baseURL := cmp.Or(b.plan.Options.BaseURL, b.plan.Export.BaseURL, b.previousBaseURL)
	for _, list := range b.lists {
		for _, conflict := range list.result.Ledger.Conflicts {
			chartIDs := conflict.ListMergedCharts(baseURL)
			if len(chartIDs) == 0 {
				continue
			}
			chartIDs = append(chartIDs, chart.ParsePatientID(list.Key))
			link := strings.Join(chartIDs, " ")
			if _, isMarked := b.bindings.split.markedLinks.Load(link); isMarked {
				continue
			}
			if err := b.bindings.markLinkedCharts(ctx, chartIDs); err != nil {
				return err
			}
			b.bindings.split.markedLinks.Store(link, true)
		}
	}
	return nil
}

// markLinkedCharts marks, in each chart of one person, the lists of the types that another of those charts has or may get.
func (s *bindingStage) markLinkedCharts(ctx context.Context, chartIDs []string) error {
	s.split.mutex.Lock()
	defer s.split.mutex.Unlock()
	chartIDs = s.split.linkCharts(chartIDs)
	typesByChart, err := s.findTypesByChart(ctx, chartIDs)
	if err != nil {
		return err
	}
	patientsByChart := map[string][]fhir.SourcePatient{}
	for _, chartID := range chartIDs {
		charts, _, err := bulk.ReadState[chartShard](ctx, s.store, formatChartShardKey(plan.GetShard(chartID)))
		if err != nil {
			return err
		}
		for _, member := range charts.Charts[chartID].Members {
			if !member.IsFormer && member.Source == s.source.Name {
				patientsByChart[chartID] = append(patientsByChart[chartID], member.Patient)
				// A client may create an entry at any time.
				typesByChart[chartID] = append(typesByChart[chartID], fhirapi.ListWritableTypes()...)
			}
		}
	}
	for _, chartID := range chartIDs {
		var keys []string
		for otherID, types := range typesByChart {
			for _, resourceType := range types {
				if otherID != chartID {
					keys = append(keys, chart.FormatKey(chartID, resourceType))
				}
			}
		}
		for _, patient := range patientsByChart[chartID] {
			if err := s.markSplitLists(ctx, patient, mergeKeys(keys, nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

// linkCharts records that chartIDs belong to one person, and returns the IDs of all charts of that person.
func (c *splitCharts) linkCharts(chartIDs []string) []string {
	linkedIDs := chartIDs
	for _, chartID := range chartIDs {
		linkedIDs = mergeKeys(linkedIDs, c.linkedIDs[chartID])
	}
	for _, chartID := range linkedIDs {
		c.linkedIDs[chartID] = linkedIDs
	}
	return linkedIDs
}

// findTypesByChart returns, for each of chartIDs, the types other than Patient of which it has or lacks entries.
func (r *importRun) findTypesByChart(ctx context.Context, chartIDs []string) (map[string][]string, error) {
	var mutex sync.Mutex
	typesByChart := map[string][]string{}
	err := r.visitChartLists(ctx, chartIDs, func(_ context.Context, key string, list records.Record) error {
		lacksEntries := provenance.Decode(bulk.GetPlaintext(list)).IsIncomplete(r.source.Name)
		if !chart.IsPatientKey(key) && (lacksEntries || chart.HasEntries(list.Value)) {
			mutex.Lock()
			defer mutex.Unlock()
			chartID := chart.ParsePatientID(key)
			typesByChart[chartID] = append(typesByChart[chartID], path.Base(key))
		}
		return nil
	})
	return typesByChart, err
}

// markSplitLists marks keys, which are sorted and belong to the chart of owner.
func (s *bindingStage) markSplitLists(ctx context.Context, owner fhir.SourcePatient, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	s.split.incompleteKeys[owner] = keys
	shard := plan.GetPatientShard(owner)
	s.addShard(&s.gapShards, shard)
	return s.writeShardMarks(ctx, shard, false, func(patient fhir.SourcePatient, _ identity.Binding) []string {
		if patient != owner {
			return nil
		}
		return keys
	})
}
