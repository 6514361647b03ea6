package replica

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// admitRequest decides whether a record request may run, and returns the record's state. The caller holds p.mutex.
func (r *Replica) admitRequest(p *partition, role pki.Role, kind wire.Kind, mapID wire.MapID, record wire.RecordID) (wire.Status, wire.State) {
	state := p.getRecordState(record)
	if status := r.checkMap(mapID); status != wire.StatusOK {
		return status, state
	}
	// A server that knows of a missed recovery would complete a paused client's write, which that recovery lacks.
	if r.isSuspended(record, role) || role != pki.RoleRepair && mapID.Epoch < r.refusedMinEpoch {
		state = max(state, wire.StateRecovering)
	}
	// A repair agent copies data to a server before a map makes it a member, and a recovery copies from a departing one.
	isCopy := canRepair(role) && (kind == wire.KindStore || kind == wire.KindCommit || kind == wire.KindFetch)
	switch {
	case mapID.Epoch == 0: // No record may exist before the cluster's activation, which declares empty servers complete.
		return wire.StatusRecovering, state
	case !p.isMember && !isCopy:
		return wire.StatusNotMember, state
	case state != wire.StateActive && !canRepair(role), role == pki.RoleRepair && isCopy && r.awaitsRecovery(r.Map().GetPartition(record)):
		return wire.StatusRecovering, state
	}
	return wire.StatusOK, state
}

// isSuspended reports whether the map keeps role from using the record. A restore has the admin role.
func (r *Replica) isSuspended(record wire.RecordID, role pki.Role) bool {
	clusterMap := r.Map()
	if _, isSuspended := clusterMap.Recovery.FindSuspension(record); isSuspended && role != pki.RoleRepair {
		return true
	}
	return role == pki.RoleClient && clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(record))
}

// handleLookup executes a Query, Read or Fetch. It reads the value with no lock held.
func (r *Replica) handleLookup(now time.Duration, role pki.Role, request *wire.Request, responder Responder, s *scratch) wire.Status {
	if len(request.Versions) > wire.MaxFetchCount && request.Kind == wire.KindFetch {
		return wire.StatusInvalid
	}
	p := r.getPartition(request.Record)
	if request.Kind == wire.KindRead && request.Window > 0 && !p.hasWriteBurst(request.Record) {
		// The subscription precedes the page, so that each version is in the page or in a follow-up.
		r.subscriptions.add(now, role, request, responder)
	}
	for {
		reply := s.resetReply(request.Kind, request.ID)
		selected, status := r.lookUpVersions(p, role, request, reply)
		if status != wire.StatusOK || !isValueRequested(request, selected) {
			return status
		}
		if selected.location.IsZero() {
			reply.ValueVersion, reply.Value = selected.version, selected.value
			return wire.StatusOK
		}
		value, err := r.log.ReadValue(&s.valueBuffer, selected.location, selected.version)
		if err == nil {
			reply.ValueVersion, reply.Value = selected.version, value
			return wire.StatusOK
		}
		if r.discardCorruptValue(recordVersion{request.Record, selected.storedVersion}, err) {
			return wire.StatusStorageError
		}
		// The value was moved or superseded meanwhile, or it is a corrupt superseded one.
		r.retention.removeVersion(request.Record, selected.storedVersion)
	}
}

func isValueRequested(request *wire.Request, selected heldVersion) bool {
	valueBytes := max(int(selected.location.ValueBytes), len(selected.value))
	return !selected.version.IsZero() && valueBytes <= request.GetValueLimit()
}

// lookUpVersions fills in reply, except for the value, and returns the version that request.ValueChoice selects.
func (r *Replica) lookUpVersions(p *partition, role pki.Role, request *wire.Request, reply *wire.Reply) (selected heldVersion, status wire.Status) {
	record := request.Record
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if status, reply.State = r.admitRequest(p, role, request.Kind, request.Map, record); status != wire.StatusOK {
		return selected, status
	}
	if request.Kind == wire.KindRead && canRepair(role) {
		r.recordInspection(p)
	}
	if request.AsksInspections {
		r.reportInspections(p, record, reply, request.Versions...)
	}
	if request.Kind == wire.KindQuery {
		highest, pendingCount := p.getHighest(record)
		reply.Counter, reply.PendingCount = highest.version.Counter, uint32(pendingCount)
		reply.RefusedValueBytes = r.getRefusedValueBytes(p, record)
		return selected, status
	}
	committed := p.committed.getVersion(record)
	reply.Committed = committed.version
	if request.Kind == wire.KindFetch {
		return r.fetchVersions(p, request, committed, reply), status
	}
	highest := fillPage(reply, committed, p.pending[record], request.Cursor)
	switch {
	case request.ValueChoice == wire.ValueCommitted:
		selected.storedVersion = committed
	case request.ValueChoice == wire.ValueHighest || len(reply.Versions) > 0:
		selected.storedVersion = highest
	}
	return selected, status
}

// fillPage lists the highest durable versions of pending that are at or below cursor. It
// returns the highest of them, or committed if there is none.
func fillPage(reply *wire.Reply, committed storedVersion, pending []pendingVersion, cursor wire.Version) (highest storedVersion) {
	if !cursor.IsZero() {
		end, isAtCursor := findPending(pending, cursor)
		if isAtCursor {
			end++
		}
		pending = pending[:end]
	}
	highest = committed
	for index := len(pending) - 1; index >= 0 && !reply.IsTruncated; index-- {
		switch {
		case !pending[index].isDurable:
		case len(reply.Versions) == wire.PageSize:
			reply.IsTruncated = true
		default:
			if len(reply.Versions) == 0 {
				highest = pending[index].storedVersion
			}
			reply.Versions = append(reply.Versions, pending[index].version)
			// The versions are appended in descending order, so each further one raises the indexes of the others.
			if reply.Marked <<= 1; pending[index].markNumber != 0 {
				reply.Marked.Add(0)
			}
		}
	}
	slices.Reverse(reply.Versions)
	reply.ValueBytes = highest.location.ValueBytes
	return highest
}

// fetchVersions lists the held versions of request.Versions in reply, and returns the first.
func (r *Replica) fetchVersions(p *partition, request *wire.Request, committed storedVersion, reply *wire.Reply) (first heldVersion) {
	pending := p.pending[request.Record]
	for _, version := range request.Versions {
		var held heldVersion
		switch index, isPending := findPending(pending, version); {
		case isPending && pending[index].isDurable:
			held.storedVersion = pending[index].storedVersion
		case version == committed.version:
			held.storedVersion = committed
		case version.Less(committed.version):
			held = r.retention.findVersion(request.Record, version)
		}
		if held.version.IsZero() {
			continue
		}
		if len(reply.Versions) == 0 {
			first = held
		}
		reply.Versions = append(reply.Versions, version)
	}
	slices.SortFunc(reply.Versions, wire.Version.Compare)
	reply.Versions = slices.Compact(reply.Versions)
	reply.Marked = findMarks(pending, reply.Versions)
	return first
}
