package replica

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
)

// handleSketch holds controlMutex only until it has locked the partition, so the state in the reply belongs to its boot ID.
func (r *Replica) handleSketch(request *wire.Request, reply *wire.Reply) wire.Status {
	arguments := request.Sketch
	if arguments == nil || arguments.Partition >= uint32(len(r.partitions)) {
		return wire.StatusInvalid
	}
	if arguments.CellCount < wire.MinSketchCellCount || arguments.CellCount > wire.MaxSketchCellCount {
		return wire.StatusInvalid
	}
	p := &r.partitions[arguments.Partition]
	r.controlMutex.Lock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bootID := r.bootID.Load()
	r.controlMutex.Unlock()
	if status := r.checkMap(request.Map); status != wire.StatusOK {
		return status
	}
	r.recordInspection(p)
	reply.State = p.getState()
	reply.Control = &wire.ControlReply{BootID: bootID, Sketch: p.buildSketch(int(arguments.CellCount))}
	return wire.StatusOK
}

// buildSketch hashes the records for each call, so that sketches cost no memory and no time in a write.
// The caller holds p.mutex.
func (p *partition) buildSketch(cellCount int) *wire.Sketch {
	if len(p.undecided) > wire.MaxListEntryCount {
		return &wire.Sketch{RecordCount: uint32(p.committed.count)}
	}
	built := sketch.New(cellCount)
	built.RecordCount = uint32(p.committed.count)
	for record, committed := range p.committed.all {
		if !committed.version.IsZero() {
			sketch.AddVersion(built, record.GetShortID(), hashVersion(record, &committed.version, true).Lo)
		}
	}
	for record := range p.pending {
		for _, version := range p.appendPendingVersions(nil, record) {
			sketch.AddVersion(built, record.GetShortID(), hashVersion(record, &version, false).Lo)
		}
	}
	for record := range p.undecided {
		built.UndecidedIDs = append(built.UndecidedIDs, record.GetShortID())
	}
	slices.Sort(built.UndecidedIDs)
	built.UndecidedIDs = slices.Compact(built.UndecidedIDs)
	return built
}
