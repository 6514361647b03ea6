package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// handleRepairRequest executes a Summarize, List, Activate, Mark or Remove. It holds
// controlMutex, so the states in the reply belong to the reply's boot ID.
func (r *Replica) handleRepairRequest(now time.Duration, role pki.Role, request *wire.Request, reply *wire.Reply) wire.Status {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	if status := r.checkMap(request.Map); status != wire.StatusOK {
		return status
	}
	control := request.Control
	if slices.ContainsFunc(control.Partitions, func(index uint32) bool { return index >= uint32(len(r.partitions)) }) {
		return wire.StatusInvalid
	}
	if request.Kind == wire.KindSummarize || request.Kind == wire.KindList {
		r.recordInspections(control.Partitions)
	}
	switch {
	case request.Kind == wire.KindActivate:
		return r.handleActivate(role, *control)
	case request.Kind == wire.KindMark || request.Kind == wire.KindRemove:
		return r.handleRemovalStep(now, request, reply)
	case request.Kind == wire.KindSummarize && control.IsByBucket && len(control.Partitions) == 1:
		reply.Control = &wire.ControlReply{BootID: r.bootID.Load(), Summaries: r.partitions[control.Partitions[0]].summarizeBuckets()}
	case request.Kind == wire.KindSummarize && !control.IsByBucket:
		reply.Control = &wire.ControlReply{BootID: r.bootID.Load(), Summaries: make([]wire.Summary, len(control.Partitions))}
		reply.Control.RevocationVersion = r.Revocations().GetVersion()
		for position, index := range control.Partitions {
			reply.Control.Summaries[position] = r.summarizePartition(index)
		}
	case request.Kind == wire.KindList && len(control.Partitions) == 1 && control.Limit > 0:
		p := &r.partitions[control.Partitions[0]]
		reply.State, reply.Control = p.state, &wire.ControlReply{BootID: r.bootID.Load(), HasReadErrors: r.hasReadErrors(control.Partitions[0])}
		reply.Control.Entries, reply.Control.More = p.listRecords(r.getReaderView(),
			request.Record, control.SkippedBuckets, int(min(control.Limit, wire.MaxListEntryCount)), min(r.options.MaxPendingCount, wire.MaxListPendingCount))
	default:
		return wire.StatusInvalid
	}
	return wire.StatusOK
}

func (p *partition) getSummary() wire.Summary {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return wire.Summary{State: p.state, Hash: p.hash.Bytes(), RecordCount: uint32(p.committed.count), UndecidedCount: uint32(len(p.undecided))}
}

// summarizeBuckets hashes the records for each call, so that buckets cost no memory and no time in a write.
func (p *partition) summarizeBuckets() []wire.Summary {
	summaries := make([]wire.Summary, wire.BucketCount)
	var hashes [wire.BucketCount]xxh3.Uint128
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for record, committed := range p.committed.all {
		bucket := record.GetBucket()
		summaries[bucket].RecordCount++
		toggleHash(&hashes[bucket], record, committed.version, true)
	}
	for record := range p.pending {
		for _, version := range p.appendPendingVersions(nil, record) {
			toggleHash(&hashes[record.GetBucket()], record, version, false)
		}
	}
	for record := range p.undecided {
		summaries[record.GetBucket()].UndecidedCount++
	}
	for bucket := range summaries {
		summaries[bucket].State, summaries[bucket].Hash = p.state, hashes[bucket].Bytes()
	}
	return summaries
}

// listRecords returns up to limit records with up to pendingLimit pending versions each, starting at first.
// The caller holds controlMutex.
func (p *partition) listRecords(v view, first wire.RecordID, skipped wire.BucketSet, limit, pendingLimit int) (entries []wire.ListEntry, more bool) {
	p.mutex.Lock()
	records := p.committed.listRecords()
	p.mutex.Unlock()
	records = slices.AppendSeq(records, maps.Keys(p.undecided))
	records = slices.DeleteFunc(records, func(record wire.RecordID) bool { return skipped.ContainsRecord(record) || record.Compare(first) < 0 })
	slices.SortFunc(records, wire.RecordID.Compare)
	records = slices.Compact(records)

	entries = make([]wire.ListEntry, 0, min(limit, len(records)))
	versionCount := 0
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, record := range records {
		entry := wire.ListEntry{Record: record, State: p.getRecordState(record), Committed: p.committed.getVersion(record).version}
		if entry.Pending = p.appendPendingVersions(nil, record); len(entry.Pending) > pendingLimit {
			entry.State, entry.Pending = wire.StateIncomplete, entry.Pending[len(entry.Pending)-pendingLimit:]
		}
		if versionCount += len(entry.Pending); len(entries) == limit || versionCount > wire.MaxListPendingCount {
			return entries, true
		}
		entry.Marked = v.selectMarkedVersions(p.pending[record], entry.Pending)
		entries = append(entries, entry)
	}
	return entries, false
}

// activatePartitions applies an Activate before it persists it. That
// is safe because a crash in between only restores the stricter states.
func (r *Replica) activatePartitions(control *wire.ControlRequest) wire.Status {
	if control.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if len(r.Map().ForkedMemberships) > int(control.FencedForkCount) {
		return wire.StatusRecovering
	}
	if slices.ContainsFunc(control.Partitions, func(index uint32) bool { return !r.partitions[index].isMember }) {
		return wire.StatusNotMember
	}
	undecidedRecords := map[*partition][]wire.RecordID{}
	for _, record := range control.Undecided {
		p := r.getPartition(record)
		undecidedRecords[p] = append(undecidedRecords[p], record)
	}
	hasCompleted, hasDurableChange := false, false
	for _, index := range control.Partitions {
		if p := &r.partitions[index]; p.state != wire.StateActive {
			var undecided map[wire.RecordID]wire.State
			if len(undecidedRecords[p]) > 0 {
				undecided = map[wire.RecordID]wire.State{}
			}
			for _, record := range undecidedRecords[p] {
				undecided[record] = r.classifyUndecided(record)
			}
			maps.DeleteFunc(p.unreadableRecords, func(record wire.RecordID, _ bool) bool { return undecided[record] == wire.StateActive })
			hasCompleted = hasCompleted || p.state == wire.StateIncomplete
			hasDurableChange = hasDurableChange || !maps.Equal(p.undecided, undecided)
			p.mutex.Lock()
			p.state, p.undecided, p.isOnlyUnreadable = wire.StateActive, undecided, false
			p.hadReadErrors, p.isReturned = false, false
			r.confirmFirstTerm(p)
			p.mutex.Unlock()
		}
	}
	for _, record := range control.Decided {
		if p := r.getPartition(record); p.state == wire.StateActive && p.undecided[record] != wire.StateActive {
			hasDurableChange = true
			p.mutex.Lock()
			delete(p.undecided, record)
			delete(p.unreadableRecords, record)
			p.mutex.Unlock()
		}
	}
	r.wasActivated = true
	hasDurableChange = r.releaseFirstPosition() || hasDurableChange
	var err error
	if hasCompleted || hasDurableChange && len(r.discards.provisional)+len(r.discards.unreadableTails) > 0 {
		err = r.saveActivation()
	} else if hasDurableChange {
		err = r.saveOrDeferMetadata(r.Map(), r.Revocations())
	}
	return r.finishActivation(err)
}

// finishActivation returns the status of a request whose sender has delivered its revocations. saveErr may be nil.
func (r *Replica) finishActivation(saveErr error) wire.Status {
	if saveErr != nil {
		return wire.StatusStorageError
	}
	r.hasBeenActivated.Store(true)
	return wire.StatusOK
}
