package replica

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// waiterOverheadBytes is charged for every waiter, so that duplicates and empty values are bounded too.
const waiterOverheadBytes = 256

// waiter is a Store that awaits fsync.
type waiter struct {
	recordVersion   // the location is zero for a duplicate, which appended nothing
	responder       Responder
	mapID           wire.MapID
	requestID       uint64
	role            pki.Role
	asksInspections bool
}

func (w *waiter) getCost() int64 { return int64(w.location.ValueBytes) + waiterOverheadBytes }

func (r *Replica) handleStore(now time.Duration, role pki.Role, request *wire.Request, responder Responder, reply *wire.Reply) (status wire.Status) {
	record, version := request.Record, request.Version
	if len(request.Value) > wire.MaxStoredBytes || sha256.Sum256(request.Value) != version.Digest {
		return wire.StatusInvalid
	}
	p := r.getPartition(record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if status, reply.State = r.admitRequest(p, role, wire.KindStore, request.Map, record); status != wire.StatusOK {
		return status
	}
	if !r.mayStore(role, request) {
		return wire.StatusRecovering
	}
	committed, pending := p.committed.getVersion(record).version, p.pending[record]
	index, isPending := findPending(pending, version)
	if isPending {
		pending[index].markNumber = 0 // The acknowledgement counts toward a write quorum.
	}
	if version.Less(committed) && r.retention.findVersion(record, version).version.IsZero() {
		r.retention.addVersion(now, record, heldVersion{storedVersion{version: version}, bytes.Clone(request.Value)})
	}
	if !committed.Less(version) || isPending && pending[index].isDurable {
		return r.acknowledgeStore(p, record, version, request.AsksInspections, reply)
	}
	// No pending version is ever evicted, because it may be acknowledged. Only a Commit shortens the list, and that needs a write-back.
	isListFull := !isPending && r.isPendingListFull(pending) && !isWriteBack(role, request)
	if isListFull || r.unsyncedBytes.Load() >= int64(r.options.MaxUnsyncedBytes) {
		return wire.StatusOverloaded
	}
	stored := storedVersion{version: version}
	if !isPending {
		if status := r.admitValue(p, role, request); status != wire.StatusOK {
			return status
		}
		stored.location = r.appendEntry(storage.KindValue, record, version, request.Value)
		p.setPending(record, slices.Insert(pending, index, pendingVersion{storedVersion: stored, receivedAt: now}))
	}
	// The waiter follows the append, so a Sync that finds the waiter also covers the entry.
	r.addWaiter(waiter{recordVersion{record, stored}, responder, request.Map, request.ID, role, request.AsksInspections})
	return statusDeferred
}

func (r *Replica) isPendingListFull(pending []pendingVersion) bool {
	var totalBytes int64
	for index := range pending {
		totalBytes += int64(pending[index].location.ValueBytes)
	}
	return len(pending) >= r.options.MaxPendingCount || totalBytes >= int64(r.options.MaxPendingBytes)
}

// isWriteBack includes every Store of a repair agent or an administrator's command.
func isWriteBack(role pki.Role, request *wire.Request) bool {
	return request.IsWriteBack || canRepair(role)
}

// acknowledgeStore fills in reply. The caller holds p.mutex.
func (r *Replica) acknowledgeStore(p *partition, record wire.RecordID, version wire.Version, asksInspections bool, reply *wire.Reply) wire.Status {
	highest, _ := p.getHighest(record)
	reply.Superseded = version.Less(highest.version)
	if asksInspections {
		r.reportInspections(p, record, reply, version)
	}
	return wire.StatusOK
}

// appendEntry requires the partition's lock, which orders the entry with other changes to the record.
func (r *Replica) appendEntry(kind storage.Kind, record wire.RecordID, version wire.Version, value []byte) storage.Location {
	return r.log.Append(storage.Entry{Kind: kind, Epoch: r.Map().Epoch, Record: record, Version: version}, value)
}

func (r *Replica) addWaiter(w waiter) {
	r.unsyncedBytes.Add(w.getCost())
	r.waiterMutex.Lock()
	r.waiters = append(r.waiters, w)
	r.needsSync.Store(true)
	r.waiterMutex.Unlock()
}

func (r *Replica) handleCommit(now time.Duration, role pki.Role, request *wire.Request) wire.Status {
	p := r.getPartition(request.Record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status, _ := r.admitRequest(p, role, wire.KindCommit, request.Map, request.Record)
	pending := p.pending[request.Record]
	if index, found := findPending(pending, request.Version); found && status == wire.StatusOK && r.admitCommit() {
		pending[index].commitRequested = true
		if pending[index].isDurable {
			r.commitPending(now, p, request.Record, index)
		}
	}
	return status
}

// commitPending commits the durable pending version at index and supersedes all below it.
// One log entry implies both, so they reach the disk atomically.
func (r *Replica) commitPending(now time.Duration, p *partition, record wire.RecordID, index int) {
	pending := p.pending[record]
	committed := pending[index].storedVersion
	// The entry precedes every Release that it allows, so the log syncs it before it deletes those values.
	r.appendEntry(storage.KindCommit, record, committed.version, nil)
	if previous := p.committed.getVersion(record); !previous.version.IsZero() {
		p.removeFromSummary(record, previous, true)
		r.retention.addVersion(now, record, heldVersion{storedVersion: previous})
	}
	for _, lower := range pending[:index] {
		if lower.isDurable { // completeStore retains the others
			p.removeFromSummary(record, lower.storedVersion, false)
			r.retention.addVersion(now, record, heldVersion{storedVersion: lower.storedVersion})
		}
	}
	p.removeFromSummary(record, committed, false)
	p.addToSummary(record, committed, true)
	p.committed.setVersion(record, committed)
	p.setPending(record, slices.Delete(pending, 0, index+1))
}

// NeedsSync reports whether a Store awaits the next Sync.
func (r *Replica) NeedsSync() bool { return r.needsSync.Load() }

// Sync is the group commit: it makes the waiting Stores durable with one fsync, and answers them.
func (r *Replica) Sync(now time.Duration) error {
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	r.waiterMutex.Lock()
	waiters := r.waiters
	r.waiters = r.spareWaiters
	r.needsSync.Store(false)
	r.waiterMutex.Unlock()

	err := r.Err()
	if err == nil {
		r.syncDeadline.Store(int64(now + syncTimeout))
		err = r.recordFailure(r.log.Sync())
		r.syncDeadline.Store(0)
	}
	r.syncCount.Add(1)
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	for index := range waiters {
		w := &waiters[index]
		reply, status := s.resetReply(wire.KindStore, w.requestID), wire.StatusStorageError
		if err == nil {
			status = r.completeStore(now, w, reply)
		}
		r.unsyncedBytes.Add(-w.getCost())
		r.sendReply(w.responder, reply, status)
		if status == wire.StatusOK && !w.location.IsZero() {
			r.sendFollowUps(now, w.record, w.version, s)
		}
	}
	clear(waiters)
	r.spareWaiters = waiters[:0]
	return err
}

// completeStore shows the version of w, which is now durable, and admits the request again:
// a Store is acknowledged only if its version was visible under the map that it names.
func (r *Replica) completeStore(now time.Duration, w *waiter, reply *wire.Reply) (status wire.Status) {
	p := r.getPartition(w.record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !w.location.IsZero() {
		r.markDurable(now, p, w.recordVersion)
	}
	if status, reply.State = r.admitRequest(p, w.role, wire.KindStore, w.mapID, w.record); status != wire.StatusOK {
		return status
	}
	pending := p.pending[w.record]
	index, isPending := findPending(pending, w.version)
	if p.committed.getVersion(w.record).version.Less(w.version) && (!isPending || !pending[index].isDurable) {
		return wire.StatusStorageError // discarded as corrupt meanwhile
	}
	return r.acknowledgeStore(p, w.record, w.version, w.asksInspections, reply)
}

func (r *Replica) markDurable(now time.Duration, p *partition, stored recordVersion) {
	record, pending := stored.record, p.pending[stored.record]
	index, found := findPending(pending, stored.version)
	if !found || pending[index].location != stored.location {
		r.retention.addVersion(now, record, heldVersion{storedVersion: stored.storedVersion})
		return
	}
	pending[index].isDurable, pending[index].inspectionCount = true, p.inspectionCount
	p.addToSummary(record, stored.storedVersion, false)
	p.committed.setVersion(record, p.committed.getVersion(record))
	if pending[index].commitRequested {
		r.commitPending(now, p, record, index)
	}
}

// syncTimeout is how long a sync may run before the server reports a failure. Its acknowledgements have expired by then.
const syncTimeout = 5 * time.Second

// HasStorageFailed reports whether the storage is unusable after an error, or the running sync has exceeded syncTimeout.
func (r *Replica) HasStorageFailed(now time.Duration) bool {
	deadline := time.Duration(r.syncDeadline.Load())
	return r.Err() != nil || deadline != 0 && now >= deadline
}
