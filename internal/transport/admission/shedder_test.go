package admission

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// shedderFixture offers a Shedder requests of uniform priorities, in steps of a millisecond.
type shedderFixture struct {
	Shedder
	now          time.Duration
	clientCount  uint32
	offeredCount uint32
	executed     Totals
}

// run returns the share of the requests that were admitted. recordDelay follows each of those.
func (f *shedderFixture) run(duration time.Duration, requestsPerStep int, recordDelay func(client uint32)) float64 {
	offeredCount, executedCount := f.offeredCount, f.executed.RequestCount
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		f.Update(f.now, f.executed)
		for range requestsPerStep {
			f.offeredCount++
			if priority := wire.Priority(1 + f.offeredCount%uint32(wire.MaxPriority)); !priority.IsShedAt(f.GetCutoff()) {
				f.executed.RequestCount++
				f.RecordSender(f.offeredCount % f.clientCount)
				recordDelay(f.offeredCount % f.clientCount)
			}
		}
	}
	return float64(f.executed.RequestCount-executedCount) / float64(f.offeredCount-offeredCount)
}

func expectShare(t *testing.T, situation string, share, lowest, highest float64) {
	t.Helper()
	if share < lowest || share > highest {
		t.Errorf("%s, the admitted share is %.3f, expected %v to %v", situation, share, lowest, highest)
	}
}

// newQueue returns the recordDelay of a processor that serves two requests a millisecond.
func (f *shedderFixture) newQueue(busyUntil time.Duration) func(uint32) {
	return func(uint32) {
		busyUntil = max(busyUntil, f.now) + time.Millisecond/2
		f.RecordDelay(ResourceProcessor, busyUntil-f.now, 1)
	}
}

func TestShedderAdmitsTheCapacityOfAFleetAndThenRecovers(t *testing.T) {
	f := &shedderFixture{now: time.Hour, clientCount: 1000}
	queue := f.newQueue(0)
	f.run(3*time.Second, 8, queue)
	expectShare(t, "at four times the capacity", f.run(3*time.Second, 8, queue), 0.24, 0.26)
	f.run(1500*time.Millisecond, 1, queue)
	expectShare(t, "afterwards", f.run(time.Second, 1, queue), 1, 1)
}

func TestShedderLeavesFewClientsToTheirOwnLimits(t *testing.T) {
	f := &shedderFixture{now: time.Hour, clientCount: minFleetSize - 1}
	expectShare(t, "without a fleet", f.run(3*time.Second, 8, f.newQueue(0)), 1, 1)
}

func TestShedderIgnoresTheQueueThatAPauseHasLeft(t *testing.T) {
	f := &shedderFixture{now: time.Hour, clientCount: 1000}
	expectShare(t, "after a pause of 1 s", f.run(4*time.Second, 1, f.newQueue(f.now+time.Second)), 1, 1)
}

func TestShedderKeepsItsProvenRateAfterTheRouteGetsLonger(t *testing.T) {
	f := &shedderFixture{now: time.Hour, clientCount: 1000}
	reportedDelay := time.Millisecond
	report := func(client uint32) { f.RecordReport(f.now, client, reportedDelay) }
	f.run(5*time.Second, 2, report)
	reportedDelay = 300 * time.Millisecond
	expectShare(t, "at the earlier rate", f.run(20*time.Second, 2, report), 0.95, 1)
	expectShare(t, "at four times that rate", f.run(5*time.Second, 8, report), 0.2, 0.3)
}

func TestShedderIgnoresAFewClientsOnSlowLinks(t *testing.T) {
	f := &shedderFixture{now: time.Hour, clientCount: 1000}
	share := f.run(5*time.Second, 1, func(client uint32) {
		if f.RecordReport(f.now, client%2, time.Second); client%10 == 0 {
			f.RecordReport(f.now+time.Millisecond, client, time.Millisecond)
		}
	})
	expectShare(t, "beside two busy clients that report 1 s", share, 1, 1)
}

func TestShedderIgnoresASlowDiskWithoutAQueue(t *testing.T) {
	f := &shedderFixture{now: time.Hour, clientCount: 1000}
	share := f.run(5*time.Second, 1, func(client uint32) {
		if client%20 == 0 {
			f.RecordDelay(ResourceDiskReads, 100*time.Millisecond, 1)
		}
	})
	expectShare(t, "with five reads at the disk", share, 1, 1)
}
