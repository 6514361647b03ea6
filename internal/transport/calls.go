package transport

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	slotBits = 15
	// maxOutstandingCount bounds the unanswered requests on one connection.
	maxOutstandingCount = 1 << slotBits
)

// call is a request that awaits its reply.
type call struct {
	handler      ReplyHandler // nil in a free slot
	tag          uint64
	queuedAt     time.Duration
	streamOffset int64 // of the request's first byte
	frameBytes   int32
	id           uint32
	kind         wire.Kind
}

// callTable maps request IDs to calls. An ID is a sequence number above a slot index, so that
// a lookup needs no hashing and a repeated reply does not match the slot's next call.
type callTable struct {
	slots     []call
	freeSlots []uint16
	sequence  uint32
}

func (t *callTable) getCount() int { return len(t.slots) - len(t.freeSlots) }

// allocate returns a free slot with only its id set. The table must not be full.
func (t *callTable) allocate() *call {
	index := len(t.slots)
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = int(t.freeSlots[last]), t.freeSlots[:last]
	} else {
		t.slots = append(t.slots, call{})
	}
	t.sequence++
	t.slots[index].id = t.sequence<<slotBits | uint32(index)
	return &t.slots[index]
}

// remove removes and returns the outstanding call with the given id and kind.
func (t *callTable) remove(id uint32, kind wire.Kind) (removed call, isFound bool) {
	index := int(id % maxOutstandingCount)
	if index >= len(t.slots) {
		return call{}, false
	}
	slot := &t.slots[index]
	if slot.handler == nil || slot.id != id || slot.kind != kind {
		return call{}, false
	}
	removed, *slot = *slot, call{}
	t.freeSlots = append(t.freeSlots, uint16(index))
	return removed, true
}

// removeAll returns every slot, free ones included, and releases the table's memory.
func (t *callTable) removeAll() []call {
	slots := t.slots
	t.slots, t.freeSlots = nil, nil
	return slots
}
