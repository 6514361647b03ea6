package engine

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Each of these tests fails without some timer or threshold. journal/client-thresholds.md says which.

// readLoop is a set of callers, each of which reads its own record without a pause.
type readLoop struct {
	readCount                     int
	latestLatency, highestLatency time.Duration
	isStopped                     bool
}

func (f *fixture) startReadLoop(callerCount int) *readLoop {
	loop := new(readLoop)
	var readOnce func(wire.RecordID)
	readOnce = func(record wire.RecordID) {
		read := &testOperation{Operation: Operation{Record: record}}
		read.next = func() {
			loop.readCount++
			loop.latestLatency, loop.highestLatency = read.latency, max(loop.highestLatency, read.latency)
			if !loop.isStopped {
				readOnce(record)
			}
		}
		f.startOperation(read, DefaultTimeout)
	}
	for caller := range callerCount {
		readOnce(wire.RecordID{byte(caller)})
	}
	return loop
}

// readAtIntervals starts count reads, each of another record than the last.
func (f *fixture) readAtIntervals(count int, interval time.Duration) (reads []*testOperation) {
	for index := range count {
		read := &testOperation{Operation: Operation{Record: wire.RecordID{byte(index), byte(index >> 8), 1}}}
		reads = append(reads, f.startOperation(read, DefaultTimeout))
		f.runFor(interval)
	}
	return reads
}

func expectBetween[T int | time.Duration | float64](t *testing.T, name string, actual, lowest, highest T) {
	t.Helper()
	if actual < lowest || actual > highest {
		t.Errorf("%s is %v, expected %v to %v", name, actual, lowest, highest)
	}
}

func (f *fixture) measureRequestsPerRead(loop *readLoop) float64 {
	clear(f.requestCounts)
	loop.readCount = 0
	f.runFor(time.Second)
	return float64(f.requestCounts[wire.KindRead]) / float64(loop.readCount)
}

func refuseEveryRequest(_ *wire.Request, reply *wire.Reply) time.Duration {
	reply.Status = wire.StatusOverloaded
	return 0
}

func delayEveryReply(*wire.Request, *wire.Reply) time.Duration { return 400 * time.Millisecond }

// refuseOneRead makes the nearest member a suspect.
func (f *fixture) refuseOneRead() {
	f.links[0].alter = refuseEveryRequest
	f.readAtIntervals(1, time.Second)
	f.links[0].alter = nil
}

func TestBusyClientAsksFewMembersAndStillFindsAFasterOne(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	loop := f.startReadLoop(16)
	f.runFor(time.Second)
	expectBetween(t, "the count of requests for each read", f.measureRequestsPerRead(loop), 4.9, 5.3)
	f.links[8].roundTrip = time.Millisecond
	f.runFor(4 * time.Second)
	expectBetween(t, "the latency", loop.latestLatency, 0, f.links[3].roundTrip)
}

func TestAuditHearsTheFarthestMember(t *testing.T) {
	f, audit := newFixture(t, DefaultLimits), &testOperation{}
	audit.Read.Audit = true
	previousCount := f.Evidence()[8].Replies
	f.requireValue(f.startOperation(audit, DefaultTimeout), "old")
	requireEqual(t, "number of the farthest member's replies", f.Evidence()[8].Replies-previousCount, 1)
}

func TestSomeReadsCommitASupersededVersion(t *testing.T) {
	const readCount = 200
	f := newFixture(t, DefaultLimits)
	committed := f.version
	f.setValue([]byte("new"))
	for member, link := range f.links {
		link.alter = func(_ *wire.Request, reply *wire.Reply) time.Duration {
			reply.Committed, reply.Versions = committed, []wire.Version{f.version}
			if member < 3 {
				reply.Versions = append(reply.Versions, wire.Version{Counter: uint64(10 + member)})
			}
			return 0
		}
	}
	f.readAtIntervals(readCount, time.Second)
	commitCount := f.requestCounts[wire.KindCommit] / len(f.links)
	expectBetween(t, "the count of each member's Commits", commitCount, 5, readCount/4)
}

func TestSuspectStaysOneThroughAPauseAndThroughABurst(t *testing.T) {
	for name, test := range map[string]struct{ idleReadCount, callerCount int }{"pause": {60, 16}, "burst": {0, 128}} {
		f := newFixture(t, DefaultLimits)
		f.refuseOneRead()
		f.readAtIntervals(test.idleReadCount, time.Second)
		loop := f.startReadLoop(test.callerCount)
		f.runFor(time.Second)
		f.links[0].alter, loop.highestLatency = dropEveryReply, 0
		f.runFor(200 * time.Millisecond)
		expectBetween(t, "the highest latency after a "+name, loop.highestLatency, 1, f.links[5].roundTrip)
	}
}

func TestFormerSuspectCostsNoSpareRequest(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.refuseOneRead()
	loop := f.startReadLoop(16)
	f.runFor(7 * time.Second)
	expectBetween(t, "the count of requests for each read", f.measureRequestsPerRead(loop), 4.9, 5.3)
}

func TestPersistentLiarIsAskedRarelyButWithinTwoHours(t *testing.T) {
	f, readCount := newFixture(t, DefaultLimits), 0
	f.links[0].alter = func(request *wire.Request, reply *wire.Reply) time.Duration {
		if request.Kind == wire.KindRead {
			readCount++
			reply.Committed.Counter++
		}
		return 0
	}
	f.readAtIntervals(10*60, time.Minute)
	readCount = 0
	f.readAtIntervals(2*60, time.Minute)
	expectBetween(t, "the count of its Reads in two hours", readCount, 1, 6)
}

