package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// These tests check the queue of writers under ballots: its fairness, its leases and its speed.

func newTurnScript(t *testing.T) *script {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	return s
}

// newWideAreaScript has round trips of 2 to 30 ms, the production transport and an edited record.
func newWideAreaScript(t *testing.T, seed uint64, layout topology) *loadScript {
	s := newLoadScript(t, seed, layout, 1)
	s.replaceWorkstation().loadCookies(1000 * time.Hour)
	s.measureSeconds(s.workstation.newWrite(s.records[0], 0))
	s.measureCalls(s.workstation.newQueuedUpdate(s.records[0]).start(0).progress)
	return s
}

// measureCalls returns the seconds until all calls have succeeded.
func (s *loadScript) measureCalls(calls ...*execution) float64 {
	s.t.Helper()
	startedAt, endedAt := s.now, s.now
	for _, call := range calls {
		call.onDone = func() { endedAt = s.now }
	}
	isRunning := func(call *execution) bool { return !call.isDone }
	s.runUntil(5*time.Minute, func() bool { return !slices.ContainsFunc(calls, isRunning) })
	if index := slices.IndexFunc(calls, func(call *execution) bool { return !call.hasSucceeded() }); index >= 0 {
		s.t.Fatalf("seed %d: call %d has not succeeded: %v", s.seed, index, calls[index].err)
	}
	return (endedAt - startedAt).Seconds()
}

// startFailingUpdate starts an Update that takes a ticket, and whose client crashes in its turn.
func (s *script) startFailingUpdate() *queuedCall {
	s.startCrashingUpdate(s.addClient(), s.record)
	s.runFor(5 * time.Millisecond)
	return s.startCrashingUpdate(s.addClient(), s.record)
}

// startCrashingUpdate starts an Update whose client crashes between its Prepare and its Store.
func (*simulation) startCrashingUpdate(client *host, r *record) *queuedCall {
	c := client.newQueuedUpdate(r)
	c.beforeStep = func(next step, _ *execution) {
		if next == stepStore {
			c.hasCrashed = true
			client.NewSignal().Wait(client.Now() + time.Hour)
		}
	}
	c.start(0)
	return c
}

func TestTurnsAreFairWhateverTheClocks(t *testing.T) {
	s := newTurnScript(t)
	s.queues.hasDivergentClocks = true
	var counts []*int
	for _, offset := range []time.Duration{-time.Hour, -5 * time.Second, -5 * time.Second, 0, 0, 0, 0, 0, 5 * time.Second, time.Hour} {
		counts = append(counts, s.runClosedLoop(2*time.Hour+offset))
	}
	s.runFor(time.Second)
	total := s.counts[CountConditionalWrites]
	for index, count := range counts {
		s.require(total >= 100 && 20**count >= total && 5**count <= total, "client %d has %d of %d updates, expected 5 to 20%%", index, *count, total)
	}
}

// The crashed writer's turn is protected for 100 ms, and the next write needs its own round trips after that.
func TestCrashedWriterWithoutATicketDelaysOthersBriefly(t *testing.T) {
	s := newTurnScript(t)
	s.startCrashingUpdate(s.addClient(), s.record)
	s.runFor(5 * time.Millisecond)
	s.waitForResult(s.addClient().newQueuedUpdate(s.record).start(120 * time.Millisecond).progress)
}

func TestCrashedWriterLosesItsTurnAfterItsLease(t *testing.T) {
	for _, stall := range []time.Duration{0, 1200 * time.Millisecond} {
		s := newTurnScript(t)
		failing := s.startFailingUpdate()
		failing.host.pausedUntil = s.now + stall
		s.waitUntil("the writer crashes", func() bool { return failing.hasCrashed })
		s.waitForResult(s.addClient().newQueuedUpdate(s.record).start(500 * time.Millisecond).progress)
	}
}

func TestSlowChangeKeepsItsTurn(t *testing.T) {
	for _, duration := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		s, changeCount := newTurnScript(t), 0
		slow := s.newSlowUpdate(func() time.Duration { changeCount++; return duration }).start(0).progress
		s.runUpdatesUntil(10*time.Second, slow.hasSucceeded)
		s.require(slow.hasSucceeded() && changeCount <= 3, "change ran %d times, expected success after at most 3", changeCount)
	}
}

func TestSlowChangeLosesItsTurnWithinTheOthersDeadline(t *testing.T) {
	s := newTurnScript(t)
	s.newSlowUpdate(func() time.Duration { return 12 * time.Second }).start(0)
	longest := s.runUpdatesUntil(30*time.Second, func() bool { return false })
	s.require(longest < 6*time.Second, "another call waited for %v, expected under 6s", longest)
}

func TestHangingChangeLosesItsTurn(t *testing.T) {
	s, durations := newTurnScript(t), []time.Duration{300 * time.Millisecond, time.Hour}
	s.newSlowUpdate(func() (next time.Duration) {
		next, durations = durations[0], durations[1:]
		return next
	}).start(0)
	s.runFor(10 * time.Millisecond)
	longest := s.runUpdatesUntil(5*time.Second, func() bool { return false })
	s.require(len(durations) == 0 && longest < 2500*time.Millisecond, "another call waited for %v, expected under 2.5s", longest)
}

// With two members silent, one member that waits for the isolated writer would block all others.
func TestWriterThatReachesFewMembersBlocksNoOther(t *testing.T) {
	s := newTurnScript(t)
	s.addRule(dropMessage, func(m message) bool { return slices.Contains(s.lagging, m.server) })
	s.startCrashingUpdate(s.addClient(), s.record)
	s.runFor(5 * time.Millisecond)
	isolated := s.addClient().newQueuedUpdate(s.record)
	isolated.beforeBroadcast = func(*wire.Request) int {
		s.addRule(dropMessage, func(m message) bool { return m.host == isolated.host && slices.Contains(s.liars, m.server) })
		return noCrash
	}
	isolated.start(0)
	s.runFor(10 * time.Millisecond)
	longest := s.runUpdatesUntil(20*time.Second, func() bool { return false })
	s.require(!isolated.progress.isDone && longest < 1500*time.Millisecond, "another call waited for %v, expected under 1.5s", longest)
}

