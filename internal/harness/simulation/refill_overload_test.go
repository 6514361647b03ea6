package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// overload is what other load does to each request of a repair agent.
type overload struct {
	maxQueueingDelay time.Duration
	refusalRate      float64
}

// measureRefillAtLongRoundTrips returns the seconds in which an agent at round trips of 150 to 900 ms refills 2,940 records.
func measureRefillAtLongRoundTrips(t *testing.T, lie byzantine.Behavior, load overload) float64 {
	const groupSize, maxRoundTrip = 6, 900 * time.Millisecond
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: groupSize, serverCount: groupSize, partitionCount: 1})
	for range 3000 / recordsPerPartition {
		s.fillPartition(0, recordsPerPartition)
	}
	for _, server := range s.servers[:groupSize] {
		s.require(server.replica.Sync(s.now) == nil, "the storage of %s has failed", server.ID)
	}
	if lie != byzantine.Honest {
		s.liars = s.servers[:1]
		s.startLying(useBehavior, useBehavior)
		s.adversary.behaviors = []byzantine.Behavior{lie}
	}
	agentHost := s.startDefaultAgent()
	s.addRule(dropMessage, func(m message) bool {
		if m.host != agentHost || m.reply != nil {
			return false
		}
		delay := maxRoundTrip * time.Duration(m.server.index+1) / groupSize
		if load.maxQueueingDelay > 0 {
			delay += s.drawUniformDuration(load.maxQueueingDelay)
		}
		s.schedule(delay, func() {
			if s.drawBool(load.refusalRate) {
				m.finish(&wire.Reply{Kind: m.request.Kind, ID: m.request.ID, Status: wire.StatusOverloaded}, nil)
			} else {
				s.scheduleDelivery(m)
			}
		})
		return true
	})
	s.runFor(10 * time.Second)
	target, startedAt := s.servers[groupSize-1], s.now
	wipeDisks(target)
	s.requireActivation(10*time.Minute, target)
	return (s.now - startedAt).Seconds()
}

func TestRefillAtLongRoundTripsTakesAMinuteAtMost(t *testing.T) {
	t.Parallel()
	checkAtMost(t, "the refill's time in seconds", measureRefillAtLongRoundTrips(t, byzantine.Honest, overload{}), 60)
}

func TestRefillAtLongRoundTripsTakesAMinuteAtMostDespiteOverloadAndALiar(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "slow-refill", "the refill's time in seconds is .* expected at most", func(t *testing.T) {
		seconds := measureRefillAtLongRoundTrips(t, byzantine.Forge, overload{maxQueueingDelay: 200 * time.Millisecond, refusalRate: 0.01})
		if seconds > 90 { // This is not the expected symptom. The refill takes 128 s if each refusal ends the pass.
			t.Fatalf("the refill took %.0f s, which is above 90 s", seconds)
		}
		checkAtMost(t, "the refill's time in seconds", seconds, 60)
	})
}
