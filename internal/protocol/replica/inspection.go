package replica

import (
	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/wire"
)

// recordInspection precedes whatever an inspection reads of p. The caller holds p.mutex.
func (r *Replica) recordInspection(p *partition) {
	if r.options.IsObserved == nil || !r.options.IsObserved() {
		p.inspectionCount = r.inspectionCount.Add(1)
	}
}

func (r *Replica) recordInspections(partitions []uint32) {
	for _, index := range partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		r.recordInspection(p)
		p.mutex.Unlock()
	}
}

// reportInspections fills in the reply to a request that names versions, or none. The caller holds p.mutex.
func (r *Replica) reportInspections(p *partition, record wire.RecordID, reply *wire.Reply, versions ...wire.Version) {
	reply.LatestInspection = wire.Inspection{OpeningID: r.opening.OpeningID, Number: wire.FirstInspectionNumber + r.inspectionCount.Load()}
	reply.MissedByNumber = wire.FirstInspectionNumber + p.inspectionCount
	if len(versions) != 1 {
		return
	}
	version := &versions[0]
	committed := p.committed.getVersion(record)
	if acceptor.IsCoveredByCommit(version, &committed.version) {
		reply.MissedByNumber = 0
		return
	}
	switch held := r.findHeldVersion(p, record, version, &committed); held.holding {
	case acceptor.HoldingCommitted:
		reply.MissedByNumber = 0
	case acceptor.HoldingDurable, acceptor.HoldingReplayed:
		// Later inspections have seen the version or a higher commit, so they cannot keep a client from confirming it.
		reply.MissedByNumber = wire.FirstInspectionNumber + held.inspectionCount
	}
	p.omitIrrelevantInspections(record, reply, versions)
}

// omitIrrelevantInspections lowers reply.MissedByNumber to that of the versions, if all of them are pending and durable.
// The caller holds p.mutex.
func (p *partition) omitIrrelevantInspections(record wire.RecordID, reply *wire.Reply, versions []wire.Version) {
	if len(versions) == 0 {
		return // The partition's number tells a reader whether its write-back would count.
	}
	pending := p.pending.Get(record)
	var missedByNumber uint64
	for _, version := range versions {
		index, isPending := findPending(pending, version)
		if !isPending || !pending[index].isDurable() {
			return
		}
		missedByNumber = max(missedByNumber, pending[index].getMissedByNumber())
	}
	reply.MissedByNumber = min(reply.MissedByNumber, missedByNumber)
}

// getMissedByNumber returns the number of the last inspection that has missed v, or 0 if that inspection is older
// than the first Store of v. A vote that began before any server had v cannot drop it (docs/protocol.md, "Inspections").
func (v *pendingVersion) getMissedByNumber() uint64 {
	if number := wire.FirstInspectionNumber + v.inspectionCount; number > v.priorInspection {
		return number
	}
	return 0
}

// getPriorInspectionNumber returns 0 for an inspection of another opening, because a start is an inspection too.
func (r *Replica) getPriorInspectionNumber(request *wire.Request) uint64 {
	if request.PriorInspection.OpeningID != r.opening.OpeningID {
		return 0
	}
	return request.PriorInspection.Number
}
