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
}
