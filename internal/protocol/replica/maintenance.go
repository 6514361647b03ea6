package replica

import (
	"cmp"
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// Limits of one Maintain call. A compaction step shares one fsync with the clients' Stores and delays them by its write.
const (
	maxCompactionStepBytes = 512 << 10
	maxScrubStepBytes      = 4 << 20
	entryCostBytes         = 128 // charged besides the value, so that small values are bounded too
)

// fileCheckInterval bounds how long a removed or replaced file goes unnoticed. Every sync checks its own segment.
const fileCheckInterval = time.Second

// maintenance is the progress of the background work. Replica.maintenanceMutex guards it.
type maintenance struct {
	valueBuffer       []byte
	observedSyncCount uint64
	compactionQueue   []storage.Entry
	nextFileCheckAt   time.Duration
	nextIndexTrimAt   time.Duration
	nextReadRetryAt   time.Duration
}

// NeedsMaintenance reports whether Maintain should be called again without a pause.
func (r *Replica) NeedsMaintenance() bool {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	return r.Err() == nil && (len(r.maintenance.compactionQueue) > 0 || !r.cannotCreateFiles.Load() && r.log.NeedsMaintenance())
}

// Maintain expires superseded versions, and does one bounded step of compaction and of scrubbing.
// It may call Sync. The caller calls it about every 100 ms, and again while NeedsMaintenance.
func (r *Replica) Maintain(now time.Duration) error {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	if err := r.Err(); err != nil {
		return err
	}
	m := &r.maintenance
	if now >= m.nextFileCheckAt {
		m.nextFileCheckAt = now + fileCheckInterval
		if err := cmp.Or(r.recordFailure(r.log.VerifyFiles()), r.saveDeferredMetadata()); err != nil {
			return err
		}
	}
	if now >= m.nextReadRetryAt && r.retryUnreadableValue() {
		m.nextReadRetryAt = now + readRetryInterval
	}
	if r.log.GetPressure() == storage.PressureHigh {
		// One superseded value keeps a whole compacted segment on the disk.
		r.retention.expireVersions(now + r.options.Retention*9/10)
	}
	r.retention.expireArchivedVersions(now, r.options.GetArchiveLag)
	r.subscriptions.expire(now)
	r.turns.Expire(now)
	r.trimChunkIndex(now)
	// Commits reach the disk with the next Store's fsync, or here if no Store came.
	if r.syncCount.Load() == m.observedSyncCount {
		if err := r.Sync(now); err != nil {
			return err
		}
	}
	if err := r.compactStep(now); err != nil {
		return err
	}
	m.observedSyncCount = r.syncCount.Load()
	r.savePositionTable(now)
	r.maintainMissedWrites(now)
	r.startScrubStep(now)
	if cap(m.valueBuffer) > maxCompactionStepBytes {
		m.valueBuffer = nil
	}
	return r.Err()
}

// move is a value that compaction has appended again.
type move struct {
	recordVersion
	destination storage.Location
}

// compactStep copies needed values out of the segment that the log is compacting.
// The index changes only after the copies are durable.
func (r *Replica) compactStep(now time.Duration) (err error) {
	m := &r.maintenance
	err = r.log.Maintain(r.retention.getDiskBytes())
	if err == nil && len(m.compactionQueue) == 0 {
		m.compactionQueue, err = r.log.DrainSegment()
	}
	r.cannotCreateFiles.Store(errors.Is(err, storage.ErrDiskFull))
	if err != nil && !r.cannotCreateFiles.Load() {
		return r.recordFailure(err)
	}
	var moves []move
	index := 0
	for cost := 0; cost < maxCompactionStepBytes && index < len(m.compactionQueue); index++ {
		prefetchAhead(r, m.compactionQueue, index, func(entry *storage.Entry) wire.RecordID { return entry.Record })
		if entry := m.compactionQueue[index]; entry.Kind == storage.KindRemoval {
			r.copyRemoval(entry)
			cost += entryCostBytes
		} else if copied, ok := r.copyValue(entry); ok {
			moves = append(moves, copied)
			cost += entryCostBytes + int(copied.location.ValueBytes)
		}
	}
	if m.compactionQueue = m.compactionQueue[index:]; len(m.compactionQueue) == 0 {
		m.compactionQueue = nil
	}
	if len(moves) == 0 {
		return nil
	}
	if err := r.Sync(now); err != nil {
		return err
	}
	for index, copied := range moves {
		prefetchAhead(r, moves, index, func(copied *move) wire.RecordID { return copied.record })
		r.completeMove(copied)
	}
	return nil
}

// copyValue appends entry again if the index needs it. A commit entry is needed while its version is committed,
// unless its value is in the same segment: the copy of that value includes the commit.
func (r *Replica) copyValue(entry storage.Entry) (move, bool) {
	p := r.getPartition(entry.Record)
	p.mutex.Lock()
	location, isCommitted, found := p.findVersion(entry.Record, entry.Version)
	if found && isCommitted && entry.Kind != storage.KindValue && location.Segment != entry.Location.Segment {
		r.log.CopyCommit(entry)
	}
	p.mutex.Unlock()
	if !found || location != entry.Location {
		return move{}, false
	}
	source := recordVersion{entry.Record, storedVersion{entry.Version, location}}
	payload, err := r.log.ReadPayload(&r.maintenance.valueBuffer, location, entry.Version)
	if err != nil {
		r.discardCorruptValue(source, err)
		return move{}, false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.holdsValue(source.record, source.storedVersion) {
		return move{}, false
	}
	kind := storage.KindValue
	if p.committed.getVersion(source.record).version == source.version {
		kind = storage.KindCommittedValue
	}
	return move{source, r.appendEntry(kind, source.record, source.version, payload)}, true
}

func (r *Replica) completeMove(copied move) {
	p := r.getPartition(copied.record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unused := copied.destination
	if p.holdsValue(copied.record, copied.storedVersion) {
		p.setLocation(copied.record, storedVersion{copied.version, copied.destination})
		unused = copied.location
	}
	r.log.Release(unused)
}
