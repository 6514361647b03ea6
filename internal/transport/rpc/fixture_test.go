package rpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// fixture is a Peer with a manual clock. It is also that Peer's Clock, only Timer, Link and ReplyHandler.
type fixture struct {
	*testing.T
	Link     // nil; the Peer only forwards the methods that are not overridden
	peer     *Peer
	receiver Receiver

	now, timerAt time.Duration
	callback     func()
	resetCount   int

	state          LinkState
	attempt        Attempt // the latest
	abortCount     int
	malformedCount int
	events         []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, now: time.Hour, state: LinkConnected}
	f.peer = NewPeer(PeerOptions{Clock: f, OnMalformed: func() { f.malformedCount++ }, NewLink: func(receiver Receiver) Link {
		f.receiver = receiver
		return f
	}})
	return f
}

func (f *fixture) Now() time.Duration { return f.now }

func (f *fixture) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	if f.callback = callback; f.Reset(delay) {
		f.Fatal("the Peer has two active timers")
	}
	return f
}

func (f *fixture) Reset(delay time.Duration) bool {
	wasActive := f.Stop()
	f.timerAt = f.now + delay
	f.resetCount++
	return wasActive
}

func (f *fixture) Stop() bool {
	wasActive := f.timerAt != 0
	f.timerAt = 0
	return wasActive
}

func (f *fixture) Send(_ *wire.Request, attempt Attempt) error {
	f.attempt = attempt
	return nil
}

func (f *fixture) State() LinkState      { return f.state }
func (f *fixture) Abort(error)           { f.abortCount++ }
func (f *fixture) Close(context.Context) {}

func (f *fixture) HandleReply(_ uint64, reply *wire.Reply) {
	f.events = append(f.events, reply.Kind.String())
}

func (f *fixture) HandleFailure(_ uint64, err error) {
	if errors.Is(err, ErrTimeout) {
		err = ErrTimeout
	}
	f.events = append(f.events, fmt.Sprint(err))
}

func (f *fixture) advanceClock(duration time.Duration) {
	end := f.now + duration
	for f.timerAt != 0 && f.timerAt <= end {
		f.now, f.timerAt = f.timerAt, 0
		f.callback()
	}
	f.now = end
}

// sendRequest returns the reply that a correct server would send.
func (f *fixture) sendRequest(request wire.Request, timeout time.Duration) *wire.Reply {
	f.Helper()
	if err := f.peer.Send(&request, f, 0, timeout); err != nil {
		f.Fatal(err)
	}
	return &wire.Reply{Kind: request.Kind, ID: f.attempt.ID}
}

func (f *fixture) sendRead(timeout time.Duration) *wire.Reply {
	f.Helper()
	return f.sendRequest(wire.Request{Kind: wire.KindRead}, timeout)
}

func (f *fixture) deliverReply(reply *wire.Reply) bool { return f.receiver.HandleReply(f.now, reply) }

func (f *fixture) completeRead(roundTrip time.Duration) {
	reply := f.sendRead(time.Second)
	f.advanceClock(roundTrip)
	f.deliverReply(reply)
}

// expectEvents checks the ReplyHandler calls since its last call.
func (f *fixture) expectEvents(expected ...string) {
	f.Helper()
	if !slices.Equal(f.events, expected) {
		f.Fatalf("events are %q, expected %q", f.events, expected)
	}
	f.events = nil
}

func (*fixture) IsRejected() bool { return false }
