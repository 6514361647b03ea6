package conditional

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// delayedQueue is a fixedQueue with a virtual clock, whose record never gets a new version.
type delayedQueue struct {
	fixedQueue
	roundTrip, elapsed time.Duration
}

func (q *delayedQueue) Now() time.Time { return time.Unix(0, 0).Add(q.elapsed) }

func (q *delayedQueue) Sleep(duration time.Duration) error {
	q.elapsed += duration
	return nil
}

func (q *delayedQueue) Broadcast(request *wire.Request) Broadcast {
	q.elapsed += q.roundTrip
	return q.fixedQueue.Broadcast(request)
}

func TestDeferralIsBoundedAtALongRoundTrip(t *testing.T) {
	env := &delayedQueue{roundTrip: 450 * time.Millisecond}
	call := &patchCall{ticket: newTicket(env, wire.RecordID{})}
	env.elapsed = 0 // excludes the probe of newTicket
	if err := call.deferAnnouncement(wire.Version{}); err != nil || env.elapsed > time.Second {
		t.Errorf("deferAnnouncement returned %v after %v, expected nil within 1s", err, env.elapsed)
	}
}
