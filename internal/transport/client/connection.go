package client

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	// A route is busy after busyDemand replies within busyInterval. Only answered requests count,
	// so an outage opens no connection. A large value counts as that many, because others often follow.
	busyDemand   = 256
	busyInterval = time.Second
	// idleTime is how long a connection stays open for a route that can use datagrams and is not busy.
	idleTime = 2 * busyInterval
)

// connection is one Connection of a route, and its ConnectionHandler.
type connection struct {
	Connection
	rpc.Receiver // the route's
	route        *route
	reason       dialReason
	closed       chan struct{}

	// HandleConnect sets these.
	identity pki.Identity
	revision wire.Revision

	dialedAt, connectedAt, openUntil time.Duration
	isAccepted                       bool // by the server; see HandleGrant
	hasReturnedToken                 bool
	checkedAt                        atomic.Int64 // see send

	// These are owned by the caller of HandleReply and HandleInput.
	partialFrameSince time.Duration
	hasNewReply       bool
}

var errServerExpired = errors.New("the server's certificate has expired")

// checkCertificate aborts s if the server's certificate is revoked or has expired.
func (s *connection) checkCertificate() (err error) {
	c, expiry := s.route.client, s.identity.NotAfter
	switch {
	case c.IsRevoked(s.identity):
		err = pki.ErrRevoked
	case !expiry.IsZero() && time.Unix(0, int64(c.environment.GetWallTime())).After(expiry):
		err = errServerExpired
	default:
		return nil
	}
	s.Abort(err)
	return err
}

func (s *connection) send(request *wire.Request, attempt rpc.Attempt) error {
	r := s.route
	// The check of the replies does not suffice: a server that withholds them would go on receiving values.
	// The requests of one batch have the same time, and share one check.
	if time.Duration(s.checkedAt.Load()) != attempt.QueuedAt {
		if err := s.checkCertificate(); err != nil {
			return err
		}
		s.checkedAt.Store(int64(attempt.QueuedAt))
	}
	err := s.Send(request, attempt)
	if err == nil && request.Kind.IsRecordRequest() {
		r.client.tlsRequestCount.Add(1)
	}
	if request.GetPayloadBytes() > r.client.getValueLimit(attempt.QueuedAt) {
		r.demand.Store(busyDemand)
	}
	return err
}

func (r *route) isBusyLocked(now time.Duration) bool {
	isBusy := r.demand.Load() >= busyDemand
	if now-r.demandSince >= busyInterval {
		r.demandSince = now
		r.demand.Store(0)
	}
	return isBusy
}

// retireIfIdleLocked closes a connection that datagrams can replace, or else sees to another call.
func (r *route) retireIfIdleLocked(now time.Duration) {
	s := r.established.Load()
	if s == nil || !r.isUsable.Load() {
		return
	}
	if now >= s.openUntil && r.isBusyLocked(now) {
		s.openUntil = now + idleTime
	}
	if now < s.openUntil || r.probeDueAt != 0 {
		r.watchLocked()
		return
	}
	s.retireLocked()
}

// retireLocked keeps s open only for its outstanding requests.
func (s *connection) retireLocked() {
	s.Retire()
	s.route.current, s.route.failureCount = nil, 0
	s.route.established.Store(nil)
}

// abortHandshake closes s unless it has connected.
func (s *connection) abortHandshake() {
	s.route.client.lock()
	defer s.route.client.unlock()
	if s.connectedAt == 0 {
		s.Abort(rpc.ErrClosed)
	}
}

func (s *connection) HandleConnect(server pki.Identity, revision wire.Revision, roundTrip time.Duration) {
	r, c := s.route, s.route.client
	r.receiver.HandleConnect(c.environment.Now(), roundTrip)
	now := c.lock()
	defer c.unlock()
	s.identity, s.revision, s.connectedAt, s.openUntil = server, revision, now, now+idleTime
	r.established.Store(s)
	r.placeAgainLocked(now, r.takeHeldRequestsLocked()...)
	r.retireIfIdleLocked(now)
	if r.isClosed {
		s.Drain()
	}
}

func (s *connection) HandleGrant(issued *control.Grant, keys datagram.Keys, address netip.AddrPort) {
	r, c := s.route, s.route.client
	now := c.lock()
	defer c.unlock()
	s.isAccepted, r.hasFailedAlone, c.contactAt = true, false, now
	dialTime := s.connectedAt - s.dialedAt // The grant itself may have queued behind the client's own large values.
	c.dialer.slowDialTime = min(c.dialer.slowDialTime, dialTime+slowDialMargin)
	if s.reason == dialCheck {
		c.firewallSuspectedUntil = now + firewallMemory
	}
	if s.reason == dialRejected {
		r.nextReplacementAt = now + replacementInterval
	}
	if s.reason != dialCheck && (s.reason != dialRequired || dialTime < c.dialer.slowDialTime) {
		s.returnTokenLocked(now)
	}
	if dialTime < c.dialer.slowDialTime && len(c.dialer.queues[dialRequired]) > 0 {
		c.releaseOvertakenDialsLocked(now)
	}
	c.startDialsLocked(now) // The checks that waited for a contact may proceed.
	if issued == nil || !c.HasSocket || r.isClosed {
		return
	}
	if s.reason == dialBackground || !r.isUsable.Load() {
		s.openUntil = 0 // Thousands of clients that obtain their cookies together must not keep the connections.
	}
	r.installGrantLocked(s, issued, keys, address)
	if r.grant != nil && (s.reason == dialCheck || !r.isUsable.Load()) {
		r.sendProbeLocked(now, now-s.dialedAt)
		r.checkedConnection = s
	}
	r.retireIfIdleLocked(now)
}