func TestReadsOfOneRecordWaitForASlowOne(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(delayEveryReply)
	f.readAtIntervals(20, time.Second) // The estimates follow.
	clear(f.requestCounts)
	for range 40 {
		f.startRead(DefaultTimeout)
		f.runFor(150 * time.Millisecond)
	}
	f.runFor(time.Second)
	expectBetween(t, "the count of each member's Reads", f.requestCounts[wire.KindRead]/len(f.links), 1, 20)
}

func TestIdleClientRetriesWhatWaitsWhenAnOutageEnds(t *testing.T) {
	f, failureCount := newFixture(t, DefaultLimits), 0
	for outageSeconds := 20; outageSeconds < 29; outageSeconds++ { // The budget's debt has a period of nine jobs.
		f.alterAllLinks(refuseEveryRequest)
		reads := f.readAtIntervals(outageSeconds, time.Second)
		f.alterAllLinks(nil)
		f.readAtIntervals(10, time.Second)
		for _, read := range reads[len(reads)-8:] {
			if read.Err != nil {
				failureCount++
			}
		}
	}
	expectBetween(t, "the count of failures among 72 waiting reads", failureCount, 0, 4)
}

func TestReadEndsSoonAfterAnOutageOfAnyLength(t *testing.T) {
	for name, test := range map[string]struct {
		alter                    func(*wire.Request, *wire.Reply) time.Duration
		outageTime, highestDelay time.Duration
	}{
		"short silence": {dropEveryReply, 500 * time.Millisecond, 2 * time.Second},
		"long silence":  {dropEveryReply, 45 * time.Second, 7 * time.Second},
		"long refusal":  {refuseEveryRequest, 45 * time.Second, 2 * time.Second},
	} {
		f := newFixture(t, DefaultLimits)
		f.alterAllLinks(test.alter)
		read := f.startRead(2 * time.Minute)
		f.runFor(test.outageTime)
		f.alterAllLinks(nil)
		f.requireValue(read, "old")
		expectBetween(t, "the delay after a "+name, read.latency-test.outageTime, 0, test.highestDelay)
	}
}

func TestNearbyServersThatRefuseGetFewRetries(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	for _, link := range f.links {
		link.roundTrip = 100 * time.Microsecond
	}
	f.readAtIntervals(100, time.Second) // The estimates follow.
	f.alterAllLinks(refuseEveryRequest)
	clear(f.requestCounts)
	f.readAtIntervals(1, 100*time.Millisecond)
	expectBetween(t, "the count of each member's Reads", f.requestCounts[wire.KindRead]/len(f.links), 2, 3)
}

func TestQueuedReadIsNotSentWithLessTimeThanItHasWaited(t *testing.T) {
	limits := DefaultLimits
	limits.SlotCount = 1
	f := newFixture(t, limits)
	f.readAtIntervals(1, 0)
	requireErrors(t, f.waitFor(f.startRead(25*time.Millisecond)), context.DeadlineExceeded)
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], len(f.links))
}

func TestReadsThatWouldExpireAreNotSentAlthoughNoneSucceeds(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(delayEveryReply)
	for range 200 {
		f.startRead(50 * time.Millisecond)
		f.runFor(60 * time.Millisecond)
	}
	expectBetween(t, "the count of each member's Reads", f.requestCounts[wire.KindRead]/len(f.links), 1, 50)
}

func TestShortDeadlineSufficesAgainAfterASlowPeriod(t *testing.T) {
	expireRead := func(f *fixture) {
		requireErrors(t, f.waitFor(f.startRead(time.Millisecond)), context.DeadlineExceeded)
	}
	for _, isBusy := range []bool{false, true} {
		f := newFixture(t, DefaultLimits)
		f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return 40 * time.Millisecond })
		f.readAtIntervals(20, time.Second)
		expireRead(f)
		f.alterAllLinks(nil)
		if isBusy {
			loop := f.startReadLoop(64)
			f.runFor(2 * time.Second)
			loop.isStopped = true
			expireRead(f)
		} else {
			f.runFor(2 * time.Second)
		}
		f.requireValue(f.startRead(50*time.Millisecond), "old")
	}
}

func TestCallerWithAConstantTimeoutIsNeverRefused(t *testing.T) {
	const timeout = 20 * time.Millisecond // A read takes 16 ms.
	f := newFixture(t, DefaultLimits)
	f.scheduler.deadlines.longestTimeout = 0 // It forgets the fixture's reads.
	f.alterAllLinks(delayEveryReply)
	requireErrors(t, f.waitFor(f.startRead(timeout)), context.DeadlineExceeded)
	f.alterAllLinks(nil)
	f.requireValue(f.startRead(timeout), "old")
}

func TestCopiesOfALargeValueShareASlowLinkWithoutARetry(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(func(request *wire.Request, _ *wire.Reply) time.Duration {
		return time.Duration(len(f.links)*len(request.Value)) * time.Second / (128 << 10)
	})
	options := &register.StoreOptions{Version: wire.Version{Counter: 100}, Value: make([]byte, 256<<10)}
	f.startOperation(&testOperation{Operation: Operation{Store: options}}, time.Minute)
	f.runFor(17 * time.Second) // The Stores take 18 s.
	requireEqual(t, "number of Stores", f.requestCounts[wire.KindStore], len(f.links))
}
