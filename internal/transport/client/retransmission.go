package client

import (
	"cmp"
	"time"
)

const (
	// maxTransmissionCount bounds the transmissions of a message.
	maxTransmissionCount = 8
	// silentRetransmissionInterval separates the retransmissions to a server that is silent.
	silentRetransmissionInterval = 5 * time.Second
	// minTimeoutMargin is the least time by which a timeout exceeds the mean round trip. A busy server's
	// jitter reaches that, and a read seldom needs a retransmission, because other members answer.
	minTimeoutMargin = 20 * time.Millisecond
	// initialRoundTrip applies without a sample (RFC 8085, section 3.1.1).
	initialRoundTrip = time.Second
	// initialStoreTime applies until a server has reported its own, and maxStoreTime bounds that.
	initialStoreTime = 20 * time.Millisecond
	maxStoreTime     = time.Second
	// timePerByte allows for a link of 16 Mbit/s.
	timePerByte = 500 * time.Nanosecond

	// Retransmissions may add one message for every retransmissionDivisor that are sent for the
	// first time, and one in each retransmissionRefillInterval, after a burst of maxRetransmissionBalance.
	retransmissionDivisor        = 8
	retransmissionRefillInterval = 200 * time.Millisecond
	maxRetransmissionBalance     = 32
)

// roundTripEstimator is that of RFC 6298, adapted to one sample a minute: it starts with a
// small deviation, and follows a shorter round trip quickly, because delays only ever add to it.
type roundTripEstimator struct{ mean, deviation, minimum time.Duration }

func (e *roundTripEstimator) addSample(sample time.Duration) {
	e.minimum = min(cmp.Or(e.minimum, sample), sample)
	switch excess := sample - e.mean; {
	case e.mean == 0 || sample < e.mean/2:
		e.mean, e.deviation = sample, max(sample/16, e.deviation/2)
	case excess < 0:
		e.mean, e.deviation = e.mean+excess/4, e.deviation-e.deviation/8
	default:
		e.mean, e.deviation = e.mean+excess/8, e.deviation+(excess-e.deviation)/4
	}
}

func (e *roundTripEstimator) getTimeout() time.Duration {
	return cmp.Or(e.mean, initialRoundTrip) + max(4*e.deviation, minTimeoutMargin+e.mean/8)
}

// retransmissionBudget keeps retransmissions from sustaining an overload. Its unit is a message.
type retransmissionBudget struct {
	balance    float64
	refilledAt time.Duration
}

func (b *retransmissionBudget) deposit() { b.balance += 1.0 / retransmissionDivisor }

func (b *retransmissionBudget) withdraw(now time.Duration) (isAllowed bool) {
	b.balance = min(b.balance+float64(now-b.refilledAt)/float64(retransmissionRefillInterval), maxRetransmissionBalance)
	if b.refilledAt = now; b.balance < 1 {
		return false
	}
	b.balance--
	return true
}

// getTimeout returns the time within which one transmission of m is normally answered.
func (m *message) getTimeout() time.Duration {
	timeout := m.route.roundTrip.getTimeout() + time.Duration(len(m.payload))*timePerByte
	if len(m.storedRecords) > 0 {
		timeout += cmp.Or(m.route.storeTime, initialStoreTime) * 3 / 2
	}
	return timeout
}

// planRetransmission doubles the timeout with each transmission.
func (m *message) planRetransmission(now time.Duration) {
	m.retransmitAt = now + m.getTimeout()<<(m.transmissionCount-1)
}

// retransmitLocked follows a timeout of m. Like TCP's single timer, it lets a route repeat only one message
// until a reply arrives, and none while replies to earlier messages still arrive, because m is then behind them in a queue.
func (m *message) retransmitLocked(now time.Duration) {
	r := m.route
	switch queueEnd := r.lastReplyAt + m.getTimeout(); {
	case m.purpose == purposePing:
		m.retransmitAt = 0
	case r.lastAnsweredSentAt < m.sentAt[m.transmissionCount-1] && now < queueEnd:
		m.retransmitAt = queueEnd
	case m.purpose == purposeProbe: // A probe that is not repeated would mistake a loss for a firewall.
		m.repeatLocked(now)
	case now < r.nextRetransmitAt || !r.client.budget.withdraw(now):
		m.retransmitAt = now + max(m.getTimeout(), (now-m.createdAt)/2)
	default:
		m.repeatLocked(now)
		if r.nextRetransmitAt = m.retransmitAt; r.isSilent {
			r.nextRetransmitAt = now + silentRetransmissionInterval
		}
	}
}

func (m *message) repeatLocked(now time.Duration) {
	if m.retransmitAt = 0; m.transmissionCount < maxTransmissionCount {
		m.route.client.retransmissionCount.Add(1)
		m.transmitLocked(now)
	}
}
