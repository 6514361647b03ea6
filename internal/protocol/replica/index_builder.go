package replica

import (
	"slices"
	"sync"

	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file applies the replayed entries to the partitions. journal/replay-speed.md has the gain of each step.

const (
	// replayBatchSize entries go to a worker at once.
	replayBatchSize = 1024
	// replayQueueLength batches of each worker outlast the reading of one index file.
	replayQueueLength = 16
	// maxHeldValueCount exceeds the writes that await their Commits at once.
	maxHeldValueCount = 1 << 14
	// prefetchCount is the number of entries whose cache misses overlap.
	prefetchCount = 32
)

// indexBuilder divides the partitions among shards. The entries of one record
// keep their order, so the result does not depend on the number of workers or on their timing.
type indexBuilder struct {
	replica *Replica
	shards  []indexShard
	workers sync.WaitGroup
	// heldValues is a direct-mapped cache by record. An element of another kind than storage.KindValue is free.
	// It grows with entryCount, so that a short log takes little memory.
	heldValues []storage.Entry
	entryCount int
	// lacksValue says, after finish, in which partitions a committed version lacks its value.
	lacksValue []bool
}

// indexShard builds every len(shards)-th partition.
type indexShard struct {
	batch      []storage.Entry
	full, free chan []storage.Entry // nil without a worker
	// Nearly every version is pending for only a few entries, so the partitions share one small map until the end.
	pendingLists map[wire.RecordID][]pendingVersion
}

func (r *Replica) startIndexBuilder() *indexBuilder {
	b := &indexBuilder{
		replica: r, shards: make([]indexShard, max(r.options.ReplayWorkerCount, 1)),
		lacksValue: make([]bool, len(r.partitions)),
	}
	for index := range b.shards {
		shard := &b.shards[index]
		shard.pendingLists = map[wire.RecordID][]pendingVersion{}
		if r.options.ReplayWorkerCount == 0 {
			continue
		}
		shard.full, shard.free = make(chan []storage.Entry, replayQueueLength), make(chan []storage.Entry, replayQueueLength+2)
		b.workers.Go(func() {
			for batch := range shard.full {
				b.applyBatch(shard, batch)
				shard.free <- batch[:0]
			}
			b.finishShard(index)
		})
	}
	return b
}

// addEntry holds a value back until its record's next entry. If that is its commit,
// as is usual, the two become the one entry that compaction would write for them.
func (b *indexBuilder) addEntry(entry *storage.Entry) {
	b.entryCount++
	if size := len(b.heldValues); size < maxHeldValueCount && b.entryCount > 8*size {
		b.queueHeldValues()
		b.heldValues = make([]storage.Entry, max(4*size, 1))
	}
	held := &b.heldValues[uint32(entry.Record.GetShortID())%uint32(len(b.heldValues))]
	isHeld := held.Kind == storage.KindValue
	isSameRecord := isHeld && held.Record == entry.Record
	if isSameRecord && entry.Kind == storage.KindCommit && entry.Epoch == held.Epoch && entry.Version == held.Version {
		held.Kind = storage.KindCommittedValue
		b.queueEntry(held)
		return
	}
	if isSameRecord || (isHeld && entry.Kind == storage.KindValue) {
		b.queueEntry(held)
		*held = storage.Entry{}
	}
	if entry.Kind == storage.KindValue {
		*held = *entry
	} else {
		b.queueEntry(entry)
	}
}

func (b *indexBuilder) queueEntry(entry *storage.Entry) {
	shard := &b.shards[int(b.replica.Map().GetPartition(entry.Record))%len(b.shards)]
	shard.batch = append(shard.batch, *entry)
	if len(shard.batch) == replayBatchSize {
		b.flushShard(shard)
	}
}

func (b *indexBuilder) flushShard(shard *indexShard) {
	if shard.full == nil {
		b.applyBatch(shard, shard.batch)
		shard.batch = shard.batch[:0]
		return
	}
	shard.full <- shard.batch
	select {
	case shard.batch = <-shard.free:
	default:
		shard.batch = nil
	}
}

// queueHeldValues ends the use of heldValues.
func (b *indexBuilder) queueHeldValues() {
	for index := range b.heldValues {
		if held := &b.heldValues[index]; held.Kind == storage.KindValue {
			b.queueEntry(held)
		}
	}
}

// finish returns once the partitions have all entries and their summaries.
func (b *indexBuilder) finish() {
	b.queueHeldValues()
	for index := range b.shards {
		shard := &b.shards[index]
		b.flushShard(shard)
		if shard.full == nil {
			b.finishShard(index)
		} else {
			close(shard.full)
		}
	}
	b.workers.Wait()
}

func (b *indexBuilder) applyBatch(shard *indexShard, batch []storage.Entry) {
	r := b.replica
	for entries := range slices.Chunk(batch, prefetchCount) {
		for index := range entries {
			r.getPartition(entries[index].Record).committed.prefetchSlot(entries[index].Record)
		}
		for index := range entries {
			entry := &entries[index]
			previous := shard.pendingLists[entry.Record]
			if pending := r.replayEntry(entry, previous); len(pending) > 0 {
				shard.pendingLists[entry.Record] = pending
			} else if previous != nil {
				delete(shard.pendingLists, entry.Record)
			}
		}
	}
}

func (b *indexBuilder) finishShard(shardIndex int) {
	r := b.replica
	for record, pending := range b.shards[shardIndex].pendingLists {
		r.getPartition(record).setPending(record, pending)
	}
	for index := shardIndex; index < len(r.partitions); index += len(b.shards) {
		b.lacksValue[index] = r.partitions[index].buildSummary()
	}
}

// replayEntry applies an entry to its record, and returns the record's new pending list. Compaction reorders
// entries, so a commit may precede its value: the committed location is then zero until the value follows.
func (r *Replica) replayEntry(entry *storage.Entry, pending []pendingVersion) []pendingVersion {
	partitionIndex := r.Map().GetPartition(entry.Record)
	p, record := &r.partitions[partitionIndex], entry.Record
	committed := p.committed.getVersion(record)
	stored := storedVersion{version: entry.Version}
	if entry.Kind.HasValue() {
		stored.location = entry.Location
	}
	order := entry.Version.Compare(committed.version)
	if order < 0 || entry.Epoch < r.deletedAt[partitionIndex] {
		r.log.Release(stored.location)
		return pending
	}
	if order == 0 {
		p.committed.setVersion(record, r.selectCopy(committed, stored))
		return pending
	}
	index, found := findPending(pending, entry.Version)
	if found {
		stored = r.selectCopy(pending[index].storedVersion, stored)
		pending = slices.Delete(pending, index, index+1)
	}
	switch entry.Kind {
	case storage.KindValue:
		holding := acceptor.HoldingReplayed
		if entry.Version.IsErasure() { // No removal and no promise can have excluded it.
			holding = acceptor.HoldingDurable
		}
		pending = slices.Insert(pending, index, pendingVersion{storedVersion: stored, holding: holding})
	case storage.KindRemoval:
		if r.log.Release(stored.location); len(pending) == 0 && committed.version.IsZero() {
			p.committed.removeRecord(record)
			return nil
		}
	default:
		r.log.Release(committed.location)
		for _, lower := range pending[:index] {
			r.log.Release(lower.location)
		}
		committed, pending = stored, pending[index:]
	}
	p.committed.setVersion(record, committed)
	return pending
}

// selectCopy keeps the later of two copies of a version, which may replace a corrupt one.
func (r *Replica) selectCopy(earlier, later storedVersion) storedVersion {
	if later.location.IsZero() {
		return earlier
	}
	r.log.Release(earlier.location)
	return later
}

// buildSummary reports whether a committed version lacks its value.
func (p *partition) buildSummary() (lacksValue bool) {
	if p.committed.count >= minKeptRecordCount {
		p.firstSketch = sketch.New(wire.FirstSketchCellCount)
	}
	for record, committed := range p.committed.all {
		p.addToSummary(record, committed, true)
		lacksValue = lacksValue || !committed.version.IsZero() && committed.location.IsZero()
	}
	for record, versions := range p.pending.All {
		for _, pending := range versions {
			p.addToSummary(record, pending.storedVersion, false)
		}
	}
	return lacksValue
}
