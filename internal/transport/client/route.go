package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
)

const (
	// maxUnsentBytes bounds the requests that wait for a connection, and those that wait on one.
	maxUnsentBytes = 40 << 20
	// maxStalledBytes bounds what waits on all of a client's connections that deliver nothing, as to paused servers.
	maxStalledBytes = 48 << 20
	// maxLagBytes finds such a connection before pollUpload does, in which time a fast client can queue hundreds of megabytes.
	maxLagBytes = 96 << 20
	// maxHeldBytes bounds the large values that wait for connections to all servers. It fits one value for 16 members.
	maxHeldBytes = 64 << 20
	// A closing route allows a dial twice the round trips that it needs, and closingDialMargin for the computation.
	closingDialRoundTripCount = 4
	closingDialMargin         = 100 * time.Millisecond
)

var (
	errTooManyBytes     = fmt.Errorf("%w: %d bytes are unsent", rpc.ErrQueueFull, maxUnsentBytes)
	errStalled          = fmt.Errorf("%w: the server reads nothing, and over %d bytes wait for such servers", rpc.ErrQueueFull, maxStalledBytes)
	errLagging          = fmt.Errorf("%w: the server has read nothing while others have read %d bytes", rpc.ErrQueueFull, maxLagBytes)
	errTooManyHeldBytes = fmt.Errorf("%w: over %d bytes wait for connections", rpc.ErrQueueFull, maxHeldBytes)
	errWindowFull       = fmt.Errorf("%w: the server has not answered the earlier datagrams", rpc.ErrQueueFull)
)

// route implements rpc.Link. It sends each request on its connection if one is established, otherwise
// in a datagram if it can, and otherwise holds it. Only a lookup behind an upload prefers a datagram.
// An idle route has no goroutine, timer, cipher or connection.
type route struct {
	client         *Client
	server         cluster.Server
	receiver       rpc.Receiver // nil until Client.NewLink
	savedRoundTrip time.Duration

	// These are read without the client's mutex.
	established         atomic.Pointer[connection]
	isUsable            atomic.Bool // there is a grant, and its path has answered a probe
	hasLostConnection   atomic.Bool
	hasUnflushedMessage atomic.Bool  // beside an established connection
	demand              atomic.Int32 // see isBusyLocked

	grant       *Grant
	clockOffset time.Duration // the server's wall clock minus the client's uptime
	storeTime   time.Duration // see datagram.Header
	messages    []*message
	held        []heldRequest // wait for a connection
	heldBytes   int
	dialState
	probeState
	windowState
	cipherCache

	lastReplyAt, lastExpiryAt           time.Duration
	lastDatagramAt                      time.Duration // of a reply or a refusal
	lastSmallLossAt                     time.Duration // see recordSmallLossLocked
	demandSince, congestedUntil         time.Duration
	lastAnsweredSentAt, lastLargeLossAt time.Duration
	reachableSince                      time.Duration // see WasServerReachable
	reportsMutedUntil                   time.Duration // see control.KindDelay
	repeatCount                         int           // since the last reply
	isRejected                          bool          // a rejection, which anyone can forge, is the latest answer
	isOffsetLoaded, isAddressStale      bool          // the saved clockOffset or address is not confirmed
	isWatched, isClosed                 bool
}

// heldRequest is a request that is neither in a message nor on a connection.
type heldRequest struct {
	request         *wire.Request
	attempt         rpc.Attempt
	needsConnection bool // a datagram has not sufficed
}

func (r *route) Send(request *wire.Request, attempt rpc.Attempt) error {
	// The requests of a busy client do not contend for the client's mutex.
	if s := r.established.Load(); s != nil && !attempt.IsBehindUpload {
		if err := s.send(request, attempt); !errors.Is(err, ErrRetired) {
			return err
		}
	}
	now := r.client.lock()
	defer r.client.mutex.Unlock() // The first Flush sends the datagrams to all members, with one system call.
	if r.isClosed {
		return rpc.ErrClosed
	}
	return r.placeLocked(now, heldRequest{request: request, attempt: attempt})
}

// placeLocked queues a request on the connection or in a message, or holds a copy of it.
func (r *route) placeLocked(now time.Duration, held heldRequest) error {
	request := held.request
	if s := r.established.Load(); s != nil {
		if r.canOvertakeUploadLocked(now, held) {
			r.sendMessageLocked(now, request, held.attempt)
			r.hasUnflushedMessage.Store(true)
			return nil
		}
		if err := s.send(request, held.attempt); !errors.Is(err, ErrRetired) {
			return err
		}
		s.retireLocked()
	}
	r.checkGrantLocked()
	// Congestion stops a write at its Query. A Store that reached only a few members could leave the record undecided.
	isCongested := r.isLimited(now) && request.Kind != wire.KindStore
	switch {
	case held.needsConnection || !r.canUseDatagramLocked(now, request):
		return r.holdLocked(now, held)
	case request.Kind == wire.KindCommit && len(r.held) > 0: // It must not overtake its Store.
		return r.holdLocked(now, held)
	case request.Kind == wire.KindCommit || !r.isWindowFullLocked(isCongested):
		r.sendMessageLocked(now, request, held.attempt)
		return nil
	case isCongested || r.lastExpiryAt > r.lastReplyAt:
		return errWindowFull
	}
	return r.holdLocked(now, held) // A burst to a server that answers shows a busy client.
}

// canOvertakeUploadLocked reports whether held takes a datagram although a connection is established.
func (r *route) canOvertakeUploadLocked(now time.Duration, held heldRequest) bool {
	if !held.attempt.IsBehindUpload || held.needsConnection {
		return false
	}
	r.checkGrantLocked()
	return r.canUseDatagramLocked(now, held.request) && !r.isWindowFullLocked(false)
}

