package fhirimport

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// maxChunkBytes keeps a part of an undo log well within one value.
const maxChunkBytes = 2 << 20

// undoLogs are a shard's logs of the source's last runs. A run takes the slot, and so the keys, of the run that
// it displaces. Keys of its own would each leave a tombstone, whose number would grow without a bound.
type undoLogs [maxRunCount]undoLog

type undoLog struct {
	RunNumber   int64
	PartCount   int // of this run
	StoredCount int // of the parts that have not been deleted, including those of displaced runs
}

// undoPart is one record of an undo log. The chunks up to one with IsLast are a result of ledger.WriteSteps.
type undoPart struct {
	RunID     int64 // see sourceState
	RunNumber int64
	Chunk     []byte
	IsLast    bool
	format    byte // of the record that the part was decoded from
}

func getUndoSlot(runNumber int64) int { return int(runNumber % maxRunCount) }

func formatPartKey(source string, slot, shard, part int) string {
	return fmt.Sprintf("%s%s/undo/%d/%d/%d", bulk.StatePrefix, source, slot, shard, part)
}

// appendSteps writes parts beyond the end of the run's log. They belong to it once the caller has stored logs.
func (r *importRun) appendSteps(ctx context.Context, shard int, logs *undoLogs, steps []merge.Step) error {
	if len(steps) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	if err := ledger.WriteSteps(&encoded, steps); err != nil {
		return err
	}
	slot := getUndoSlot(r.source.RunNumber)
	log := &logs[slot]
	if log.RunNumber != r.source.RunNumber {
		log.RunNumber, log.PartCount = r.source.RunNumber, 0
	}
	for encoded.Len() > 0 {
		part := undoPart{RunID: r.state.RunID, RunNumber: r.source.RunNumber, Chunk: encoded.Next(maxChunkBytes)}
		part.IsLast = encoded.Len() == 0
		if err := r.writePart(ctx, formatPartKey(r.source.Name, slot, shard, log.PartCount), &part); err != nil {
			return err
		}
		log.PartCount++
	}
	log.StoredCount = max(log.StoredCount, log.PartCount)
	return nil
}

// writePart deletes the record if part is nil.
func (r *importRun) writePart(ctx context.Context, key string, part *undoPart) error {
	return r.store.UpdateRecord(ctx, key, func(current records.Record) (next envelope.Plaintext, err error) {
		// A damaged part has no RunID, and is replaced like any other.
		if stored, _, _ := bulk.DecodeState[stateHeader](current.Plaintext); stored.RunID > r.state.RunID {
			return next, ErrSuperseded
		}
		if part == nil {
			return envelope.Plaintext{Deleted: true}, nil
		}
		next.Value, err = bulk.EncodeState(part)
		return next, err
	})
}

// readSteps returns the steps that an undo applies in one shard, by key and newest first, and their encoded size.
func (r *importRun) readSteps(ctx context.Context, shard int, logs undoLogs) (map[string][]merge.Step, int, error) {
	var steps []merge.Step
	var encoded bytes.Buffer
	totalBytes := 0
	firstNumber := r.state.findFirstRevertedRun()
	for _, run := range r.state.Runs {
		slot := getUndoSlot(run.Number)
		if !run.isUndone() || run.Number < firstNumber || logs[slot].RunNumber != run.Number {
			continue
		}
		for index := range logs[slot].PartCount {
			key := formatPartKey(r.source.Name, slot, shard, index)
			part, _, err := bulk.ReadState[undoPart](ctx, r.store, key)
			if err == nil && part.RunNumber != run.Number {
				err = fmt.Errorf(
					"record %q is not of run %d, as after a restore, so that run cannot be undone",
					key,
					run.Number,
				)
			}
			encoded.Write(part.Chunk)
			totalBytes += len(part.Chunk)
			var appended []merge.Step
			if err == nil && part.IsLast {
				appended, err = ledger.ReadSteps(&encoded, part.format)
				err = bulk.DescribeRecordError(key, err)
				encoded.Reset() // an interrupted erasure leaves bytes after the steps
			}
			if err != nil {
				return nil, 0, err
			}
			steps = append(steps, appended...)
		}
	}
	stepsByKey := map[string][]merge.Step{}
	for _, step := range slices.Backward(steps) {
		if !r.erasures.HasChartKey(step.Key) {
			stepsByKey[step.Key] = append(stepsByKey[step.Key], step)
		}
	}
	return stepsByKey, totalBytes, nil
}

// deleteExpiredParts deletes the parts of the runs that can no longer be undone, which may hold removed resources.
func (r *importRun) deleteExpiredParts(ctx context.Context) error {
	countNeededParts := func(log undoLog) int {
		if r.state.findRun(log.RunNumber) == nil {
			return 0
		}
		return log.PartCount
	}
	if r.options.IsDryRun {
		return nil
	}
	var shards plan.ShardSet
	for shard := range r.shards {
		if slices.ContainsFunc(
			r.shards[shard].undoLogs[:],
			func(log undoLog) bool { return log.StoredCount > 0 && countNeededParts(log) < log.StoredCount },
		) {
			shards.AddShard(shard)
		}
	}
	return visitShards(ctx, r.options.Options, shards, func(ctx context.Context, shard int) (int, error) {
		return r.shards[shard].encodedBytes, r.updateShard(ctx, shard, func(state *ledgerShard) error {
			for slot := range state.UndoLogs {
				log := &state.UndoLogs[slot]
				log.PartCount = countNeededParts(*log)
				for ; log.StoredCount > log.PartCount; log.StoredCount-- {
					if err := r.writePart(ctx, formatPartKey(r.source.Name, slot, shard, log.StoredCount-1), nil); err != nil {
						return err
					}
				}
			}
			return nil
		})
	})
}
