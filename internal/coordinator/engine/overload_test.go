package engine

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestCallersBehindAFIFOQueueKeepMostOfThePeak(t *testing.T) {
	slowtest.SkipIfShort(t)
	// countSuccesses lets workers take the arrivals in order. It counts those that succeed in the last two seconds.
	countSuccesses := func(workerCount int, arrivalInterval, timeout time.Duration) (successCount int) {
		f := newFixture(t, DefaultLimits)
		for _, link := range f.links {
			link.serviceTime = time.Millisecond
		}
		nextArrivalAt := f.now
		var takeArrival func()
		takeArrival = func() {
			read := &testOperation{}
			binary.BigEndian.PutUint64(read.Record[:], uint64(nextArrivalAt))
			read.next = func() {
				if read.Err == nil {
					successCount++
				}
				takeArrival()
			}
			nextArrivalAt += arrivalInterval
			arrivalAt := nextArrivalAt
			f.AfterFunc(arrivalAt-f.now, func() { f.startOperation(read, arrivalAt+timeout-f.now) })
		}
		for range workerCount {
			takeArrival()
		}
		f.runFor(6 * time.Second)
		successCount = 0
		f.runFor(2 * time.Second)
		return successCount
	}
	for _, workerCount := range []int{1, 16, 256} {
		peakCount := countSuccesses(workerCount, 1, time.Hour)
		for _, factor := range []int{2, 5} {
			if count := countSuccesses(workerCount, 2*time.Second/time.Duration(factor*peakCount), time.Second); count < peakCount*8/10 {
				t.Errorf("%d workers at %d times the peak: %d operations succeeded, expected at least 80%% of %d", workerCount, factor, count, peakCount)
			}
		}
	}
}

func TestShortDeadlineIsNotRefusedBecauseOthersExpired(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	requireErrors(t, f.waitFor(f.startRead(time.Millisecond)), context.DeadlineExceeded)
	f.requireValue(f.startRead(25*time.Millisecond), "old")
}

func TestRetriesAreBudgetedAndResumeAfterAnOutage(t *testing.T) {
	const readCount = 500
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		reply.Status = wire.StatusOverloaded
		return 0
	})
	var reads []*testOperation
	for index := range readCount {
		reads = append(reads, f.startOperation(&testOperation{Operation: Operation{Record: wire.RecordID{byte(index), byte(index >> 8)}}}, DefaultTimeout))
	}
	f.runFor(5 * time.Second)
	if count, limit := f.requestCounts[wire.KindRead], readCount*len(f.links)*12/10; count > limit {
		t.Errorf("the client sent %d Reads, expected at most %d", count, limit)
	}
	f.alterAllLinks(nil)
	f.runFor(2 * time.Second)
	for _, read := range reads {
		requireEqual(t, "number of OnDone calls", read.doneCount, 1)
		f.requireValue(read, "old")
	}
}

func TestRetryBudgetDoesNotDelayAWriteBack(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	committed := f.version
	f.setValue([]byte("new"))
	for member, link := range f.links {
		link.alter = func(request *wire.Request, reply *wire.Reply) time.Duration {
			if reply.Committed = committed; member < 5 && request.Kind == wire.KindRead {
				reply.Versions = []wire.Version{f.version}
			}
			return 0
		}
	}
	f.retries.Overdraw(1000)
	read := f.startRead(DefaultTimeout)
	if f.requireValue(read, "new"); read.Trace.Rounds != 2 || read.latency > 60*time.Millisecond {
		t.Errorf("the read took %d rounds and %v, expected 2 rounds of at most 30 ms", read.Trace.Rounds, read.latency)
	}
}

func TestLongQueuesReduceTheJobsInFlight(t *testing.T) {
	for serviceTime, expectedCount := range map[time.Duration]int{0: 200, time.Millisecond: 128} {
		f := newFixture(t, DefaultLimits)
		for _, link := range f.links {
			link.serviceTime = serviceTime
		}
		var startLoop func(record wire.RecordID)
		startLoop = func(record wire.RecordID) {
			f.startOperation(&testOperation{Operation: Operation{Record: record}, next: func() { startLoop(record) }}, DefaultTimeout)
		}
		for index := range 200 {
			startLoop(wire.RecordID{byte(index), byte(index >> 8)})
		}
		f.runFor(time.Second)
		requireEqual(t, "number of slots in use", DefaultLimits.SlotCount-f.scheduler.freeSlotCount, expectedCount)
	}
}
