package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// After a failure, requests are refused for a jittered time that doubles from minBackoff to maxBackoff.
	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// stableLifetime is the age at which a connection resets the backoff.
	stableLifetime = time.Second
	// minRedialInterval bounds the dials that a server can cause by closing connections as idle.
	minRedialInterval = 20 * time.Millisecond

	// Without demand, a Peer redials for reconnectPeriod. Each attempt is delayed by a random
	// time whose limit grows by reconnectJitterStep, up to maxReconnectJitter.
	reconnectPeriod     = 5 * time.Minute
	reconnectJitterStep = 2 * time.Second
	maxReconnectJitter  = 15 * time.Second
)

var errPeerClosed = fmt.Errorf("%w: %w", ErrNotSent, ErrClosed)

// ReplyHandler receives exactly one call for each request that Send accepted. No transport lock
// is held, and the call never comes from inside Send or Flush. It runs on the connection's
// reading goroutine, so it must not block, nor call Close.
type ReplyHandler interface {
	// HandleReply receives a reply of the request's Kind, which is valid only during the call.
	HandleReply(tag uint64, reply *wire.Reply)
	// HandleFailure reports that no reply will come. err wraps ErrNotSent if the server cannot have received the request.
	HandleFailure(tag uint64, err error)
}

// PeerOptions configures a Peer.
type PeerOptions struct {
	Address   string
	TLSConfig *tls.Config
	// Dialer supplies connections. If it is nil, the Peer dials TCP without keepalive.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// OnBatchEnd, if set, is called after the ReplyHandler calls of one read or of one connection
	// failure, so that the requests which they queued can be flushed together.
	OnBatchEnd func()
	// RedialSlots, if set, is a semaphore that the Peers of one client share. After a timeout, an attempt to connect
	// holds a slot or fails at once. Without it, the redials can keep a congested link congested.
	RedialSlots chan struct{}
}

// Health is a snapshot of a Peer. Its times are clock.Now values.
type Health struct {
	Connected bool
	// Detached reports that the server closed the connection as idle and keeps its TLS session.
	// A request then takes one round trip with TCP Fast Open, and two without it.
	Detached bool
	// RoundTrip and RoundTripDeviation are moving averages over Read, Query and Fetch, seeded from the first dial.
	RoundTrip          time.Duration
	RoundTripDeviation time.Duration
	LastReplyAt        time.Duration
	// WaitingSince is when the current silence with outstanding requests began, or 0 if none is outstanding.
	WaitingSince time.Duration
}

// Peer is a client's pipelined connection to one server. It is safe for concurrent use.
// It has no goroutine or timer until Connect or Send is called.
type Peer struct {
	options    PeerOptions
	goroutines sync.WaitGroup

	// Written under mutex and read without it.
	session            atomic.Pointer[session]         // connecting or connected
	detached           atomic.Pointer[detachedSession] // only while session is nil
	isConnected        atomic.Bool
	hasTimedOut        atomic.Bool // the last session ended with a timeout
	roundTrip          atomic.Int64
	roundTripDeviation atomic.Int64
	lastReplyAt        atomic.Int64
	waitingSince       atomic.Int64
	malformedCount     atomic.Uint64

	mutex          sync.Mutex // also guards the sessions' calls; acquired before a connection's mutex
	isClosed       bool
	failureCount   int
	backoffErr     error // returned by Send until retryAt; nil if Send may queue until then
	retryAt        time.Duration
	reconnectUntil time.Duration
	reconnectTimer *time.Timer // nil unless a dial is scheduled
	hasDemand      bool        // reconnectTimer fires at retryAt, without further jitter
}

// NewPeer returns an unconnected Peer.
func NewPeer(options PeerOptions) *Peer {
	options.TLSConfig = configureTLS(options.TLSConfig.Clone())
	return &Peer{options: options}
}

// Connect starts connecting in the background, after any backoff.
func (p *Peer) Connect() {
	if p.session.Load() != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = p.getSessionLocked(clock.Now())
}

// Send encodes request into the queue, also while connecting. It neither modifies nor retains
// request, and it chooses the ID. handler is nil for a Commit. An error wraps ErrNotSent and
// means that handler will not be called.
func (p *Peer) Send(request *wire.Request, handler ReplyHandler, tag uint64) error {
	if (handler == nil) != (request.Kind == wire.KindCommit) {
		return fmt.Errorf("%w: kind is %v, but handler must be nil exactly for Commit", ErrNotSent, request.Kind)
	}
	now := clock.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s, err := p.getSessionLocked(now)
	if err != nil {
		return err
	}
	return s.sendLocked(now, request, handler, tag)
}

// Flush writes the queued requests on the caller's goroutine, without blocking.
// Requests that were queued while connecting are written when the handshake ends.
func (p *Peer) Flush() {
	if s := p.session.Load(); s != nil {
		s.flush()
	}
}

// Health reads only atomic variables.
func (p *Peer) Health() Health {
	return Health{
		Connected:          p.isConnected.Load(),
		Detached:           p.detached.Load() != nil,
		RoundTrip:          time.Duration(p.roundTrip.Load()),
		RoundTripDeviation: time.Duration(p.roundTripDeviation.Load()),
		LastReplyAt:        time.Duration(p.lastReplyAt.Load()),
		WaitingSince:       time.Duration(p.waitingSince.Load()),
	}
}

