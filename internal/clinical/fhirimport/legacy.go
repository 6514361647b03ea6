package fhirimport

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/envelope"
)

// legacyScan says whether a source must still search the cluster for lists of release 0.1.0. That release kept
// no ledger, so nothing else finds an entry whose resource has left a list that no later export mentions.
type legacyScan uint8

const (
	legacyScanUnneeded legacyScan = iota // the source has adopted no list
	legacyScanAdvised                    // a state of format 1 does not say whether it has
	legacyScanRequired
	legacyScanDone
)

// hasLegacyMap reports whether release 0.1.0 activated the cluster. It requires an earlier read,
// because the map of a bundle from before the activation has no ActivationID either.
func (c *Cluster) hasLegacyMap() bool { return c.Store != nil && c.Store.Map().ActivationID == "" }

// collectLegacyEvidence sets CheckedTypes, HasLegacyLists and HasLegacyHistory of r.source for the import of export.
func (r *importRun) collectLegacyEvidence(ctx context.Context, export order.Export, otherRuns []run) error {
	isOfOtherRun := func(problem sourceProblem) bool { return problem.Export.Sequence != export.Sequence }
	if !slices.ContainsFunc(r.state.Problems, isOfOtherRun) {
		r.source.CheckedTypes = slices.Sorted(maps.Keys(r.state.getLastComplete(otherRuns)))
	}
	r.source.HasLegacyLists, r.source.HasLegacyHistory = r.legacyScan >= legacyScanRequired, r.hasLegacyMap()
	// The restores of earlier releases stored no marker.
	for _, key := range append([]string{bulk.LegacyMarkerKey}, r.plan.SampleKeys...) {
		if r.source.HasLegacyHistory || slices.Contains(r.source.CheckedTypes, path.Base(key)) {
			continue
		}
		record, err := r.readSample(ctx, key)
		if err != nil {
			return err
		}
		r.source.HasLegacyHistory = bulk.ShowsLegacyHistory(bulk.GetPlaintext(record))
	}
	return nil
}

// requireLegacyScan must succeed before a list is adopted, because afterwards nothing shows the adoption.
func (r *importRun) requireLegacyScan(ctx context.Context) error {
	r.legacyOnce.Do(func() {
		if r.legacyScan >= legacyScanRequired {
			return
		}
		r.legacyScan = legacyScanRequired
		r.legacyErr = bulk.UpdateState(ctx, r.store, formatSourceKey(r.source.Name), func(state *sourceState) error {
			state.LegacyScan = legacyScanRequired
			state.addProblem(sourceProblem{Kind: problemLegacyLists})
			return nil
		})
	})
	return r.legacyErr
}

// scanLegacyLists gives each remaining entry of release 0.1.0 a row in the source's ledger, so that it becomes
// a conflict once the source moves or removes its resource. Only an administrator may list the records.
func (r *importRun) scanLegacyLists(ctx context.Context) error {
	isAdvised := r.legacyScan == legacyScanAdvised && r.source.OwnsLegacyLists
	if r.ScanRecords == nil || r.options.IsDryRun || r.legacyScan != legacyScanRequired && !isAdvised {
		return nil
	}
	if err := r.plan.Close(); err != nil { // frees its buffers
		return err
	}
	options := plan.Options{
		Options:            fhir.Options{Source: r.source.Name},
		TemporaryDirectory: r.plan.Options.TemporaryDirectory,
	}
	r.plan = plan.NewPlan(options)
	defer r.plan.Close()
	var mutex sync.Mutex // guards r.plan
	err := r.ScanRecords(ctx, r.options.Options, func(record envelope.Plaintext) error {
		if !strings.HasPrefix(record.Key, "Patient/") || strings.ContainsFunc(record.Key, isSeparator) {
			return nil
		}
		names := merge.ListLegacyNames(record)
		mutex.Lock()
		defer mutex.Unlock()
		return r.plan.AddLegacyEntries(record.Key, names)
	})
	if err == nil {
		err = r.scanLedgers(ctx, r.plan.AddLedger)
	}
	if err == nil {
		history := plan.History{
			LastComplete:    r.state.getLastComplete(r.state.Runs),
			OwnsLegacyLists: r.source.OwnsLegacyLists,
		}
		_, err = r.plan.DecideChanges(ctx, history)
	}
	if err == nil {
		err = r.updateSource(ctx, func(*sourceState) error { return nil })
	}
	if err == nil {
		err = r.mergeLists(ctx, passLegacy)
	}
	if err != nil {
		return err
	}
	return r.updateSource(ctx, func(state *sourceState) error {
		state.LegacyScan = legacyScanDone
		state.removeProblems(func(problem sourceProblem) bool { return problem.Kind == problemLegacyLists })
		return nil
	})
}

// isSeparator reports whether a key with character cannot be that of an imported list.
func isSeparator(character rune) bool { return character <= ' ' || character > '~' }
