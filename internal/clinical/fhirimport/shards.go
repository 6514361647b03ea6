package fhirimport

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/util/progress"
)

// The number of shards in progress lies between these limits, depending on their size.
const (
	minShardConcurrency = 16
	maxShardConcurrency = 64
)

// shardTask is the work on one shard. It returns the encoded size of the shard's record.
type shardTask func(context.Context) (encodedBytes int, err error)

// runShardTasks calls prepare for every shard in order, and runs the tasks that it returns concurrently.
// prepare returns a nil task to skip a shard.
func runShardTasks(ctx context.Context, options bulk.Options, prepare func(shard int) (shardTask, error)) error {
	bar := progress.NewBar(options.Progress, "comparing", plan.ShardCount, "shards")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(maxShardConcurrency, options.GetConcurrency()))
	capacity := semaphore.NewWeighted(pipelineBytes)
	var shardSize bulk.SizeEstimate
	var err error
	for shard := 0; shard < plan.ShardCount && err == nil && groupCtx.Err() == nil; shard++ {
		var task shardTask
		if task, err = prepare(shard); task == nil || err != nil {
			continue
		}
		weight := int64(min(pipelineBytes/minShardConcurrency, shardExpansion*shardSize.GetBytes()))
		if capacity.Acquire(groupCtx, weight) != nil {
			break
		}
		_ = bar.Set(shard)
		group.Go(func() error {
			defer capacity.Release(weight)
			encodedBytes, err := task(groupCtx)
			shardSize.AddSample(encodedBytes)
			return err
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx), err)
}

// visitShards calls visit, concurrently, for each of shards.
func visitShards(
	ctx context.Context,
	options bulk.Options,
	shards plan.ShardSet,
	visit func(ctx context.Context, shard int) (encodedBytes int, err error),
) error {
	return runShardTasks(ctx, options, func(shard int) (shardTask, error) {
		if !shards.HasShard(shard) {
			return nil, nil
		}
		return func(ctx context.Context) (int, error) { return visit(ctx, shard) }, nil
	})
}

// visitQueuedShards calls visit, concurrently, for each shard that has items in queue or is one of otherShards.
func visitQueuedShards[T any](
	ctx context.Context,
	options bulk.Options,
	queue *plan.ShardQueue[T],
	otherShards plan.ShardSet,
	visit func(ctx context.Context, shard int, items plan.ShardItems[T]) (encodedBytes int, err error),
) error {
	reader := queue.OpenReader(ctx)
	defer reader.Close()
	return runShardTasks(ctx, options, func(shard int) (shardTask, error) {
		items, err := reader.ReadShard(shard)
		if len(items) == 0 && !otherShards.HasShard(shard) {
			return nil, err
		}
		return func(ctx context.Context) (int, error) {
			encodedBytes, err := visit(ctx, shard, items)
			return encodedBytes + items.CountBytes(), err
		}, err
	})
}