func TestWriterWhoseStoreIsLostLosesItsTurn(t *testing.T) {
	s := newTurnScript(t)
	s.startCrashingUpdate(s.addClient(), s.record)
	s.runFor(5 * time.Millisecond)
	lossy := s.addClient()
	s.addRule(dropMessage, func(m message) bool { return m.host == lossy && m.request.Kind == wire.KindStore })
	lossy.newQueuedUpdate(s.record).start(0)
	s.runFor(150 * time.Millisecond)
	s.waitForResult(s.addClient().newQueuedUpdate(s.record).start(600 * time.Millisecond).progress)
}

func TestChangeOfSixSecondsGetsItsTurn(t *testing.T) {
	knownbug.ExpectFailure(t, "transport-lead-3", "the Update has not succeeded", func(t *testing.T) {
		s := newTurnScript(t)
		slow := s.newSlowUpdate(func() time.Duration { return 6 * time.Second }).start(0).progress
		s.runUpdatesUntil(time.Minute, slow.hasSucceeded)
		s.require(slow.hasSucceeded(), "the Update has not succeeded within a minute")
	})
}

func TestRefusedBatchKeepsTheETag(t *testing.T) {
	s := newTurnScript(t)
	etag := s.runUpdate()
	var calls []*patchCall
	for range 20 {
		call := s.addClient().newPatchCall(s.record)
		call.isRefused = func(uint64) bool { return true }
		calls = append(calls, call.start(0))
	}
	for _, call := range calls {
		s.waitForResult(call.progress)
		s.require(call.result.Refusal == refusalFailedTest, "a patch returned %+v, expected a failed test", call.result)
	}
	hasBatch := slices.ContainsFunc(s.record.ballots.refusedBatches, func(b *batch) bool { return len(b.calls) > 1 })
	s.require(hasBatch, "each patch took a turn of its own")
	s.requireETag(etag)
}

func TestBurstsOfWritesFinishQuickly(t *testing.T) {
	const callCount = 200
	for name, test := range map[string]struct {
		start      func(*loadScript, *record) *execution
		maxSeconds float64
	}{
		"Update": {func(s *loadScript, r *record) *execution { return s.workstation.newQueuedUpdate(r).start(0).progress }, 8},
		"Patch":  {func(s *loadScript, r *record) *execution { return s.workstation.newPatchCall(r).start(0).progress }, 0.5},
		"Put":    {func(s *loadScript, r *record) *execution { return s.workstation.newWrite(r, 0).start(0) }, 0.5},
		"Put with an ID": {func(s *loadScript, r *record) *execution {
			return s.workstation.newCopy(r, s.newRepetition(r, true), nil).start(0).progress
		}, 0.5},
	} {
		for _, silentCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s/%d silent", name, silentCount), func(t *testing.T) {
				s := newWideAreaScript(t, 0, groupTopology)
				s.disconnectServers(dropMessage, s.servers[:silentCount]...)
				var calls []*execution
				for range callCount {
					calls = append(calls, test.start(s, s.records[0]))
				}
				s.expectAtMost("the duration of the burst", s.measureCalls(calls...), test.maxSeconds)
			})
		}
	}
}

func TestDistantPatchesAfterACrashMeetTheDefaultDeadline(t *testing.T) {
	for _, roundTrip := range []time.Duration{150 * time.Millisecond, 450 * time.Millisecond} {
		s := newWideAreaScript(t, 0, groupTopology)
		s.addRoundTrip(roundTrip)
		s.measureRead()
		crashing := s.startCrashingUpdate(s.workstation.startSuccessor().host, s.records[0])
		s.runUntil(time.Minute, func() bool { return crashing.hasCrashed })
		var calls []*execution
		for range 3 {
			calls = append(calls, s.workstation.startSuccessor().newPatchCall(s.records[0]).start(0).progress)
		}
		s.expectAtMost("the duration of the patches", s.measureCalls(calls...), operationTimeout.Seconds())
	}
}

func TestLargeValuesOnSlowLinksGetTheirTurns(t *testing.T) {
	for seed := range uint64(4) {
		s := newWideAreaScript(t, seed, slowLinkTopology)
		startUpdate := func() *execution {
			call := s.addSlowWorkstation().newQueuedUpdate(s.records[0])
			call.valueBytes = contendedValueBytes
			return call.start(0).progress
		}
		first := startUpdate()
		s.runFor(3 * time.Second)
		s.expectAtMost("the duration of both calls", 3+s.measureCalls(first, startUpdate()), 40)
	}
}

func TestSteadyPlainWritesStarveNoOtherWrite(t *testing.T) {
	s := newLoadScript(t, 0, groupTopology, 1)
	s.replaceWorkstation().loadCookies(1000 * time.Hour)
	r := s.records[0]
	for index := range 200 {
		s.scheduleOn(s.workstation.host, time.Duration(index)*10*time.Millisecond, func() { s.workstation.newWrite(r, 0).start(0) })
	}
	editor := s.addClient()
	for _, isUnconditional := range []bool{false, true} { // The first write ends the shared ballots.
		s.runFor(300 * time.Millisecond)
		call := editor.newCopy(r, s.newRepetition(r, isUnconditional), nil).start(0)
		s.expectAtMost("the duration of the write", s.measureCalls(call.progress), 0.3)
	}
}
