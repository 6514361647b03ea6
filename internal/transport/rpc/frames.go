package rpc

import (
	"cmp"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file lets a client send and receive the lookups of a Round as encoded frames, with one lock for all of them.

// FrameLink is a Link that may take encoded requests.
type FrameLink interface {
	// SendFrames queues frames, in which it only sets the deadlines, unless it needs a call of Send for each.
	SendFrames(frames *Frames, attempt Attempt) (isSent bool)
}

// FrameHandler is a ReplyHandler that takes the replies of a Round undecoded. It gets all others as usual.
type FrameHandler interface {
	ReplyHandler
	// AddFrame receives a reply's body in place of HandleReply. The Peer's mutex is held.
	AddFrame(tag uint64, body []byte)
	// HandleFrames follows the calls of AddFrame in one Round, whose bodies are valid until it returns.
	HandleFrames()
}

// Frames are encoded Commits, and lookups that allow a value of at most wire.MaxSmallValueBytes and no table.
type Frames struct {
	Bytes []byte
	tags  []uint64 // one for each frame
	// awaitableCount is the number of frames up to the last one for which a Round may wait.
	awaitableCount int
	// The Peer sets these. The Attempt has the ID of the first frame.
	LastID      uint64
	LookupCount int
}

// MaxFramesReplyBytes is the reply limit of the lookups in Frames.
var MaxFramesReplyBytes = maxSmallReplyBytes

// Add appends a copy of frame, whose reply gets tag. isAwaitable implies IsAwaitable.
func (f *Frames) Add(frame []byte, tag uint64, isAwaitable bool) {
	f.Bytes = append(f.Bytes, frame...)
	f.tags = append(f.tags, tag)
	if isAwaitable {
		f.awaitableCount = len(f.tags)
	}
}

// HasAwaitableFrame reports whether a Round can wait for one of the frames.
func (f *Frames) HasAwaitableFrame() bool { return f.awaitableCount > 0 }

// GetCount returns the number of frames.
func (f *Frames) GetCount() int { return len(f.tags) }

// SendFrames is Send for each of frames, which it empties. handler may get a failure from inside the call.
func (p *Peer) SendFrames(now time.Duration, frames *Frames, handler FrameHandler, timeout time.Duration) {
	if !p.trySendFrames(now, frames, handler, timeout) {
		var request wire.Request
		for index, body := range wire.IterateBodies(frames.Bytes) {
			if err := wire.DecodeRequest(body, &request); err != nil {
				panic(err) // This process has encoded it.
			}
			err := p.SendValue(now, &request, handler, frames.tags[index], timeout, timeout, IsLookup(request.Kind))
			if err != nil && request.Kind != wire.KindCommit {
				handler.HandleFailure(frames.tags[index], err)
			}
		}
	}
	*frames = Frames{Bytes: frames.Bytes[:0], tags: frames.tags[:0]}
}

func (p *Peer) trySendFrames(now time.Duration, frames *Frames, handler FrameHandler, timeout time.Duration) (isSent bool) {
	link, takesFrames := p.Link.(FrameLink)
	if !takesFrames || p.State() != LinkConnected || p.IsUploading() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.calls.getCount()+frames.GetCount() > maxCallCount {
		return false
	}
	timeout += GetTransferTime(p.largeBytes)
	attempt := Attempt{QueuedAt: now, Deadline: now + timeout, QueueingDelay: p.health.getQueueingDelay(now)}
	expiresAt := p.timeouts.getTime(now) + timeout
	for index, body := range wire.IterateBodies(frames.Bytes) {
		if kind, _ := wire.PeekHeader(body); kind == wire.KindCommit {
			frames.LastID = p.calls.allocateID(0)
		} else {
			c := p.calls.allocateCall()
			c.handler, c.tag, c.kind, c.state = handler, frames.tags[index], kind, callWaiting
			c.queuedAt, c.expiresAt, c.deadline = now, expiresAt, attempt.Deadline
			c.replyLimit = int32(MaxFramesReplyBytes)
			frames.LastID = c.id
			frames.LookupCount++
		}
		if index+1 == frames.awaitableCount {
			p.lastLookupID = frames.LastID
		}
		attempt.ID = cmp.Or(attempt.ID, frames.LastID)
		wire.NumberRequest(body, frames.LastID, attempt.QueueingDelay)
	}
	if !link.SendFrames(frames, attempt) {
		for _, body := range wire.IterateBodies(frames.Bytes) {
			if _, id := wire.PeekHeader(body); p.calls.findCall(id) != nil {
				p.calls.freeCall(p.calls.findCall(id))
			}
		}
		return false
	}
	if frames.LookupCount > 0 {
		p.startWaitingLocked(now, frames.LookupCount, timeout)
	}
	return true
}

// takeFrames passes the held replies for handler to it, and sets their IDs to 0.
// The replies of one read from the connection give one sample of the round trip.
func (r receiver) takeFrames(h *heldReplies, handler FrameHandler) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.prefetchSlotsLocked(h.ids)
	var arrivedAt time.Duration
	for index, id := range h.ids {
		c, body := r.calls.findCall(id), h.getBody(index)
		if kind, _ := wire.PeekHeader(body); c == nil || c.handler != handler || c.kind != kind {
			continue
		}
		if now := h.entries[index].arrivedAt; now != arrivedAt && c.queuedAt < now {
			arrivedAt = now
			r.health.recordReply(now)
			r.health.recordRoundTrip(now, now-c.queuedAt)
		}
		handler.AddFrame(c.tag, body)
		r.setStateLocked(c, callFree)
		h.ids[index] = 0
	}
	if arrivedAt != 0 {
		r.recordInputLocked(arrivedAt)
	}
}

// DecodeFrame decodes a body that AddFrame has received from p. An error has ended the connection.
func (p *Peer) DecodeFrame(body []byte, reply *wire.Reply) error {
	if err := wire.DecodeReply(body, reply); err != nil {
		err = fmt.Errorf("%w: %w", ErrMalformedReply, err)
		p.Abort(err)
		return err
	}
	return nil
}

// RecordInspection follows the decoding of a reply that reports a new inspection.
func (p *Peer) RecordInspection(reported wire.Inspection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordInspectionLocked(reported)
}
