package conditional

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps a ticket while its call runs, and lets it expire soon after the call has crashed or hung.

const (
	// A writer that fails delays the queue by its lease: leaseStepCount round trips, and at least minLease.
	leaseStepCount = 10
	minLease       = 250 * time.Millisecond
	// maxLeaseExtension bounds what the poll interval and a slow step add to that. A pause of the process makes any step slow.
	maxLeaseExtension = 3 * maxPollInterval
	// In its turn, a call renews its ticket during one step for minRenewalTime, or for twice its longest step so far.
	minRenewalTime = 2 * time.Second
	// maxRenewalTime leaves the writers behind it half of the default deadline.
	maxRenewalTime = 5 * time.Second
)

// leaseState is the part of a ticket that this file uses.
type leaseState struct {
	shortestRoundTrip time.Duration
	roundTripCount    int
	transferDuration  time.Duration // of the slowest write, as far as the size of its value explains that

	stepStartedAt time.Time     // zero while the call waits for its turn
	longestStep   time.Duration // a step includes the caller's computation
	stopRenewals  func()        // nil unless they run
}

// recordRoundTrip takes the duration of a poll or a read.
func (t *ticket) recordRoundTrip(duration time.Duration) {
	if t.roundTripCount == 0 || duration < t.shortestRoundTrip {
		t.shortestRoundTrip = duration
	}
	t.stepDuration = duration
	t.roundTripCount++
}

func (t *ticket) getLease() time.Duration {
	limit := minLease
	if t.roundTripCount > 1 { // The only one may include a pause.
		limit = max(limit, leaseStepCount*t.shortestRoundTrip)
	}
	limit += max(maxLeaseExtension, 2*t.transferDuration) // Renewals wait behind the copies of a large value.
	return min(max(leaseStepCount*t.stepDuration, minLease)+3*t.getPollInterval(), limit)
}

// beginStep precedes each read of the record and each write. transferTime is the most that its value may need on a slow link.
func (t *ticket) beginStep(now time.Time, transferTime time.Duration) {
	if !t.stepStartedAt.IsZero() {
		t.longestStep = max(t.longestStep, now.Sub(t.stepStartedAt))
	}
	t.stopRenewing()
	t.stepStartedAt = now
	if !t.isFirst {
		return
	}
	lease := min(t.getLease(), wire.MaxLease)
	interval := lease / 3
	if now.Sub(t.renewedAt) > interval {
		t.renewedAt = now
		t.sendAnnounce(t.order, lease, nil)
	}
	count := min(max(minRenewalTime, 2*t.longestStep), maxRenewalTime+transferTime) / interval
	t.stopRenewals = t.env.RepeatBroadcast(t.newAnnounce(t.order, lease, nil), interval, int(count))
}

func (t *ticket) stopRenewing() {
	if t.stopRenewals != nil {
		t.stopRenewals()
	}
	t.stopRenewals, t.stepStartedAt = nil, time.Time{}
}

// renewingEnvironment keeps the ticket while its turn makes progress.
type renewingEnvironment struct {
	Environment
	ticket *ticket
}

func (t *ticket) wrapEnvironment(env Environment) Environment { return renewingEnvironment{env, t} }

func (e renewingEnvironment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	t, now := e.ticket, e.Now()
	if t.isFirst && options.Version == t.proposed && t.stepDuration < 2*t.readDuration {
		// An fsync is shorter than a round trip, so the next writer's read will find this write of the record.
		t.release()
	} else {
		t.beginStep(now, time.Duration(len(options.Value))*maxTransferTimePerByte)
	}
	result, err := e.Environment.Write(id, options)
	if err == nil {
		t.answeredAt = e.Now()
		duration := t.answeredAt.Sub(now)
		t.stepDuration = max(t.stepDuration, duration)
		t.transferDuration = max(t.transferDuration, min(duration, time.Duration(len(options.Value))*maxTransferTimePerByte))
	}
	return result, err
}
