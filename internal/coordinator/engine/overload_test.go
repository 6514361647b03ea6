package engine

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestCallersBehindAFIFOQueueKeepMostOfThePeak(t *testing.T) {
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
