package replica

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps the traces of writes whose values the server lacks: a Commit, or a promise that neither a Store nor a release
// has followed. If the holders lose their disks, these show recover that a record is stale (docs/recovery.md, "Missed writes").
// Their file has the oldest first:
//
//	format version(1) {record ID(16) term(8) round(8) nonce(8) counter(8) time(8)}...
//
// It needs no checksum, because a wrong entry can only leave a record undecided in a recovery.

const (
	missedWritesFileName      = "MISSED"
	missedWritesFormatVersion = 1
	// A trace is saved once it is minMissedWriteAge old, so a write in progress rarely causes an fsync.
	minMissedWriteAge = 250 * time.Millisecond
	// missedWritesSaveInterval bounds the fsyncs of a server that misses every Store.
	missedWritesSaveInterval = time.Second
	// recentPromiseCount covers the writes in flight at 20,000 a second.
	recentPromiseCount = 512
	// keptMissedWriteCount traces remain after each check, which leaves space for those until the next.
	keptMissedWriteCount = wire.MaxMissedWriteCount * 3 / 4
)

// storedMissedWrite is an entry of the file.
type storedMissedWrite struct {
	Record                                [16]byte
	Term, Round, Nonce, Counter, UnixNano uint64
}

// missedWriteKey has the ticket ID 0 for a Commit, and for an entry of the file.
type missedWriteKey struct {
	record   wire.RecordID
	ticketID uint64
}

type missedWrite struct {
	wire.MissedWrite
	ticketID uint64
	sequence uint64 // orders the traces by their arrival
	addedAt  time.Duration
}

func (w missedWrite) getKey() missedWriteKey { return missedWriteKey{w.Record, w.ticketID} }

type missedWriteTable struct {
	mutex        sync.Mutex // taken after a partition's
	writes       map[missedWriteKey]missedWrite
	lastSequence uint64
	// recent has the traces of promises since the last listing, one for each hash of a record. Nearly every promise
	// is followed by its Store within that time, which then ends the trace while the record is still in the cache.
	recent [recentPromiseCount]missedWrite

	// Replica.maintenanceMutex guards the remaining fields.
	saved       []storedMissedWrite
	nextCheckAt time.Duration
	nextSaveAt  time.Duration
}

// addWrite keeps the higher of two traces with one key, and no further key while the table is full.
func (t *missedWriteTable) addWrite(now time.Duration, write wire.MissedWrite, ticketID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastSequence++
	added := missedWrite{write, ticketID, t.lastSequence, now}
	if slot := t.getRecentSlot(write.Record); ticketID != 0 && slot.ticketID == 0 {
		*slot = added
	} else {
		t.insertWrite(added)
	}
}

func (t *missedWriteTable) getRecentSlot(record wire.RecordID) *missedWrite {
	return &t.recent[binary.LittleEndian.Uint32(record[len(record)-4:])%recentPromiseCount]
}

// insertWrite requires t.mutex.
func (t *missedWriteTable) insertWrite(write missedWrite) {
	known, isKnown := t.writes[write.getKey()]
	if (isKnown && known.Compare(write.MissedWrite) < 0) || (!isKnown && len(t.writes) < wire.MaxMissedWriteCount) {
		t.writes[write.getKey()] = write
	}
}

// recordDurableVersion ends a recent trace that version covers. The next check would find that too.
func (t *missedWriteTable) recordDurableVersion(record wire.RecordID, version *wire.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slot := t.getRecentSlot(record); slot.ticketID != 0 && slot.Record == record && !slot.IsAbove(*version) {
		*slot = missedWrite{}
	}
}

// addPromise records that the writer with ticketID may store a version above highest, which the server holds.
// A record without a version needs no trace, because recover disputes none.
func (t *missedWriteTable) addPromise(now time.Duration, record wire.RecordID, highest wire.Version, ticketID uint64) {
	if ticketID != 0 && !highest.IsZero() {
		highest.UnixNano++
		t.addWrite(now, wire.NewMissedWrite(record, highest), ticketID)
	}
}

// addSharedPromise leaves the rest of the table to the other traces, because every plain write has one until the next check.
func (t *missedWriteTable) addSharedPromise(now time.Duration, record wire.RecordID, highest wire.Version, ticketID uint64) {
	t.mutex.Lock()
	hasSpace := len(t.writes) < keptMissedWriteCount
	t.mutex.Unlock()
	if hasSpace {
		t.addPromise(now, record, highest, ticketID)
	}
}

// removePromise follows the release with which a writer ends that has stored nothing.
func (t *missedWriteTable) removePromise(record wire.RecordID, ticketID uint64) {
	if ticketID != 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		key := missedWriteKey{record, ticketID}
		if slot := t.getRecentSlot(record); slot.getKey() == key {
			*slot = missedWrite{}
		}
		delete(t.writes, key)
	}
}

// removeWrite leaves a later trace with the same key.
func (t *missedWriteTable) removeWrite(write missedWrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.writes[write.getKey()] == write {
		delete(t.writes, write.getKey())
	}
}

