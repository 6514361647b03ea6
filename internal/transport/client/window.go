package client

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

const (
	// Datagrams have no congestion control, so a route has a window of unanswered requests (RFC 8085, section 3.1).
	maxWindowCount = 32
	maxWindowBytes = 128 << 10
	// After a reply that queued for congestionDelay, the window starts again from congestedWindowCount.
	congestedWindowCount = 2
	congestionDelay      = 100 * time.Millisecond
	congestionMemory     = time.Second
	// unloadedRoundTripFallTime is the time in which unloadedRoundTrip follows shorter round trips.
	unloadedRoundTripFallTime = 4 * time.Second
)

// windowState is the part of a route that this file uses.
//
// A small window can shorten only a queue of the client's own requests. So it admits a batch only when the previous one
// is answered, and the first request of each measures the round trip without that queue. If that is no shorter, the
// cause is a longer route or other clients, and refusing requests would only fail this client's operations.
type windowState struct {
	batchCount    int // of the requests since none was in flight
	batchLimit    int // grows with each batch that has no loaded reply
	isBatchLoaded bool
	limitedUntil  time.Duration

	unloadedRoundTrip time.Duration // a recent maximum over the lookups and Prepares that were first in their batch
	firstRoundTrip    time.Duration // of the latest such request
	loadedRoundTrip   time.Duration // of the reply that has last reduced batchLimit
	sampledAt         time.Duration
}

// isLimited reports whether batchLimit applies.
func (w *windowState) isLimited(now time.Duration) bool {
	return now < w.limitedUntil && w.batchLimit < maxWindowCount && w.isLoaded(w.loadedRoundTrip)
}

// isLoaded allows for a queue of other clients that varies by as much as its length.
func (w *windowState) isLoaded(roundTrip time.Duration) bool {
	return roundTrip-w.unloadedRoundTrip > max(congestionDelay, w.unloadedRoundTrip)
}

// recordRoundTripLocked takes a reply to m. One after its timeout limits the window, whatever the cause.
func (m *message) recordRoundTripLocked(now, roundTrip time.Duration) {
	r, isLookup := m.route, rpc.IsLookup(m.kind)
	if m.kind == wire.KindStore {
		roundTrip = max(roundTrip-r.storeTime, 0)
	}
	if roundTrip < r.unloadedRoundTrip {
		gain := min(float64(now-r.sampledAt)/float64(unloadedRoundTripFallTime), 1)
		r.unloadedRoundTrip -= time.Duration(gain * float64(r.unloadedRoundTrip-roundTrip))
	}
	// A client that only writes may send no lookup. Its Prepares can wait for their turn, so they start no limit.
	if (isLookup || m.kind == wire.KindPrepare) && m.isFirstOfBatch && m.isWaiting {
		r.recordFirstRoundTrip(roundTrip, m.isBehindValues)
	}
	r.sampledAt = now
	// A Store also waits for its own copies, and for the disk. So it only confirms what a
	// lookup has shown, unless nothing has overtaken it and further values wait behind it.
	isAheadOfValues := m.sentAt[0] >= r.lastAnsweredSentAt && r.hasLaterStoreLocked(m) && r.client.backlog.getByteCount() > rpc.MaxSmallBytes
	if r.isLoaded(roundTrip) && (isLookup || isAheadOfValues || r.isLimited(now)) {
		r.batchLimit, r.limitedUntil, r.loadedRoundTrip = congestedWindowCount, now+congestionMemory, roundTrip
		r.isBatchLoaded = true
	}
}

// recordFirstRoundTrip takes a lookup or Prepare that was first in its batch. If it may have
// waited behind values for other servers, it counts only as far as the previous one agrees.
func (w *windowState) recordFirstRoundTrip(roundTrip time.Duration, isBehindValues bool) {
	confirmed := roundTrip
	if isBehindValues {
		confirmed = min(roundTrip, w.firstRoundTrip)
	}
	w.unloadedRoundTrip, w.firstRoundTrip = max(w.unloadedRoundTrip, confirmed), roundTrip
}

func (r *route) hasLaterStoreLocked(m *message) bool {
	return slices.ContainsFunc(r.messages, func(other *message) bool {
		return other.isWaiting && other.kind == wire.KindStore && other.firstOffset > m.firstOffset
	})
}

// hasRequestInFlightLocked ignores the requests that later ones have overtaken, which are lost or wait for the disk.
func (r *route) hasRequestInFlightLocked() bool {
	return slices.ContainsFunc(r.messages, func(m *message) bool { return m.isWaiting && m.sentAt[0] >= r.lastAnsweredSentAt })
}

// countRequestLocked precedes the message of a request that has a reply, and reports whether that begins a batch.
// A limit that is reached grows instead of ending, because the refused requests would otherwise all follow at once.
func (r *route) countRequestLocked(now time.Duration) (isFirst bool) {
	if !r.hasRequestInFlightLocked() {
		if r.isLimited(now) && r.batchCount >= r.batchLimit && !r.isBatchLoaded {
			r.batchLimit, r.limitedUntil = r.batchLimit+1, now+congestionMemory
		}
		r.batchCount, r.isBatchLoaded = 0, false
	}
	r.batchCount++
	return r.batchCount == 1
}

func (r *route) isWindowFullLocked(isLimited bool) bool {
	if isLimited && r.batchCount >= r.batchLimit && r.hasRequestInFlightLocked() {
		return true
	}
	requestCount, byteCount := 0, 0
	for _, m := range r.messages {
		// Nobody repeats a lost renewal or release, so those of one hot record would fill the window until they expire.
		isLostTicket := m.kind == wire.KindTicket && m.sentAt[0] < r.lastAnsweredSentAt
		if m.isWaiting && !isLostTicket {
			requestCount++
			byteCount += len(m.payload)
		}
	}
	return requestCount >= maxWindowCount || byteCount >= maxWindowBytes
}
