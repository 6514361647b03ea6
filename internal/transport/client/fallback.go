package client

import (
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/control"
)

// This file decides whether a route uses datagrams. It starts on TLS, and switches once a full-size probe is answered.
//
// Silence alone never moves it back, because a stopped server is silent too. Silence only starts a check, at a limited
// rate: a TLS handshake, followed by a probe. UDP is blocked if the handshake succeeds and the probe is silent.
//
// A path may also drop only large datagrams. So silence causes a ping, which is a small probe. If that is
// answered and the silent message still is not, a probe decides, and no handshake is needed before it.

const (
	// A message is silent if its server sends nothing for silenceTimeoutCount timeouts, and at least minSilenceTime.
	minSilenceTime      = 250 * time.Millisecond
	silenceTimeoutCount = 4
	// A client starts checkBurstCount checks at once, and then one in each checkInterval. A connection that congestion opens counts as one.
	checkBurstCount = 3
	checkInterval   = 5 * time.Second
	// While other servers answer, a route is checked after minSilentCount silent
	// messages. That number doubles with each check, up to maxCheckDoublingCount times.
	minSilentCount        = 4
	maxCheckDoublingCount = 5

	probeLifetime = 3 * time.Second
	// minProbeSilenceTime exceeds minSilenceTime, because a wrong verdict costs a handshake with every server.
	minProbeSilenceTime = time.Second
	// probeInterval separates the probes of a route that uses TLS. Only requests cause them.
	probeInterval = 30 * time.Second
	pingInterval  = time.Second
	// rejectionInterval separates the connections that rejections can cause on one route.
	rejectionInterval = time.Second
)

func newCheckLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(checkInterval), checkBurstCount)
}

// sendProbeLocked takes the duration of the handshake or ping that the server has just answered, or 0.
// A slow one shows a queue, in which the probe will wait too.
func (r *route) sendProbeLocked(now, checkDuration time.Duration) {
	m := r.newMessageLocked(now)
	envelope := m.getEnvelope()
	m.purpose, m.payload, m.expiresAt = purposeProbe, control.NewProbeFrame(envelope.GetCapacity()), now+probeLifetime
	r.nextProbeAt = now + probeInterval
	m.startLocked(now)
	m.silentAt = max(m.silentAt, now+max(minProbeSilenceTime, 2*checkDuration))
}

func (r *route) sendPingLocked(now time.Duration) {
	m := r.newMessageLocked(now)
	m.purpose, m.payload, m.expiresAt = purposePing, control.AppendFrame(nil, control.KindProbe, nil), now+pingInterval
	r.nextPingAt = now + pingInterval
	m.startLocked(now)
}

func (m *message) isSilent() bool {
	return m.unansweredCount > 0 && m.transmissionCount > 0 && m.silentAt == 0
}

func (m *message) handleProbeReplyLocked(now time.Duration) {
	r := m.route
	m.removeLocked()
	if m.purpose == purposePing {
		if r.isUsable.Load() && now >= r.congestedUntil && slices.ContainsFunc(r.listMessagesLocked(), (*message).isSilent) {
			r.sendProbeLocked(now, now-m.createdAt)
		}
		return
	}
	r.setUsableLocked(r.grant != nil)
	if s := r.stream.Load(); s != nil {
		s.watchLocked(now)
	}
}

func (m *message) handleSilenceLocked(now time.Duration) {
	r, c := m.route, m.route.client
	if !r.isUsable.Load() || m.purpose == purposePing {
		return
	}
	if m.purpose == purposeProbe { // The server has just answered a handshake or a ping.
		r.handleBlockedLocked(now)
		return
	}
	if !r.isSilent && now >= max(r.nextPingAt, r.congestedUntil) {
		r.sendPingLocked(now)
	}
	if r.lastReplyAt < m.createdAt {
		r.isSilent = true
		r.silentCount++
		if !c.hasWideSilenceLocked() && !slices.Contains(c.silentRoutes, r) {
			c.silentRoutes = append(c.silentRoutes, r)
		}
	}
	if s := r.stream.Load(); s != nil && now < s.grantDueAt {
		return
	}
	if (c.hasWideSilenceLocked() || r.silentCount >= minSilentCount<<r.checkCount) && c.checkLimiter.Allow() {
		r.silentCount, r.checkCount = 0, min(r.checkCount+1, maxCheckDoublingCount)
		r.openStreamLocked(now).requestGrantLocked(now)
	}
}

// hasWideSilenceLocked reports whether more servers are silent than faults explain.
func (c *Client) hasWideSilenceLocked() bool { return len(c.silentRoutes) > c.options.GetFaultCount() }

// handleBlockedLocked moves r to TLS. If the silence is wide, the other routes follow without a check of their own.
func (r *route) handleBlockedLocked(now time.Duration) {
	c := r.client
	r.setUsableLocked(false)
	if c.hasWideSilenceLocked() {
		c.isBlocked, c.checkLimiter = true, newCheckLimiter()
	}
	for _, m := range c.messages {
		if m.unansweredCount > 0 && (m.route == r || c.isBlocked) {
			m.route.setUsableLocked(false)
			m.moveToStreamLocked(now)
		}
	}
}

// handleRejectionLocked repeats m over TLS, and asks for a new cookie there. Anyone who
// saw the request can forge a rejection, so the route keeps its cookie until it has another.
func (m *message) handleRejectionLocked(now time.Duration) {
	r := m.route
	if now >= r.nextRejectionAt {
		r.nextRejectionAt = now + rejectionInterval
		r.openStreamLocked(now).requestGrantLocked(now)
	}
	if r.stream.Load() != nil && m.unansweredCount > 0 {
		m.moveToStreamLocked(now)
	}
}

// moveToStreamLocked repeats the unanswered requests of m over TLS.
func (m *message) moveToStreamLocked(now time.Duration) {
	s := m.route.openStreamLocked(now)
	for index := range m.requests {
		if request := &m.requests[index]; !request.isAnswered {
			m.moveRequestLocked(s, request)
		}
	}
	for _, commit := range m.commits {
		_ = s.send(commit.request, commit.attempt) // A Commit may be lost.
	}
	m.removeLocked()
	s.link.Flush()
}

func (m *message) moveRequestLocked(s *stream, sent *sentRequest) {
	m.markAnsweredLocked(sent)
	var request wire.Request
	err := wire.DecodeRequest(m.payload[sent.start:sent.end], &request)
	if err == nil {
		err = s.send(&request, sent.attempt)
	}
	if id := sent.attempt.ID; err != nil {
		m.route.client.goroutines.Go(func() { s.Receiver.HandleFailure(id, id, removeNotSent(err)) })
	}
}

// removeNotSent adapts a Link's error to requests that may have left in datagrams.
func removeNotSent(err error) error {
	if !errors.Is(err, rpc.ErrNotSent) {
		return err
	}
	return errors.New(strings.TrimPrefix(err.Error(), rpc.ErrNotSent.Error()+": "))
}
