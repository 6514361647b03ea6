package fhirimport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
)

// This file removes the steps of erased charts from a source's undo logs.

// isErasedStep reports whether step is about an erased chart, or about its patient in a former chart.
func (s *sourceEraser) isErasedStep(step merge.Step) bool {
	_, isErasedPatient := s.formerCharts[step.FindPatient()]
	return s.erasures.HasChartKey(step.Key) || (isErasedPatient && chart.ParsePatientID(step.Key) != "")
}

// findUndoLogs adds the shards whose undo logs have an erased step, and notes the keys of all records of s.shards.
func (s *sourceEraser) findUndoLogs(ctx context.Context) error {
	candidates := s.shards
	if len(s.formerCharts) > 0 { // A binding does not name the chart of an undone run.
		candidates = s.state.Shards
	}
	for chartID := range s.erasures.Patients {
		for _, resourceType := range chart.ResourceTypes {
			if shard := plan.GetShard(chart.FormatKey(chartID, resourceType)); s.state.Shards.HasShard(shard) {
				candidates.AddShard(shard)
			}
		}
	}
	return visitShards(ctx, s.store.Options, candidates, func(ctx context.Context, shard int) (int, error) {
		log, err := s.readUndoLogs(ctx, shard)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(log.rewrites) > 0 {
			s.shards.AddShard(shard)
		}
		if s.shards.HasShard(shard) { // an archive may have erased data in the earlier values of any of these
			for _, key := range append(log.keys, formatShardKey(s.name, shard)) {
				s.stateKeys[key] = true
			}
		}
		return log.encodedBytes, err
	})
}

// shardLogs describes the undo logs of one shard.
type shardLogs struct {
	keys         []string // of the parts that were ever written
	rewrites     []partRewrite
	encodedBytes int
}

// partRewrite replaces part with next.
type partRewrite struct {
	key        string
	part, next undoPart
}

func (s *sourceEraser) readUndoLogs(ctx context.Context, shard int) (logs shardLogs, err error) {
	stored, _, err := bulk.ReadState[ledgerShard](ctx, s.store, formatShardKey(s.name, shard))
	for slot := 0; err == nil && slot < maxRunCount; slot++ {
		err = s.readUndoLog(ctx, &logs, slot, shard, stored.UndoLogs[slot])
	}
	return logs, err
}

// readUndoLog adds one slot to logs. It empties the parts that belong to no log, because those cannot be decoded,
// unless a running command may be about to add them. That also fences the next part of a superseded command.
func (s *sourceEraser) readUndoLog(ctx context.Context, logs *shardLogs, slot, shard int, log undoLog) error {
	needsFence := s.state.IsUnfinished && slot == getUndoSlot(s.state.LastRunNumber)
	if needsFence && log.RunNumber < s.state.LastRunNumber {
		log.PartCount = 0 // the last run has displaced that one
	}
	var group []partRewrite
	for index, isEnd := 0, false; !isEnd; index++ {
		key := formatPartKey(s.name, slot, shard, index)
		record, err := s.readRecord(ctx, key)
		isEnd = record.Version.IsZero() && index >= log.StoredCount
		if err != nil || (isEnd && !needsFence) {
			return err
		}
		part, encodedBytes, err := bulk.DecodeState[undoPart](record.Plaintext)
		if err != nil {
			return bulk.DescribeRecordError(key, err)
		}
		logs.keys = append(logs.keys, key)
		logs.encodedBytes += encodedBytes
		if index >= log.PartCount || part.RunNumber != log.RunNumber {
			if (len(part.Chunk) > 0 || needsFence) && part.RunID < s.state.RunID {
				empty := undoPart{RunID: s.state.RunID, format: bulk.StateFormat}
				logs.rewrites = append(logs.rewrites, partRewrite{key: key, part: part, next: empty})
			}
			continue
		}
		if group = append(group, partRewrite{key: key, part: part, next: part}); part.IsLast {
			logs.rewrites = append(logs.rewrites, s.filterSteps(group)...)
			group = nil
		}
	}
	return nil
}

// filterSteps returns the rewrites of the parts of one result of ledger.WriteSteps. The first part gets all
// remaining steps, so its write is atomic for a reader, which ignores the bytes after them.
func (s *sourceEraser) filterSteps(group []partRewrite) []partRewrite {
	var encoded bytes.Buffer
	for _, next := range group {
		encoded.Write(next.part.Chunk)
	}
	// A group that does not decode serves no undo, and is emptied.
	remaining, isChanged, err := ledger.RemoveSteps(&encoded, s.isErasedStep)
	if err == nil && !isChanged && encoded.Len() == 0 {
		return nil
	}
	for index := range group {
		group[index].next.Chunk = nil
	}
	group[0].next.Chunk = remaining
	return slices.DeleteFunc(group, func(r partRewrite) bool { return bytes.Equal(r.next.Chunk, r.part.Chunk) })
}

func (s *sourceEraser) readRecord(ctx context.Context, key string) (records.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, s.store.Options.GetTimeout())
	defer cancel()
	record, err := s.store.Records.Read(ctx, key)
	return record, bulk.DescribeRecordError(key, err)
}

func (s *sourceEraser) eraseUndoLogs(ctx context.Context, shard int) (int, error) {
	logs, err := s.readUndoLogs(ctx, shard)
	for _, rewrite := range logs.rewrites {
		if err == nil {
			err = rewriteValue(ctx, s.store, rewrite.key, rewrite.encodeValue)
		}
	}
	if errors.Is(err, records.ErrValueTooLarge) {
		err = fmt.Errorf("%w; repeat the erasure after %d further runs of the source", err, maxRunCount)
	}
	return logs.encodedBytes, err
}

// encodeValue keeps the part's format, which says how to read its steps.
func (r partRewrite) encodeValue(current records.Record) ([]byte, error) {
	part, _, err := bulk.DecodeState[undoPart](current.Plaintext)
	if err != nil || part.RunID > r.next.RunID {
		return nil, cmp.Or(err, bulk.ErrUnchanged) // a later command has replaced the part
	}
	value, err := bulk.EncodeState(&r.next)
	if err == nil {
		value[0] = r.next.format
	}
	return value, err
}
