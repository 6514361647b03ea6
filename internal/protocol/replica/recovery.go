package replica

import (
	"slices"
	"time"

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
	if (request.Kind == wire.KindSummarize || request.Kind == wire.KindList) && !request.IsRoutine {
		r.recordInspections(control.Partitions)
	}
	switch {
	case request.Kind == wire.KindActivate:
		return r.handleActivate(role, *control)
	case request.Kind == wire.KindMark || request.Kind == wire.KindRemove:
		return r.handleRemovalStep(now, request, reply)
	case request.Kind == wire.KindSummarize:
		reply.Control = &wire.ControlReply{BootID: r.bootID.Load(), Summaries: make([]wire.Summary, len(control.Partitions))}
		reply.Control.RevocationVersion = r.Revocations().GetVersion()
		for position, index := range control.Partitions {
			reply.Control.Summaries[position] = r.summarizePartition(index)
		}
	case request.Kind == wire.KindList && len(control.Partitions) == 1 && control.Limit > 0:
		p := &r.partitions[control.Partitions[0]]
		reply.State, reply.Control = p.getState(), &wire.ControlReply{BootID: r.bootID.Load(), HasReadErrors: r.hasReadErrors(control.Partitions[0])}
		reply.Control.Entries, reply.Control.More = p.listRecords(r.getReaderView(),
			newListFilter(request), int(min(control.Limit, wire.MaxListEntryCount)), min(r.options.MaxPendingCount, wire.MaxListPendingCount))
		if request.AsksMissedWrites {
			reply.Control.MissedWrites = r.listMissedWrites(control.Partitions[0], request.Record)
		}
		if request.AsksListDigest {
			reply.Control.ListDigest, reply.Control.Entries = wire.ComputeListDigest(reply.Control.Entries), nil
		}
	default:
		return wire.StatusInvalid
	}
	return wire.StatusOK
}

func (p *partition) getSummary() wire.Summary {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return wire.Summary{State: p.getState(), Hash: p.hash.Bytes(), RecordCount: uint32(p.committed.count), UndecidedCount: uint32(len(p.undecided))}
}

// newListFilter returns the condition for the records of a List.
func newListFilter(request *wire.Request) func(wire.RecordID) bool {
	control := request.Control
	// Nearly every record is outside a selection, and a bit set shows that without a search.
	const bitCount = 1 << 14
	candidates := newBitSet(bitCount)
	for _, id := range control.Selection {
		candidates.add(int(id % bitCount))
	}
	return func(record wire.RecordID) bool {
		if len(control.Selection) > 0 && !candidates.contains(int(record.GetShortID()%bitCount)) {
			return false
		}
		return control.Selection.ContainsRecord(record) && record.Compare(request.Record) >= 0
	}
}

// listRecords returns the first limit selected records, with up to pendingLimit pending versions each.
// The caller holds controlMutex.
func (p *partition) listRecords(v view, isSelected func(wire.RecordID) bool, limit, pendingLimit int) (entries []wire.ListEntry, more bool) {
	p.mutex.Lock()
	records := p.committed.listRecords(isSelected)
	p.mutex.Unlock()
	for record := range p.undecided {
		if isSelected(record) {
			records = append(records, record)
		}
	}
	// One further record shows that the page is not the last. An undecided one may occur twice.
	records = slices.Compact(sortLowestRecords(records, limit+1+len(p.undecided)))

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
		entry.Marked = v.selectMarkedVersions(p.pending.Get(record), entry.Pending)
		entries = append(entries, entry)
	}
	return entries, false
}
