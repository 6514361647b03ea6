package replica

import (
	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
)

// handleSketch hashes the records for each call, so that sketches cost no memory and no time in a write.
// It records no inspection, because a sketch never excludes a version.
func (r *Replica) handleSketch(control *wire.ControlRequest, reply *wire.Reply) wire.Status {
	if len(control.Partitions) != 1 || control.Limit < sketch.SectionCount || control.Limit > wire.MaxSketchCellCount {
		return wire.StatusInvalid
	}
	cells := make(sketch.Sketch, control.Limit)
	p := &r.partitions[control.Partitions[0]]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for record, committed := range p.committed.all {
		if !committed.version.IsZero() {
			var hash xxh3.Uint128
			toggleHash(&hash, record, committed.version, true)
			cells.Toggle(record, uint32(hash.Lo))
		}
	}
	reply.Sketch = cells
	return wire.StatusOK
}
