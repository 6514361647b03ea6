package rpc

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/prefetch"
)

const (
	slotBits = 15
	// maxCallCount bounds the calls of one Peer, in any state.
	maxCallCount = 1 << slotBits
)

type callState uint8

const (
	callFree     callState = iota
	callWaiting            // the handler awaits the reply or a failure
	callAnswered           // a Read that has its reply, and may still get follow-ups
	callTimedOut           // the handler has its failure, but a reply would still be a round-trip sample
)

// call is a request for which a message may still arrive.
type call struct {
	handler  ReplyHandler
	tag      uint64
	id       uint64
	queuedAt time.Duration
	// expiresAt ends the current state. It is a value of timeoutClock.
	expiresAt          time.Duration
	deadline           time.Duration // see Attempt
	window             time.Duration
	largeBytes         int32 // the size of the request's value, if that is large
	replyLimit         int32
	tableLimit         int32 // the part of replyLimit that is for a request table
	kind               wire.Kind
	state              callState
	isRepeated         bool   // see Receiver.HandleDelayedSend
	hasExpiredDatagram bool   // see Receiver.HandleDatagramExpiry
	ticketNumber       uint32 // see ticketLossMeter
	followUpCount      uint8
}

// IsLookup reports whether a request of kind changes nothing, and a correct server answers at once, so that it measures the round trip.
func IsLookup(kind wire.Kind) bool {
	return kind == wire.KindRead || kind == wire.KindQuery || kind == wire.KindFetch
}

// callTable maps request IDs to calls. An ID is a sequence number above a slot index, so that
// a lookup needs no hashing and a repeated reply does not match the slot's next call.
type callTable struct {
	slots     []call
	freeSlots []uint16
	sequence  uint64
}

func (t *callTable) getCount() int { return len(t.slots) - len(t.freeSlots) }

// allocateID returns an ID above all earlier ones.
func (t *callTable) allocateID(index int) uint64 {
	t.sequence++
	return t.sequence<<slotBits | uint64(index)
}

// allocateCall returns a free slot with only its id set. The table must not be full.
func (t *callTable) allocateCall() *call {
	index := len(t.slots)
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = int(t.freeSlots[last]), t.freeSlots[:last]
	} else {
		t.slots = append(t.slots, call{})
	}
	if last := len(t.freeSlots) - 1; last >= 0 {
		prefetch.LoadValue(&t.slots[t.freeSlots[last]]) // for the next request of the batch
	}
	t.slots[index].id = t.allocateID(index)
	return &t.slots[index]
}

// findCall returns the call with the given id, or nil.
func (t *callTable) findCall(id uint64) *call {
	if index := int(id % maxCallCount); index < len(t.slots) && t.slots[index].id == id && t.slots[index].state != callFree {
		return &t.slots[index]
	}
	return nil
}

func (t *callTable) freeCall(c *call) {
	t.freeSlots = append(t.freeSlots, uint16(c.id%maxCallCount))
	*c = call{}
}
