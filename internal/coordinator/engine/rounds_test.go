package engine

import (
	"context"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const localRoundTrip = 200 * time.Microsecond

// newRoundFixture returns a saturated client on a local network, whose next read runs in a batch.
func newRoundFixture(t *testing.T) *fixture {
	f := newFixture(t, alwaysSaturated)
	for member, link := range f.links {
		link.roundTrip = localRoundTrip + time.Duration(member)*10*time.Microsecond
	}
	f.readAtIntervals(100, time.Second) // The estimates follow.
	f.runFor(time.Second)
	f.readAtIntervals(1, 10*time.Millisecond)
	clear(f.requestCounts)
	return f
}

func (f *fixture) startBatchRead() *testOperation {
	f.t.Helper()
	read := f.startRead(DefaultTimeout)
	f.runFor(localRoundTrip / 2)
	requireEqual(f.t, "number of reads in the batch", len(f.scheduler.batchReads.activeSlots), 1)
	return read
}

// showPending makes the first holderCount members list the fixture's version as pending in a Read, and all in a Fetch.
func (f *fixture) showPending(committed wire.Version, holderCount int, isCompleted bool) {
	for member, link := range f.links {
		link.alter = func(request *wire.Request, reply *wire.Reply) time.Duration {
			reply.Committed = committed
			if member < holderCount || (isCompleted && request.Kind == wire.KindFetch) {
				reply.Versions = []wire.Version{f.version}
			} else {
				reply.ValueVersion, reply.Value = wire.Version{}, nil
			}
			return 0
		}
	}
}

func TestBatchReadAsksOnlyTheNearestMembers(t *testing.T) {
	f := newRoundFixture(t)
	read := f.startBatchRead()
	f.requireValue(read, "old")
	requireEqual(t, "latency", read.latency, f.links[4].roundTrip)
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], 5)
	requireEqual(t, "rounds", read.Trace.Rounds, 1)
	requireEqual(t, "epoch", read.ReadResult.Epoch, 1)
	f.requireReleased()
	requireEqual(t, "phase", f.scheduler.getPhase(), noRound)
}

func TestBatchReadsOutvoteAndNameAForger(t *testing.T) {
	f := newRoundFixture(t)
	f.links[0].alter = func(_ *wire.Request, reply *wire.Reply) time.Duration {
		if len(reply.Value) > 0 {
			reply.Value = []byte("forged")
		}
		return 0
	}
	for range 5 { // The members take turns to send the value.
		f.requireValue(f.startBatchRead(), "old")
	}
	requireEqual(t, "digest mismatches", f.Evidence()[0].DigestMismatches, 1)
}

func TestBatchReadHedgesWithoutStartingAgain(t *testing.T) {
	f := newRoundFixture(t)
	f.links[4].alter = dropEveryReply
	read := f.startBatchRead()
	f.requireValue(read, "old")
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], 9)
	expectBetween(t, "the latency", read.latency, 1, 2*minHedgeDelay)
}

func TestBatchReadConfirmsAWriteInFlightWithoutAWriteBack(t *testing.T) {
	f := newRoundFixture(t)
	committed := f.version
	f.setValue([]byte("new"))
	f.showPending(committed, 6, true)
	f.planner.recordContention(wire.RecordID{}, true, loadSaturated)
	read := f.startBatchRead()
	f.requireValue(read, "new")
	requireEqual(t, "rounds", read.Trace.Rounds, 2)
	requireEqual(t, "number of Stores", f.requestCounts[wire.KindStore], 0)
}

func TestBatchReadOfAnAbandonedWriteWritesItBack(t *testing.T) {
	f := newRoundFixture(t)
	committed := f.version
	f.setValue([]byte("new"))
	f.showPending(committed, 6, false)
	f.requireValue(f.startBatchRead(), "new")
	expectBetween(t, "the number of Stores", f.requestCounts[wire.KindStore], 2, 3)
	f.requireReleased()
}

// The peers learn of an inspection from the replies. It must not count as one that preceded the requests.
func TestBatchReadKeepsTheInspectionsOfItsStart(t *testing.T) {
	f := newRoundFixture(t)
	committed, number := f.version, uint64(1)
	f.setValue([]byte("new"))
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		number++
		reply.Committed, reply.Versions = committed, []wire.Version{f.version}
		reply.LatestInspection, reply.MissedByNumber = wire.Inspection{OpeningID: 1, Number: number}, number
		return 0
	})
	read := f.startBatchRead()
	requireErrors(t, f.waitFor(read), register.ErrUnavailable)
}

func TestCanceledBatchReadReleasesItsSlot(t *testing.T) {
	f := newRoundFixture(t)
	f.alterAllLinks(dropEveryReply)
	read := f.startBatchRead()
	f.Cancel(&read.Operation, context.Canceled)
	requireErrors(t, f.waitFor(read), register.ErrUnavailable, context.Canceled)
	f.runFor(minRequestTimeout + maxRoundTimeout)
	f.requireReleased()
	requireEqual(t, "phase", f.scheduler.getPhase(), noRound)
}

func TestBatchReadFetchesALargeValueAsAnExecution(t *testing.T) {
	f := newRoundFixture(t)
	f.setValue(make([]byte, 2*wire.MaxSmallValueBytes))
	for range 3 {
		f.requireValue(f.startBatchRead(), string(f.value))
	}
	read := f.startRead(DefaultTimeout)
	f.requireValue(read, string(f.value))
	requireEqual(t, "rounds of a client that expects large values", read.Trace.Rounds, 1)
}

