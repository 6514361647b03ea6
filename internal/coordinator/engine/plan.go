package engine

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

const (
	// A client is busy once it has started busyJobCount jobs within responsiveAge.
	busyJobCount = 16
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

	// syncMargin allows for a Store's fsync and for jitter, in each window and again in the wait for its follow-ups.
	syncMargin = 5 * time.Millisecond
	// providerMargin allows for a busy server's batching and for the reading of a value.
	providerMargin = time.Millisecond
	// storeOffsetStep lets members at similar distances share a timer and a system call.
	storeOffsetStep = 2 * time.Millisecond
	// Below minFollowUpRoundTrip a second round costs less than the follow-ups that would save it.
	minFollowUpRoundTrip = 2 * time.Millisecond
	// One operation in supersededCommitInterval commits its version although members hold higher
	// ones. In a burst of writes that is true of every version, and pending lists must stay short.
	supersededCommitInterval = 8
	// contentionMemory is the number of uncontended reads after which a record no longer counts as contended.
	contentionMemory = 8
	// A client expects large values while more than one in largeValueWeight is.
	largeValueWeight = 16
)

// load classifies a client by its operations.
type load uint8

const (
	loadIdle      load = iota // latency matters, and cost does not
	loadBusy                  // see busyJobCount
	loadSaturated             // see Limits.SaturationCount
)

// activityMeter counts the jobs of the current and the previous interval.
type activityMeter struct {
	intervalEndsAt time.Duration
	count          int
	wasBusy        bool
}

// recordStart counts one job, and reports whether the client is busy.
func (m *activityMeter) recordStart(now time.Duration) bool {
	if now >= m.intervalEndsAt {
		m.wasBusy = m.count >= busyJobCount && now < m.intervalEndsAt+responsiveAge
		m.intervalEndsAt, m.count = now+responsiveAge, 0
	}
	m.count++
	return m.wasBusy || m.count >= busyJobCount
}

// planner holds what a client has learned from its earlier operations.
type planner struct {
	hedgeMargin atomic.Int32 // the share, out of hedgeMarginScale, that is added to the expected delay
	// contended holds fingerprints of record IDs. The lowest byte counts the reads until one is forgotten.
	contended [256]atomic.Uint32
	// hot holds fingerprints of the records whose last read had register.Observations.IsHot.
	hot             [256]atomic.Uint32
	readCount       atomic.Uint32
	nextDecayAt     atomic.Int64
	largeValueScore atomic.Int32 // see recordValueSize
}

// planRequest describes the operation that needs a plan.
type planRequest struct {
	record       wire.RecordID
	load         load
	isShared     bool // the plan is for any uncontended record
	isProbe      bool
	isCollecting bool // the read waits for every member until its hedge delay
	isRegular    bool // the read needs no write quorum of holders
	// needsWriteQuorum says that the operation times its waits by the q-th reply, and not by the x-th.
	needsWriteQuorum bool
}

