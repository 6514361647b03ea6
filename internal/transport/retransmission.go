package transport

import (
	"cmp"
	"time"

	"pickett.example/maskstore/internal/transport/datagram"
)

const (
	// maxTransmissionCount bounds the transmissions of a message, and maxSilentTransmissionCount those to a server that is silent.
	maxTransmissionCount       = 8
	maxSilentTransmissionCount = 2
	// minTimeoutMargin is the least time by which a timeout exceeds the mean round trip.
	minTimeoutMargin = 5 * time.Millisecond
	// initialRoundTrip applies without a sample (RFC 8085, section 3.1.1).
	initialRoundTrip = time.Second
	// initialStoreTime applies until a server has reported its own, and maxStoreTime bounds that.
	initialStoreTime = 20 * time.Millisecond
	maxStoreTime     = time.Second
	// timePerByte allows for a link of 16 Mbit/s.
	timePerByte = 500 * time.Nanosecond

	// Retransmissions may add one datagram for every retransmissionDivisor that are sent for the
	// first time, and one in each retransmissionRefillInterval, after a burst of maxRetransmissionBalance.
	retransmissionDivisor        = 5
	retransmissionRefillInterval = 200 * time.Millisecond
	maxRetransmissionBalance     = 256
)

// roundTripEstimator is that of RFC 6298, adapted to one sample a minute: it starts with a
// small deviation, and follows a shorter round trip quickly, because delays only ever add to it.
type roundTripEstimator struct{ mean, deviation time.Duration }

func (e *roundTripEstimator) addSample(sample time.Duration) {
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

// retransmissionBudget keeps retransmissions from sustaining an overload. Its unit is a datagram.
type retransmissionBudget struct {
	balance    float64
	refilledAt time.Duration
}

func estimateDatagramCount(payloadBytes int) float64 {
	return float64(1 + payloadBytes/datagram.MaxBytes)
}

func (b *retransmissionBudget) deposit(payloadBytes int) {
	b.balance += estimateDatagramCount(payloadBytes) / retransmissionDivisor
}

func (b *retransmissionBudget) withdraw(now time.Duration, payloadBytes int) (isAllowed bool) {
	b.balance = min(b.balance+float64(now-b.refilledAt)/float64(retransmissionRefillInterval), maxRetransmissionBalance)
	if b.refilledAt = now; b.balance < 1 {
		return false
	}
	b.balance -= estimateDatagramCount(payloadBytes)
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

// retransmitLocked sends m again if the limits allow it, and otherwise waits for another timeout.
func (m *message) retransmitLocked(now time.Duration) {
	switch c := m.route.client; {
	case m.transmissionCount == maxTransmissionCount:
		m.retransmitAt = 0
	case m.route.isSilent && !m.isProbe && m.transmissionCount >= maxSilentTransmissionCount, !c.budget.withdraw(now, len(m.payload)):
		m.retransmitAt = now + max(m.getTimeout(), now-m.createdAt)
	default:
		c.retransmissionCount.Add(1)
		m.transmitLocked(now)
	}
}
