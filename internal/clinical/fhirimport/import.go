package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/util/progress"
)

// EntryCounts are numbers of entries.
type EntryCounts struct {
	Added   int64 `json:"added"`
	Updated int64 `json:"updated"`
	Removed int64 `json:"removed"`
}

// ImportResult describes an import or an undo. After an error it covers the records that finished.
type ImportResult struct {
	RunID string `json:"run,omitempty"` // empty if an import wrote nothing
	plan.Comparison
	bulk.Counts
	Entries       EntryCounts `json:"entries"`
	ConflictCount int64       `json:"conflicts"` // all that the source has open
	// UncoveredCount counts the source's lists that may lack some of its resources, and whose reads therefore fail.
	UncoveredCount int64        `json:"uncoveredLists"`
	EarlierUndo    *EarlierUndo `json:"earlierUndo,omitempty"` // set only by Undo
}

// importRun is one call of Import, Unbind or Undo.
type importRun struct {
	*Cluster
	options           ImportOptions
	store             *bulk.StateStore
	plan              *plan.Plan
	source            merge.Source
	state             sourceState // as this command last wrote it
	shards            [plan.ShardCount]shardInfo
	previousBaseURL   string // of the registeredSource
	definesPatientIDs bool   // of the registeredSource
	wasUnregistered   bool   // the registry lacked the source when registerSource last read it
	hasOtherSources   bool   // in the registry
	hasBegunWriting   bool   // updateSource has been called
	needsFence        bool   // an earlier command may still write shards
	hasRestoredLists  bool   // so the import visits every list of the ledger
	listSize          *bulk.SizeEstimate
	bar               *progress.Bar
	// dryRunMedications has, by key, the values of the Medications' records that a dry run does not write.
	dryRunMedications sync.Map
	withheldVersions  sync.Map      // see recordWithheldVersions
	dryRunPatients    sync.Map      // has, by key, the results of merge.Ledger.KeepsRemovedPatient after a dry run's passRemovedPatients
	unfinishedSources []string      // see findUnfinishedSources
	erasures          bulk.Erasures // as beginCommand has read them
	bindings          *bindingStage
	listTypes         *listTypeIndex
	listCoverage      *coverageStage
	formerPatients    []chartPatient  // the results of listFormerPatients for the source's ledgers
	unboundIDs        []string        // the source's IDs of the patients whose bindings the command ends
	takenKeys         map[string]bool // has the key of every resolution, and is true for those of TakeSource
	undoneRun         int64           // the number of the run that the command undoes, or 0
	pass              mergePass

	legacyOnce sync.Once
	legacyScan legacyScan
	legacyErr  error

	mutex         sync.Mutex // guards the following, the plan during a scan, and the calls of the callbacks
	result        ImportResult
	hasUnordered  bool
	lastLoggedRun int64           // the highest run number in a shard, which a restored state can be behind
	vacatedKeys   map[string]bool // of the lists that a pass before passChanges has changed
}

type shardInfo struct {
	mutex                   sync.Mutex // keeps this command's own updates of the shard from preempting each other
	encodedBytes, stepBytes int
	undoLogs                undoLogs
}

func (c *Cluster) newImportRun(source *plan.Plan, options ImportOptions) *importRun {
	resolutions := make(map[merge.Conflict]merge.Resolution, len(options.Resolutions))
	for conflict, resolution := range options.Resolutions {
		resolutions[conflict.WithoutDetail()] = resolution
	}
	options.Resolutions = resolutions
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options.Options, IsDryRun: options.IsDryRun}
	return &importRun{
		Cluster: c, options: options, store: store, plan: source,
		listTypes: newListTypeIndex(source.Options), vacatedKeys: map[string]bool{},
	}
}

// Import merges an export into the cluster's lists. It uses up source. Conflicts are not errors.
// A dry run returns a RefusalError only after it has reported every change.
func (c *Cluster) Import(ctx context.Context, source *plan.Plan, options ImportOptions) (ImportResult, error) {
	return c.newImportRun(source, options).runImport(ctx)
}

func (r *importRun) runImport(ctx context.Context) (ImportResult, error) {
	if err := r.applyLoggedRequest(); err != nil {
		return r.result, err
	}
	next, err := r.beginImport(ctx)
	if err != nil {
		return r.result, err
	}
	r.bindings = r.newBindingStage(identity.Coverage{
		Export:        next.Export,
		Sequences:     r.state.listSequences(r.plan.Export, next.Export),
		CompleteTypes: next.CompleteTypes,
	})
	r.listCoverage = r.newCoverageStage(next)
	defer r.bindings.close()
	defer r.listTypes.close()
	if err := r.planImport(ctx, &next); err != nil {
		return r.result, err
	}
	r.state.deriveCoverage(r.result.EntryCounts)
	editedKeys, err := r.bindings.findEditedLists(ctx)
	if err != nil {
		return r.result, err
	}
	refusal := errors.Join(
		r.checkBaseURL(), r.checkSelection(), r.checkFilter(), r.checkCoverage(next.Export), r.checkAbsentTypes(), r.checkRemovals(),
		r.listCoverage.checkRoster(), checkEditedLists(editedKeys))
	if refusal != nil {
		refusal = RefusalError{refusal}
	}
	if refusal != nil && !r.options.IsDryRun {
		return r.result, refusal
	}
	if err := r.recordRun(ctx, next); err != nil {
		return r.result, err
	}
	if err := r.executeRun(ctx, next); err != nil {
		return r.result, fmt.Errorf("%s %w", cmp.Or(r.result.RunID, "the dry run"), r.result.DescribeInterruption(err))
	}
	return r.result, refusal
}