// choosePlan decides whom to ask, and when to hedge. See journal/request-plan.md.
//
// A busy client has just heard from the x fastest members. Its narrow plan relies on those, and asks
// one of them for the value. An idle client cannot know who has failed since, and a second round would
// double its latency, so it asks every member unless they are all near.
func (p *planner) choosePlan(r *ranking, request planRequest) (plan register.Plan, isNarrow bool) {
	thresholds, suspects := r.thresholds, r.findSuspects()
	spareCount := r.demoteSuspects(suspects, thresholds.Exclusion)
	isResponsive := !slices.ContainsFunc(r.order[:thresholds.Exclusion], func(member uint8) bool { return !r.responsive.Contains(int(member)) })
	isBusy := request.load != loadIdle && isResponsive && !request.isProbe && !request.isCollecting
	isNarrow = isBusy && !request.needsWriteQuorum && (request.isShared || !p.isContended(request.record))

	plan = register.Plan{Order: r.order, AskCount: thresholds.Exclusion, ValueCount: 1, AsksPendingValues: request.load != loadSaturated}
	switch {
	case !isNarrow:
		plan.AskCount = r.countMembersToAsk()
	case request.load == loadBusy:
		plan.AskCount += spareCount // most suspects are correct, and nearer than those that replace them
	}
	// Further copies of a value would fill the downlink's queue, in which an upload's TCP acknowledgements wait too.
	if r.isBehindUpload() && !request.needsWriteQuorum {
		plan.ProviderDelay = rpc.StallTime
	} else if !isBusy {
		plan.ValueCount = thresholds.Vouch
		if !request.needsWriteQuorum && !request.isCollecting && !p.isContended(request.record) {
			r.addSpareProviders(&plan)
			// x+b members decide whichever b are faulty. Only a read that meets a write needs more, and here gets them soon.
			if r.isLocal() && !request.isProbe {
				plan.AskCount = min(plan.AskCount, thresholds.Exclusion+thresholds.Faults)
			}
		}
	}
	if !request.needsWriteQuorum && !request.isCollecting && p.isHot(request.record) {
		omitHotValues(&plan)
	}
	reliedCount := thresholds.WriteQuorum
	if isNarrow {
		reliedCount = thresholds.Exclusion
	}
	plan.HedgeDelay = p.chooseHedgeDelay(r, reliedCount)
	lastReplyDelay := plan.HedgeDelay
	isWideArea := !isNarrow && !r.isLocal()
	if !isNarrow {
		lastReplyDelay = p.chooseHedgeDelay(r, r.countComparableMembers())
	}
	if request.needsWriteQuorum {
		plan.QuorumRoundTrip = r.findQuorumRoundTrip()
		plan.LossPercent = r.findLossPercent()
	}
	if isWideArea && request.needsWriteQuorum {
		plan.HedgeDelay = lastReplyDelay + syncMargin
		plan.WriteRoundTrip = r.findBaseRoundTrip(thresholds.WriteQuorum)
	}
	if request.isCollecting {
		plan.HedgeDelay = max(plan.HedgeDelay, collectionDelay)
	} else {
		plan.Excluded = r.excluded
	}
	for member := range r.estimates {
		if r.estimates[member].delay > max(plan.HedgeDelay, lastReplyDelay) {
			plan.Silent.Add(member)
		}
	}
	if isWideArea && request.load != loadSaturated && !request.isCollecting && !request.isRegular {
		r.addWindows(&plan)
		if request.needsWriteQuorum {
			r.addStoreOffsets(&plan)
		}
	}
	return plan, isNarrow
}

// chooseHedgeDelay returns the time within which the first memberCount members should answer.
func (p *planner) chooseHedgeDelay(r *ranking, memberCount int) time.Duration {
	delay := r.findTimeout(memberCount)
	delay += delay * time.Duration(p.hedgeMargin.Load()) / hedgeMarginScale
	return min(max(delay, minHedgeDelay), maxHedgeDelay)
}

// countComparableMembers returns q plus the number of further members that answer sooner than a second round would.
// An operation needs one of those for each liar and each stopped member among the first q.
func (r *ranking) countComparableMembers() int {
	var quorumDelay time.Duration
	count := r.thresholds.WriteQuorum
	for _, member := range r.order[:count] {
		quorumDelay = max(quorumDelay, r.estimates[member].delay)
	}
	for count < len(r.order) && r.estimates[r.order[count]].delay < 2*quorumDelay {
		count++
	}
	return count
}

// countMembersToAsk returns the length of the prefix of the order that an idle client asks. It reconnects to a
// member only while fewer than x+b are ahead of it, because those decide in one round whichever b are faulty.
// On a server at its connection limit, each further connection would evict another client.
func (r *ranking) countMembersToAsk() int {
	count := r.thresholds.Exclusion + r.thresholds.Faults
	for count < len(r.order) && !r.disconnected.Contains(int(r.order[count])) {
		count++
	}
	return count
}

// isLocal reports whether a write quorum is so near that a second round costs less than the messages that would save it.
func (r *ranking) isLocal() bool {
	return !slices.ContainsFunc(r.order[:r.thresholds.WriteQuorum], func(member uint8) bool {
		return r.estimates[member].minRoundTrip >= minFollowUpRoundTrip
	})
}

// addSpareProviders makes a provider a spare if it can follow the last one within the time that a read takes beside
// b stopped members. On a local network a second round costs so little that all but the last are spares.
func (r *ranking) addSpareProviders(plan *register.Plan) {
	if r.isLocal() {
		plan.SpareCount = plan.ValueCount - 1
		plan.SpareDelay = r.estimates[r.order[plan.SpareCount]].timeout + minHedgeDelay
		return
	}
	providerTime := r.findBaseRoundTrip(plan.ValueCount) + providerMargin
	spareTime := r.findBaseRoundTrip(r.thresholds.Exclusion+r.thresholds.Faults) - providerTime
	for plan.SpareCount < plan.ValueCount-1 && r.findBaseRoundTrip(plan.SpareCount+1) <= spareTime {
		plan.SpareCount++
	}
	plan.SpareDelay = max(providerTime, r.findBaseRoundTrip(r.thresholds.Exclusion)-r.findBaseRoundTrip(plan.SpareCount))
}

