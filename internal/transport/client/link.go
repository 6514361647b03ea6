package client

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
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	// After a failure, requests are refused for a jittered time that doubles from minBackoff to maxBackoff.
	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// misbehaviorBackoff follows a flood or a malformed frame, so that a liar cannot keep a client computing handshakes.
	misbehaviorBackoff = 2 * time.Second
	// retirementTime is how long a connection whose TLS session has been replaced may still deliver replies.
	retirementTime = 2 * time.Minute
	// stableLifetime is the age at which a connection resets the backoff.
	stableLifetime = time.Second
	// minRedialInterval bounds the dials that a server can cause by closing connections as idle.
	minRedialInterval = 20 * time.Millisecond

	// Without demand, a Link redials for reconnectPeriod. Each attempt is delayed by a random
	// time whose limit grows by reconnectJitterStep, up to maxReconnectJitter.
	reconnectPeriod     = 5 * time.Minute
	reconnectJitterStep = 2 * time.Second
	maxReconnectJitter  = 15 * time.Second
)

var errLinkClosed = fmt.Errorf("%w: %w", rpc.ErrNotSent, rpc.ErrClosed)

// LinkOptions configures a Link.
type LinkOptions struct {
	Address   string
	TLSConfig *tls.Config
	// Dialer supplies connections. If it is nil, the Link dials TCP without keepalive.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// RedialSlots, if set, is a semaphore that the Links of one client share. After a timeout, an attempt to connect
	// holds a slot or fails at once. Without it, the redials can keep a congested link congested.
	RedialSlots chan struct{}
}

// Link implements rpc.Link with one pipelined TLS connection at a time. It is safe for concurrent use.
// It has no goroutine or timer until Connect or Send is called.
type Link struct {
	options    LinkOptions
	receiver   rpc.Receiver
	onGrant    func(g *grant, clockOffset time.Duration) // receives the result of requestGrant
	goroutines sync.WaitGroup

	// Written under mutex and read without it.
	current atomic.Pointer[dialedConnection] // connecting or connected
	state   atomic.Uint32                    // an rpc.LinkState

	mutex           sync.Mutex        // acquired before a connection's mutex
	needsGrant      bool              // each new connection asks for a cookie
	retired         *dialedConnection // takes no new requests; may be nil
	retirementTimer *time.Timer       // closes retired
	hasTimedOut     bool              // the last connection ended with a timeout
	isClosed        bool
	failureCount    int
	backoffErr      error // returned by Send until retryAt; nil if Send may queue until then
	retryAt         time.Duration
	reconnectUntil  time.Duration
	reconnectTimer  *time.Timer // nil unless a dial is scheduled
	hasDemand       bool        // reconnectTimer fires at retryAt, without further jitter
}

// NewLink returns an unconnected Link.
func NewLink(options LinkOptions, receiver rpc.Receiver) *Link {
	options.TLSConfig = tlsconn.ConfigureTLS(options.TLSConfig.Clone())
	return &Link{options: options, receiver: receiver}
}

// Connect starts connecting in the background, after any backoff.
func (l *Link) Connect() {
	if l.current.Load() != nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, _ = l.getConnectionLocked(clock.Now())
}

// Send implements rpc.Link.
func (l *Link) Send(request *wire.Request, attempt rpc.Attempt) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	d, err := l.getConnectionLocked(attempt.QueuedAt)
	if err != nil {
		return err
	}
	return d.sendLocked(request, attempt)
}

// Flush writes the queued requests on the caller's goroutine, without blocking.
// Requests that were queued while connecting are written when the handshake ends.
func (l *Link) Flush() {
	if d := l.current.Load(); d != nil {
		d.Flush()
	}
}

// State implements rpc.Link.
func (l *Link) State() rpc.LinkState { return rpc.LinkState(l.state.Load()) }

// Abort implements rpc.Link.
func (l *Link) Abort(err error) {
	if d := l.current.Load(); d != nil {
		d.abort(err)
	}
}

// Identity returns the identity in the server's certificate, if the Link is connected.
func (l *Link) Identity() (pki.Identity, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.State() != rpc.LinkConnected {
		return pki.Identity{}, false
	}
	return l.current.Load().Session.Identity, true
}

// Disconnect closes the connection and fails its outstanding requests. The next Send or Connect opens a new one.
func (l *Link) Disconnect() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopReconnectLocked()
	l.backoffErr, l.retryAt = nil, 0
	l.closeRetiredLocked()
	l.Abort(rpc.ErrClosed)
	l.setStateLocked(rpc.LinkDisconnected, nil)
}

