package coordinator

import (
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/quorum"
	"pickett.example/maskstore/internal/register"
	"pickett.example/maskstore/internal/wire"
)

const (
	// unknownRoundTrip is assumed for a server that is not connected.
	unknownRoundTrip = 100 * time.Millisecond
	minHedgeDelay    = 2 * time.Millisecond
	maxHedgeDelay    = 500 * time.Millisecond
	// collectionDelay is the least time for which an audit or catch-up read waits for every member.
	collectionDelay = 100 * time.Millisecond
)

// makePlan orders members by their expected delay, and asks all of them.
func makePlan(now time.Duration, thresholds quorum.Thresholds, members []*server, order []uint8) register.Plan {
	var delays, timeouts [quorum.MaxGroupSize]time.Duration
	for member, s := range members {
		health := s.peer.Health()
		delay, timeout := health.RoundTrip, health.RoundTrip+4*health.RoundTripDeviation
		if !health.Connected {
			delay, timeout = unknownRoundTrip, unknownRoundTrip
		}
		if health.WaitingSince != 0 {
			delay = max(delay, now-health.WaitingSince)
		}
		if int64(now) < s.avoidedUntil.Load() {
			delay += time.Hour
		}
		delays[member], timeouts[member] = delay, timeout

		order = append(order, uint8(member))
		for index := member; index > 0 && delay < delays[order[index-1]]; index-- {
			order[index], order[index-1] = order[index-1], order[index]
		}
	}
	plan := register.Plan{Order: order, AskCount: len(members), ValueCount: thresholds.Vouch, ValueChoice: wire.ValueHighest, HedgeDelay: minHedgeDelay}
	for _, member := range order[:thresholds.WriteQuorum] {
		plan.HedgeDelay = min(max(plan.HedgeDelay, timeouts[member]), maxHedgeDelay)
	}
	return plan
}

// addJitter returns a random duration from half of interval to one and a half times it.
func addJitter(interval time.Duration) time.Duration { return interval/2 + rand.N(interval) }
