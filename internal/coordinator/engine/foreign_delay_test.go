package engine

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func newLocalFixture(t *testing.T) *fixture {
	f := newFixture(t, DefaultLimits)
	for _, link := range f.links {
		link.roundTrip = 200 * time.Microsecond
	}
	f.readAtIntervals(50, time.Second)
	return f
}

// runClosedLoop returns the number of reads that callerCount callers finish in a second. afterRead follows each.
func (f *fixture) runClosedLoop(callerCount int, afterRead func()) (readCount int) {
	var startLoop func(record wire.RecordID)
	startLoop = func(record wire.RecordID) {
		f.startOperation(&testOperation{Operation: Operation{Record: record}, next: func() {
			readCount++
			afterRead()
			startLoop(record)
		}}, DefaultTimeout)
	}
	for number := range callerCount {
		startLoop(newRecordID(number))
	}
	f.runFor(time.Second)
	return readCount
}

func TestOtherClientsQueuesProlongALocalBatch(t *testing.T) {
	f := newLocalFixture(t)
	f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return 15 * time.Millisecond })
	f.runClosedLoop(100, func() {})
	requireEqual(t, "batch delay", f.scheduler.getBatchDelayLocked(), maxForeignBatchDelay)
}

func TestOwnQueuesCostALoneClientLittleThroughput(t *testing.T) {
	for _, serviceTime := range []time.Duration{100 * time.Microsecond, 300 * time.Microsecond} {
		for _, callerCount := range []int{50, 128, 400} {
			var readCounts [2]int
			for index := range readCounts {
				f := newLocalFixture(t)
				for _, link := range f.links {
					link.serviceTime = serviceTime
				}
				readCounts[index] = f.runClosedLoop(callerCount, func() {
					if index == 0 {
						f.scheduler.foreign.delay = 0
					}
				})
			}
			if readCounts[1] < readCounts[0]*9/10 {
				t.Errorf("%d callers finished %d reads of %v, expected at least 90%% of the %d without the meter",
					callerCount, readCounts[1], serviceTime, readCounts[0])
			}
		}
	}
}
