package rpc

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const normalRoundTrip = 10 * time.Millisecond

func TestIdleClientForgetsAPauseWithinFourReplies(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 10 * time.Second} {
		f := newFixture(t)
		completeReads := func(count int) {
			for range count {
				f.advanceClock(time.Second)
				f.completeRead(normalRoundTrip)
			}
		}
		completeReads(20)
		var delayed []*wire.Reply
		for range 4 {
			delayed = append(delayed, f.sendRead(timeout))
			f.advanceClock(time.Second)
		}
		if since := f.peer.Health().WaitingSince; f.now-since != 4*time.Second {
			t.Errorf("timeout %v: the silence has lasted %v, expected 4s", timeout, f.now-since)
		}
		for _, reply := range delayed {
			f.deliverReply(reply)
		}
		completeReads(4)
		if health := f.peer.Health(); health.RoundTrip != normalRoundTrip || health.RoundTripDeviation > normalRoundTrip/4 || health.WaitingSince != 0 {
			t.Errorf("timeout %v: health is %+v", timeout, health)
		}
	}
}

func TestRequestReportsOnlyARecentQueueingDelay(t *testing.T) {
	f := newFixture(t)
	f.completeRead(normalRoundTrip)
	f.completeRead(5 * normalRoundTrip)
	if f.completeRead(5 * normalRoundTrip); f.attempt.QueueingDelay != 4*normalRoundTrip {
		t.Errorf("QueueingDelay is %v, expected %v", f.attempt.QueueingDelay, 4*normalRoundTrip)
	}
	f.advanceClock(MaxReportAge + 1)
	if f.completeRead(5 * normalRoundTrip); f.attempt.QueueingDelay != 0 {
		t.Errorf("QueueingDelay is %v after MaxReportAge, expected 0", f.attempt.QueueingDelay)
	}
	for end := f.now + 3*baseRoundTripRiseTime; f.now < end; {
		f.completeRead(5 * normalRoundTrip)
	}
	if f.attempt.QueueingDelay > normalRoundTrip/4 {
		t.Errorf("QueueingDelay is still %v on a longer route", f.attempt.QueueingDelay)
	}
}

func TestServerClockKeepsTheLeastDelayedRecentTimestamp(t *testing.T) {
	var estimate ServerClock
	if deadline := estimate.ConvertDeadline(time.Hour); deadline != 0 {
		t.Errorf("deadline is %v without a timestamp, expected 0", deadline)
	}
	for _, step := range []struct{ now, offset, expected time.Duration }{
		{1 * time.Second, 97 * time.Second, 97 * time.Second},
		{2 * time.Second, 100 * time.Second, 100 * time.Second},
		{9 * time.Second, 95 * time.Second, 100 * time.Second},
		{2 * maxEstimateAge, -30 * time.Second, -30 * time.Second},
	} {
		estimate.AddTimestamp(step.now, step.now+step.offset)
		if actual := (estimate.ConvertDeadline(step.now) - step.now).Round(time.Second); actual != step.expected {
			t.Errorf("offset is %v after %+v", actual, step)
		}
	}
}

// s2core-1
func TestTicketsCorrectTheEstimateFromASlowHandshake(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for seed, expected := range map[time.Duration]time.Duration{10 * roundTrip: roundTrip, roundTrip * 5 / 4: roundTrip * 5 / 4} {
		var h healthEstimator
		h.seedRoundTrip(seed)
		h.recordTicketRoundTrip(roundTrip)
		if actual := h.getHealth(LinkLossy).RoundTrip; actual != expected {
			t.Errorf("after a seed of %v, RoundTrip is %v, expected %v", seed, actual, expected)
		}
	}
}
