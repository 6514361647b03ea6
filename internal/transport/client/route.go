package client

import (
	"context"
	"math"
	"sync/atomic"
	"time"
	"weak"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/datagram"
)

// Datagrams have no congestion control, so requests beyond these limits on the unanswered ones use TLS (RFC 8085, section 3.1).
const (
	maxRouteRequestCount  = 32
	maxRouteRequestBytes  = 128 << 10
	maxClientRequestCount = 256
	// maxCongestedRequestCount replaces maxRouteRequestCount for congestionMemory after
	// a reply that took congestionDelay longer than the route's shortest round trip.
	maxCongestedRequestCount = 2
	congestionDelay          = 100 * time.Millisecond
	congestionMemory         = time.Second
	// maxRequestOverheadBytes exceeds the frame of any record request without its value.
	maxRequestOverheadBytes = 1200
)

// route implements rpc.Link for a Client. It sends each request to its server in a datagram if it can,
// and otherwise on a stream. An idle route has no goroutine, timer, cipher or connection.
type route struct {
	client   *Client
	server   serverKey
	receiver rpc.Receiver // nil until Client.NewLink

	// Written under client.mutex and read without it.
	stream          atomic.Pointer[stream]
	queued          atomic.Pointer[message] // takes further requests until the next Flush
	isUsable        atomic.Bool             // there is a grant, and a probe has succeeded
	tlsRequestCount atomic.Uint64

	// Guarded by client.mutex.
	grant              *grant
	ciphers            weak.Pointer[keyedCiphers]
	clockOffset        time.Duration // the server's getWallTime minus this process's clock.GetUptime
	roundTrip          roundTripEstimator
	storeTime          time.Duration // see datagram.Header
	lastDatagramID     uint64        // the highest request ID that was put in a message
	lastReplyAt        time.Duration
	lastAnsweredSentAt time.Duration // of the latest transmission that has had a reply
	nextRetransmitAt   time.Duration // see retransmitLocked
	nextPingAt         time.Duration
	congestedUntil     time.Duration
	nextProbeAt        time.Duration
	nextRejectionAt    time.Duration
	// reportsMutedUntil keeps a delay that the server imposed from being reported as queueing, which would cause further delays.
	reportsMutedUntil                time.Duration
	unansweredCount, unansweredBytes int32
	silentCount                      uint16 // see handleSilenceLocked
	checkCount                       uint8
	isSilent                         bool // a message has been silent since the last reply
	isOffsetLoaded                   bool // clockOffset is from the state file, and no reply has confirmed it
	isClosed                         bool
}

func (r *route) Send(request *wire.Request, attempt rpc.Attempt) error {
	// The requests of a saturated client do not contend for the client's mutex.
	if s := r.stream.Load(); s != nil && s.isPreferred(attempt) {
		return s.send(request, attempt)
	}
	c, now := r.client, clock.GetUptime()
	c.mutex.Lock()
	defer c.sendAndUnlock()
	if r.isClosed {
		return errLinkClosed
	}
	r.checkGrantLocked()
	switch s := r.stream.Load(); {
	case !r.isUsable.Load():
		r.connectLocked(now)
	case !request.Kind.IsRecordRequest():
	case request.Kind == wire.KindCommit && s != nil && s.unansweredCount.Load() > 0 && int64(attempt.QueuedAt) < s.lastDeadline.Load():
		// It must not overtake its Store.
	case len(request.Value) > datagram.MaxPayloadBytes-maxRequestOverheadBytes || len(request.Versions) > wire.MaxFetchCount:
		r.openStreamLocked(now).keepOpenLocked(now + streamReuseTime)
	case request.Kind != wire.KindCommit && r.isSaturatedLocked(now):
		r.flushQueuedLocked(now)
		s = r.openStreamLocked(now)
		s.minPreferredCount.Store(max(r.getRequestLimitLocked(now)/4, maxCongestedRequestCount))
		s.preferredUntil.Store(int64(attempt.QueuedAt + preferenceTime))
	default:
		r.enqueueLocked(now, request, attempt)
		return nil
	}
	return r.openStreamLocked(now).send(request, attempt)
}

func (r *route) getRequestLimitLocked(now time.Duration) int32 {
	if now < r.congestedUntil {
		return maxCongestedRequestCount
	}
	return maxRouteRequestCount
}

func (r *route) isSaturatedLocked(now time.Duration) bool {
	return r.unansweredCount >= maxRouteRequestCount || r.unansweredBytes >= maxRouteRequestBytes ||
		// An outage also leaves many requests unanswered, and must not open connections to every server.
		(r.client.unansweredCount >= maxClientRequestCount && len(r.client.silentRoutes) == 0) ||
		// Handshakes add to congestion, so without a limit those of many idle clients would sustain it.
		(r.unansweredCount >= r.getRequestLimitLocked(now) && (r.stream.Load() != nil || r.client.checkLimiter.Allow()))
}

