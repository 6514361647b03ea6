package coordinator

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

const (
	// handshakeDelay is added to the delay of a server that is not connected.
	handshakeDelay = 100 * time.Millisecond
	// handshakeRoundTripCount covers TCP, TLS and the request.
	handshakeRoundTripCount = 3
	// reattachRoundTripCount covers TCP, without Fast Open, and the request.
	reattachRoundTripCount = 2
	// avoidedDelay is added to the delay of a server that has been unhelpful or has lied.
	avoidedDelay = time.Hour
	// responsiveAge is how long a reply shows that its server is responsive.
	responsiveAge = 100 * time.Millisecond
	// One operation in probeInterval asks every member, which refreshes the other members' round-trip times.
	probeInterval = 128
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
	// A busy client aims to hedge one operation in hedgeInterval.
	hedgeInterval    = 50
	hedgeMarginScale = 1 << 10
	maxHedgeMargin   = 3 * hedgeMarginScale
	// collectionDelay is the least time for which an audit or catch-up read waits for every member.
	collectionDelay = 100 * time.Millisecond
)

// planner holds what a client has learned from its earlier operations.
type planner struct {
	hedgeMargin atomic.Int32       // the share, out of hedgeMarginScale, that is added to the expected delay
	contended   [256]atomic.Uint32 // fingerprints of record IDs
}

// ranking orders a group's members by their expected delay.
type ranking struct {
	order                    []uint8
	delays, timeouts         [quorum.MaxGroupSize]time.Duration // by member
	responsive, disconnected quorum.Set
}

// addMember inserts the member whose number is the count of those added before it.
func (r *ranking) addMember(now time.Duration, health rpc.Health, avoidedUntil time.Duration) {
	member := len(r.order)
	delay, timeout := estimateDelay(health)
	if !health.Connected && health.RoundTrip != 0 {
		r.disconnected.Add(member)
	}
	if health.WaitingSince != 0 {
		delay = max(delay, now-health.WaitingSince)
	}
	if now < avoidedUntil {
		delay += avoidedDelay
	} else if health.Connected && now-health.LastReplyAt < responsiveAge {
		r.responsive.Add(member)
	}
	r.delays[member], r.timeouts[member] = delay, timeout

	r.order = append(r.order, uint8(member))
	for index := member; index > 0 && delay < r.delays[r.order[index-1]]; index-- {
		r.order[index], r.order[index-1] = r.order[index-1], r.order[index]
	}
}

// makePlan returns the plan for an operation on record; order supplies the capacity.
func (p *planner) makePlan(now time.Duration, record wire.RecordID, thresholds quorum.Thresholds, members []*server, order []uint8) register.Plan {
	r := ranking{order: order}
	for _, s := range members {
		r.addMember(now, s.peer.Health(), time.Duration(s.avoidedUntil.Load()))
	}
	return p.choosePlan(record, thresholds, &r, rand.N(probeInterval) == 0)
}

// choosePlan decides how many members to ask, and when to hedge.
//
// A busy client has just heard from the x fastest members, and asks only those, one of them for the
// value. An idle client cannot know who has failed since, and a second round would double its
// latency, so it asks every member, b+1 of them for the value. See journal/request-plan.md.
func (p *planner) choosePlan(record wire.RecordID, thresholds quorum.Thresholds, r *ranking, isProbe bool) register.Plan {
	isBusy := !isProbe
	for _, member := range r.order[:thresholds.Exclusion] {
		isBusy = isBusy && r.responsive.Contains(int(member))
	}
	plan := register.Plan{Order: r.order, AskCount: countMembersToAsk(thresholds, r.order, r.disconnected), ValueCount: thresholds.Vouch}
	switch {
	case isBusy && p.isContended(record):
		plan.ValueCount = 1
	case isBusy:
		plan.AskCount, plan.ValueCount = thresholds.Exclusion, 1
	}
	for _, member := range r.order[:min(plan.AskCount, thresholds.WriteQuorum)] {
		plan.HedgeDelay = max(plan.HedgeDelay, r.timeouts[member])
	}
	plan.HedgeDelay += plan.HedgeDelay * time.Duration(p.hedgeMargin.Load()) / hedgeMarginScale
	plan.HedgeDelay = min(max(plan.HedgeDelay, minHedgeDelay), maxHedgeDelay)
	for member := range r.order {
		if r.delays[member]%avoidedDelay > plan.HedgeDelay {
			plan.Silent.Add(member)
		}
	}
	return plan
}

// estimateDelay returns the expected time until a reply, and the time after which it is late.
func estimateDelay(health rpc.Health) (delay, timeout time.Duration) {
	delay, timeout = health.RoundTrip, health.RoundTrip+2*health.RoundTripDeviation
	switch {
	case health.Connected:
		return delay, timeout
	case health.Detached:
		return reattachRoundTripCount * delay, reattachRoundTripCount * timeout
	}
	return handshakeDelay + delay, max(handshakeDelay, handshakeRoundTripCount*timeout)
}

// countMembersToAsk returns the length of the prefix of order that an idle client asks. It reconnects to a
// member only while fewer than x+b are ahead of it, because those decide in one round whichever b are faulty.
// On a server at its connection limit, each further connection would evict another client.
func countMembersToAsk(thresholds quorum.Thresholds, order []uint8, disconnected quorum.Set) int {
	count := thresholds.Exclusion + thresholds.Faults
	for count < len(order) && !disconnected.Contains(int(order[count])) {
		count++
	}
	return count
}

// recordHedge moves the hedge delay toward the quantile at which one operation in hedgeInterval
// is hedged. Round-trip estimates alone hedge far too often once replies arrive in batches.
func (p *planner) recordHedge(isHedged bool) {
	switch margin := p.hedgeMargin.Load(); {
	case isHedged && margin < maxHedgeMargin:
		p.hedgeMargin.Add(hedgeInterval)
	case !isHedged && margin > 0:
		p.hedgeMargin.CompareAndSwap(margin, margin-1)
	}
}

func (p *planner) getContentionSlot(record wire.RecordID) (slot *atomic.Uint32, fingerprint uint32) {
	return &p.contended[record[4]], binary.BigEndian.Uint32(record[8:]) | 1
}

// isContended reports whether this client's last read of record met a write in flight.
// Five replies would then probably not decide the next one either.
func (p *planner) isContended(record wire.RecordID) bool {
	slot, fingerprint := p.getContentionSlot(record)
	return slot.Load() == fingerprint
}

func (p *planner) recordContention(record wire.RecordID, isContended bool) {
	if slot, fingerprint := p.getContentionSlot(record); isContended {
		slot.Store(fingerprint)
	} else if slot.Load() == fingerprint {
		slot.Store(0)
	}
}

// addJitter returns a random duration from half of interval to one and a half times it.
func addJitter(interval time.Duration) time.Duration { return interval/2 + rand.N(interval) }
