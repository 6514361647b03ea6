package rpc

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

var largeStore = wire.Request{Kind: wire.KindStore, Value: make([]byte, minBytesPerSecond)}

func TestUploadThatProgressesIsNeitherAbortedNorTimedOut(t *testing.T) {
	f := newFixture(t)
	if err := f.peer.SendValue(f.peer.clock.Now(), &largeStore, f, 0, 10*time.Second, time.Minute, false); err != nil {
		t.Fatal(err)
	}
	reportProgress := func(duration time.Duration) {
		for range duration / time.Second {
			f.advanceClock(time.Second)
			f.receiver.HandleUploadProgress(f.now)
		}
	}
	reportProgress(time.Minute)
	if f.expectEvents(); f.abortCount != 0 || f.attempt.Deadline < f.now {
		t.Errorf("abortCount is %d and the deadline is in %v, expected 0 and a future time", f.abortCount, f.attempt.Deadline-f.now)
	}
	reportProgress(2 * writeGracePeriod)
	f.expectEvents("timeout")
}

func TestOtherRepliesDoNotHideTheDeadConnectionOfALargeStore(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(largeStore, 10*time.Second)
	for range 16 {
		f.completeRead(500 * time.Millisecond)
	}
	if f.abortCount != 1 {
		t.Errorf("abortCount is %d after 8 s, expected 1", f.abortCount)
	}
}

// A connection through a proxy cannot report the progress of an upload.
func TestUploadWithoutReportsIsAbortedOnlyOnce(t *testing.T) {
	f := newFixture(t)
	first := f.sendRequest(largeStore, 30*time.Second)
	f.advanceClock(20 * time.Second)
	f.receiver.HandleFailure(first.ID, first.ID, ErrTimeout)
	f.expectEvents("timeout")
	f.sendRequest(largeStore, 30*time.Second)
	if f.advanceClock(28 * time.Second); f.abortCount != 1 {
		t.Errorf("abortCount is %d, expected 1", f.abortCount)
	}
}

func TestLaterLargeTransfersDoNotHideTheDeadConnectionOfALargeStore(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(largeStore, 10*time.Second)
	for range 16 {
		acknowledgement := f.sendRequest(largeStore, 10*time.Second)
		f.receiver.HandleProgress(f.now, MaxSmallBytes)
		f.deliverReply(acknowledgement)
		f.advanceClock(500 * time.Millisecond)
	}
	if f.abortCount != 1 {
		t.Errorf("abortCount is %d after 8 s, expected 1", f.abortCount)
	}
}

func TestLargeRevocationListExtendsTheTimeoutsOfItsUpload(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: make([]byte, 20*minBytesPerSecond)}}, 10*time.Second)
	f.advanceClock(20 * time.Second)
	if f.expectEvents(); f.abortCount != 0 {
		t.Errorf("abortCount is %d after 20 s, expected 0", f.abortCount)
	}
}

// keys16-1
func TestUploadOfARevocationListMayShareTheLink(t *testing.T) {
	const exclusiveTime = 20 * time.Second
	f := newFixture(t)
	f.sendRequest(wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: make([]byte, 20*minBytesPerSecond)}}, 10*time.Second)
	f.advanceClock(concurrentValueCount * exclusiveTime)
	if f.expectEvents(); f.abortCount != 0 {
		t.Errorf("abortCount is %d, expected 0", f.abortCount)
	}
}