func (r *route) Flush() {
	if r.queued.Load() != nil {
		r.client.mutex.Lock()
		r.flushQueuedLocked(clock.GetUptime())
		r.client.sendAndUnlock()
	}
	if s := r.stream.Load(); s != nil {
		s.link.Flush()
	}
}

func (r *route) State() rpc.LinkState {
	if r.isUsable.Load() {
		return rpc.LinkConnected
	}
	if s := r.stream.Load(); s != nil {
		return s.link.State()
	}
	return rpc.LinkDisconnected
}

// Identity prefers a revoked certificate if the grant and the connection have different ones, so that the caller disconnects.
func (r *route) Identity() (identity pki.Identity, isConnected bool) {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	if s := r.stream.Load(); s != nil {
		identity, isConnected = s.link.Identity()
	}
	if r.grant != nil && (!isConnected || r.client.options.IsRevoked(r.grant.Server)) {
		return r.grant.Server, true
	}
	return identity, isConnected
}

func (r *route) Connect() {
	r.client.mutex.Lock()
	defer r.client.sendAndUnlock()
	if !r.isClosed {
		r.checkGrantLocked()
		r.connectLocked(clock.GetUptime())
	}
}

// connectLocked starts whatever the route lacks: a cookie, or else a connection and a successful probe.
func (r *route) connectLocked(now time.Duration) {
	if r.needsGrantLocked() {
		if s := r.openStreamLocked(now); !s.isGrantRefused {
			s.requestGrantLocked(now)
			return
		}
	}
	if !r.isUsable.Load() {
		r.openStreamLocked(now).link.Connect()
		if r.grant != nil && now >= r.nextProbeAt {
			r.sendProbeLocked(now, 0)
		}
	}
}

func (r *route) needsGrantLocked() bool {
	return r.client.socket != nil && (r.grant == nil || getWallTime() >= r.grant.RenewAt || !r.client.isGrantValid(r.grant))
}

// checkGrantLocked stops the use of datagrams if the grant is no longer valid or UDP is blocked.
func (r *route) checkGrantLocked() {
	if r.grant != nil && !r.client.isGrantValid(r.grant) {
		r.grant = nil
	}
	if r.grant == nil || r.client.isBlocked {
		r.setUsableLocked(false)
	}
}

// isGrantValid also bounds the remaining lifetime, which a backward step of the wall clock would extend.
func (c *Client) isGrantValid(g *grant) bool {
	lifetime := g.ExpiresAt - getWallTime()
	return lifetime > 0 && lifetime <= datagram.MaxCookieLifetime+datagram.MaxClockStep &&
		g.ClientSerial == c.options.Credentials.Identity().Serial && !c.options.IsRevoked(g.Server)
}

func (r *route) setUsableLocked(isUsable bool) {
	if r.isUsable.Load() != isUsable {
		r.isUsable.Store(isUsable)
		r.client.isDirty = true
	}
}

func (r *route) Abort(err error) {
	if s := r.stream.Load(); s != nil {
		s.link.Abort(err)
	}
}

// Disconnect also discards the cookie and its keys.
func (r *route) Disconnect() {
	c := r.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.grant, c.isDirty = nil, true
	r.setUsableLocked(false)
	r.failMessagesLocked(rpc.ErrClosed)
	if s := r.stream.Load(); s != nil {
		s.link.Disconnect()
	}
}

// failMessagesLocked removes the route's messages, and reports their failure from another goroutine.
func (r *route) failMessagesLocked(err error) {
	firstID, lastID := uint64(math.MaxUint64), uint64(0)
	for _, m := range r.listMessagesLocked() {
		for _, request := range m.requests {
			firstID, lastID = min(firstID, request.attempt.ID), max(lastID, request.attempt.ID)
		}
		m.removeLocked()
	}
	if lastID != 0 && !r.isClosed {
		r.client.goroutines.Go(func() { r.receiver.HandleFailure(firstID, lastID, err) })
	}
}

func (r *route) listMessagesLocked() (messages []*message) {
	for _, m := range r.client.messages {
		if m.route == r {
			messages = append(messages, m)
		}
	}
	if m := r.queued.Load(); m != nil {
		messages = append(messages, m)
	}
	return messages
}

// Close may return while the Client's goroutines deliver a last reply. Client.Close waits for those.
func (r *route) Close(ctx context.Context) {
	c := r.client
	c.mutex.Lock()
	r.flushQueuedLocked(clock.GetUptime())
	r.isClosed = true
	r.failMessagesLocked(rpc.ErrClosed)
	s := r.stream.Load()
	delete(c.streams, s)
	c.sendAndUnlock()
	if s != nil {
		s.link.Close(ctx)
	}
}
