package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file lets a saturated client handle the replies of all its servers together, on one goroutine. An operation's
// state then enters one core's cache once, and not another core's for each reply. See journal/client-rounds.md.

const (
	// maxHeldBytes bounds the replies that one Peer holds. Further ones are delivered at once.
	maxHeldBytes = 2 << 20
	// prefetchCount is the number of replies whose cache misses overlap.
	prefetchCount = 16
)

// Round holds the replies of a client's Peers while it is open. To their handlers, the replies are only slower.
// The zero value is closed.
type Round struct {
	isOpen       atomic.Bool // written under mutex
	awaitedCount atomic.Int32

	mutex   sync.Mutex // acquired after a Peer's roundMutex
	holders []*Peer

	awaited []*Peer // used by Await and Deliver, whose calls do not overlap
}

// roundState is a Peer's part of a Round.
type roundState struct {
	round        *Round
	lastLookupID uint64 // guarded by the Peer's mutex
	// awaitedID, unless 0, is the lookup whose reply the Round awaits. A connection answers lookups in order.
	awaitedID atomic.Uint64

	roundMutex sync.Mutex
	held       *heldReplies // nil unless the Peer is one of a Round's holders
}

// heldReplies are the undecoded replies of one Peer.
type heldReplies struct {
	bodies  []byte
	ids     []uint64
	entries []heldEntry // parallel to ids
	reply   wire.Reply  // decodes them
}

type heldEntry struct {
	arrivedAt time.Duration
	endOffset int // in bodies
}

var heldRepliesPool = sync.Pool{New: func() any { return new(heldReplies) }}

// SetOpen starts or stops the holding of replies. A call of Deliver must follow the latter.
func (r *Round) SetOpen(isOpen bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isOpen.Store(isOpen)
}

// IsAwaitable reports whether a Round may wait for request. The reply to any other may wait for a disk.
func IsAwaitable(request *wire.Request) bool {
	return request.Kind == wire.KindQuery || (request.Kind.IsLookup() && request.ValueChoice == wire.ValueNone)
}

// Await makes the Round incomplete until p has answered the latest such request, and reports whether that is outstanding.
func (r *Round) Await(p *Peer) (isAwaited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c := p.calls.findCall(p.lastLookupID); c == nil || c.state != callWaiting {
		return false
	}
	r.awaitedCount.Add(1)
	if p.awaitedID.Swap(p.lastLookupID) != 0 {
		r.awaitedCount.Add(-1)
	}
	r.awaited = append(r.awaited, p)
	return true
}

// IsAwaitedByRound reports whether p keeps its Round incomplete.
func (p *Peer) IsAwaitedByRound() bool { return p.awaitedID.Load() != 0 }

// IsComplete reports whether no reply is awaited.
func (r *Round) IsComplete() bool { return r.awaitedCount.Load() == 0 }

// HasReplies reports whether any reply is held.
func (r *Round) HasReplies() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.holders) > 0
}

// Deliver passes the held replies to their handlers, first those for frameHandler, and stops awaiting the others.
func (r *Round) Deliver(frameHandler FrameHandler) {
	for _, p := range r.awaited {
		p.stopAwaiting()
	}
	r.awaited = r.awaited[:0]
	var buffer [32]*Peer
	r.mutex.Lock()
	holders := append(buffer[:0], r.holders...)
	r.holders = r.holders[:0]
	r.mutex.Unlock()
	var heldBuffer [len(buffer)]*heldReplies
	held := heldBuffer[:0]
	for _, p := range holders {
		h := receiver{p}.takeHeldReplies()
		if h != nil {
			receiver{p}.takeFrames(h, frameHandler)
		}
		held = append(held, h)
	}
	frameHandler.HandleFrames()
	for index, p := range holders {
		receiver{p}.deliverReplies(held[index])
	}
}

func (r *Round) addHolder(p *Peer) (isOpen bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isOpen = r.isOpen.Load(); isOpen {
		r.holders = append(r.holders, p)
	}
	return isOpen
}

func (p *Peer) stopAwaiting() {
	if p.awaitedID.Swap(0) != 0 {
		p.round.awaitedCount.Add(-1)
	}
}

// recordArrival follows the holding or the delivery of a reply.
func (p *Peer) recordArrival(kind wire.Kind, id uint64) {
	if awaitedID := p.awaitedID.Load(); awaitedID != 0 && id >= awaitedID && kind.IsLookup() {
		p.stopAwaiting()
	}
}

// prepareFailure precedes the failure of the requests from firstID to lastID.
func (r receiver) prepareFailure(firstID, lastID uint64, err error) {
	if awaitedID := r.awaitedID.Load(); firstID <= awaitedID && awaitedID <= lastID {
		r.stopAwaiting()
	}
	if !errors.Is(err, ErrBusy) { // A connection may close directly after its last reply.
		r.deliverReplies(r.takeHeldReplies())
	}
}

func (r receiver) HoldReply(now time.Duration, body []byte) (isHeld bool) {
	if !r.round.isOpen.Load() || len(body) > MaxSmallBytes {
		return false
	}
	kind, id := wire.PeekHeader(body)
	if (!kind.IsLookup() && kind != wire.KindStore) || !r.appendHeldReply(now, id, body) {
		return false
	}
	r.recordArrival(kind, id)
	return true
}

func (r receiver) appendHeldReply(now time.Duration, id uint64, body []byte) (isHeld bool) {
	r.roundMutex.Lock()
	defer r.roundMutex.Unlock()
	if r.held == nil && r.round.addHolder(r.Peer) {
		r.held = heldRepliesPool.Get().(*heldReplies)
	}
	h := r.held
	if h == nil || len(h.bodies) >= maxHeldBytes {
		return false
	}
	h.bodies = append(h.bodies, body...)
	h.ids = append(h.ids, id)
	h.entries = append(h.entries, heldEntry{now, len(h.bodies)})
	return true
}

func (r receiver) takeHeldReplies() (h *heldReplies) {
	r.roundMutex.Lock()
	defer r.roundMutex.Unlock()
	h, r.held = r.held, nil
	return h
}

func (h *heldReplies) getBody(index int) []byte {
	startOffset := 0
	if index > 0 {
		startOffset = h.entries[index-1].endOffset
	}
	return h.bodies[startOffset:h.entries[index].endOffset]
}

// deliverReplies decodes the replies that takeFrames has left, and frees h, which may be nil.
// It passes on their times of arrival, so that a Round does not raise the round trips that bound it.
func (r receiver) deliverReplies(h *heldReplies) {
	if h == nil {
		return
	}
	for start := 0; start < len(h.ids); {
		var buffer [prefetchCount]uint64
		ids, end := buffer[:0], start
		for ; end < len(h.ids) && len(ids) < prefetchCount; end++ {
			if h.ids[end] != 0 {
				ids = append(ids, h.ids[end])
			}
		}
		r.prefetchCalls(ids)
		for ; start < end; start++ {
			if h.ids[start] != 0 && r.DecodeFrame(h.getBody(start), &h.reply) == nil {
				r.HandleReply(h.entries[start].arrivedAt, &h.reply)
			}
		}
	}
	h.bodies, h.ids, h.entries = h.bodies[:0], h.ids[:0], h.entries[:0]
	heldRepliesPool.Put(h)
}
