package fhirimport

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/progress"
)

const (
	// pipelineBytes bounds the estimated memory of the batches in progress.
	pipelineBytes = 48 << 20
	// pipelineDepth is the number of lists in those batches for each worker. The workers have
	// other lists to read or write while some batches wait for their ledgers.
	pipelineDepth = 4
	// shardExpansion is the ratio of a shard's memory, while it is being updated, to its encoded size.
	shardExpansion = 8
)

// mergePass is one traversal of the plan's lists.
type mergePass uint8

// The FHIR API takes an empty list for a true one if its chart has a Patient. So a Patient is removed before
// the chart's other entries, and plan.GetPhase adds one after them.
const (
	passDepartingPatients mergePass = iota // passDepartures for the Patient lists
	passDepartures                         // removes the entries of the patients that leave a chart
	passRemovedPatients                    // merges the Patient lists that only lose entries, or keep a removed one
	passChanges                            // merges every list of the plan, and reports the conflicts
	passLegacy                             // adds the rows of the entries that release 0.1.0 has imported
	passLinks                              // merges the linked Patient lists in memory, and marks their charts; it precedes passRemovedPatients
	passCoverage                           // stores the verdicts that an undo knows only after it has reverted the bindings
)

func (p mergePass) isDeparture() bool { return p == passDepartingPatients || p == passDepartures }

func (p mergePass) followsChanges() bool { return p == passLegacy || p == passCoverage }

// mergeDepartures removes the entries of the patients that leave a chart.
func (r *importRun) mergeDepartures(ctx context.Context) error {
	if err := r.mergeLists(ctx, passDepartingPatients); err != nil {
		return err
	}
	return r.mergeLists(ctx, passDepartures)
}

// mergeChanges merges every list of the plan.
func (r *importRun) mergeChanges(ctx context.Context) error {
	if !r.options.IsDryRun && (r.plan.HasLinkedPatients() || r.source.IsUndo) {
		if err := r.mergeLists(ctx, passLinks); err != nil {
			return err
		}
	}
	mayRemovePatients := r.source.IsUndo || r.hasRestoredLists || len(r.takenKeys) > 0 || r.plan.MayRemovePatients()
	if mayRemovePatients {
		if err := r.mergeLists(ctx, passRemovedPatients); err != nil {
			return err
		}
	}
	if err := r.mergeLists(ctx, passChanges); err != nil {
		return err
	}
	return r.storeRemainingListTypes(ctx)
}

// isInPass reports whether the current pass reads list.
func (r *importRun) isInPass(list plan.List) bool {
	isPatientList := chart.IsPatientKey(list.Key)
	switch {
	case r.erasures.HasChartKey(list.Key), !list.NeedsMerge():
		return false
	case r.pass.isDeparture():
		isVacated := !r.source.IsUndo || r.bindings.vacatedCharts[chart.ParsePatientID(list.Key)]
		return isVacated && isPatientList == (r.pass == passDepartingPatients)
	case r.pass == passLinks:
		return isPatientList && (r.source.IsUndo || r.plan.IsLinkedPatient(list.Key))
	case r.pass == passRemovedPatients:
		isRemoval := func(change merge.Change) bool { return change.State.Presence != order.Present }
		mayLoseAny := r.source.IsUndo || r.hasRestoredLists || r.takenKeys[list.Key]
		return isPatientList && (mayLoseAny || slices.ContainsFunc(list.Changes, isRemoval))
	}
	return true
}

// mergeLists merges the lists of one pass.
func (r *importRun) mergeLists(ctx context.Context, pass mergePass) error {
	r.pass = pass
	r.bar = progress.NewBar(r.options.Progress, "merging", cmp.Or(r.plan.Summary.RecordCount, -1), "records")
	defer r.bar.Exit() //nolint:errcheck // a progress bar's output is optional
	poolOptions := r.options.Options
	poolOptions.RecordsPerSecond = 0 // a record has two tasks, so runBatches applies the limit
	return bulk.RunTasks(ctx, poolOptions, r.runBatches)
}

// addSizeEstimates returns submit for tasks that each read one list. The result is safe for concurrent use.
func (r *importRun) addSizeEstimates(submit bulk.SubmitFunc) bulk.SubmitFunc {
	var mutex sync.Mutex              // lets each task use the newest estimate, however long it has waited
	r.listSize = &bulk.SizeEstimate{} // the records of an earlier stage say nothing about the next one's
	return func(next bulk.Task) error {
		mutex.Lock()
		defer mutex.Unlock()
		next.ValueBytes = min(wire.MaxValueBytes, next.ValueBytes+r.listSize.GetBytes())
		return submit(next)
	}
}

