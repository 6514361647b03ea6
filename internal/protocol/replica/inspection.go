package replica

import "pickett.example/maskstore/internal/protocol/wire"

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
	// Later inspections have seen the version, so they cannot keep a client from confirming it.
	pending := p.pending[record]
	if index, found := findPending(pending, versions[0]); found && pending[index].isDurable {
		reply.MissedByNumber = wire.FirstInspectionNumber + pending[index].inspectionCount
	} else if !p.committed.getVersion(record).version.Less(versions[0]) {
		reply.MissedByNumber = 0
	}
}
