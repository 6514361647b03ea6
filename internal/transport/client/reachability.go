package client

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/rpc"
)

// This file decides whether a route uses datagrams. It starts on TLS, and switches once a full-size probe is answered.
//
// Silence alone never moves it back, because a stopped server is silent too. A stalled operation starts a check
// of each silent member: a probe, a handshake, and another probe. The path is bad if only the handshake succeeds.
// Both probes are repeated, because a congested server drops datagrams, and handshakes would congest it further.

const (
	// minProbeTimeout is long, because a starved client or a long queue must not look like a firewall.
	minProbeTimeout = time.Second
	// A check's probe is sent again after probeRepetitionInterval, at each tick within minProbeTimeout.
	probeRepetitionInterval = tickInterval / 2
	// In an outage, a client checks n servers at once, and then one in each checkInterval. It
	// checks one server once in recheckInterval, and replaces its rejected cookie once in replacementInterval.
	checkInterval       = 2 * time.Second
	recheckInterval     = 5 * time.Second
	replacementInterval = 6 * time.Second
	// maxExtraProbeCount bounds the probes to one server, besides those of its checks, until it replies.
	maxExtraProbeCount = 3
)

// probeState is the part of a route that this file uses.
type probeState struct {
	address                        netip.AddrPort // for datagrams
	probeDueAt                     time.Duration  // 0 unless a probe awaits its answer
	checkedConnection              *connection    // has succeeded just before that probe; may be nil
	probeRepetitionAt              time.Duration  // when that probe is sent again
	extraProbeCount                int            // since the last reply
	nextCheckAt, nextReplacementAt time.Duration
	hasLostProbe                   bool          // since the last answered one, although the server runs
	isProbeSheddable               bool          // the server understands priorities
	checkedAt                      time.Duration // when the latest check began
	checkedCallStart               time.Duration // of the operation that began it
	unreachableSince               time.Duration // when a check's probe first failed; 0 after any reply
	stalledAt                      time.Duration // when a stalled operation last waited for a datagram of this server
	silentAloneSince               time.Duration // 0 unless a request has expired while other servers answered, and none was answered since
}

// checkReachabilityLocked follows a message that is overdue while its operation is stalled.
// If other members have answered, this is no outage, and the checks and dials that faulty ones waste must not delay it.
// Nor is it one if servers reject cookies, unless they also refuse the client's certificate.
func (r *route) checkReachabilityLocked(now time.Duration, repetition rpc.Repetition, hasPriority bool) {
	c, hasReplies := r.client, repetition.HasReplies
	c.isDirty = c.isDirty || (r.stalledAt == 0 && r.lastReplyAt == 0) // see ExportRoutes
	r.stalledAt = now
	if hasReplies {
		c.contactAt = now
	}
	if d := &c.dialer; (hasReplies || (r.isRejected && d.isReplacementInterrupted)) && now >= d.nextDepositAt {
		d.nextDepositAt = now + checkInterval
		d.budgets[dialCheck].Deposit(1)
		d.budgets[dialRejected].Deposit(1)
	}
	switch {
	case !r.isUsable.Load() || r.current != nil:
	case r.isRejected && now >= r.nextReplacementAt:
		r.requestDialLocked(now, dialRejected)
	case !r.isRejected && now >= r.nextCheckAt && (hasReplies || c.checks.TryWithdraw(now)):
		r.checkedAt, r.nextCheckAt = now, now+recheckInterval
		r.checkedCallStart = repetition.StallsAt - rpc.StallTime
		r.lookUpLocked()
		r.isProbeSheddable = hasPriority
		r.sendProbeLocked(now, 0)
	case hasReplies && now < c.lossyUntil && r.mayHaveLostDatagramsLocked(now):
		r.extraProbeCount++
		r.transmitProbeLocked(now, now+minProbeTimeout)
	}
}

// mayHaveLostDatagramsLocked reports whether a server that has just answered has used up its repetitions. Only a
// probe's answer allows another, so one lost probe would cost a dial and the rest of the request's timeout.
// That applies only to writes, because a repeated read adds a value to the queue that may have dropped its reply.
func (r *route) mayHaveLostDatagramsLocked(now time.Duration) bool {
	hasWrite := slices.ContainsFunc(r.messages, func(m *message) bool {
		return m.isWaiting && (m.kind.StartsWrite() || m.kind == wire.KindStore)
	})
	return hasWrite && r.repeatCount >= maxRepeatCount && r.extraProbeCount < maxExtraProbeCount && !r.isRejected &&
		r.lastReplyAt != 0 && now-r.lastReplyAt < recheckInterval && now >= r.congestedUntil
}

// sendProbeLocked takes the duration of the handshake that the server has just answered, or 0.
// A slow one shows a queue, in which the probe will wait too.
func (r *route) sendProbeLocked(now, handshakeDuration time.Duration) {
	r.probeDueAt, r.checkedConnection = now+max(minProbeTimeout, 2*handshakeDuration), nil
	r.probeRepetitionAt = now + probeRepetitionInterval
	r.transmitProbeLocked(now, r.probeDueAt+lateReplyTime)
}

