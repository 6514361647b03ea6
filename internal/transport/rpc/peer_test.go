package rpc

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOnlyTheFirstMatchingReplyIsDelivered(t *testing.T) {
	f := newFixture(t)
	earlier := f.sendRead(time.Second)
	f.deliverReply(earlier)
	f.expectEvents("Read")
	reply := f.sendRead(time.Second) // It reuses the slot.
	for _, other := range []*wire.Reply{earlier, {Kind: wire.KindRead}, {Kind: wire.KindRead, ID: reply.ID + 1}, {Kind: wire.KindQuery, ID: reply.ID}, {Kind: wire.KindFollowUp, ID: reply.ID}} {
		if f.deliverReply(other) {
			t.Errorf("%+v was accepted", other)
		}
	}
	f.deliverReply(reply)
	f.deliverReply(reply)
	f.advanceClock(time.Minute)
	f.expectEvents("Read")
	if f.abortCount != 0 || f.malformedCount != 0 {
		t.Errorf("abortCount is %d and MalformedCount is %d, expected 0", f.abortCount, f.malformedCount)
	}
}

func TestEachRequestHasItsOwnTimeout(t *testing.T) {
	f := newFixture(t)
	long, short := f.sendRead(time.Second), f.sendRead(100*time.Millisecond)
	f.advanceClock(99 * time.Millisecond)
	f.expectEvents()
	f.advanceClock(2 * time.Millisecond)
	f.expectEvents("timeout")
	f.deliverReply(short)
	f.expectEvents()
	if roundTrip := f.peer.Health().RoundTrip; roundTrip != 101*time.Millisecond {
		t.Errorf("RoundTrip is %v, expected the late reply's 101ms", roundTrip)
	}
	f.deliverReply(long)
	f.expectEvents("Read")
	if err := f.peer.Send(&wire.Request{Kind: wire.KindRead}, f, 0, 0); !errors.Is(err, ErrTimeout) {
		t.Errorf("Send with no time left returned %v", err)
	}
}

func TestBusyPeerRarelySetsItsTimerAndIdlePeerHoldsNothing(t *testing.T) {
	f := newFixture(t)
	for range 10_000 {
		f.completeRead(time.Millisecond)
	}
	f.advanceClock(time.Second)
	if f.resetCount > 20 || f.peer.timer != nil || f.peer.calls.slots != nil {
		t.Errorf("resetCount is %d, timer is %v and slots are %v", f.resetCount, f.peer.timer != nil, f.peer.calls.slots)
	}
}

func TestLargeReplyExtendsTimeoutsOnlyWhileItProgresses(t *testing.T) {
	for bytesPerStep, expected := range map[int][]string{minBytesPerSecond / 5: nil, 100: {"timeout"}} {
		f := newFixture(t)
		f.sendRead(200 * time.Millisecond)
		for step := 1; step <= 100; step++ {
			f.advanceClock(100 * time.Millisecond)
			f.receiver.HandleProgress(f.now, step*bytesPerStep)
		}
		if f.expectEvents(expected...); (f.abortCount > 0) != (expected != nil) {
			t.Errorf("abortCount is %d at %d bytes per step", f.abortCount, bytesPerStep)
		}
		if f.advanceClock(maxTransferGap + 200*time.Millisecond); expected == nil {
			f.expectEvents("timeout")
		}
	}
}

func TestLargeStoreExtendsTheDeadlinesBehindIt(t *testing.T) {
	f := newFixture(t)
	expectDeadline := func(expected time.Duration) {
		t.Helper()
		if actual := (f.attempt.Deadline - f.now).Round(time.Second); actual != expected {
			t.Errorf("deadline is in %v, expected %v", actual, expected)
		}
	}
	acknowledgement := f.sendRequest(wire.Request{Kind: wire.KindStore, Value: make([]byte, 10*minBytesPerSecond)}, time.Second)
	expectDeadline(11*time.Second + writeGracePeriod)
	f.sendRead(time.Second)
	expectDeadline(11 * time.Second)
	f.advanceClock(10 * time.Second)
	f.deliverReply(acknowledgement)
	f.expectEvents("Store")
	f.sendRead(time.Second)
	expectDeadline(time.Second)
}

func TestOnlyASilentConnectionIsReplaced(t *testing.T) {
	for hasInput, expected := range map[bool]int{false: 1, true: 0} {
		f := newFixture(t)
		f.sendRead(time.Second)
		if f.advanceClock(3 * time.Second); hasInput {
			f.receiver.HandleProgress(f.now, 0)
		}
		if f.advanceClock(time.Minute); f.abortCount != expected {
			t.Errorf("abortCount is %d with hasInput %v, expected %d", f.abortCount, hasInput, expected)
		}
	}
}

func TestFollowUpsAreBoundedInCountAndTime(t *testing.T) {
	const window = 20 * time.Millisecond
	f := newFixture(t)
	reply := f.sendRequest(wire.Request{Kind: wire.KindRead, Window: window}, time.Second)
	followUp := &wire.Reply{Kind: wire.KindFollowUp, ID: reply.ID}
	f.deliverReply(followUp)
	f.deliverReply(reply)
	f.deliverReply(reply)
	f.expectEvents("FollowUp", "Read")
	f.advanceClock(window)
	for range 20 {
		f.deliverReply(followUp)
	}
	f.expectEvents(slices.Repeat([]string{"FollowUp"}, wire.MaxFollowUpCount-1)...)

	reply = f.sendRequest(wire.Request{Kind: wire.KindRead, Window: window}, time.Second)
	f.deliverReply(reply)
	f.advanceClock(window + followUpTransitTime + 1)
	f.deliverReply(&wire.Reply{Kind: wire.KindFollowUp, ID: reply.ID})
	f.receiver.HandleFailure(0, reply.ID, ErrClosed)
	f.expectEvents("Read")
}

func TestLinkFailureSparesTheNextConnectionsRequests(t *testing.T) {
	f := newFixture(t)
	first, second := f.sendRead(time.Second), f.sendRead(time.Second)
	f.sendRead(time.Second)
	f.receiver.HandleFailure(first.ID, first.ID, ErrMalformedReply)
	f.deliverReply(first)
	f.deliverReply(second)
	f.peer.Close(t.Context())
	if f.expectEvents("malformed reply", "Read", "connection closed"); f.malformedCount != 1 || f.timerAt != 0 {
		t.Errorf("MalformedCount is %d and timerAt is %v, expected 1 and 0", f.malformedCount, f.timerAt)
	}
}

const minBytesPerSecond = int(time.Second / wire.SlowestTimePerByte)
