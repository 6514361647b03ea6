package fhirimport

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// maxConflictTextBytes bounds the resources that one shard keeps for its open conflicts.
const maxConflictTextBytes = 1 << 20

// ledgerShard is the record that holds a source's ledgers of many lists, so that they share its writes.
type ledgerShard struct {
	RunID    int64 // see sourceState; of the last command that wrote the shard
	Ledgers  map[string]merge.Ledger
	UndoLogs undoLogs
	Bindings bindingMap // by plan.GetPatientShard, and so unrelated to Ledgers
}

func formatShardPrefix(source string) string { return bulk.StatePrefix + source + "/ledger/" }

func formatShardKey(source string, shard int) string {
	return fmt.Sprint(formatShardPrefix(source), shard)
}

// readShard is bulk.ReadState for planning. It first preempts the writes of an unfinished command,
// which could otherwise add rows that the plan has not seen.
func (r *importRun) readShard(ctx context.Context, shard int) (ledgerShard, int, error) {
	if r.needsFence {
		if err := r.updateShard(ctx, shard, func(*ledgerShard) error { return nil }); err != nil {
			return ledgerShard{}, 0, err
		}
	}
	stored, encodedBytes, err := bulk.ReadState[ledgerShard](ctx, r.store, formatShardKey(r.source.Name, shard))
	removeErasedCharts(&stored, r.erasures)
	return stored, encodedBytes, err
}

// ledgerVisitor receives the ledger of the list with key. Its calls never overlap.
type ledgerVisitor func(key string, ledger merge.Ledger) error

// scanLedgers calls visit for every ledger of the source.
func (r *importRun) scanLedgers(ctx context.Context, visit ledgerVisitor) error {
	err := visitShards(ctx, r.options.Options, r.state.Shards, func(ctx context.Context, shard int) (int, error) {
		_, err := r.scanShard(ctx, shard, visit)
		return r.shards[shard].encodedBytes, err
	})
	r.needsFence = false
	return err
}

// scanShard reads a shard, fills in its element of r.shards, and calls visit for each of its ledgers.
func (r *importRun) scanShard(ctx context.Context, shard int, visit ledgerVisitor) (ledgerShard, error) {
	state, encodedBytes, err := r.readShard(ctx, shard)
	r.shards[shard].encodedBytes = encodedBytes
	r.shards[shard].undoLogs = state.UndoLogs
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastLoggedRun = max(r.lastLoggedRun, state.findLastRun())
	for key, ledger := range state.Ledgers {
		if err == nil {
			r.recordWithheldVersions(key, ledger)
			err = visit(key, ledger)
		}
	}
	return state, err
}

// findLastRun returns the highest number of a run that an undo log or a binding of the shard refers to.
func (s *ledgerShard) findLastRun() (number int64) {
	for _, log := range s.UndoLogs {
		number = max(number, log.RunNumber)
	}
	for _, binding := range s.Bindings {
		number = max(number, binding.FindLastRun())
	}
	return number
}

// updateShard applies change to a shard, unless a later command has written it.
func (r *importRun) updateShard(ctx context.Context, shard int, change func(*ledgerShard) error) error {
	r.shards[shard].mutex.Lock()
	defer r.shards[shard].mutex.Unlock()
	return bulk.UpdateState(ctx, r.store, formatShardKey(r.source.Name, shard), func(state *ledgerShard) error {
		if state.RunID > r.state.RunID {
			return ErrSuperseded
		}
		state.RunID = r.state.RunID
		err := change(state)
		r.shards[shard].undoLogs = state.UndoLogs
		return err
	})
}

// storeLedgers logs steps, and then replaces the ledgers of some lists of shard.
func (r *importRun) storeLedgers(
	ctx context.Context,
	shard int,
	ledgers map[string]merge.Ledger,
	steps []merge.Step,
) error {
	if len(ledgers) == 0 {
		return nil
	}
	return r.updateShard(ctx, shard, func(state *ledgerShard) error {
		if state.Ledgers == nil {
			state.Ledgers = make(map[string]merge.Ledger, len(ledgers))
		}
		maps.Copy(state.Ledgers, ledgers)
		remainingBytes := maxConflictTextBytes
		for _, key := range slices.Sorted(maps.Keys(state.Ledgers)) {
			state.Ledgers[key] = state.Ledgers[key].LimitTexts(&remainingBytes)
		}
		return r.appendSteps(ctx, shard, &state.UndoLogs, steps)
	})
}

// readOtherLedgers returns the other sources' ledgers of the list with key.
func (r *importRun) readOtherLedgers(ctx context.Context, key string) (map[string]merge.Ledger, error) {
	state, _, err := bulk.ReadState[registry](ctx, r.store, registryKey)
	ledgers := map[string]merge.Ledger{}
	for _, source := range state.Sources {
		if err == nil && source.Name != r.source.Name {
			var shard ledgerShard
			shard, _, err = bulk.ReadState[ledgerShard](ctx, r.store, formatShardKey(source.Name, plan.GetShard(key)))
			ledgers[source.Name] = shard.Ledgers[key]
		}
	}
	return ledgers, err
}