// Close writes what is queued until ctx ends, closes the connection, and returns after the last call of the receiver.
func (l *Link) Close(ctx context.Context) {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	if d := l.current.Load(); d != nil {
		d.waitUntilDrained(ctx)
	}
	l.Disconnect()
	l.goroutines.Wait()
}

// getConnectionLocked records demand and returns the connection that takes new requests, which it may have to start.
func (l *Link) getConnectionLocked(now time.Duration) (*dialedConnection, error) {
	if l.isClosed {
		return nil, errLinkClosed
	}
	if d := l.current.Load(); d != nil {
		switch {
		case now-d.lastSendAt >= tlsconn.MaxIdleTime:
			d.abort(rpc.ErrClosed)
		case l.State() == rpc.LinkConnected && d.Session.NeedsRenewal(now):
			l.retireLocked(d)
		default:
			return d, nil
		}
		l.setStateLocked(rpc.LinkDisconnected, nil)
	}
	l.reconnectUntil = now + reconnectPeriod
	if now < l.retryAt && l.backoffErr != nil {
		if !l.hasDemand {
			l.scheduleReconnectLocked(l.retryAt - now)
			l.hasDemand = true
		}
		return nil, l.backoffErr
	}
	return l.startConnectionLocked(now, l.retryAt-now), nil
}

func (l *Link) closeRetiredLocked() {
	if l.retired != nil {
		l.retirementTimer.Stop()
		l.retired.abort(rpc.ErrClosed)
		l.retired, l.retirementTimer = nil, nil
	}
}

// retireLocked keeps d open for its outstanding requests, so that renewing a TLS session fails none of them.
func (l *Link) retireLocked(d *dialedConnection) {
	l.closeRetiredLocked()
	d.Flush()
	l.retired, l.retirementTimer = d, time.AfterFunc(retirementTime, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.retired == d {
			l.closeRetiredLocked()
		}
	})
}

func (l *Link) startConnectionLocked(now, dialDelay time.Duration) *dialedConnection {
	l.stopReconnectLocked()
	ctx, cancel := context.WithCancel(context.Background())
	d := &dialedConnection{link: l, lastSendAt: now, cancelDial: cancel, done: make(chan struct{})}
	d.Initialize(d)
	if l.needsGrant {
		d.enqueueGrantRequest()
	}
	l.setStateLocked(rpc.LinkConnecting, d)
	l.goroutines.Go(func() { d.connect(ctx, dialDelay) })
	return d
}

func (l *Link) setStateLocked(state rpc.LinkState, current *dialedConnection) {
	l.current.Store(current)
	l.state.Store(uint32(state))
}

// planReconnectLocked decides when to dial again after the current connection, connected at connectedAt or never, ended with err.
func (l *Link) planReconnectLocked(connectedAt time.Duration, err error) {
	now := clock.Now()
	netErr, isNetError := errors.AsType[net.Error](err)
	l.hasTimedOut = errors.Is(err, rpc.ErrTimeout) || (isNetError && netErr.Timeout())
	if errors.Is(err, tlsconn.ErrIdle) {
		// Reconnecting without demand would only evict another client.
		l.failureCount, l.backoffErr, l.retryAt = 0, nil, connectedAt+minRedialInterval
		return
	}
	if connectedAt != 0 && now-connectedAt >= stableLifetime {
		l.failureCount, l.reconnectUntil = 0, now+reconnectPeriod
	}
	backoff := min(minBackoff<<min(l.failureCount, 10), maxBackoff)
	if errors.Is(err, errFlooded) || errors.Is(err, rpc.ErrMalformedReply) {
		backoff = misbehaviorBackoff
	}
	backoff -= rand.N(backoff / 2)
	l.failureCount++
	l.backoffErr, l.retryAt = fmt.Errorf("%w: %w", rpc.ErrNotSent, err), now+backoff
	if now < l.reconnectUntil && !l.isClosed {
		l.scheduleReconnectLocked(backoff + rand.N(min(time.Duration(l.failureCount)*reconnectJitterStep, maxReconnectJitter)))
	}
}

func (l *Link) scheduleReconnectLocked(delay time.Duration) {
	l.stopReconnectLocked()
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.reconnectTimer == timer && !l.isClosed {
			l.startConnectionLocked(clock.Now(), 0)
		}
	})
	l.reconnectTimer = timer
}

func (l *Link) stopReconnectLocked() {
	if l.reconnectTimer != nil {
		l.reconnectTimer.Stop()
	}
	l.reconnectTimer, l.hasDemand = nil, false
}
