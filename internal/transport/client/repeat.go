package client

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
)

const (
	// maxRepeatCount bounds the repetitions to one server until it replies, so that a silent one cannot use up the budget.
	maxRepeatCount = 2
	// timePerByte allows for a link of 16 Mbit/s.
	timePerByte = 500 * time.Nanosecond

	// A burst of fragments that overflows a queue loses its tail each time. So once messages above
	// smallMessageBytes are lost for more than b servers within largeLossInterval, such messages use TLS for limitTime.
	smallMessageBytes = 5 << 10
	largeLossInterval = time.Second
	// A hot record's table has about 15 fragments, so at 3% loss a third of its messages lose one. A repetition fills that
	// gap sooner than TCP does, while all writers wait. So only the loss of minTableTransmissionCount transmissions counts,
	// unless a third of a reply is missing: behind a short queue, each repetition overflows it again.
	minTableTransmissionCount = 6
	// Small messages that are lost for more than b servers within smallLossInterval show congestion instead of a short
	// queue. The limit then lasts only for congestedLimitTime, so that its handshakes do not outlast their cause.
	smallLossInterval  = 10 * time.Second
	congestedLimitTime = time.Second
	// syncMargin is how long after its probe's reply a Store's acknowledgement may still arrive.
	syncMargin = 5 * time.Millisecond
	limitTime  = time.Minute
	// An idle client proves too few losses to recognize congestion. So a limit lasts only for firstLimitTime,
	// unless an earlier one has ended within limitMemory. A short queue pays for that with one more discovery.
	firstLimitTime = 4 * time.Second
	limitMemory    = 10 * time.Minute
	// maxRequestOverheadBytes exceeds the frame of any record request without its value.
	maxRequestOverheadBytes = 1200
)

// getSizeLimit returns the most bytes of a message, and of the replies to one.
func (c *Client) getSizeLimit(now time.Duration) int {
	if int64(now) < c.limitedUntil.Load() {
		return smallMessageBytes
	}
	return datagram.MaxPayloadBytes
}

// getSizeLimit exempts a lookup behind an upload, for which a connection is no faster than lossy datagrams.
func (m *message) getSizeLimit(now time.Duration) int {
	if m.attempt.IsBehindUpload {
		return datagram.MaxPayloadBytes
	}
	return m.route.client.getSizeLimit(now)
}

// getValueLimit returns the size above which a value needs a connection.
func (c *Client) getValueLimit(now time.Duration) int {
	return c.getSizeLimit(now) - maxRequestOverheadBytes
}

// Repeat transmits the request's message again under the same ID, so that the fragments of both transmissions combine.
func (r *route) Repeat(id uint64, timeout time.Duration, repetition rpc.Repetition) (nextAt time.Duration) {
	now := r.client.lock()
	defer r.client.unlock()
	isStalled := repetition.StallsAt != 0 && now >= repetition.StallsAt
	index := slices.IndexFunc(r.messages, func(m *message) bool { return m.isWaiting && m.attempt.ID == id })
	if index < 0 {
		return 0
	}

	m := r.messages[index]
	transferTime := time.Duration(len(m.payload)+m.replyFragmentBytes) * timePerByte
	timeout += transferTime
	if m.kind == wire.KindStore {
		timeout += min(r.storeTime*3/2, time.Second)
	}
	if r.lastExpiryAt > r.lastReplyAt { // Estimates from a past delay could outlast every request, and hide a blocked path.
		timeout = min(timeout, rpc.StallTime)
	}
	// Until a later message is answered, m may be in a queue behind those whose replies still arrive.
	dueAt, isOvertaken := m.repeatAfter+timeout, r.lastAnsweredSentAt > m.repeatAfter
	if !isOvertaken {
		dueAt = max(dueAt, r.lastReplyAt+timeout)
	} else if m.probe != nil { // A probe directly behind m overtakes its fsync.
		m.overtakenAt = cmp.Or(m.overtakenAt, now)
		dueAt = max(dueAt, m.overtakenAt+syncMargin)
	}
	if len(m.payload) > smallMessageBytes && m.kind == wire.KindStore && m.probe == nil && repetition.StallsAt != 0 && r.isUsable.Load() {
		// A probe queues behind m, so it waits only for the disk and the margin. It precedes the repetitions that refill the queue.
		if probeAt := dueAt - transferTime - r.receiver.Health().RoundTrip; now < probeAt {
			return probeAt
		}
		m.probe = r.transmitProbeLocked(now, m.expiresAt)
	}
	if now < dueAt && !m.needsConnection {
		return dueAt
	}
	if !isOvertaken && !m.needsConnection && m.mayWaitInDownlinkLocked(now, timeout) {
		return now + timeout
	}
	if isOvertaken || (isStalled && m.replyFragmentBytes > smallMessageBytes) {
		m.recordLossLocked(now, isStalled)
	}
	if m.needsConnection || (r.established.Load() != nil && !repetition.IsBehindUpload) || m.getSize() > m.getSizeLimit(now) {
		m.moveLocked(now, true)
		return 0
	}
	extraProbeCount := r.extraProbeCount
	// The probe and the handshake of a check would lengthen the queue in which m waits.
	if isStalled && !r.client.backlog.isQueued(now, m.repeatAfter, m.backlog.offset) {
		r.checkReachabilityLocked(now, repetition, m.priority != 0)
	}
	nextAt = now + max(timeout, min((now-m.sentAt[0])/2, rpc.StallTime))
	if r.extraProbeCount > extraProbeCount { // The probe's answer allows the next repetition, which must not wait for the backoff.
		nextAt = now + timeout
	}
	if dueAt = m.getDepartureTimeLocked() + timeout; !isOvertaken && now < dueAt {
		return min(nextAt, dueAt)
	}
	// A reply behind an upload is exempt from the size limit, so it may overflow the downlink's queue each time.
	// Such requests are repeated in turn, because the bursts of several servers would share that queue.
	overflowsQueue := m.attempt.IsBehindUpload && m.replyFragmentBytes > smallMessageBytes
	if overflowsQueue && now < r.client.backlog.largeReplyDueAt {
		return r.client.backlog.largeReplyDueAt
	}
	mayRepeat := (isOvertaken || r.repeatCount < maxRepeatCount) && now >= r.congestedUntil
	if mayRepeat && m.transmissionCount < maxTransmissionCount && repetition.Budget.TryWithdraw(now) {
		r.repeatCount++
		m.retries = repetition.Budget
		m.transmitLocked(now)
		if overflowsQueue {
			r.client.backlog.largeReplyDueAt = now + min(timeout, rpc.StallTime)
		}
	}
	return nextAt
}

