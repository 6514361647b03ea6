package replica

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file is the server's part in the removal of abandoned writes (docs/recovery.md, "Abandoned writes").
//
// The server numbers the marks itself. If the agent chose a token, a late duplicate of its
// Mark would restore a mark that a Store has canceled, and its Remove would delete an acknowledged version.

// handleRemovalStep executes a Mark or a Remove. The caller holds controlMutex.
//
// Only an active record takes part. It gets a new boot ID when it leaves that state, so
// no Remove can delete a version on which a catch-up has relied.
func (r *Replica) handleRemovalStep(now time.Duration, request *wire.Request, reply *wire.Reply) wire.Status {
	p := r.getPartition(request.Record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.getRecordState(request.Record) != wire.StateActive:
		return wire.StatusRecovering
	case request.Kind == wire.KindMark:
		reply.Control = &wire.ControlReply{BootID: r.bootID.Load(), MarkNumber: r.markVersions(now, p, request)}
		return wire.StatusOK
	case request.Control.MarkNumber == 0:
		return wire.StatusInvalid
	case request.Control.BootID != r.bootID.Load():
		return wire.StatusStaleBootID
	}
	return r.removeMarkedVersions(p, request)
}

// markVersions returns the number of this Mark, or 0 if none of request.Versions is pending.
// A version keeps an earlier mark, so that agents do not cancel each other's removals.
func (r *Replica) markVersions(now time.Duration, p *partition, request *wire.Request) (markNumber uint64) {
	r.markCount++
	pending := p.pending.Get(request.Record)
	for _, version := range request.Versions {
		if version.IsErasure() {
			continue // It is never abandoned.
		}
		if index, found := findPending(pending, version); found && pending[index].isDurable() && !r.mayBeInTransit(now, &pending[index]) {
			if markNumber = r.markCount; pending[index].markNumber == 0 {
				pending[index].markNumber = markNumber
			}
		}
	}
	return markNumber
}

// mayBeInTransit reports whether the writer of a large value may still be sending it to the other members.
// Agents would otherwise remove each copy before enough further ones arrive, and the write would never finish.
func (r *Replica) mayBeInTransit(now time.Duration, pending *pendingVersion) bool {
	valueBytes := int(pending.location.ValueBytes)
	return valueBytes > wire.MaxSmallValueBytes && now-pending.receivedAt < time.Duration(r.Map().GroupSize*valueBytes)*wire.SlowestTimePerByte
}

// removeMarkedVersions removes those of request.Versions that have been marked ever since the Mark that request names.
// Like a Commit, the removal reaches the disk with the next fsync. If it is lost, an agent repeats it.
func (r *Replica) removeMarkedVersions(p *partition, request *wire.Request) wire.Status {
	for _, version := range slices.Backward(request.Versions) {
		pending := p.pending.Get(request.Record)
		index, found := findPending(pending, version)
		if !found || pending[index].markNumber == 0 || pending[index].markNumber > request.Control.MarkNumber {
			continue
		}
		if !r.admitCommit() {
			return wire.StatusStorageError
		}
		removed := pending[index].storedVersion
		r.appendEntry(storage.KindRemoval, request.Record, version, storage.Payload{})
		p.removeVersion(request.Record, removed)
		r.log.Release(removed.location)
	}
	return wire.StatusOK
}

// copyRemoval appends a removal entry again, unless its version is superseded or has been stored again:
// the copy would then follow the new value in the log, and remove it at the next start.
func (r *Replica) copyRemoval(entry storage.Entry) {
	// controlMutex waits until the loss of a version that was discarded as corrupt is in the metadata.
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	p := r.getPartition(entry.Record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _, isHeld := p.findVersion(entry.Record, entry.Version)
	isHeld = isHeld || r.isUnreadable(&entry)
	if !isHeld && p.committed.getVersion(entry.Record).version.Less(entry.Version) {
		r.log.CopyRemoval(entry)
	}
}
