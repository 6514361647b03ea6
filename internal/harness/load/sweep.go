package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/timer"
)

const (
	// sweepRetryTimeout is how long the preload and the read-back retry one key.
	sweepRetryTimeout = time.Minute
	sweepRetryDelay   = 200 * time.Millisecond
)

// Preload measures the peak if a workload's rate depends on it, and writes the shard's keys if the plan says so.
func (g *Generator) Preload(ctx context.Context) error {
	if err := g.deriveRates(ctx); err != nil {
		return err
	}
	if g.plan.Preload != PreloadWrite {
		return nil
	}
	startedAt := time.Now()
	return g.sweepKeys(ctx, "preload", g.listShardKeys(), func(w *worker, client int, key uint32) error {
		if size := g.plan.Values.drawSize(w.random); len(w.buffer) == 0 {
			w.buffer, _ = encodeValue(w.buffer, g.runID, preloadSequence, key, size)
		}
		_, err := g.clients[client].Put(w.getContext(time.Since(startedAt)), g.plan.GetKeyName(key), w.buffer)
		if err == nil {
			w.buffer = w.buffer[:0] // a retry sends the same value, because the failed write may take effect
		}
		return err
	})
}

// ReadBack reads every key that the shard wrote or tried to write, so that the checker
// sees a lost write. It fails if a key stays unreadable.
func (g *Generator) ReadBack(ctx context.Context) error {
	isSelected := make([]bool, g.plan.KeyCount)
	if g.plan.ReadBackAll {
		for _, key := range g.listShardKeys() {
			isSelected[key] = true
		}
	}
	for operation := range g.GetRecording().Operations.All {
		isSelected[operation.Key] = isSelected[operation.Key] || operation.Kind == history.Write
	}
	var keys []uint32
	for key := range isSelected {
		if isSelected[key] {
			keys = append(keys, uint32(key))
		}
	}
	return g.sweepKeys(ctx, "read-back", keys, func(w *worker, client int, key uint32) error {
		operation := history.Operation{Scheduled: time.Since(g.start), Key: key, Kind: history.Read, Workload: ReadBackWorkload}
		operation.Client = uint32(client*g.shard.Count + g.shard.Index)
		if w.execute(g.clients[client], &operation); operation.Outcome != history.Succeeded && operation.Outcome != history.Corrupt {
			return fmt.Errorf("outcome is %s", operation.Outcome)
		}
		return nil
	})
}

func (g *Generator) listShardKeys() []uint32 {
	var keys []uint32
	for key := g.shard.Index; key < g.plan.KeyCount; key += g.shard.Count {
		keys = append(keys, uint32(key))
	}
	return keys
}

// sweepKeys calls visit concurrently for each key, until it succeeds or sweepRetryTimeout passes.
// It passes an index into g.clients.
func (g *Generator) sweepKeys(ctx context.Context, phase string, keys []uint32, visit func(*worker, int, uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for index := range max(g.plan.PreloadOutstanding/g.shard.Count, 1) {
		group.Go(func() error {
			w, client := g.newWorker(ctx, ^uint64(index)), index%len(g.clients)
			defer w.close()
			for keyIndex := next.Add(1) - 1; keyIndex < int64(len(keys)); keyIndex = next.Add(1) - 1 {
				deadline := time.Now().Add(sweepRetryTimeout)
				key := keys[keyIndex]
				for err := visit(w, client, key); err != nil; err = visit(w, client, key) {
					client = (client + 1) % len(g.clients) // The client may have been revoked.
					if time.Now().After(deadline) || timer.SleepUntil(ctx, time.Now().Add(sweepRetryDelay)) != nil {
						return fmt.Errorf("%s of key %d: %w", phase, key, err)
					}
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
