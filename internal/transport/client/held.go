package client

import (
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	// Datagrams have no congestion control, so a route holds the requests beyond this window (RFC 8085, section 3.1).
	maxWindowCount = 32
	maxWindowBytes = 128 << 10
	// congestedWindowCount applies for congestionMemory after a reply that queued for congestionDelay.
	congestedWindowCount = 2
	congestionDelay      = 100 * time.Millisecond
	congestionMemory     = time.Second
	// maxUnsentBytes is the size at which a heldQueue or a connection refuses requests.
	maxUnsentBytes = 40 << 20
)

var errTooManyBytes = fmt.Errorf("%w: %w: %d bytes are unsent", rpc.ErrNotSent, rpc.ErrQueueFull, maxUnsentBytes)

// heldRequest is a request that is neither in a message nor on a connection.
type heldRequest struct {
	request *wire.Request
	attempt rpc.Attempt
	// reason, unless it is dialNone, says that the request needs a connection because a datagram did not suffice.
	reason  dialReason
	wasSent bool
}

// heldQueue holds requests in the order of their arrival.
type heldQueue struct {
	requests  []heldRequest
	byteCount int
}

func (q *heldQueue) add(held heldRequest) error {
	if q.byteCount >= maxUnsentBytes {
		return errTooManyBytes
	}
	held.request = held.request.Clone()
	q.requests = append(q.requests, held)
	q.byteCount += len(held.request.Value)
	return nil
}

// takeWhile removes and returns the requests before the first one for which isTaken is false.
func (q *heldQueue) takeWhile(isTaken func(heldRequest) bool) (taken []heldRequest) {
	for len(q.requests) > 0 && isTaken(q.requests[0]) {
		taken = append(taken, q.requests[0])
		q.byteCount -= len(q.requests[0].request.Value)
		q.requests[0], q.requests = heldRequest{}, q.requests[1:]
	}
	return taken
}

func (q *heldQueue) takeAll() []heldRequest {
	requests := q.requests
	*q = heldQueue{}
	return requests
}

func (r *route) awaitConnectionLocked(now time.Duration, held heldRequest, reason dialReason) error {
	if !r.requestDialLocked(now, reason) {
		return held.explain(r.dialErr)
	}
	return r.awaiting.add(held)
}

func (h heldRequest) explain(cause error) error {
	if h.wasSent {
		return cause
	}
	return fmt.Errorf("%w: %w", rpc.ErrNotSent, cause)
}

func (r *route) isWindowFullLocked(now time.Duration) bool {
	if now < r.congestedUntil {
		return r.waitingCount >= congestedWindowCount
	}
	return r.waitingCount >= maxWindowCount || r.waitingBytes >= maxWindowBytes
}

// sendBacklogLocked fills the window.
func (r *route) sendBacklogLocked(now time.Duration) {
	if len(r.backlog.requests) == 0 {
		return
	}
	if r.checkGrantLocked(); !r.isUsable {
		r.placeAgainLocked(now, r.backlog.takeAll())
		return
	}
	r.backlog.takeWhile(func(held heldRequest) bool {
		hasRoom := !r.isWindowFullLocked(now)
		if hasRoom && now < held.attempt.Deadline {
			r.enqueueLocked(now, held.request, held.attempt)
		}
		return hasRoom
	})
	r.flushQueuedLocked(now)
}

// placeAgainLocked places and flushes requests after the route has changed.
func (r *route) placeAgainLocked(now time.Duration, requests []heldRequest) {
	for _, held := range requests {
		if err := r.placeLocked(now, held); err != nil {
			r.failLocked(held.attempt.ID, held.attempt.ID, err)
		}
	}
	r.flushQueuedLocked(now)
	if s := r.established.Load(); s != nil {
		r.client.unflushed = append(r.client.unflushed, s)
	}
}

// releaseHeldRequestsLocked follows a new connection or an answered probe. As in the
// Peer, the time that a request has waited for those does not count toward its deadline.
func (r *route) releaseHeldRequestsLocked(now time.Duration) {
	awaiting := r.awaiting.takeAll()
	for index := range awaiting {
		attempt := &awaiting[index].attempt
		attempt.QueuedAt, attempt.Deadline = now, attempt.Deadline+now-attempt.QueuedAt
	}
	r.placeAgainLocked(now, slices.Concat(r.backlog.takeAll(), awaiting))
}

func (r *route) expireHeldRequestsLocked(now time.Duration) {
	r.backlog.takeWhile(func(held heldRequest) bool { return now >= held.attempt.Deadline }) // The Peer reports it.
	if r.current != nil {
		return // The dial ends within a bounded time.
	}
	isExpired := func(held heldRequest) bool { return now >= held.attempt.QueuedAt+tlsconn.HandshakeTimeout }
	for _, held := range r.awaiting.takeWhile(isExpired) {
		r.failLocked(held.attempt.ID, held.attempt.ID, held.explain(errNoDialToken))
	}
}
