package engine

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Each of these tests fails without a bound on some delay. journal/client-thresholds.md says which.

func TestJitterOfNearbyServersCausesNoHedge(t *testing.T) {
	f, replyCount := newFixture(t, DefaultLimits), 0
	for _, link := range f.links {
		link.roundTrip = 200 * time.Microsecond
		link.alter = func(*wire.Request, *wire.Reply) time.Duration {
			if replyCount++; replyCount%47 == 0 {
				return 1500 * time.Microsecond
			}
			return 0
		}
	}
	f.readAtIntervals(100, time.Second) // The estimates follow.
	f.readAtIntervals(100, 3*time.Millisecond)
	clear(f.requestCounts)
	f.readAtIntervals(1000, 3*time.Millisecond)
	expectBetween(t, "the count of requests for 1,000 reads", f.requestCounts[wire.KindRead], 5000, 5100)
}

func TestLostReadIsRetriedSoonAfterASlowPeriod(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return 3 * time.Second })
	f.readAtIntervals(20, time.Second)
	f.runFor(DefaultTimeout)
	f.alterAllLinks(dropEveryReply)
	read := f.readAtIntervals(1, time.Millisecond)[0]
	f.alterAllLinks(nil)
	f.requireValue(read, "old")
	expectBetween(t, "the latency", read.latency, 0, 2*time.Second)
}

func TestFollowUpsAfterAnFsyncSaveTheWriteBack(t *testing.T) {
	const arrivalDelay = 26 * time.Millisecond // The write quorum's last reply takes 23 ms.
	f := newFixture(t, DefaultLimits)
	committed := f.version
	f.setValue([]byte("new"))
	for member, link := range f.links {
		link.alter = func(request *wire.Request, reply *wire.Reply) time.Duration {
			reply.Committed = committed
			if member < 5 {
				reply.Versions = []wire.Version{f.version}
			} else if link.roundTrip+request.Window >= arrivalDelay && request.Kind == wire.KindRead {
				followUp := &wire.Reply{Kind: wire.KindFollowUp, ID: request.ID, Versions: []wire.Version{f.version}}
				f.AfterFunc(max(arrivalDelay, link.roundTrip+1), func() { link.receiver.HandleReply(f.now, followUp) })
			}
			return 0
		}
	}
	f.requireValue(f.startRead(DefaultTimeout), "new")
	requireEqual(t, "number of Stores", f.requestCounts[wire.KindStore], 0)
}

func TestWindowsFollowTheRouteAndNotAPastCongestion(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	var queueingDelay, window time.Duration
	f.links[1].alter = func(request *wire.Request, _ *wire.Reply) time.Duration {
		window = request.Window
		return queueingDelay
	}
	f.readAtIntervals(1, time.Second)
	normalWindow := window

	queueingDelay = 300 * time.Millisecond
	f.readAtIntervals(3, time.Second)
	queueingDelay = 0
	f.readAtIntervals(2, time.Second)
	expectBetween(t, "the window after a congestion", window, normalWindow, normalWindow+syncMargin)

	f.links[1].roundTrip += 10 * time.Millisecond
	f.readAtIntervals(600, time.Second)
	expectBetween(t, "the window on a longer route", window, normalWindow-5500*time.Microsecond, normalWindow-4500*time.Microsecond)
}

func TestSaturatedClientAddsLittleToTheQueueingDelay(t *testing.T) {
	for queueingDelay, highestAddition := range map[time.Duration]time.Duration{
		time.Millisecond: 0, 40 * time.Millisecond: 10 * time.Millisecond,
	} {
		f := newFixture(t, alwaysSaturated)
		f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return queueingDelay })
		latency := f.readAtIntervals(50, time.Second)[49].latency
		expectBetween(t, "the time in a batch", latency-f.links[4].roundTrip-queueingDelay, 0, highestAddition)
	}
}

func TestBusyClientHedgesSoonAfterAPeriodOfJitter(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	for range 2000 {
		f.planner.recordHedge(true)
	}
	loop := f.startReadLoop(16)
	f.runFor(300 * time.Millisecond)
	f.links[0].alter = dropEveryReply
	f.runFor(time.Second)
	expectBetween(t, "the highest latency", loop.highestLatency, 1, 100*time.Millisecond)
}
