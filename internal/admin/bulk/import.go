package bulk

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// pipelineBytes bounds the estimated memory of the batches in progress.
	pipelineBytes = 48 << 20
	// pipelineDepth is the number of lists in those batches for each worker. The workers have
	// other lists to read or write while some batches wait for their ledgers.
	pipelineDepth = 3
	// shardExpansion is the ratio of a shard's memory, while it is being updated, to its stored size.
	shardExpansion = 8
)

// ImportOptions configure Import.
type ImportOptions struct {
	Options
	ExportedAt       time.Time // may be zero
	HasPatientMap    bool      // the plan was loaded with a patient map
	SharesPatientIDs bool      // the source's patient IDs are the cluster's
	Resolutions      map[merge.Conflict]merge.Resolution
	// OnConflict, if not nil, is called for each conflict without a resolution, one call at a time.
	OnConflict func(merge.Conflict) error
}

// ImportResult describes an import. After an error it covers the records that finished.
type ImportResult struct {
	plan.Comparison
	Counts
	Entries       merge.Counts `json:"entries"`
	ConflictCount int64        `json:"conflicts"`
}

// importRun is one call of Import.
type importRun struct {
	*Cluster
	options    ImportOptions
	plan       *plan.Plan
	source     merge.Source
	runID      int64
	export     merge.Export
	shardBytes [plan.ShardCount]int
	// shardMutexes keep this import's own updates of a shard from preempting each other.
	shardMutexes [plan.ShardCount]sync.Mutex
	listSize     sizeEstimate
	bar          *progress.Bar

	mutex  sync.Mutex // guards result and the calls of options.OnConflict
	result ImportResult
}

// Import merges an export into the cluster's lists. It uses up source. Conflicts are not errors.
func (c *Cluster) Import(ctx context.Context, source *plan.Plan, options ImportOptions) (ImportResult, error) {
	r := &importRun{Cluster: c, options: options, plan: source}
	if err := r.registerSource(ctx); err != nil {
		return r.result, err
	}
	state, err := r.beginRun(ctx)
	if err != nil {
		return r.result, err
	}
	if err := r.scanLedgers(ctx, state.Shards); err != nil {
		return r.result, err
	}
	if r.result.Comparison, err = source.DecideChanges(ctx, r.export, state.LastComplete); err != nil {
		return r.result, err
	}
	if err := r.recordPlan(ctx); err != nil {
		return r.result, err
	}
	r.bar = progress.NewBar(options.Progress, "writing", source.Summary.RecordCount, "records")
	defer r.bar.Exit() //nolint:errcheck // a progress bar's output is optional
	poolOptions := options.Options
	poolOptions.RecordsPerSecond = 0 // a record has two tasks, so runBatches applies the limit
	if err = runTasks(ctx, poolOptions, r.runBatches); err == nil {
		err = r.checkRun(ctx)
	}
	return r.result, r.result.describeInterruption(err)
}

// runBatches divides the plan's lists into batches, and runs several at a time.
func (r *importRun) runBatches(ctx context.Context, submitTask submitFunc) error {
	var submitMutex sync.Mutex // lets each task use the newest estimate, however long it has waited
	submit := func(next task) error {
		submitMutex.Lock()
		defer submitMutex.Unlock()
		next.valueBytes = min(wire.MaxValueBytes, next.valueBytes+r.listSize.getBytes())
		return submitTask(next)
	}
	group, ctx := errgroup.WithContext(ctx)
	capacity, limiter := semaphore.NewWeighted(pipelineBytes), newRateLimiter(r.options.RecordsPerSecond)
	minListBytes := pipelineBytes / (pipelineDepth*(r.options.getConcurrency()-1) + 1) // a concurrency of 1 is sequential
	var next *batch
	var nextBytes int
	startBatch := func() error {
		if next == nil {
			return nil
		}
		current, weight := next, int64(min(pipelineBytes, nextBytes+shardExpansion*r.shardBytes[next.shard]))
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
	hasPatientList := false
	err := r.plan.VisitLists(ctx, func(list plan.List) error {
		shard, isFirstPatientList := plan.GetShard(list.Key), !hasPatientList && !plan.IsStateKey(list.Key)
		if next != nil && (next.shard != shard || nextBytes >= pipelineBytes/pipelineDepth || isFirstPatientList) {
			if err := startBatch(); err != nil {
				return err
			}
		}
		if isFirstPatientList {
			// The patients' lists look up the Medications that the earlier batches store.
			if err := capacity.Acquire(ctx, pipelineBytes); err != nil {
				return err
			}
			capacity.Release(pipelineBytes)
			hasPatientList = true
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

func (r *importRun) reportResult(key string, merged merge.Result) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !plan.IsStateKey(key) {
		outcome := OutcomeIdentical
		if merged.IsChanged {
			outcome = OutcomeStored
		} else if merged.KeepsEdit || len(merged.Conflicts) > 0 {
			outcome = OutcomeEdited
		}
		r.result.addOutcome(outcome)
		r.result.Entries.Added += merged.Counts.Added
		r.result.Entries.Updated += merged.Counts.Updated
		r.result.Entries.Removed += merged.Counts.Removed
		_ = r.bar.Add(1)
	}
	for _, conflict := range merged.Conflicts {
		r.result.ConflictCount++
		if r.options.OnConflict != nil {
			if err := r.options.OnConflict(conflict); err != nil {
				return err
			}
		}
	}
	return nil
}
