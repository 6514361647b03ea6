package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	// streamIdleTime is how long a stream outlives its last use while datagrams work. It exceeds wire.MaxWindow.
	streamIdleTime = 100 * time.Millisecond
	// streamReuseTime replaces it after a large value, which others often follow, and after a failure, whose backoff the stream holds.
	streamReuseTime = 2 * time.Second
	// A saturated route uses only its stream, until it has had fewer than minPreferredCount unanswered requests for preferenceTime.
	preferenceTime = time.Second
	grantTimeout   = 2 * tlsconn.HandshakeTimeout
)

// stream is the TLS Link of a route, and that Link's rpc.Receiver.
type stream struct {
	rpc.Receiver // of the route
	route        *route
	link         *Link

	// unansweredCount includes requests that expired at the server, so it may stay above 0.
	unansweredCount   atomic.Int32
	minPreferredCount atomic.Int32
	// These are values of clock.Now.
	preferredUntil, lastInputAt, lastDeadline atomic.Int64

	// Guarded by client.mutex.
	openUntil      time.Duration
	grantDueAt     time.Duration // ends the wait for a grant; 0 if none is requested
	isGrantRefused bool
}

// openStreamLocked returns the route's stream, which stays open for at least streamIdleTime.
func (r *route) openStreamLocked(now time.Duration) *stream {
	s := r.stream.Load()
	if s == nil {
		c := r.client
		s = &stream{Receiver: r.receiver, route: r}
		s.link = NewLink(LinkOptions{
			Address: r.server.Address, Dialer: c.options.Dialer, RedialSlots: c.redialSlots,
			TLSConfig: c.options.Credentials.NewClientTLSConfig(r.server.ID, pki.RoleServer, c.options.IsRevoked),
		}, s)
		s.link.onGrant = s.handleGrant
		r.stream.Store(s)
	}
	s.keepOpenLocked(now + streamIdleTime)
	s.watchLocked(now)
	return s
}

func (s *stream) keepOpenLocked(until time.Duration) { s.openUntil = max(s.openUntil, until) }

// watchLocked sees to calls of closeIfIdleLocked, if datagrams can replace the stream.
func (s *stream) watchLocked(now time.Duration) {
	if c := s.route.client; s.route.isUsable.Load() && !s.route.isClosed {
		c.streams[s] = struct{}{}
		c.scheduleLocked(now, now+streamIdleTime)
	}
}

func (s *stream) closeIfIdleLocked(now time.Duration) {
	r, c := s.route, s.route.client
	delete(c.streams, s)
	lastInputAt, preferredUntil := time.Duration(s.lastInputAt.Load()), time.Duration(s.preferredUntil.Load())
	busyUntil := lastInputAt + wire.MaxWindow
	if preferredUntil != 0 {
		busyUntil = max(busyUntil, preferredUntil+streamReuseTime)
	}
	if s.unansweredCount.Load() > 0 {
		busyUntil = max(busyUntil, time.Duration(s.lastDeadline.Load())) + tlsconn.HandshakeTimeout
	}
	if !r.isUsable.Load() || now < max(s.openUntil, s.grantDueAt) || clock.Now() < busyUntil {
		s.watchLocked(now)
		return
	}
	r.stream.Store(nil)
	c.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), streamIdleTime)
		defer cancel()
		s.link.Close(ctx)
	})
}

// isPreferred reports whether every request uses the stream.
func (s *stream) isPreferred(attempt rpc.Attempt) bool {
	now := attempt.QueuedAt
	remaining := time.Duration(s.preferredUntil.Load()) - now
	if remaining > 0 && remaining < preferenceTime/2 && attempt.WaitingCount >= s.minPreferredCount.Load() {
		s.preferredUntil.Store(int64(now + preferenceTime))
	}
	return remaining > 0 || s.route.client.socket == nil
}

func (s *stream) send(request *wire.Request, attempt rpc.Attempt) error {
	if err := s.link.Send(request, attempt); err != nil {
		return err
	}
	if request.Kind != wire.KindCommit {
		s.unansweredCount.Add(1)
	}
	if request.Kind.IsRecordRequest() {
		s.route.tlsRequestCount.Add(1)
	}
	if deadline := int64(attempt.Deadline); request.Kind != wire.KindCommit && deadline > s.lastDeadline.Load() {
		s.lastDeadline.Store(deadline)
	}
	return nil
}

func (s *stream) requestGrantLocked(now time.Duration) {
	s.grantDueAt = now + grantTimeout
	s.link.requestGrant()
}

// handleGrant installs g, which is nil if the server issues no cookie to this client.
func (s *stream) handleGrant(g *grant, clockOffset time.Duration) {
	r, c := s.route, s.route.client
	c.mutex.Lock()
	defer c.sendAndUnlock()
	now := clock.GetUptime()
	requestedAt := cmp.Or(s.grantDueAt, now+grantTimeout) - grantTimeout
	s.grantDueAt, s.isGrantRefused = 0, g == nil
	if g == nil {
		return
	}
	if g.ClientSerial = c.options.Credentials.Identity().Serial; c.isGrantValid(g) {
		r.grant, r.clockOffset, r.isOffsetLoaded, c.isDirty = g, clockOffset, false, true
		if !r.isClosed && (r.isSilent || !r.isUsable.Load()) {
			r.sendProbeLocked(now, now-requestedAt)
		}
	}
}

func (s *stream) HandleConnect(now, roundTrip time.Duration) {
	r := s.route
	r.client.mutex.Lock()
	if r.roundTrip.mean == 0 {
		r.roundTrip.addSample(roundTrip)
	}
	r.client.mutex.Unlock()
	s.Receiver.HandleConnect(now, roundTrip)
}

func (s *stream) HandleReply(now time.Duration, reply *wire.Reply) (isExpected bool) {
	s.recordInput(now)
	isFollowUp := reply.Kind == wire.KindFollowUp
	if isExpected = s.Receiver.HandleReply(now, reply); isExpected && !isFollowUp {
		s.unansweredCount.Add(-1)
	}
	return isExpected
}

func (s *stream) HandleProgress(now time.Duration, partialBytes int) {
	s.recordInput(now)
	s.Receiver.HandleProgress(now, partialBytes)
}

func (s *stream) recordInput(now time.Duration) {
	if s.lastInputAt.Load() != int64(now) {
		s.lastInputAt.Store(int64(now))
	}
}

func (s *stream) HandleFailure(firstID, lastID uint64, err error) {
	r := s.route
	r.client.mutex.Lock()
	s.grantDueAt = 0
	s.preferredUntil.Store(0)
	if s.unansweredCount.Swap(0) > 0 {
		s.keepOpenLocked(clock.GetUptime() + streamReuseTime)
	}
	if r.lastDatagramID >= firstID {
		err = removeNotSent(err)
	}
	if r.isSilent && r.stream.Load() == s && !errors.Is(err, rpc.ErrMalformedReply) {
		r.failMessagesLocked(fmt.Errorf("no reply to datagrams, and TLS failed: %w", removeNotSent(err)))
	}
	r.client.mutex.Unlock()
	s.Receiver.HandleFailure(firstID, lastID, err)
}