func TestSlowMembersDelayNoRound(t *testing.T) {
	f := newRoundFixture(t)
	timeout := f.scheduler.roundTimeout.Load()
	var delay time.Duration
	for _, link := range f.links[:2] {
		link.alter = func(*wire.Request, *wire.Reply) time.Duration { return delay }
	}
	for range 300 {
		delay += 50 * time.Microsecond
		f.planner.recordContention(wire.RecordID{}, true, loadSaturated) // The read asks every member.
		read := f.startRead(DefaultTimeout)
		f.requireValue(read, "old")
		expectBetween(t, "the latency", read.latency, 1, minRoundTimeout)
		requireEqual(t, "round timeout", f.scheduler.roundTimeout.Load(), timeout)
	}
}

func TestUnsaturatedOrDistantClientHasNoRounds(t *testing.T) {
	distant, unsaturated := newFixture(t, alwaysSaturated), newRoundFixture(t)
	unsaturated.scheduler.limits.SaturationCount = 2
	for _, f := range []*fixture{distant, unsaturated} {
		f.startRead(DefaultTimeout)
		f.runFor(localRoundTrip / 2)
		requireEqual(t, "phase", f.scheduler.getPhase(), noRound)
	}
}

func TestMembersThatDropOnlySomeLookupsSoonDelayNoRound(t *testing.T) {
	f := newRoundFixture(t)
	for _, link := range f.links[5:7] {
		link.alter = func(request *wire.Request, _ *wire.Reply) time.Duration {
			if request.Record != (wire.RecordID{}) {
				return dropReply
			}
			return 0
		}
	}
	slowCount := 0
	for range 100 {
		var reads []*testOperation
		for _, record := range []wire.RecordID{{}, {4: 1}} {
			f.planner.recordContention(record, true, loadSaturated) // The read asks every member.
			reads = append(reads, f.startOperation(&testOperation{Operation: Operation{Record: record}}, DefaultTimeout))
		}
		f.requireValue(reads[0], "old")
		f.requireValue(reads[1], "old")
		if reads[1].latency >= minRoundTimeout {
			slowCount++
		}
	}
	expectBetween(t, "the number of rounds that have timed out", slowCount, 1, maxRoundMissCount)
}

// The peers learn of an inspection from the replies that a round has held. It must not count as one that preceded the Store.
func TestStoreInARoundKeepsTheInspectionsOfItsStart(t *testing.T) {
	f := newRoundFixture(t)
	inspection := wire.Inspection{OpeningID: 1, Number: 7}
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		reply.LatestInspection, reply.MissedByNumber = inspection, inspection.Number
		if reply.Kind == wire.KindFetch {
			return dropReply
		}
		return 0
	})
	options := &register.StoreOptions{Version: wire.Version{Counter: 100}}
	store := f.startOperation(&testOperation{Operation: Operation{Store: options}}, time.Second)
	f.startBatchRead()
	requireEqual(t, "phase", f.scheduler.getPhase(), roundOpen)
	requireErrors(t, f.waitFor(store), register.ErrOutcomeUnknown)
}

// countClosedLoopReads returns the number of reads that callerCount callers finish in a second.
func (f *fixture) countClosedLoopReads(callerCount int) (readCount int) {
	var startLoop func(record wire.RecordID)
	startLoop = func(record wire.RecordID) {
		f.startOperation(&testOperation{Operation: Operation{Record: record}, next: func() {
			readCount++
			startLoop(record)
		}}, DefaultTimeout)
	}
	for number := range callerCount {
		startLoop(newRecordID(number))
	}
	f.runFor(time.Second)
	return readCount
}

func TestRoundsCostALoneClientLittleThroughput(t *testing.T) {
	for _, serviceTime := range []time.Duration{100 * time.Microsecond, 300 * time.Microsecond} {
		for _, callerCount := range []int{50, 128, 400} {
			countReads := func(roundTimeout time.Duration) int {
				limits := DefaultLimits
				limits.RoundTimeout = roundTimeout // A negative one prevents rounds.
				f := newFixture(t, limits)
				for _, link := range f.links {
					link.roundTrip = localRoundTrip
				}
				f.readAtIntervals(50, time.Second)
				for _, link := range f.links {
					link.serviceTime = serviceTime
				}
				return f.countClosedLoopReads(callerCount)
			}
			actual, reference := countReads(0), countReads(-1)
			if actual < reference*9/10 {
				t.Errorf("%d callers finished %d reads of %v, expected at least 90%% of the %d without rounds",
					callerCount, actual, serviceTime, reference)
			}
		}
	}
}

func TestStalledBatchReadsNameTheSilentMembersAndRefuseNoLaterCall(t *testing.T) {
	const timeout = 500 * time.Millisecond
	f := newRoundFixture(t)
	f.alterAllLinks(dropEveryReply)
	var reads []*testOperation
	for number := range f.scheduler.limits.SlotCount {
		reads = append(reads, f.startOperation(&testOperation{Operation: Operation{Record: newRecordID(number)}}, timeout))
	}
	f.runFor(timeout / 2)
	expectBetween(t, "the number of reads in the batch", len(f.scheduler.batchReads.activeSlots), len(reads)-1, len(reads))
	requireEqual(t, "number of free slots", f.scheduler.freeSlotCount, len(reads))
	f.Cancel(&reads[0].Operation, context.Canceled)
	for _, read := range reads {
		if err := f.waitFor(read); err == nil || !strings.Contains(err.Error(), "servers failed: s4: ") {
			t.Fatalf("error is %v, expected the name of s4, which every read has asked", err)
		}
	}
	requireEqual(t, "end of the deadline filter", f.scheduler.deadlines.enabledUntil, 0)
	f.runFor(minRequestTimeout + maxRoundTimeout)
	f.requireReleased()
}
