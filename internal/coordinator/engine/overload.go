package engine

import "time"

// This file keeps an overload from sustaining itself. See journal/client-overload.md.

const (
	// filterDuration is how long after an operation has expired the deadlineFilter applies.
	filterDuration = time.Second
	// The estimate rises and falls by these fractions, which balance when 3% of the operations expire.
	expiryDivisor  = 32
	successDivisor = 1024
)

// deadlineFilter refuses the operations that would expire before their result. The scheduler's mutex guards it.
//
// Behind a caller's overloaded FIFO queue, every operation arrives with almost no time left. Sending
// them takes the whole capacity, and none succeeds. Refusing them shortens that queue until they have enough.
type deadlineFilter struct {
	serviceTime             time.Duration // a high quantile of the time that an operation needs, with headroom
	enabledUntil, refusedAt time.Duration
	// longestTimeout exempts callers that always allow the same time. Refusing them would gain nothing.
	longestTimeout time.Duration
}

func (f *deadlineFilter) isFeasible(now, deadline time.Duration) bool {
	timeout := deadline - now
	f.longestTimeout = max(f.longestTimeout, timeout)
	if now < f.enabledUntil && timeout < min(f.serviceTime, f.longestTimeout/2) {
		f.refusedAt = now
		return false
	}
	return timeout > 0
}

// addHeadroom is needed because the operations of a saturated client all take about equally long.
// Without it, a slight underestimate lets nearly all of them expire.
func addHeadroom(duration time.Duration) time.Duration { return duration * 3 / 2 }

// recordExpiry limits the estimate, because hundreds of operations expire together.
func (f *deadlineFilter) recordExpiry(now, duration time.Duration) {
	f.enabledUntil = now + filterDuration
	if f.serviceTime < addHeadroom(duration) {
		f.serviceTime += duration / expiryDivisor
	}
}

// recordSuccess keeps the filter enabled while it both refuses operations and lets others succeed.
func (f *deadlineFilter) recordSuccess(duration time.Duration) {
	f.enabledUntil = max(f.enabledUntil, f.refusedAt+filterDuration)
	if required := addHeadroom(duration); required > f.serviceTime {
		f.serviceTime += (required - f.serviceTime) / 4
	} else {
		f.serviceTime -= f.serviceTime / successDivisor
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