// runAndWait runs tasks on the workers, and waits for them. An error of a task cancels ctx.
func runAndWait(ctx context.Context, submit bulk.SubmitFunc, tasks []bulk.Task) error {
	succeeded := make(chan struct{}, len(tasks))
	for _, task := range tasks {
		err := submit(bulk.Task{ValueBytes: task.ValueBytes, Run: func(ctx context.Context) error {
			err := task.Run(ctx)
			if err == nil {
				succeeded <- struct{}{}
			}
			return err
		}})
		if err != nil {
			return err
		}
	}
	for range tasks {
		select {
		case <-succeeded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// runBatches divides the plan's lists into batches, and runs several at a time.
func (r *importRun) runBatches(ctx context.Context, submitTask bulk.SubmitFunc) error {
	submit := r.addSizeEstimates(submitTask)
	group, ctx := errgroup.WithContext(ctx)
	capacity, limiter := semaphore.NewWeighted(pipelineBytes), bulk.NewRateLimiter(r.options.RecordsPerSecond)
	// A concurrency of 1 is sequential.
	minListBytes := pipelineBytes / (pipelineDepth*(r.options.GetConcurrency()-1) + 1)
	var next *batch
	var nextBytes int
	startBatch := func() error {
		if next == nil {
			return nil
		}
		shardBytes := r.shards[next.shard].encodedBytes + r.shards[next.shard].stepBytes
		current, weight := next, int64(min(pipelineBytes, nextBytes+shardExpansion*shardBytes))
		next, nextBytes = nil, 0
		if err := capacity.Acquire(ctx, weight); err != nil {
			return err
		}
		group.Go(func() error {
			err := current.run(ctx)
			if err == nil {
				capacity.Release(weight)
			}
			return err
		})
		return nil
	}
	var previousKey string
	visitLists := r.plan.VisitLists
	if r.pass.isDeparture() && !r.source.IsUndo {
		visitLists = r.plan.VisitDepartures
	}
	err := visitLists(ctx, func(list plan.List) error {
		if !r.isInPass(list) {
			r.countCoverage(list.Key, list.GetVerdict())
			return nil
		}
		shard := plan.GetShard(list.Key)
		isNextPhase := plan.GetPhase(list.Key) != plan.GetPhase(previousKey)
		previousKey = list.Key
		if next != nil && (next.shard != shard || nextBytes >= pipelineBytes/pipelineDepth || isNextPhase) {
			if err := startBatch(); err != nil {
				return err
			}
		}
		if isNextPhase {
			if err := capacity.Acquire(ctx, pipelineBytes); err != nil {
				return err
			}
			capacity.Release(pipelineBytes)
		}
		if next == nil {
			next = &batch{importRun: r, submit: submit, shard: shard}
		}
		update, err := r.newListUpdate(ctx, list)
		if err != nil {
			return err
		}
		// The list is in memory as its changes and as the merged value.
		next.lists, nextBytes = append(next.lists, update), nextBytes+max(minListBytes, 2*update.changeBytes)
		return limiter.Wait(ctx)
	})
	if err == nil {
		err = startBatch()
	}
	return cmp.Or(group.Wait(), err)
}

// countCoverage adds the list with key, which has verdict after the command, to the result.
func (r *importRun) countCoverage(key string, verdict listcoverage.Verdict) {
	if (r.pass == passChanges || r.pass == passCoverage) && verdict.IsShort() && !r.erasures.HasChartKey(key) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.UncoveredCount++
	}
}

func (r *importRun) reportResult(list *listUpdate) error {
	r.countCoverage(list.Key, list.result.Ledger.Coverage)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.collectListTypes(list); err != nil {
		return err
	}
	merged := list.result
	r.recordWithheldVersions(list.Key, merged.Ledger)
	r.hasUnordered = r.hasUnordered || merged.HasUnordered
	if len(list.undoSteps) > 0 && r.pass == passChanges {
		if err := r.bindings.addLedgerRows(list.Key, merged.Ledger); err != nil {
			return err
		}
	}
	if r.pass < passChanges { // that pass visits the list again
		r.vacatedKeys[list.Key] = r.vacatedKeys[list.Key] || merged.IsChanged
		return r.reportEntryChanges(merged.EntryChanges)
	}
	for _, conflict := range merged.Ledger.Conflicts {
		if r.pass.followsChanges() && slices.Contains(list.oldConflicts, conflict) {
			continue // passChanges has reported it
		}
		if err := r.reportConflict(conflict); err != nil {
			return err
		}
	}
	if bulk.IsStateKey(list.Key) || r.pass.followsChanges() || !list.HasItems {
		return nil
	}
	outcome := bulk.OutcomeIdentical
	if merged.IsChanged || len(merged.EntryChanges) > 0 || r.vacatedKeys[list.Key] {
		outcome = bulk.OutcomeStored
	} else if merged.KeepsEdit || len(merged.Ledger.Conflicts) > 0 || list.isBlocked {
		outcome = bulk.OutcomeEdited
	}
	r.result.AddOutcome(outcome)
	_ = r.bar.Add(1)
	return r.reportEntryChanges(merged.EntryChanges)
}

func (r *importRun) reportEntryChanges(changes []merge.EntryChange) error {
	for _, change := range changes {
		switch {
		case change.IsForeign:
		case change.Action == merge.ActionAdd:
			r.result.Entries.Added++
		case change.Action == merge.ActionUpdate:
			r.result.Entries.Updated++
		case change.Action == merge.ActionRemove:
			r.result.Entries.Removed++
		}
		if r.options.OnEntryChange == nil {
			continue
		}
		if err := r.options.OnEntryChange(change); err != nil {
			return err
		}
	}
	return nil
}

func (r *importRun) reportConflict(conflict merge.Conflict) error {
	r.result.ConflictCount++
	if r.options.OnConflict == nil {
		return nil
	}
	return r.options.OnConflict(conflict)
}