func (r *importRun) executeRun(ctx context.Context, current run) error {
	types := r.plan.Types // scanLegacyLists replaces the plan
	for _, phase := range []func(context.Context) error{
		r.bindings.storeBindings,
		r.bindings.trackRestoredMarks,
		r.bindings.reportBindingConflicts,
		r.bindings.setGapMarks,
		r.mergeChanges,
		r.bindings.updateGapMarks,
		r.scanLegacyLists,
		r.deleteExpiredParts,
	} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return r.finishCommand(ctx, func(state *sourceState) {
		state.HasCheckedBindings, state.HasCoverage = true, true
		run := state.findRun(r.source.RunNumber)
		run.DependsOnOrder = run.ResolvesOrder || r.hasUnordered || r.result.OutdatedCount > 0
		state.removeProblems(isRestoredLists) // planImport has added every list
		// A skipped resource may have yielded to a state that an interrupted undo has yet to revert.
		needsRepetition := r.result.OutdatedCount > 0 &&
			slices.ContainsFunc(state.Problems, func(problem sourceProblem) bool { return problem.Kind == problemInterruptedUndo })
		run.AwaitsUndo = needsRepetition && !run.ResolvesOrder && !r.hasUnordered
		state.removeProblems(func(problem sourceProblem) bool {
			isFinished := !needsRepetition && current.finishesImport(problem, types, r.bindings.coverage.Sequences)
			if isFinished && problem.RunNumber != run.Number {
				run.Finished = append(run.Finished, problem)
			}
			return isFinished || r.keepsStored(problem) && state.mayDismissProblem(problem, current)
		})
	})
}

// beginImport supersedes the source's earlier commands, and returns the run without its number.
func (r *importRun) beginImport(ctx context.Context) (next run, err error) {
	if err := r.findUnfinishedSources(ctx); err != nil {
		return next, err
	}
	if err := r.registerSource(ctx, true); err != nil {
		return next, err
	}
	checkUndos := func(state *sourceState) error { return state.checkOtherUndos(r.source.Name, 0, r.keepsEntries()) }
	if err := r.beginCommand(ctx, checkUndos); err != nil {
		return next, err
	}
	if err := r.checkLostSource(ctx); err != nil {
		return next, err
	}
	if r.plan.HasExport() {
		next.Export = r.state.placeExport(r.plan.Export, r.options.ExportedAt)
		next.CompleteTypes = slices.Sorted(maps.Keys(r.plan.CompleteTypes))
	}
	for conflict, resolution := range r.options.Resolutions {
		if !r.plan.HasExport() {
			next.ResolutionHash += hashResolution(conflict, resolution)
		}
		next.ResolvesOrder = next.ResolvesOrder || conflict.Reason == merge.ReasonUnknownOrder
	}
	for _, sourceID := range r.unboundIDs {
		next.ResolutionHash += xxh3.HashString(sourceID)
	}
	return next, cmp.Or(r.checkUnfinishedBindingChange(next), r.checkInterruptedImports(next))
}

// hashResolution is part of the stored format, because it identifies an interrupted run.
func hashResolution(c merge.Conflict, resolution merge.Resolution) uint64 {
	return xxh3.HashString(fmt.Sprintf("{%s %s %s %s %s } %d", c.Key, c.Resource, c.Reason, c.Digests, c.Alternatives, resolution))
}

