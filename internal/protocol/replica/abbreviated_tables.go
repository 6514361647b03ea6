package replica

import (
	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// expandTable returns request, or a copy of it with the whole table if that is abbreviated.
func (r *Replica) expandTable(request *wire.Request, s *scratch) (*wire.Request, error) {
	if !requesttable.IsAbbreviated(request.Table) {
		return request, nil
	}
	base := r.findProbableBase(request.Record, request.Version)
	baseTable, err := r.log.ReadTable(&s.tableBuffer, base.location, base.version)
	if err != nil {
		return nil, err
	}
	expanded := *request
	expanded.Table, err = requesttable.NewReference(baseTable).ExpandTable(request.Table)
	return &expanded, err
}

// findProbableBase returns the highest pending version up to version that is on the disk, or else the committed one.
func (r *Replica) findProbableBase(record wire.RecordID, version wire.Version) storedVersion {
	p := r.getPartition(record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := p.committed.getVersion(record)
	for _, pending := range p.pending.Get(record) {
		if !version.Less(pending.version) && pending.holding != acceptor.HoldingUnsynced {
			base = pending.storedVersion
		}
	}
	return base
}