func (s *connection) HoldReply(now time.Duration, body []byte) (isHeld bool) {
	if isHeld = s.acceptReply() && s.route.receiver.HoldReply(now, body); isHeld {
		s.recordDemand(now, len(body))
	}
	return isHeld
}

func (s *connection) HandleReply(now time.Duration, reply *wire.Reply) (isExpected bool) {
	if !s.acceptReply() {
		return true
	}
	if isExpected = s.route.receiver.HandleReply(now, reply); isExpected {
		s.recordDemand(now, len(reply.Value))
	}
	return isExpected
}

// acceptReply aborts s if its server is revoked. The replies of one read share a check.
func (s *connection) acceptReply() bool {
	if !s.hasNewReply && s.route.client.IsRevoked(s.identity) {
		s.Abort(pki.ErrRevoked)
		return false
	}
	s.hasNewReply = true
	return true
}

func (s *connection) recordDemand(now time.Duration, byteCount int) {
	switch r := s.route; {
	case !r.client.HasSocket:
	case byteCount > r.client.getValueLimit(now):
		r.demand.Store(busyDemand)
	case r.demand.Load() < busyDemand:
		r.demand.Add(1)
	}
}

func (s *connection) HandleRefusal(now time.Duration, id uint64, cutoff wire.Priority) {
	s.HandleCutoff(now, cutoff)
	s.HandleFailure(id, id, rpc.ErrBusy)
}

func (s *connection) HandleInput(now time.Duration, byteCount, frameBytes int) {
	if s.partialFrameSince != 0 && now-s.partialFrameSince > slowReplyTime {
		s.HandleDownloadProgress(now, byteCount, frameBytes)
	}
	if frameBytes == 0 {
		s.partialFrameSince = 0
	} else if s.hasNewReply || s.partialFrameSince == 0 {
		s.partialFrameSince = now
	}
	s.hasNewReply = false
}

func (s *connection) ProbeServer() {
	r := s.route
	now := r.client.lock()
	defer r.client.unlock()
	if r.isUsable.Load() && !r.isClosed {
		r.transmitProbeLocked(now, now+deadConnectionTimeout)
	}
}

func (s *connection) WasServerReachable(at time.Duration) bool {
	r := s.route
	r.client.lock()
	defer r.client.unlock()
	return r.reachableSince <= at && at <= r.lastAnsweredSentAt
}

func (s *connection) HandleClose(err error, isRefused bool, firstID, lastID uint64) {
	r, c := s.route, s.route.client
	now := c.lock()
	r.connections = slices.DeleteFunc(r.connections, func(other *connection) bool { return other == s })
	r.failLocked(firstID, lastID, err)
	if r.current == s {
		r.current = nil
		r.established.Store(nil)
		// A dial that has timed out may have waited behind the client's own values, unless a later one has overtaken it.
		isServersFault := now-s.dialedAt < tlsconn.HandshakeTimeout || s.hasReturnedToken
		r.hasFailedAlone = isServersFault && !s.isAccepted && !isRefused && c.contactAt > s.dialedAt
		r.backOffLocked(now, err)
		for _, held := range r.takeHeldRequestsLocked() {
			r.failLocked(held.attempt.ID, held.attempt.ID, err)
		}
	}
	if s.reason == dialRejected && !s.isAccepted {
		c.dialer.isReplacementInterrupted = s.connectedAt == 0
	}
	if s.reason == dialBackground && s.connectedAt == 0 && r.isUsable.Load() && c.contactAt <= s.dialedAt {
		c.dialer.checkDialedAt = max(c.dialer.checkDialedAt, s.dialedAt) // It has shown what the check of an outage would.
	}
	if s.reason == dialBackground || (s.reason == dialRequired && isRefused) {
		s.returnTokenLocked(now)
	}
	if (s.reason == dialCheck || s.reason == dialRejected) && !s.isAccepted && !errors.Is(err, rpc.ErrMalformedReply) {
		for _, m := range r.listWaitingMessages() {
			m.failLocked(fmt.Errorf("no reply to datagrams, and TLS failed: %w", err))
		}
	}
	c.callbacks = append(c.callbacks, func() { close(s.closed) })
	c.unlock()
}
