package fhirimport

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/protocol/wire"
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

// mergeLists merges every list of the plan.
func (r *importRun) mergeLists(ctx context.Context) error {
	r.bar = progress.NewBar(r.options.Progress, "merging", cmp.Or(r.plan.Summary.RecordCount, -1), "records")
	defer r.bar.Exit() //nolint:errcheck // a progress bar's output is optional
	poolOptions := r.options.Options
	poolOptions.RecordsPerSecond = 0 // a record has two tasks, so runBatches applies the limit
	return bulk.RunTasks(ctx, poolOptions, r.runBatches)
}

// runBatches divides the plan's lists into batches, and runs several at a time.
func (r *importRun) runBatches(ctx context.Context, submitTask bulk.SubmitFunc) error {
	var submitMutex sync.Mutex // lets each task use the newest estimate, however long it has waited
	submit := func(next bulk.Task) error {
		submitMutex.Lock()
		defer submitMutex.Unlock()
		next.ValueBytes = min(wire.MaxValueBytes, next.ValueBytes+r.listSize.GetBytes())
		return submitTask(next)
	}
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
	err := r.visitLists(ctx, func(list plan.List) error {
		shard := plan.GetShard(list.Key)
		isNextPhase := plan.GetPhase(list.Key) != plan.GetPhase(previousKey) || r.deferredKeys[list.Key] != r.deferredKeys[previousKey]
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
		update := newListUpdate(r.source.Name, list)
		// The list is in memory as its changes and as the merged value.
		next.lists, nextBytes = append(next.lists, update), nextBytes+max(minListBytes, 2*update.changeBytes)
		return limiter.Wait(ctx)
	})
	if err == nil {
		err = startBatch()
	}
	return cmp.Or(group.Wait(), err)
}

// visitLists is Plan.VisitLists, except that r.deferredKeys follow the other Patient lists, on whose identities they depend.
func (r *importRun) visitLists(ctx context.Context, visit func(plan.List) error) error {
	var deferred []plan.List
	visitDeferred := func() (err error) {
		for ; err == nil && len(deferred) > 0; deferred = deferred[1:] {
			err = visit(deferred[0])
		}
		return err
	}
	err := r.plan.VisitLists(ctx, func(list plan.List) error {
		if r.deferredKeys[list.Key] {
			deferred = append(deferred, list)
			return nil
		}
		if !merge.IsPatientKey(list.Key) {
			if err := visitDeferred(); err != nil {
				return err
			}
		}
		return visit(list)
	})
	if err != nil {
		return err
	}
	return visitDeferred()
}

func (r *importRun) reportResult(list *listUpdate) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	merged := list.result
	r.hasUnordered = r.hasUnordered || merged.HasUnordered
	if merged.Identity != merge.IdentityUndisputed {
		r.identities.Store(path.Dir(list.Key), chartIdentity{identity: merged.Identity, disputeRun: merged.DisputeRun, allowsRemovals: merged.AllowsRemovals})
	}
	for _, conflict := range merged.Ledger.Conflicts {
		if r.isLegacyScan && slices.Contains(list.oldConflicts, conflict) {
			continue // the export's lists have reported it
		}
		if err := r.reportConflict(conflict); err != nil {
			return err
		}
	}
	if bulk.IsStateKey(list.Key) || r.isLegacyScan {
		return nil
	}
	outcome := bulk.OutcomeIdentical
	if merged.IsChanged {
		outcome = bulk.OutcomeStored
	} else if merged.KeepsEdit || len(merged.Ledger.Conflicts) > 0 {
		outcome = bulk.OutcomeEdited
	}
	r.result.AddOutcome(outcome)
	_ = r.bar.Add(1)
	for _, change := range merged.EntryChanges {
		switch change.Action {
		case merge.ActionAdd:
			r.result.Entries.Added++
		case merge.ActionUpdate:
			r.result.Entries.Updated++
		case merge.ActionRemove:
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