// addWindows ends all windows at the same moment, when the last comparable member's reply is due. A version that the Read
// has met on any member reaches the others by then, unless its writer is much farther away than this client.
// The read waits for follow-ups only a little longer than for the q-th reply, because the writer may have crashed.
func (r *ranking) addWindows(plan *register.Plan) {
	plan.FollowUpDelay = r.findBaseRoundTrip(r.thresholds.WriteQuorum) + 2*syncMargin
	windowEnd := max(r.findBaseRoundTrip(r.countComparableMembers()), 2*syncMargin)
	r.windows = r.windows[:0]
	for member := range r.estimates {
		r.windows = append(r.windows, min(max(windowEnd-r.estimates[member].baseRoundTrip/2, 0), wire.MaxWindow))
	}
	plan.Windows = r.windows
}

func (r *ranking) addStoreOffsets(plan *register.Plan) {
	r.storeOffsets = r.storeOffsets[:0]
	for member := range r.estimates {
		var offset time.Duration
		if roundTrip := r.estimates[member].baseRoundTrip; roundTrip != 0 {
			offset = max(plan.WriteRoundTrip-roundTrip, 0) / 2
		}
		r.storeOffsets = append(r.storeOffsets, offset.Truncate(storeOffsetStep))
	}
	plan.StoreOffsets = r.storeOffsets
}

// findBaseRoundTrip returns the longest round trip to the first memberCount members.
// It ignores queueing, because an idle client's averages reflect a congestion for seconds after its end.
func (r *ranking) findBaseRoundTrip(memberCount int) (longest time.Duration) {
	for _, member := range r.order[:memberCount] {
		longest = max(longest, r.estimates[member].baseRoundTrip)
	}
	return longest
}

// findQuorumRoundTrip returns the qth lowest mean round trip. A member behind the first q may be silent, so its delay counts too.
func (r *ranking) findQuorumRoundTrip() time.Duration {
	roundTrips := make([]time.Duration, 0, inlineMemberCount)
	for index, member := range r.order {
		estimate := &r.estimates[member]
		roundTrip := max(estimate.roundTrip, estimate.ticketRoundTrip)
		if index >= r.thresholds.WriteQuorum {
			roundTrip = max(roundTrip, estimate.delay)
		}
		roundTrips = append(roundTrips, roundTrip)
	}
	slices.Sort(roundTrips)
	return roundTrips[r.thresholds.WriteQuorum-1]
}

// findLossPercent returns the highest loss rate that the paths to x members reach.
func (r *ranking) findLossPercent() int {
	percents := make([]int32, 0, inlineMemberCount)
	for member := range r.estimates {
		percents = append(percents, r.estimates[member].lossPercent)
	}
	slices.Sort(percents)
	return int(percents[len(percents)-r.thresholds.Exclusion])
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

// recordValueSize may lose a concurrent update, which only changes a later plan.
func (p *planner) recordValueSize(valueBytes int) {
	switch score := p.largeValueScore.Load(); {
	case valueBytes > rpc.MaxSmallBytes:
		p.largeValueScore.Store(min(score+largeValueWeight, 4*largeValueWeight))
	case score > 0:
		p.largeValueScore.Store(score - 1)
	}
}

// expectsLargeValues reports whether so many recent values were large that hashing them needs more than one core.
func (p *planner) expectsLargeValues() bool { return p.largeValueScore.Load() > 2*largeValueWeight }

func (p *planner) getContentionSlot(record wire.RecordID) (slot *atomic.Uint32, fingerprint uint32) {
	return &p.contended[record[4]], binary.BigEndian.Uint32(record[8:]) << 8
}

// isContended reports whether one of this client's last reads of record met a write in flight.
// x replies would then probably not decide the next one either.
func (p *planner) isContended(record wire.RecordID) bool {
	slot, fingerprint := p.getContentionSlot(record)
	remainingCount := slot.Load() - fingerprint
	return remainingCount > 0 && remainingCount <= contentionMemory
}

// recordContention may lose a concurrent update, which only changes a later plan.
func (p *planner) recordContention(record wire.RecordID, isContended bool, clientLoad load) {
	switch slot, fingerprint := p.getContentionSlot(record); {
	case isContended && clientLoad == loadSaturated:
		slot.Store(fingerprint + 1)
	case isContended:
		slot.Store(fingerprint + contentionMemory)
	case p.isContended(record):
		slot.Store(slot.Load() - 1)
	}
}
