package simulation

import (
	"slices"
	"testing"
	"time"
)

const (
	pacedCopyInterval   = time.Millisecond
	minPacedDuration    = recordsPerPartition * pacedCopyInterval * 9 / 10
	priorityRefillCount = 3
)

func newRefillScript(t *testing.T) *script {
	s := newDefaultSizeScript(t)
	s.fillPartition(0, recordsPerPartition)
	for _, server := range s.getGroup(s.initialMap, 0) {
		s.require(server.replica.Sync(s.now) == nil, "the storage of %s has failed", server.ID)
	}
	s.startDefaultAgent()
	s.runFor(30 * time.Second)
	return s
}

// copyTimes are the ascending times of the Stores of one refill.
type copyTimes []time.Duration

func (c copyTimes) getDuration() time.Duration { return c[len(c)-1] - c[0] }

// measureRefills wipes targets at once, and waits until they are refilled.
func (s *script) measureRefills(targets ...*server) map[*server]copyTimes {
	refills := map[*server]copyTimes{}
	defer s.removeRule(s.addRule(dropMessage, func(m message) bool {
		if m.reply == nil {
			m.forEachUpload(func(*call) { refills[m.server] = append(refills[m.server], s.now) })
		}
		return false
	}))
	wipeDisks(targets...)
	for _, target := range targets {
		s.waitUntil("the server is refilled", func() bool {
			return len(refills[target]) >= recordsPerPartition && s.areAllServersActive()
		})
	}
	return refills
}

func (s *script) requireUnpaced(refill copyTimes) {
	s.t.Helper()
	s.require(refill.getDuration() < minPacedDuration, "a refill took %v, expected under %v", refill.getDuration(), minPacedDuration)
}

func TestIdleAgentPacesNoRefill(t *testing.T) {
	s := newRefillScript(t)
	for range 2 * priorityRefillCount {
		s.requireUnpaced(s.measureRefills(s.holders[0])[s.holders[0]])
	}
}

func TestRepeatedRefillsYieldToAnotherServer(t *testing.T) {
	s := newRefillScript(t)
	for refillIndex := range priorityRefillCount + 2 {
		refills := s.measureRefills(s.liars[0], s.holders[refillIndex])
		repeated := refills[s.liars[0]]
		first := refills[s.holders[refillIndex]]
		s.requireUnpaced(first)
		if refillIndex < priorityRefillCount {
			s.requireUnpaced(repeated)
			continue
		}
		concurrentCount, _ := slices.BinarySearch(repeated, first[len(first)-1])
		maxCount := int(first.getDuration()/pacedCopyInterval) + 1
		s.require(concurrentCount <= maxCount, "refill %d got %d copies before another server's first refill ended, expected at most %d",
			refillIndex+1, concurrentCount, maxCount)
	}
}
