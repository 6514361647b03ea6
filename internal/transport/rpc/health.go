package rpc

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// The round-trip averages restart after restartSampleCount consecutive samples far below them
	// that span restartTime. Otherwise one pause would distort them for the next 40 replies.
	restartSampleCount = 3
	restartTime        = 500 * time.Millisecond

	// minTimeoutMargin is the least time by which a timeout exceeds the mean round trip. A busy server's jitter reaches it.
	minTimeoutMargin = 20 * time.Millisecond

	// MaxReportAge is how long after a round trip further requests report its queueing delay to the server.
	MaxReportAge = 100 * time.Millisecond
	// baseRoundTripRiseTime is the time in which the shortest round trip follows a change to a longer route.
	baseRoundTripRiseTime = 2 * time.Minute
)

// Health is a snapshot of a Peer. Its times are values of the Peer's clock.
type Health struct {
	Connected bool
	IsLossy   bool // see LinkLossy
	IsUntried bool // see LinkUntried
	// LossPercent is the share of the latest Ticket requests that were lost, or whose replies were. It is 0 if there were few.
	LossPercent int32
	// RoundTrip and RoundTripDeviation are moving averages over the lookups (Read, Query and Fetch),
	// including those answered after their timeout. The first connection seeds them.
	RoundTrip          time.Duration
	RoundTripDeviation time.Duration
	MinRoundTrip       time.Duration // the lowest RoundTrip so far, which rises with BaseRoundTrip
	BaseRoundTrip      time.Duration // the lowest sample, which slowly follows a longer route
	TicketRoundTrip    time.Duration // a moving average over the Tickets, or 0; a client that only edits sends no lookup
	LastReplyAt        time.Duration
	// WaitingSince is when the current silence began, or 0 if no request is unanswered.
	// A request still counts as unanswered for some seconds after its timeout.
	WaitingSince time.Duration
}

// GetTimeout returns the time after which a lookup without a reply may have been lost.
func (h Health) GetTimeout() time.Duration {
	return h.RoundTrip + max(4*h.RoundTripDeviation, minTimeoutMargin+h.RoundTrip/8)
}

// healthEstimator has one writer at a time. getHealth reads only its atomic fields.
type healthEstimator struct {
	roundTrip, roundTripDeviation, minRoundTrip atomic.Int64
	baseRoundTrip, lastReplyAt, waitingSince    atomic.Int64
	ticketRoundTrip                             atomic.Int64
	ticketLoss                                  ticketLossMeter

	// queueingDelay is the excess over baseRoundTrip of the sample at sampledAt.
	queueingDelay, sampledAt time.Duration
	// These describe the current run of samples far below the averages.
	lowSampleCount int
	lowSince       time.Duration
}

func (h *healthEstimator) getHealth(state LinkState) Health {
	return Health{
		Connected:          state >= LinkConnected,
		IsLossy:            state == LinkLossy,
		IsUntried:          state == LinkUntried,
		LossPercent:        h.ticketLoss.lossPercent.Load(),
		RoundTrip:          time.Duration(h.roundTrip.Load()),
		RoundTripDeviation: time.Duration(h.roundTripDeviation.Load()),
		MinRoundTrip:       time.Duration(h.minRoundTrip.Load()),
		BaseRoundTrip:      time.Duration(cmp.Or(h.baseRoundTrip.Load(), h.roundTrip.Load())),
		TicketRoundTrip:    time.Duration(h.ticketRoundTrip.Load()),
		LastReplyAt:        time.Duration(h.lastReplyAt.Load()),
		WaitingSince:       time.Duration(h.waitingSince.Load()),
	}
}

func (h *healthEstimator) setRoundTrip(mean, deviation time.Duration) {
	h.roundTrip.Store(int64(mean))
	h.roundTripDeviation.Store(int64(deviation))
	previous := h.minRoundTrip.Load()
	if lowest := min(max(cmp.Or(previous, int64(mean)), h.baseRoundTrip.Load()), int64(mean)); lowest != previous {
		h.minRoundTrip.Store(lowest)
	}
}

// seedRoundTrip starts the averages, unless they have a value.
func (h *healthEstimator) seedRoundTrip(sample time.Duration) {
	if h.roundTrip.Load() == 0 {
		h.setRoundTrip(sample, sample/4)
	}
}

func (h *healthEstimator) recordReply(now time.Duration) {
	// The replies of one batch have the same time, and an atomic store costs more than a load.
	if h.lastReplyAt.Load() != int64(now) {
		h.lastReplyAt.Store(int64(now))
		h.waitingSince.Store(int64(now))
	}
}

// recordTicketRoundTrip also restarts the lookups' averages if they are far too high. A slow
// handshake may have seeded them, and a client that only edits would repeat each lost datagram late.
func (h *healthEstimator) recordTicketRoundTrip(sample time.Duration) {
	mean := cmp.Or(time.Duration(h.ticketRoundTrip.Load()), sample)
	mean += (sample - mean) / 4
	h.ticketRoundTrip.Store(int64(mean))
	lookups := Health{RoundTrip: time.Duration(h.roundTrip.Load()), RoundTripDeviation: time.Duration(h.roundTripDeviation.Load())}
	tickets := Health{RoundTrip: max(mean, sample), RoundTripDeviation: max(mean, sample) / 4}
	if 2*lookups.GetTimeout() > 3*tickets.GetTimeout() {
		h.setRoundTrip(tickets.RoundTrip, tickets.RoundTripDeviation)
	}
}

// recordRoundTrip updates the averages with the gains of RFC 6298.
func (h *healthEstimator) recordRoundTrip(now, sample time.Duration) {
	h.seedRoundTrip(sample)
	h.recordQueueingDelay(now, sample)
	mean, deviation := time.Duration(h.roundTrip.Load()), time.Duration(h.roundTripDeviation.Load())
	switch {
	case 2*sample >= mean+deviation:
		h.lowSampleCount = 0
	case h.lowSampleCount == 0:
		h.lowSampleCount, h.lowSince = 1, now
	default:
		h.lowSampleCount++
	}
	if h.lowSampleCount >= restartSampleCount && now-h.lowSince >= restartTime {
		h.lowSampleCount = 0
		h.setRoundTrip(sample, sample/4)
		return
	}
	h.setRoundTrip(mean+(sample-mean)/8, deviation+((sample-mean).Abs()-deviation)/4)
}

func (h *healthEstimator) recordQueueingDelay(now, sample time.Duration) {
	if base := time.Duration(h.baseRoundTrip.Load()); base == 0 {
		h.baseRoundTrip.Store(int64(sample))
		// An idle client may have nothing else to compare with than the seed of the average.
		h.queueingDelay = max(sample-time.Duration(h.roundTrip.Load()), 0)
	} else {
		h.queueingDelay = max(sample-base, time.Microsecond)
		gain := min(float64(now-h.sampledAt)/float64(baseRoundTripRiseTime), 0.25)
		h.baseRoundTrip.Store(int64(min(sample, base+time.Duration(gain*float64(h.queueingDelay)))))
	}
	h.sampledAt = now
}

func (h *healthEstimator) getQueueingDelay(now time.Duration) time.Duration {
	if now-h.sampledAt > MaxReportAge {
		return 0
	}
	return h.queueingDelay
}
