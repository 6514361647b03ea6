package rpc

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Each of these tests fails without some timer or threshold. journal/client-thresholds.md says which.

func TestFewFastRepliesDoNotHideAServersDelays(t *testing.T) {
	for interval, fastCount := range map[time.Duration]int{time.Second: 2, time.Millisecond: 9} {
		f := newFixture(t)
		for range 10 {
			f.completeRead(20 * normalRoundTrip)
			for range fastCount {
				f.advanceClock(interval)
				f.completeRead(normalRoundTrip)
			}
		}
		if actual := f.peer.Health().RoundTrip; actual < normalRoundTrip*3/2 {
			t.Errorf("RoundTrip is %v with %d fast replies at intervals of %v, expected at least %v",
				actual, fastCount, interval, normalRoundTrip*3/2)
		}
	}
}

func TestCallTableIsScannedRarely(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount     int
		interval, window time.Duration
	}{
		"few timeouts":          {100, 100 * time.Microsecond, 0},
		"many timeouts":         {20_000, 10 * time.Microsecond, 0},
		"windows of follow-ups": {1000, time.Millisecond, 20 * time.Millisecond},
	} {
		f := newFixture(t)
		for range test.requestCount {
			reply := f.sendRequest(wire.Request{Kind: wire.KindRead, Window: test.window}, time.Second)
			if f.advanceClock(test.interval); test.window > 0 {
				f.deliverReply(reply)
			}
		}
		if f.advanceClock(2 * time.Second); f.resetCount > 20 || len(f.events) != test.requestCount {
			t.Errorf("%s: %d scans reported %d outcomes, expected at most 20 scans and %d outcomes",
				name, f.resetCount, len(f.events), test.requestCount)
		}
	}
}

func TestFollowUpMayBeLongerInTransitThanItsReply(t *testing.T) {
	const window = 20 * time.Millisecond
	f := newFixture(t)
	reply := f.sendRequest(wire.Request{Kind: wire.KindRead, Window: window}, time.Second)
	f.deliverReply(reply)
	f.advanceClock(window + normalRoundTrip)
	f.deliverReply(&wire.Reply{Kind: wire.KindFollowUp, ID: reply.ID})
	f.expectEvents("Read", "FollowUp")
}

func TestServerWithAFastClockDropsNoRequestEarly(t *testing.T) {
	getServerTime := func(now time.Duration) time.Duration { return time.Hour + now + now/5000 } // 200 ppm
	var estimate ServerClock
	estimate.AddTimestamp(time.Second, getServerTime(time.Second))
	const deadline = 4 * time.Minute
	if margin := estimate.ConvertDeadline(deadline) - getServerTime(deadline); margin < 0 || margin > time.Second {
		t.Errorf("the server drops the request %v after its deadline, expected 0 to 1s", margin)
	}
}