func (m *message) getSize() int { return max(len(m.payload), m.replyFragmentBytes) }

// recordLossLocked follows the proof that a transmission of m was lost: its server has answered a later one,
// or only a part of its reply has arrived. A delay in the network never gives that proof.
func (m *message) recordLossLocked(now time.Duration, isStalled bool) (exceedsLimit bool) {
	r, c := m.route, m.route.client
	if m.attempt.IsBehindUpload { // An upload's queue drops requests of any size.
		return false
	}
	if m.getSize() <= smallMessageBytes {
		m.recordSmallLossLocked(now)
		return false
	}
	if m.hasTable && !m.hasLostReplyBurst() && m.transmissionCount < minTableTransmissionCount {
		return false
	}
	if isStalled || (now-r.lastLargeLossAt > largeLossInterval && !c.largeLosses.TryWithdraw(now)) {
		c.startLimitLocked(now)
	}
	r.lastLargeLossAt = now
	return m.getSize() > c.getSizeLimit(now)
}

// hasLostReplyBurst reports whether over a third of the reply's fragments are missing, which random loss rarely causes.
func (m *message) hasLostReplyBurst() bool {
	return 3*m.receivedCount < 2*(m.replyFragmentBytes/datagram.MaxBytes)
}

// startLimitLocked leaves a limit in force alone, because one discovery has several losses.
func (c *Client) startLimitLocked(now time.Duration) {
	switch limitedUntil := time.Duration(c.limitedUntil.Load()); {
	case limitedUntil == 0 || now-limitedUntil > limitMemory:
		c.limitedUntil.Store(int64(now + firstLimitTime))
	case now >= limitedUntil:
		c.limitedUntil.Store(int64(now + limitTime))
	}
	c.shortenLimitIfCongestedLocked(now)
}

// recordSmallLossLocked ignores a message that may have shared the client's link with large values.
func (m *message) recordSmallLossLocked(now time.Duration) {
	c := m.route.client
	if !m.isBehindValues && c.backlog.downloadingAt < m.sentAt[0]-largeLossInterval {
		m.route.lastSmallLossAt = now
		c.shortenLimitIfCongestedLocked(now)
	}
}

func (c *Client) shortenLimitIfCongestedLocked(now time.Duration) {
	limitedUntil := int64(now + congestedLimitTime)
	if c.limitedUntil.Load() <= limitedUntil {
		return
	}
	lossyCount := 0
	for _, r := range c.routes {
		if r.lastSmallLossAt != 0 && now-r.lastSmallLossAt < smallLossInterval {
			lossyCount++
		}
	}
	if lossyCount > c.Thresholds.Faults {
		c.limitedUntil.Store(limitedUntil)
	}
}