// MalformedCount returns the number of connections that were closed with ErrMalformedReply.
func (p *Peer) MalformedCount() uint64 { return p.malformedCount.Load() }

// Identity returns the identity in the server's certificate, if the Peer is connected.
func (p *Peer) Identity() (pki.Identity, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isConnected.Load() {
		return pki.Identity{}, false
	}
	return p.session.Load().socket.identity, true
}

// Disconnect closes the connection and fails its outstanding requests. The next Send or Connect opens a new one.
func (p *Peer) Disconnect() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopReconnectLocked()
	p.backoffErr, p.retryAt = nil, 0
	p.detached.Store(nil)
	if s := p.session.Load(); s != nil {
		p.clearSessionLocked()
		s.abort(ErrClosed)
	}
}

// Close writes what is queued until ctx ends, closes the connection, and returns after the last ReplyHandler call.
func (p *Peer) Close(ctx context.Context) {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	if s := p.session.Load(); s != nil {
		s.waitUntilDrained(ctx)
	}
	p.Disconnect()
	p.goroutines.Wait()
}

// getSessionLocked records demand and returns the session that takes new requests, which it may have to start.
func (p *Peer) getSessionLocked(now time.Duration) (*session, error) {
	if p.isClosed {
		return nil, errPeerClosed
	}
	if s := p.session.Load(); s != nil {
		if now-s.lastSendAt < maxIdleTime {
			return s, nil
		}
		p.clearSessionLocked()
		s.abort(ErrClosed)
	}
	p.reconnectUntil = now + reconnectPeriod
	if now < p.retryAt && p.backoffErr != nil {
		if !p.hasDemand {
			p.scheduleReconnectLocked(p.retryAt - now)
			p.hasDemand = true
		}
		return nil, p.backoffErr
	}
	return p.startSessionLocked(now, p.retryAt-now), nil
}

func (p *Peer) startSessionLocked(now, dialDelay time.Duration) *session {
	p.stopReconnectLocked()
	ctx, cancel := context.WithCancel(context.Background())
	s := &session{peer: p, lastSendAt: now, cancelDial: cancel, done: make(chan struct{})}
	s.initialize(s)
	p.session.Store(s)
	detached := p.detached.Swap(nil)
	if detached != nil && now-detached.lastUsedAt >= maxIdleTime {
		detached = nil
	}
	p.goroutines.Go(func() { s.connect(ctx, detached, dialDelay) })
	return s
}

func (p *Peer) clearSessionLocked() {
	p.session.Store(nil)
	p.isConnected.Store(false)
	p.waitingSince.Store(0)
}

// planReconnectLocked decides when to dial again after the current session, connected at connectedAt or never, ended with err.
func (p *Peer) planReconnectLocked(connectedAt time.Duration, err error) {
	now := clock.Now()
	netErr, isNetError := errors.AsType[net.Error](err)
	p.hasTimedOut.Store(errors.Is(err, ErrTimeout) || (isNetError && netErr.Timeout()))
	if errors.Is(err, errDetached) {
		// Reconnecting without demand would only evict another client.
		p.failureCount, p.backoffErr, p.retryAt = 0, nil, connectedAt+minRedialInterval
		return
	}
	if connectedAt != 0 && now-connectedAt >= stableLifetime {
		p.failureCount, p.reconnectUntil = 0, now+reconnectPeriod
	}
	backoff := min(minBackoff<<min(p.failureCount, 10), maxBackoff)
	backoff -= rand.N(backoff / 2)
	p.failureCount++
	p.backoffErr, p.retryAt = fmt.Errorf("%w: %w", ErrNotSent, err), now+backoff
	if now < p.reconnectUntil && !p.isClosed {
		p.scheduleReconnectLocked(backoff + rand.N(min(time.Duration(p.failureCount)*reconnectJitterStep, maxReconnectJitter)))
	}
}

func (p *Peer) scheduleReconnectLocked(delay time.Duration) {
	p.stopReconnectLocked()
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.reconnectTimer == timer && !p.isClosed {
			p.startSessionLocked(clock.Now(), 0)
		}
	})
	p.reconnectTimer = timer
}

func (p *Peer) stopReconnectLocked() {
	if p.reconnectTimer != nil {
		p.reconnectTimer.Stop()
	}
	p.reconnectTimer, p.hasDemand = nil, false
}

// addRoundTripLocked updates the moving averages with the gains of RFC 6298.
func (p *Peer) addRoundTripLocked(sample time.Duration) {
	mean, deviation := p.roundTrip.Load(), p.roundTripDeviation.Load()
	if mean == 0 {
		p.roundTrip.Store(max(int64(sample), 1))
		p.roundTripDeviation.Store(int64(sample) / 2)
		return
	}
	difference := int64(sample) - mean
	p.roundTrip.Store(mean + difference/8)
	p.roundTripDeviation.Store(deviation + (max(difference, -difference)-deviation)/4)
}
