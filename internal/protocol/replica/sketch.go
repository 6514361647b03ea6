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
	if !request.IsRoutine {
		r.recordInspection(p)
	}
	reply.State = p.getState()
	reply.Control = &wire.ControlReply{BootID: bootID, Sketch: p.getSketch(int(arguments.CellCount))}
	return wire.StatusOK
}

// minKeptRecordCount records take ten times the memory of partition.firstSketch.
const minKeptRecordCount = 100

// getSketch returns the body of a reply. The caller holds p.mutex.
func (p *partition) getSketch(cellCount int) (result *wire.Sketch) {
	switch {
	case len(p.undecided) > wire.MaxListEntryCount:
		return &wire.Sketch{RecordCount: uint32(p.committed.count)}
	case cellCount == wire.FirstSketchCellCount && p.committed.count >= minKeptRecordCount:
		if p.firstSketch == nil {
			p.firstSketch = p.buildSketch(cellCount)
		}
		result = new(*p.firstSketch)
		result.Cells = slices.Clone(result.Cells)
	default:
		result = p.buildSketch(cellCount)
	}
	result.RecordCount = uint32(p.committed.count)
	for record := range p.undecided {
		result.UndecidedIDs = append(result.UndecidedIDs, record.GetShortID())
	}
	slices.Sort(result.UndecidedIDs)
	result.UndecidedIDs = slices.Compact(result.UndecidedIDs)
	return result
}

// buildSketch takes about 80 ns for each record.
func (p *partition) buildSketch(cellCount int) *wire.Sketch {
	built := sketch.New(cellCount)
	for record, committed := range p.committed.all {
		if !committed.version.IsZero() {
			sketch.AddVersion(built, record.GetShortID(), hashVersion(record, &committed.version, true).Lo)
		}
	}
	for record := range p.pending.All {
		for _, version := range p.appendPendingVersions(nil, record) {
			sketch.AddVersion(built, record.GetShortID(), hashVersion(record, &version, false).Lo)
		}
	}
	return built
}
