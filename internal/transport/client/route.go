package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

var (
	errLinkClosed  = fmt.Errorf("%w: %w", rpc.ErrNotSent, rpc.ErrClosed)
	errUnsupported = fmt.Errorf("%w: the server runs an older release: %w", rpc.ErrNotSent, errors.ErrUnsupported)
)

// route implements rpc.Link. It sends each request on its connection if one is established, otherwise
// in a datagram if it can, and otherwise holds it. An idle route has no goroutine, timer, cipher or connection.
type route struct {
	client         *Client
	server         Server
	receiver       rpc.Receiver // nil until Client.NewLink
	savedRoundTrip time.Duration

	// These are read without the client's mutex.
	established     atomic.Pointer[connection]
	queued          atomic.Pointer[message] // takes further requests until the next Flush
	state           atomic.Uint32           // an rpc.LinkState
	demand          atomic.Int32            // see isBusyLocked
	tlsRequestCount atomic.Uint64

	grant       *Grant
	ciphers     weak.Pointer[keyedCiphers]
	clockOffset time.Duration // the server's wall clock minus the client's uptime
	storeTime   time.Duration // see datagram.Header
	messages    []*message
	// backlog waits for room in the window, and awaiting for a connection.
	backlog, awaiting heldQueue
	dialState
	probeState

	lastDatagramID                 uint64 // the highest request ID that was put in a message
	lastReplyAt, lastExpiryAt      time.Duration
	demandSince, congestedUntil    time.Duration
	lastLargeLossAt                time.Duration
	reportsMutedUntil              time.Duration // see control.KindDelay
	waitingCount, waitingBytes     int           // of the unanswered requests in messages
	repeatCount                    int           // since the last reply
	isUsable                       bool          // there is a grant, and its path has answered a probe
	isRejected                     bool          // a rejection, which anyone can forge, is the latest answer
	isOffsetLoaded, isAddressStale bool          // the saved clockOffset or address is not confirmed
	isWatched, isClosed            bool
}

func (r *route) Send(request *wire.Request, attempt rpc.Attempt) error {
	// The requests of a busy client do not contend for the client's mutex.
	if s := r.established.Load(); s != nil {
		if err := s.send(request, attempt); !errors.Is(err, ErrRetired) {
			return err
		}
	}
	now := r.client.lock()
	defer r.client.unlock()
	if r.isClosed {
		return errLinkClosed
	}
	return r.placeLocked(now, heldRequest{request: request, attempt: attempt})
}

// placeLocked queues a request on the connection or in a message, or holds a copy of it.
func (r *route) placeLocked(now time.Duration, held heldRequest) error {
	defer r.updateStateLocked()
	request := held.request
	if s := r.established.Load(); s != nil {
		if err := s.send(request, held.attempt); !errors.Is(err, ErrRetired) {
			return err
		}
		s.retireLocked()
	}
	r.checkGrantLocked()
	switch {
	case r.isUsable && r.grant.Revision != 0 && r.grant.Revision < request.Kind.GetRevision():
		return errUnsupported
	case held.reason != dialNone:
		return r.awaitConnectionLocked(now, held, held.reason)
	case !r.canUseDatagramLocked(now, request):
		return r.awaitConnectionLocked(now, held, dialRequired)
	case request.Kind == wire.KindCommit && len(r.awaiting.requests) > 0: // It must not overtake its Store.
		return r.awaiting.add(held)
	case len(r.backlog.requests) > 0 || (request.Kind != wire.KindCommit && r.isWindowFullLocked(now)):
		r.watchLocked()
		return r.backlog.add(held)
	}
	r.enqueueLocked(now, request, held.attempt)
	return nil
}

func (r *route) canUseDatagramLocked(now time.Duration, request *wire.Request) bool {
	if !r.isUsable || len(request.Value) > r.client.getValueLimit(now) || len(request.Versions) > wire.MaxFetchCount {
		return false
	}
	if request.Kind == wire.KindExchange {
		return r.grant.Revision > wire.OldestRevision && len(wire.AppendRequest(nil, request)) <= r.client.getValueLimit(now)
	}
	// A cookie that was saved before there were revisions has none.
	return request.Kind.IsRecordRequest() && request.Kind.GetRevision() <= max(r.grant.Revision, wire.OldestRevision)
}

func (r *route) updateStateLocked() {
	state := rpc.LinkDisconnected
	switch {
	case r.established.Load() != nil:
		state = rpc.LinkConnected
	case r.isUsable:
		state = rpc.LinkLossy
	case r.current != nil || len(r.awaiting.requests) > 0:
		state = rpc.LinkConnecting
	}
	r.state.Store(uint32(state))
}

func (r *route) State() rpc.LinkState { return rpc.LinkState(r.state.Load()) }

func (r *route) Flush() {
	if r.queued.Load() != nil {
		r.flushQueuedLocked(r.client.lock())
		r.client.unlock()
	}
	if s := r.established.Load(); s != nil {
		s.Flush()
	}
}

// Identity prefers a revoked certificate if the connections have different ones, so that the caller aborts them.
func (r *route) Identity() (identity pki.Identity, isConnected bool) {
	r.client.lock()
	defer r.client.unlock()
	for _, s := range r.connections {
		if s.connectedAt != 0 && (!isConnected || r.client.IsRevoked(s.identity)) {
			identity, isConnected = s.identity, true
		}
	}
	return identity, isConnected
}

func (r *route) Abort(err error) {
	r.client.lock()
	defer r.client.unlock()
	for _, s := range r.connections {
		s.Abort(err)
	}
}

// failLocked reports the failure of a range of requests after the mutex is released.
func (r *route) failLocked(firstID, lastID uint64, err error) {
	r.client.callbacks = append(r.client.callbacks, func() { r.receiver.HandleFailure(firstID, lastID, err) })
}

func (r *route) handleTickLocked(now time.Duration) {
	r.expireMessagesLocked(now)
	r.expireHeldRequestsLocked(now)
	r.sendBacklogLocked(now)
	r.expireProbeLocked(now)
	r.retireIfIdleLocked(now)
	r.updateStateLocked()
	if len(r.messages)+len(r.backlog.requests)+len(r.awaiting.requests) > 0 || r.wantedDial != dialNone {
		r.watchLocked()
	}
}

// Close may return while the Client delivers a last reply or failure. Host.Close waits for those.
func (r *route) Close(ctx context.Context) {
	r.flushQueuedLocked(r.client.lock())
	r.isClosed = true
	for len(r.messages) > 0 {
		r.messages[0].removeLocked()
	}
	connections := slices.Clone(r.connections)
	for _, s := range connections {
		if s.connectedAt != 0 {
			s.Drain()
		} else if len(r.awaiting.requests) == 0 { // Otherwise HandleConnect drains it.
			s.Abort(rpc.ErrClosed)
		}
	}
	r.client.unlock()
	defer context.AfterFunc(ctx, func() { r.Abort(rpc.ErrClosed) })()
	for _, s := range connections {
		<-s.closed
	}
}