// planImport decides the bindings, and then compares the export with the source's ledgers. It completes next.
func (r *importRun) planImport(ctx context.Context, next *run) (err error) {
	takenKeys := map[string]bool{}
	r.takenKeys = takenKeys
	for conflict, resolution := range r.options.Resolutions {
		takenKeys[conflict.Key] = takenKeys[conflict.Key] || resolution == merge.TakeSource
	}
	r.source.ListWithheldVersions = r.listWithheldVersions
	r.source.UnfinishedRun = r.findLastUnfinishedImport(*next)
	r.source.ConfirmsLedger = r.keepsStored(sourceProblem{Kind: problemRestoredLedger})
	r.source.AwaitsRepeatedImports = r.awaitsRepeatedImports()
	r.hasRestoredLists = slices.ContainsFunc(r.state.Problems, isRestoredLists) || r.source.ConfirmsLedger
	err = r.bindings.planBindings(ctx, func(key string, ledger merge.Ledger) error {
		r.formerPatients = append(r.formerPatients, listFormerPatients(key, ledger)...)
		for name, row := range ledger.Rows {
			isOfLostRun := r.plan.HasExport() && row.State.Export.Sequence > r.state.LastSequence
			next.FollowsLostRun = next.FollowsLostRun || isOfLostRun
			row.State.Export = r.state.addModificationTime(row.State.Export)
			for index, statement := range row.Unordered {
				row.Unordered[index].State.Export = r.state.addModificationTime(statement.State.Export)
			}
			ledger.Rows[name] = row
		}
		// A Patient may follow the lists of earlier exports. The merge decides about those that it must visit.
		if r.plan.Types["Patient"] && !r.options.IsDryRun && !ledger.NeedsVisit() {
			if err := r.listTypes.addList(key, ledger, false); err != nil {
				return err
			}
		}
		_, isResolved := takenKeys[key] // a restore may have brought back a conflict that the ledger has closed
		needsVisit := ledger.NeedsVisit() || r.hasRestoredLists || isResolved
		if err := r.plan.AddLedger(key, ledger); err != nil || !needsVisit {
			return err
		}
		if !chart.IsPatientKey(key) { // A resolution of the Patient list may take the client's person back.
			if err := r.bindings.addChangedList(key); err != nil {
				return err
			}
		}
		return r.plan.AddVisit(key)
	})
	if err != nil {
		return err
	}
	next.ChangesBindings = len(r.bindings.confirmed)+len(r.bindings.leavers) > 0
	if err := r.state.checkOtherUndos(r.source.Name, 0, next.ChangesBindings); err != nil {
		return err
	}
	// An export that was imported before is no evidence for itself.
	otherRuns := slices.DeleteFunc(
		slices.Clone(r.state.Runs),
		func(other run) bool { return other.Export.Sequence == next.Export.Sequence },
	)
	if err := r.collectLegacyEvidence(ctx, next.Export, otherRuns); err != nil {
		return err
	}
	r.result.Comparison, err = r.plan.DecideChanges(ctx, plan.History{
		Export: next.Export, LastComplete: r.state.getLastComplete(otherRuns),
		OwnsLegacyLists: r.source.OwnsLegacyLists, TakenKeys: takenKeys, Blocked: r.bindings.blocked,
		MayOmit: r.listCoverage.mayOmit,
	})
	return err
}

// recordRun stores what later commands need to know even if this one is interrupted.
func (r *importRun) recordRun(ctx context.Context, next run) error {
	if err := r.registerSource(ctx, false); err != nil {
		return err
	}
	next.BaseURL, next.PreviousBaseURL = r.plan.Export.BaseURL, r.previousBaseURL
	covered := r.getExportCoverage(next.Export)
	err := r.updateSource(ctx, func(state *sourceState) error {
		state.deriveCoverage(r.result.EntryCounts)
		r.source.RunNumber = state.addRun(next, r.plan.Export, r.lastLoggedRun+1)
		state.FirstVersionedRun = cmp.Or(state.FirstVersionedRun, r.source.RunNumber)
		r.source.FirstVersionedRun = state.FirstVersionedRun
		state.HasCheckedBindings = false
		state.findRun(r.source.RunNumber).Periods = r.listCoverage.export.periods
		state.addCoverage(r.source.RunNumber, covered)
		state.addProblem(sourceProblem{
			Kind: problemInterruptedImport, RunNumber: r.source.RunNumber, Export: next.Export,
			Types: slices.Sorted(maps.Keys(r.plan.Types)), CompleteTypes: next.CompleteTypes,
		})
		return nil
	})
	if err == nil && !r.options.IsDryRun {
		r.result.RunID = formatRunID(r.source.Name, r.source.RunNumber)
	}
	return err
}

// finishesImport reports whether r, whose export has types, does all that an interrupted import left undone:
// it has the same files, which have sequences, or a newer complete export of their types.
func (r run) finishesImport(problem sourceProblem, types map[string]bool, sequences []int64) bool {
	neededTypes := problem.CompleteTypes
	if !slices.Contains(sequences, problem.Export.Sequence) {
		neededTypes = problem.Types
	}
	isNewer := r.Export.OrderOmission(order.SourceState{Export: problem.Export}) == order.Newer
	return problem.Kind == problemInterruptedImport && !problem.isInterruptedResolution() && isNewer &&
		!slices.ContainsFunc(neededTypes, func(resourceType string) bool {
			// No export is complete for Medication, of which import removes none.
			isNewMedication := resourceType == "Medication" && types[resourceType] && len(r.CompleteTypes) > 0
			return !slices.Contains(r.CompleteTypes, resourceType) && !isNewMedication
		})
}
