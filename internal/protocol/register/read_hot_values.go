package register

import (
	"math"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file fetches one copy of a value that the members omit from their pages, because it is large and
// read often (docs/protocol.md, "Hot values"). It affects only cost and speed.

const (
	// hotTransferMargin allows for jitter in the transfer of a hot value.
	hotTransferMargin = 5 * time.Millisecond
	// Up to maxQuickHotValueBytes, a transfer needs no handshake and no slow start.
	maxQuickHotValueBytes = wire.MaxPendingValueBytes
)

// isHot reports whether a correct member has set wire.Reply.IsHot.
func (r *Read) isHot() bool { return r.hasCorrectPage(func(p *page) bool { return p.isHot }) }

// prefetchHotValue runs before the read has a bound. The first version that is the highest of b+1 pages
// is usually the result, and the nearest member's copy then arrives before the pages of the far ones.
func (r *Read) prefetchHotValue() {
	if !r.isHot() || r.omitsValue || r.largeValue.sentAt != 0 || r.expectsSmallValue() {
		return
	}
	for member := range r.reported.All {
		highest := r.reports[member].first.getHighest()
		var holders quorum.Set
		for other := range r.reported.All {
			if *r.reports[other].first.getHighest() == *highest {
				holders.Add(other)
			}
		}
		if holders.Len() >= r.thresholds.Vouch && !highest.IsZero() && !r.exceedsValueLimit(int(r.getStatedValueBytes())) {
			request := r.prepareRequest(wire.KindFetch)
			request.Versions = append(request.Versions, *highest)
			r.requestLargeValue(r.getCandidate(highest), holders)
			return
		}
	}
}

// prefersOtherHotValue reports whether the read has requested the value of another returnable
// candidate than c. That one will soon be stable too, which saves a second copy.
func (r *Read) prefersOtherHotValue(c *candidate) bool {
	return r.isHot() && r.chooseValueTarget(c) != c
}

// getHotTransferTimeout derives a timeout from the round trip of the provider's
// page, so that a member that withholds the value costs less than the hedge delay.
func (r *Read) getHotTransferTimeout() time.Duration {
	valueBytes := r.getStatedValueBytes()
	if !r.isHot() || valueBytes > maxQuickHotValueBytes || !r.reported.Contains(r.largeValue.latestMember) {
		return math.MaxInt64
	}
	first := &r.reports[r.largeValue.latestMember].first
	return 2*max(first.receivedAt-first.request.sentAt, 0) + hotTransferMargin + time.Duration(valueBytes)*transferTimePerByte
}
