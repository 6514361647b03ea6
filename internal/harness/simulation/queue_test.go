package simulation

import (
	"testing"
	"time"
)

// runClosedLoop has a new client repeat an Update, and returns the count of those that succeed.
func (s *script) runClosedLoop(clockOffset time.Duration) (successCount *int) {
	client := s.addClient()
	client.clockOffset, successCount = clockOffset, new(int)
	var start func()
	start = func() {
		c := client.newQueuedUpdate(s.record)
		c.progress.onDone = func() {
			s.require(c.progress.err == nil, "an update failed: %v", c.progress.err)
			*successCount++
			start()
		}
		c.start(time.Second)
	}
	start()
	return successCount
}

func TestContendersShareTheUpdatesWhateverTheirClocks(t *testing.T) {
	s := newConditionalScript(t)
	s.queues.hasDivergentClocks = true
	var counts []*int
	for _, offset := range []time.Duration{-time.Hour, -5 * time.Second, -5 * time.Second, 0, 0, 0, 0, 0, 5 * time.Second, time.Hour} {
		counts = append(counts, s.runClosedLoop(2*time.Hour+offset))
	}
	s.runFor(4 * time.Second)
	total := s.counts[CountConditionalWrites]
	for index, count := range counts {
		s.require(total >= 100 && 20**count >= total && 5**count <= total, "client %d has %d of %d updates, expected 5 to 20%%", index, *count, total)
	}
}

func TestAbandonedAttemptsDelayNoLaterCallerForLong(t *testing.T) {
	// At links of about 1 ms, a lone conditional write takes 20 ms, and one that first completes another twice that.
	const timeout = 100 * time.Millisecond
	for _, lastStep := range []step{stepReadAccepted, stepReadPromise, stepPublish} {
		for name, start := range map[string]func(*host, *record) *execution{
			"Update": func(h *host, r *record) *execution { return h.newQueuedUpdate(r).start(timeout).progress },
			"Patch":  func(h *host, r *record) *execution { return h.newPatchCall(r).start(timeout).progress },
		} {
			t.Run(name+"/"+string(lastStep), func(t *testing.T) {
				s := newPatchScript(t)
				for range 3 { // Each one begins a new round.
					s.newProposer(s.record.floor).runUntilStep(lastStep).host.stop()
				}
				s.waitForResult(start(s.addClient(), s.record))
			})
		}
	}
}

func TestPutIfOutbidsAnAbandonedRoundAfterOneBackoff(t *testing.T) {
	s := newPatchScript(t)
	for range 3 {
		s.newProposer(s.record.floor).runUntilStep(stepReadAccepted).host.stop()
	}
	expected, readCount := s.record.floor, 0
	c := s.addClient().newConditionalCall(s.record, &expected)
	c.beforeStep = func(next step, _ *execution) {
		if next == stepReadRecord {
			readCount++
		}
	}
	s.waitForResult(c.start(0).progress)
	s.require(readCount == 2, "the call read the record %d times, expected once more after one backoff", readCount)
}

func TestFailedWriterLeavesTheQueueAfterItsLease(t *testing.T) {
	s := newPatchScript(t)
	s.newProposer(s.record.floor).runUntilStep(stepReadAccepted).host.stop()
	s.newProposer(s.record.floor).runUntilStep(stepReadAccepted).host.stop()
	first := s.addClient().newQueuedUpdate(s.record)
	promiseCount := 0
	first.beforeStep = func(next step, _ *execution) {
		if next == stepPromise {
			promiseCount++
		}
		first.hasCrashed = promiseCount == 2 // It has the turn, and never releases it.
	}
	first.start(0)
	s.runFor(50 * time.Millisecond)
	s.require(promiseCount == 2, "the first writer has sent %d promises, expected 2", promiseCount)
	s.waitForResult(s.addClient().newQueuedUpdate(s.record).start(500 * time.Millisecond).progress)
}

func TestFirstInQueueOutbidsAnAbandonedRoundAtOnce(t *testing.T) {
	s := newPatchScript(t)
	for range 3 {
		s.newProposer(s.record.floor).runUntilStep(stepReadAccepted).host.stop()
	}
	c, promiseCount := s.addClient().newQueuedUpdate(s.record), 0
	c.beforeStep = func(next step, _ *execution) {
		if next == stepPromise {
			promiseCount++
		}
	}
	s.waitForResult(c.start(0).progress)
	s.require(promiseCount == 2, "the call sent %d promises, expected one before it joined the queue and one in its turn", promiseCount)
}

func TestNewcomerDoesNotOvertakeTheQueue(t *testing.T) {
	s := newPatchScript(t)
	waiter := s.newWaiter()
	newcomer := s.addClient().newQueuedUpdate(s.record).start(0).progress
	s.runFor(time.Second)
	s.require(!newcomer.isDone, "the newcomer has finished before the waiting writer")
	waiter.takeTurn(nil)
	s.waitForResult(newcomer)
}
