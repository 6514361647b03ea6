package bulk

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/progress"
)

// scanConcurrency is the number of shards that scanLedgers reads at a time. Each can be as large as a value.
const scanConcurrency = 16

// ledgerShard is the record that holds a source's ledgers of many lists, so that they share its writes.
type ledgerShard struct {
	RunID   int64 // of the last import that wrote the shard
	Ledgers map[string]merge.Ledger
}

func formatShardKey(source string, shard int) string {
	return fmt.Sprintf("%s%s/ledger/%d", plan.StatePrefix, source, shard)
}

// scanLedgers passes every ledger of the source to the plan, and fills in r.shardBytes.
func (r *importRun) scanLedgers(ctx context.Context, shards plan.ShardSet) error {
	bar := progress.NewBar(r.options.Progress, "comparing", plan.ShardCount, "shards")
	defer bar.Exit()     //nolint:errcheck // a progress bar's output is optional
	var mutex sync.Mutex // guards r.plan
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(scanConcurrency, r.options.getConcurrency()))
	for shard := range plan.ShardCount {
		if !shards.HasShard(shard) {
			continue
		}
		_ = bar.Set(shard)
		group.Go(func() error {
			state, valueBytes, err := readState[ledgerShard](ctx, r, formatShardKey(r.source.Name, shard))
			r.shardBytes[shard] = valueBytes
			mutex.Lock()
			defer mutex.Unlock()
			for key, ledger := range state.Ledgers {
				if err == nil {
					err = r.plan.AddLedger(key, ledger)
				}
			}
			return err
		})
	}
	return group.Wait()
}

// storeLedgers replaces the ledgers of some lists of shard.
func (r *importRun) storeLedgers(ctx context.Context, shard int, ledgers map[string]merge.Ledger) error {
	if len(ledgers) == 0 {
		return nil
	}
	r.shardMutexes[shard].Lock()
	defer r.shardMutexes[shard].Unlock()
	return updateState(ctx, r, formatShardKey(r.source.Name, shard), func(state *ledgerShard) error {
		if state.RunID > r.runID {
			return ErrSuperseded
		}
		if state.RunID = r.runID; state.Ledgers == nil {
			state.Ledgers = make(map[string]merge.Ledger, len(ledgers))
		}
		maps.Copy(state.Ledgers, ledgers)
		return nil
	})
}

// readOtherLedgers returns the other sources' ledgers of the list with key.
func (r *importRun) readOtherLedgers(ctx context.Context, key string) (map[string]merge.Ledger, error) {
	state, _, err := readState[registry](ctx, r, registryKey)
	ledgers := map[string]merge.Ledger{}
	for _, source := range state.Sources {
		if err == nil && source.Name != r.source.Name {
			var shard ledgerShard
			shard, _, err = readState[ledgerShard](ctx, r, formatShardKey(source.Name, plan.GetShard(key)))
			ledgers[source.Name] = shard.Ledgers[key]
		}
	}
	return ledgers, err
}
