package engine

import "time"

// This file keeps an overload from sustaining itself. See journal/client-overload.md.

const (
	// filterDuration is how long after an operation has expired the deadlineFilter applies.
	filterDuration = time.Second
	// The estimate rises and falls by these fractions, which balance when 3% of the operations expire.
	expiryDivisor  = 32
	successDivisor = 1024
	// Two timeouts that differ by less than this fraction are taken to come from one queue.
	queueStepDivisor = 8
)

// deadlineFilter refuses the operations that would expire before their result. The scheduler's mutex guards it.
//
// Behind a caller's overloaded FIFO queue, every operation arrives with almost no time left. Sending
// them takes the whole capacity, and none succeeds. Refusing them shortens that queue until they have enough.
//
// The filter applies only while operations expire, or while its refusals shorten such a queue. Refusals alone never prolong it.
type deadlineFilter struct {
	serviceTime               time.Duration // a high quantile of the time that an operation needs, with headroom
	enabledUntil, succeededAt time.Duration
	refusedTimeout            time.Duration // of the previous operation, or 0 if that was admitted
	// longestTimeout exempts callers that always allow the same time. Refusing them would gain nothing.
	longestTimeout time.Duration
}

func (f *deadlineFilter) isFeasible(now, deadline time.Duration) bool {
	timeout := deadline - now
	f.longestTimeout = max(f.longestTimeout, timeout)
	if now < f.enabledUntil && timeout < min(f.serviceTime, f.longestTimeout/2) {
		f.refusedTimeout = timeout
		return false
	}
	// Consecutive operations of a queue have nearly equal timeouts, so this one is admitted because of the refusal.
	if now < f.enabledUntil && timeout > f.refusedTimeout && timeout < f.refusedTimeout+f.refusedTimeout/queueStepDivisor {
		f.enabledUntil = now + filterDuration
	}
	f.refusedTimeout = 0
	return timeout > 0
}

// isFeasibleLocked exempts a Store, because the filter has admitted its write before the first round.
func (s *scheduler) isFeasibleLocked(now time.Duration, o *Operation) bool {
	return o.Store != nil || s.deadlines.isFeasible(now, o.Deadline)
}

// estimateCallTime returns the time that a call needs if j takes duration. A Store is the second of two rounds.
func (j *job) estimateCallTime(duration time.Duration) time.Duration {
	if j.storeOptions != nil {
		return 2 * duration
	}
	return duration
}

// addHeadroom is needed because the operations of a saturated client all take about equally long.
// Without it, a slight underestimate lets nearly all of them expire.
func addHeadroom(duration time.Duration) time.Duration { return duration * 3 / 2 }

// recordExpiry limits the estimate, because hundreds of operations expire together.
// The filter's time counts from deadline, so an expiry during a pause of the process refuses nothing afterwards.
func (f *deadlineFilter) recordExpiry(deadline, duration time.Duration) {
	f.enabledUntil = max(f.enabledUntil, deadline+filterDuration)
	if f.serviceTime < addHeadroom(duration) {
		f.serviceTime += duration / expiryDivisor
	}
}

// recordSuccess also lowers the estimate with time, so that a client with few operations forgets a slow period within seconds.
func (f *deadlineFilter) recordSuccess(now, duration time.Duration) {
	gain := min(float64(now-f.succeededAt)/float64(filterDuration), 1)
	f.succeededAt = now
	if required := addHeadroom(duration); required > f.serviceTime {
		f.serviceTime += (required - f.serviceTime) / 4
	} else {
		f.serviceTime -= max(f.serviceTime/successDivisor, time.Duration(gain*float64(f.serviceTime-required)))
	}
}

// One rpc.Budget pays for every request that a client sends again, whether it is a hedge, a retry or a lost
// datagram. Each job earns one request. Time adds more only while no job starts, because a client that
// starts jobs learns from those when an outage ends. A workstation thus never sends much more than when healthy.
const (
	retryCapacity = 64
	// retryCapacityPerOperation lets every operation in progress hedge when a server stops.
	retryCapacityPerOperation = 8
	retryRefillInterval       = 100 * time.Millisecond
	retryRefillPause          = 2 * time.Second
	// budgetPollInterval is how long a job that was refused a retry waits before it asks again.
	budgetPollInterval = 100 * time.Millisecond
)
