package client

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/datagram"
)

const (
	// maxRepeatCount bounds the repetitions to one server until it replies, so that a silent one cannot use up the budget.
	maxRepeatCount = 2
	// initialStoreTime applies until a server has reported its own, and maxStoreTime bounds that.
	initialStoreTime = 20 * time.Millisecond
	maxStoreTime     = time.Second
	// timePerByte allows for a link of 16 Mbit/s.
	timePerByte = 500 * time.Nanosecond

	// A burst of fragments that overflows a queue loses the same tail each time. So once messages above
	// smallMessageBytes are lost for more than b servers within largeLossInterval, such messages use TLS for limitTime.
	smallMessageBytes = 5 << 10
	largeLossInterval = time.Second
	limitTime         = time.Minute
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

// getValueLimit returns the size above which a value needs a connection.
func (c *Client) getValueLimit(now time.Duration) int {
	return c.getSizeLimit(now) - maxRequestOverheadBytes
}

// Repeat transmits the request's message again under the same ID, so that the fragments of both transmissions combine.
func (r *route) Repeat(id uint64, timeout time.Duration, repetition rpc.Repetition) (nextAt time.Duration) {
	now := r.client.lock()
	defer r.client.unlock()
	isStalled := repetition.StallsAt != 0 && now >= repetition.StallsAt
	index := slices.IndexFunc(r.messages, func(m *message) bool {
		request := m.findRequest(id)
		return request != nil && !request.isAnswered && m.waitingCount > 0
	})
	if index < 0 {
		if isStalled && r.wantedDial == dialClaimed {
			r.requestDialLocked(now, dialRequired)
		}
		if r.wantedDial == dialClaimed || len(r.backlog.requests) > 0 {
			return now + rpc.StallTime
		}
		return 0
	}

	m := r.messages[index]
	timeout += time.Duration(len(m.payload)+m.partialReplyBytes) * timePerByte
	if len(m.storedRecords) > 0 {
		timeout += cmp.Or(r.storeTime, initialStoreTime) * 3 / 2
	}
	if dueAt := m.repeatAfter + timeout; m.transmissionCount == 0 || now < dueAt {
		return max(dueAt, now+timeout/8)
	}
	if r.handleLargeLossLocked(now, m, isStalled) {
		return 0
	}
	if isStalled {
		r.checkReachabilityLocked(now)
	}
	mayRepeat := now >= r.congestedUntil && r.repeatCount < maxRepeatCount && m.transmissionCount < maxTransmissionCount
	if mayRepeat && repetition.Budget.TryWithdraw(now) {
		r.repeatCount++
		m.retries = repetition.Budget
		m.transmitLocked(now)
	}
	return now + max(timeout, (now-m.createdAt)/2)
}

// handleLargeLossLocked reports whether it has moved the requests of m, which is overdue, to a connection.
// Only a server that answers otherwise shows that the size is the cause.
func (r *route) handleLargeLossLocked(now time.Duration, m *message, isStalled bool) bool {
	c := r.client
	if max(len(m.payload), m.partialReplyBytes) <= smallMessageBytes {
		return false
	}
	isAnswering, isNewLoss := m.createdAt-r.lastReplyAt < largeLossInterval, now-r.lastLargeLossAt > largeLossInterval
	if isAnswering && (isStalled || (isNewLoss && !c.largeLosses.TryWithdraw(now))) {
		c.limitedUntil.Store(int64(now + limitTime))
		c.isDirty = true
	}
	if isNewLoss {
		r.lastLargeLossAt = now
	}
	if c.getSizeLimit(now) > smallMessageBytes {
		return false
	}
	r.placeAgainLocked(now, m.takeRequestsLocked(dialRequired))
	return true
}
