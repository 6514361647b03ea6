package register

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const pacedRoundTrip = 25 * time.Millisecond

// drawStoreDelays returns the delays of 1,000 writers in ascending order. b members report liarRate, and the others rate.
func drawStoreDelays(t *testing.T, rate, liarRate uint64, timeout time.Duration) (delays []time.Duration) {
	for seed := range uint64(1000) {
		f, prepare := startPrepare(t, PrepareOptions{AllowsShared: true})
		f.group.Plan.WriteRoundTrip = pacedRoundTrip
		f.group.Seed = seed
		f.group.Deadline = f.now + timeout
		if !f.restartOperation().findRequest(wire.KindQuery).AsksLoad {
			t.Fatal("the Query lacks AsksLoad")
		}
		f.answer(wire.KindQuery, wire.Reply{Promise: makeBallot(1, 0), WriteRate: liarRate}, 0, 1)
		f.answer(wire.KindQuery, wire.Reply{Promise: makeBallot(1, 0), WriteRate: rate}, 2, 3, 4, 5, 6)
		f.checkDone(true)
		delays = append(delays, prepare.Result().StoreDelay)
	}
	slices.Sort(delays)
	return delays
}

func TestTwoWritersOfABurstInEachRoundTripStoreAtOnce(t *testing.T) {
	delays := drawStoreDelays(t, 2000, 0, time.Second) // 50 writers in a round trip
	immediateCount := slices.IndexFunc(delays, func(delay time.Duration) bool { return delay > 0 })
	if immediateCount < 30 || immediateCount > 50 {
		t.Fatalf("%d of 1000 writers store at once, expected about 40", immediateCount)
	}
	if shortest, longest := delays[immediateCount], slices.Max(delays); shortest < 2*pacedRoundTrip || longest > 3*pacedRoundTrip {
		t.Errorf("the others wait for %v to %v, expected 2 to 3 round trips of %v", shortest, longest, pacedRoundTrip)
	}
}

func TestLiarsCauseNoStoreDelay(t *testing.T) {
	if longest := slices.Max(drawStoreDelays(t, 150, 1<<60, time.Second)); longest != 0 {
		t.Errorf("a writer waits for %v, expected 0", longest)
	}
}

func TestStoreDelayLeavesMostOfTheDeadline(t *testing.T) {
	for timeout, limit := range map[time.Duration]time.Duration{100 * time.Millisecond: 0, time.Minute: 70 * time.Millisecond} {
		if longest := slices.Max(drawStoreDelays(t, 1<<40, 0, timeout)); longest != limit {
			t.Errorf("with a timeout of %v the longest delay is %v, expected %v", timeout, longest, limit)
		}
	}
}