// repeatProbeLocked applies only to a check, and not behind the client's own queue.
// Without a proven loss or a handshake, the server has probably paused, and the probes would wait in its socket.
func (r *route) repeatProbeLocked(now time.Duration) {
	isDue := now >= r.probeRepetitionAt && now < r.probeDueAt && r.probeDueAt-now < minProbeTimeout
	mayBeLost := r.checkedConnection != nil || (now < r.client.lossyUntil && r.client.hasRecentContactLocked(now))
	if isDue && mayBeLost && r.isUsable.Load() && now >= r.congestedUntil {
		r.probeRepetitionAt = now + probeRepetitionInterval
		r.transmitProbeLocked(now, r.probeDueAt+lateReplyTime)
	}
}

func (r *route) transmitProbeLocked(now, expiresAt time.Duration) *message {
	m := r.newMessageLocked(now)
	if r.isProbeSheddable && r.isUsable.Load() { // A refusal ends the check, and is much smaller than an answer.
		m.priority = wire.MaxCallPriority
	}
	envelope := m.getEnvelope()
	m.payload, m.expiresAt = control.NewProbeFrame(envelope.GetCapacity()), expiresAt
	m.transmitLocked(now)
	return m
}

func (r *route) handleProbeReplyLocked(now time.Duration) {
	c := r.client
	r.hasLostProbe = false
	r.probeDueAt, r.checkedConnection = 0, nil
	if r.wantedDial == dialCheck || (!r.isUsable.Load() && r.wantedDial == dialBackground) {
		r.dequeueLocked()
	}
	if !r.isUsable.Load() && r.grant != nil {
		r.setUsableLocked(true)
		r.placeAgainLocked(now, r.takeHeldRequestsLocked()...)
	}
	r.retireIfIdleLocked(now)
	wasBlocked := c.badPathCount > c.Thresholds.Faults
	c.badPathCount = 0
	for _, other := range c.routes {
		if wasBlocked && other.needsProbeLocked() {
			other.sendProbeLocked(now, 0)
		}
	}
}

func (r *route) needsProbeLocked() bool {
	return r.receiver != nil && r.grant != nil && !r.isUsable.Load() && r.probeDueAt == 0 && !r.isClosed
}

// expireProbeLocked takes a check to its next step.
func (r *route) expireProbeLocked(now time.Duration) {
	if r.probeDueAt == 0 || now < r.probeDueAt {
		return
	}
	c, checked := r.client, r.checkedConnection
	r.probeDueAt, r.checkedConnection = 0, nil
	switch {
	case !r.isUsable.Load():
	case checked == nil:
		r.unreachableSince = cmp.Or(r.unreachableSince, now)
		switch {
		case r.isFirewallLikelyLocked(now):
			r.requestDialLocked(now, dialCheck)
		case r.lastDatagramAt >= r.checkedCallStart: // One lost probe may have waited in a queue, or preceded the server's start.
			r.hasLostProbe, r.nextCheckAt = true, 0
		default:
			r.nextCheckAt = r.checkedAt + longCallTime
		}
	case checked == r.current: // Otherwise the server may have stopped in between.
		checked.returnTokenLocked(now)
		r.stopDatagramsLocked(now)
		c.checks.Deposit(1)
		c.badPathCount++
		// One of b+1 servers is correct, so the cause is the network. The other routes follow without a check.
		for _, other := range c.routes {
			if c.badPathCount > c.Thresholds.Faults && other.lastReplyAt < checked.dialedAt {
				other.stopDatagramsLocked(now)
			}
		}
	}
}

func (r *route) stopDatagramsLocked(now time.Duration) {
	r.setUsableLocked(false)
	for _, m := range r.listWaitingMessages() {
		m.moveLocked(now, false)
	}
}

func (r *route) setUsableLocked(isUsable bool) {
	if r.isUsable.Swap(isUsable) != isUsable {
		r.client.isDirty = true
	}
}

// lookUpLocked follows the server's host name if it no longer has the address in use.
func (r *route) lookUpLocked() {
	c := r.client
	r.isAddressStale = false
	c.environment.LookUp(r.server.Address, func(addresses []netip.AddrPort) {
		now := c.lock()
		defer c.unlock()
		if len(addresses) == 0 || slices.Contains(addresses, r.address) || r.isClosed {
			return
		}
		index := slices.IndexFunc(addresses, func(other netip.AddrPort) bool { return other.Addr().Is4() == r.address.Addr().Is4() })
		r.address, c.isDirty = addresses[max(index, 0)], true
		c.checks.Deposit(1)
		for _, m := range r.messages {
			if (m.isWaiting || m.isProbe()) && m.transmissionCount < maxTransmissionCount {
				m.transmitLocked(now)
			}
		}
	})
}

// IsProbing reports whether any probe has yet to show whether its server is reachable by datagrams.
func (c *Client) IsProbing() bool {
	c.lock()
	defer c.unlock()
	return slices.ContainsFunc(c.routes, func(r *route) bool { return r.probeDueAt != 0 })
}
