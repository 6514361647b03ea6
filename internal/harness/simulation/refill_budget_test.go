package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRepeatedRefillsOfOneServerArePaced(t *testing.T) {
	const minPacedDuration = recordsPerPartition * time.Millisecond * 9 / 10
	s := newDefaultSizeScript(t)
	s.fillPartition(0, recordsPerPartition)
	for _, server := range s.getGroup(s.initialMap, 0) {
		s.require(server.replica.Sync(s.now) == nil, "the storage of %s has failed", server.ID)
	}
	s.startDefaultAgent()
	s.runFor(30 * time.Second)
	measureRefill := func(target *server) time.Duration {
		var storeTimes []time.Duration
		defer s.removeRule(s.addRule(dropMessage, func(m message) bool {
			if m.server == target && m.reply == nil && m.request.Kind == wire.KindStore {
				storeTimes = append(storeTimes, s.now)
			}
			return false
		}))
		wipeDisks(target)
		s.waitUntil("the server is refilled", func() bool { return len(storeTimes) >= recordsPerPartition && s.areAllServersActive() })
		return storeTimes[len(storeTimes)-1] - storeTimes[0]
	}
	for refillIndex := range 5 {
		duration := measureRefill(s.liars[0])
		s.require((duration >= minPacedDuration) == (refillIndex >= 3), "refill %d took %v, expected pacing from the fourth on", refillIndex+1, duration)
	}
	duration := measureRefill(s.holders[0])
	s.require(duration < minPacedDuration, "another server's refill took %v, expected under %v", duration, minPacedDuration)
}