func (r *route) holdLocked(now time.Duration, held heldRequest) error {
	if !r.requestDialLocked(now, dialRequired) {
		return r.dialErr
	}
	if r.heldBytes >= maxUnsentBytes {
		return errTooManyBytes
	}
	if len(held.request.Value) > wire.MaxSmallValueBytes && r.client.countHeldBytesLocked() > maxHeldBytes {
		return errTooManyHeldBytes
	}
	held.request = held.request.Clone()
	r.held, r.heldBytes = append(r.held, held), r.heldBytes+held.request.GetPayloadBytes()
	return nil
}

func (c *Client) countHeldBytesLocked() (byteCount int) {
	for _, r := range c.routes {
		byteCount += r.heldBytes
	}
	return byteCount
}

func (r *route) takeHeldRequestsLocked() (requests []heldRequest) {
	requests, r.held, r.heldBytes = r.held, nil, 0
	return requests
}

// placeAgainLocked places and flushes requests after the route has changed. The Peer reports those that have expired.
func (r *route) placeAgainLocked(now time.Duration, requests ...heldRequest) {
	c := r.client
	for _, held := range requests {
		id := held.attempt.ID
		if now >= held.attempt.Deadline {
			continue
		} else if err := r.placeLocked(now, held); err != nil {
			r.failLocked(id, id, err)
		} else {
			c.callbacks = append(c.callbacks, func() { r.receiver.HandleDelayedSend(id, now) })
		}
	}
	if s := r.established.Load(); s != nil {
		c.unflushed = append(c.unflushed, s)
	}
}

func (r *route) canUseDatagramLocked(now time.Duration, request *wire.Request) bool {
	byteCount := request.GetPayloadBytes()
	if request.Kind == wire.KindExchange {
		byteCount = len(wire.AppendRequest(nil, request))
	}
	return r.isUsable.Load() && (request.Kind.IsRecordRequest() || request.Kind == wire.KindExchange) &&
		byteCount <= r.client.getValueLimit(now) && request.ExpectedValueBytes <= datagram.MaxPayloadBytes &&
		len(request.Versions) <= wire.MaxFetchCount
}

func (r *route) State() rpc.LinkState {
	switch {
	case r.established.Load() != nil:
		return rpc.LinkConnected
	case r.isUsable.Load():
		return rpc.LinkLossy
	case r.hasLostConnection.Load():
		return rpc.LinkDisconnected
	}
	return rpc.LinkUntried
}

func (r *route) IsRejected() bool {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	return r.isRejected
}

func (r *route) Flush() {
	if s := r.established.Load(); s != nil {
		if s.Flush(); !r.hasUnflushedMessage.Load() {
			return
		}
	}
	r.client.mutex.Lock()
	r.hasUnflushedMessage.Store(false)
	r.client.unlock()
}

func (r *route) Identity() (identity pki.Identity, isConnected bool) {
	if s := r.established.Load(); s != nil {
		return s.identity, true
	}
	r.client.lock()
	defer r.client.unlock()
	if r.grant != nil {
		return r.grant.Server, false
	}
	return pki.Identity{}, false
}

// Abort leaves a dial alone, which has a timeout of its own.
func (r *route) Abort(err error) {
	r.client.lock()
	defer r.client.unlock()
	for _, s := range r.connections {
		if s.connectedAt != 0 || r.isClosed {
			s.Abort(err)
		}
	}
}

// failLocked reports the failure of a range of requests after the mutex is released.
func (r *route) failLocked(firstID, lastID uint64, err error) {
	r.client.callbacks = append(r.client.callbacks, func() { r.receiver.HandleFailure(firstID, lastID, err) })
}

func (r *route) handleTickLocked(now time.Duration) {
	r.expireMessagesLocked(now)
	r.repeatProbeLocked(now)
	r.expireProbeLocked(now)
	r.retireIfIdleLocked(now)
	for len(r.held) > 0 && now >= r.held[0].attempt.Deadline { // The Peer reports the timeout.
		r.heldBytes -= r.held[0].request.GetPayloadBytes()
		r.held[0], r.held = heldRequest{}, r.held[1:]
	}
	if hasCiphers := r.expireCiphersLocked(now); hasCiphers || len(r.messages) > 0 || len(r.held) > 0 {
		r.watchLocked()
	}
}

// Close may return while the Client delivers a last reply or failure. Host.Close waits for those.
func (r *route) Close(ctx context.Context) {
	now := r.client.lock()
	r.isClosed, r.probeDueAt = true, 0
	connections := slices.Clone(r.connections)
	for _, s := range connections {
		switch {
		case s.connectedAt != 0:
			s.Drain()
		case len(r.held) == 0:
			s.Abort(rpc.ErrClosed)
		case r.client.contactAt != 0: // Otherwise nothing shows how long a handshake takes. HandleConnect drains it.
			defer r.client.environment.AfterFunc(s.dialedAt+r.getClosingDialTimeLocked()-now, s.abortHandshake).Stop()
		}
	}
	r.client.unlock()
	defer context.AfterFunc(ctx, func() { r.Abort(rpc.ErrClosed) })()
	for _, s := range connections {
		<-s.closed
	}
}

// getClosingDialTimeLocked returns how long a dial may take when the route closes. Nobody needs the reply to a
// lookup any more. A write still saves a repair, unless the server is far slower than those that have answered.
func (r *route) getClosingDialTimeLocked() time.Duration {
	if r.holdsOnlyLookups() {
		return 0
	}
	var roundTrip time.Duration
	for _, other := range r.client.routes {
		if other.receiver != nil {
			roundTrip = max(roundTrip, other.receiver.Health().MinRoundTrip)
		}
	}
	return closingDialMargin + closingDialRoundTripCount*roundTrip
}
