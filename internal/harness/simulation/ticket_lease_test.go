package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newSlowUpdate returns an Update whose change takes the time that getDuration returns.
func (s *script) newSlowUpdate(getDuration func() time.Duration) *queuedCall {
	c := s.addClient().newQueuedUpdate(s.record)
	update := c.update
	c.update = func(change conditional.Change) (wire.Version, error) {
		return update(func(current register.ReadResult, successor wire.Version) ([]byte, error) {
			if err := c.Sleep(getDuration()); err != nil {
				return nil, err
			}
			return change(current, successor)
		})
	}
	return c
}

// runUpdatesUntil starts an Update every 200 ms, and returns the longest time that one has taken.
func (s *script) runUpdatesUntil(timeout time.Duration, isDone func() bool) (longest time.Duration) {
	client := s.addClient()
	for endsAt := s.now + timeout; s.now < endsAt && !isDone(); s.runFor(200 * time.Millisecond) {
		startedAt := s.now
		s.waitForResult(client.newQueuedUpdate(s.record).start(0).progress)
		longest = max(longest, s.now-startedAt)
	}
	return longest
}

func TestUpdateWithASlowChangeKeepsItsTurn(t *testing.T) {
	for _, duration := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		s, changeCount := newPatchScript(t), 0
		slow := s.newSlowUpdate(func() time.Duration { changeCount++; return duration }).start(0).progress
		s.runUpdatesUntil(10*time.Second, slow.hasSucceeded)
		// It may lose once before it joins the queue, and once to a writer that began before that.
		s.require(slow.hasSucceeded() && changeCount <= 3, "change ran %d times, expected success after at most 3", changeCount)
	}
}

func TestUpdateWithAChangeOfSixSecondsFinishes(t *testing.T) {
	knownbug.ExpectFailure(t, "transport-lead-3", "the Update has not succeeded", func(t *testing.T) {
		s := newPatchScript(t)
		slow := s.newSlowUpdate(func() time.Duration { return 6 * time.Second }).start(0).progress
		s.runUpdatesUntil(time.Minute, slow.hasSucceeded)
		s.require(slow.hasSucceeded(), "the Update has not succeeded within a minute")
	})
}

func TestSlowChangeLeavesOtherWritersTheirDeadline(t *testing.T) {
	s := newPatchScript(t)
	s.newSlowUpdate(func() time.Duration { return 12 * time.Second }).start(0)
	longest := s.runUpdatesUntil(30*time.Second, func() bool { return false })
	s.require(longest < 6*time.Second, "another call waited for %v, expected under 6s", longest)
}

func TestChangeThatHangsLosesItsTurn(t *testing.T) {
	s, durations := newPatchScript(t), []time.Duration{300 * time.Millisecond, time.Hour}
	s.newSlowUpdate(func() (next time.Duration) {
		next, durations = durations[0], durations[1:]
		return next
	}).start(0)
	longest := s.runUpdatesUntil(5*time.Second, func() bool { return false })
	s.require(len(durations) == 0 && longest < 2500*time.Millisecond, "another call waited for %v, expected under 2.5s", longest)
}

func TestStallDoesNotProlongTheLeaseOfACrashedWriter(t *testing.T) {
	const stall = 1200 * time.Millisecond
	s := newPatchScript(t)
	for range 2 {
		s.newProposer(s.record.floor).runUntilStep(stepReadAccepted).host.stop()
	}
	crashing, pollCount := s.addClient().newQueuedUpdate(s.record), 0
	crashing.beforeBroadcast = func(request *wire.Request) int {
		if request.Queue.Lease > 0 {
			pollCount++
		}
		switch pollCount {
		case 1:
			crashing.host.pausedUntil = s.now + stall
		case 2:
			return len(s.servers)
		}
		return noCrash
	}
	crashing.start(0)
	s.waitUntil("the writer crashes", func() bool { return crashing.hasCrashed })
	s.runFor(20 * time.Millisecond)
	s.waitForResult(s.addClient().newQueuedUpdate(s.record).start(1900 * time.Millisecond).progress)
}