// listWrites returns the oldest first.
func (t *missedWriteTable) listWrites() []missedWrite {
	t.mutex.Lock()
	for index := range t.recent {
		if slot := &t.recent[index]; slot.ticketID != 0 {
			t.insertWrite(*slot)
			*slot = missedWrite{}
		}
	}
	writes := slices.Collect(maps.Values(t.writes))
	t.mutex.Unlock()
	slices.SortFunc(writes, func(a, b missedWrite) int { return cmp.Compare(a.sequence, b.sequence) })
	return writes
}

// listMissedWrites returns those of one partition from the record first on.
func (r *Replica) listMissedWrites(partition uint32, first wire.RecordID) (listed []wire.MissedWrite) {
	for _, write := range r.missedWrites.listWrites() {
		if r.Map().GetPartition(write.Record) == partition && write.Record.Compare(first) >= 0 {
			listed = append(listed, write.MissedWrite)
		}
	}
	return listed
}

// handleRefuteMissedWrites lists a random range of the remaining traces, so that those which no read can refute hide no others.
func (r *Replica) handleRefuteMissedWrites(now time.Duration, request *wire.Request, reply *wire.Reply) wire.Status {
	if status := r.checkMap(request.Map); status != wire.StatusOK {
		return status
	}
	var remaining []wire.MissedWrite
	for _, write := range r.missedWrites.listWrites() {
		switch {
		case now < write.addedAt+wire.MinRefutedWriteAge:
		case request.Control != nil && slices.Contains(request.Control.RefutedWrites, write.MissedWrite):
			r.missedWrites.removeWrite(write)
		default:
			remaining = append(remaining, write.MissedWrite)
		}
	}
	if len(remaining) > wire.MaxRefutedWriteCount {
		start := r.options.Random() % uint64(len(remaining))
		remaining = slices.Concat(remaining[start:], remaining[:start])[:wire.MaxRefutedWriteCount]
	}
	reply.Control = &wire.ControlReply{MissedWrites: remaining}
	return wire.StatusOK
}

// loadMissedWrites takes a file that it cannot read or decode for an absent one.
func (r *Replica) loadMissedWrites() {
	table := &r.missedWrites
	table.writes = map[missedWriteKey]missedWrite{}
	data, err := r.log.ReadSideFile(missedWritesFileName)
	if err != nil || len(data) == 0 || data[0] != missedWritesFormatVersion {
		return
	}
	entries := make([]storedMissedWrite, (len(data)-1)/binary.Size(storedMissedWrite{}))
	if _, err := binary.Decode(data[1:], binary.BigEndian, entries); err != nil {
		return
	}
	table.saved = entries
	for _, entry := range entries {
		ballot := wire.RecordBallot{Term: entry.Term, Round: entry.Round, Nonce: entry.Nonce}
		write := wire.MissedWrite{Record: entry.Record, Ballot: ballot, Counter: entry.Counter, UnixNano: entry.UnixNano}
		table.addWrite(-minMissedWriteAge, write, 0)
	}
}

// maintainMissedWrites drops the traces of the writes that have arrived, and saves the others. A failed save is repeated.
// The caller holds maintenanceMutex.
func (r *Replica) maintainMissedWrites(now time.Duration) {
	table := &r.missedWrites
	if now < table.nextCheckAt {
		return
	}
	table.nextCheckAt = now + minMissedWriteAge/2
	r.saveMissedWrites(now)
}

// flushMissedWrites precedes a Close, and saves the traces of any age. The caller holds maintenanceMutex.
func (r *Replica) flushMissedWrites() { r.saveMissedWrites(math.MaxInt64 - missedWritesSaveInterval) }

func (r *Replica) saveMissedWrites(now time.Duration) {
	table := &r.missedWrites
	var entries []storedMissedWrite
	for _, w := range slices.Backward(table.listWrites()) {
		switch {
		case len(entries) >= keptMissedWriteCount || !r.lacksWrite(w.MissedWrite):
			table.removeWrite(w)
		case now >= w.addedAt+minMissedWriteAge:
			entries = append(entries, storedMissedWrite{w.Record, w.Ballot.Term, w.Ballot.Round, w.Ballot.Nonce, w.Counter, w.UnixNano})
		}
	}
	slices.Reverse(entries)
	if now < table.nextSaveAt || slices.Equal(entries, table.saved) || r.IsDiskFull() {
		return
	}
	table.nextSaveAt = now + missedWritesSaveInterval
	data, err := binary.Append([]byte{missedWritesFormatVersion}, binary.BigEndian, entries)
	if err == nil && r.log.SaveSideFile(missedWritesFileName, data) == nil {
		table.saved = entries
	}
}

// lacksWrite reports false also in a partition that the server has left.
func (r *Replica) lacksWrite(write wire.MissedWrite) bool {
	p := r.getPartition(write.Record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isHeld := slices.ContainsFunc(p.pending.Get(write.Record), func(pending pendingVersion) bool {
		return pending.isDurable() && !write.IsAbove(pending.version)
	})
	return p.lifecycle.IsMember() && !isHeld && write.IsAbove(p.committed.getVersion(write.Record).version)
}
