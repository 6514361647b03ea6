package engine

import "time"

// The types in this file keep an overload from sustaining itself. See journal/client-overload.md.
// The scheduler's mutex guards them.

const (
	// filterDuration is how long after an operation has expired the deadlineFilter applies.
	filterDuration = time.Second
	// The estimate rises and falls by these fractions, which balance when 3% of the operations expire.
	expiryDivisor  = 32
	successDivisor = 1024
)

// deadlineFilter refuses the operations that would expire before their result.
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

const (
	// maxRetryBalance lets every job in flight hedge when a server stops.
	maxRetryBalance = 4096
	// Time alone adds one request in each retryRefillInterval, up to idleRetryBalance.
	idleRetryBalance    = 64
	retryRefillInterval = 50 * time.Millisecond
	// budgetPollInterval is how long a job that was refused a retry waits before it asks again.
	budgetPollInterval = 100 * time.Millisecond
)

// retryBudget bounds the requests that a client's hedges and retries send. Each job deposits
// one request, which is about a seventh of those that it sends anyway.
type retryBudget struct {
	balance    int
	refilledAt time.Duration
}

func (b *retryBudget) deposit(requestCount int) {
	b.balance = min(b.balance+requestCount, maxRetryBalance)
}

// withdraw leaves at most one job's debt. Many jobs can pass isExhausted before the first of them
// withdraws, and repaying their total at the refill rate would stop all retries for seconds.
func (b *retryBudget) withdraw(requestCount int) {
	b.balance = max(b.balance, 0) - requestCount
}

func (b *retryBudget) isExhausted(now time.Duration) bool {
	if refill := int((now - b.refilledAt) / retryRefillInterval); refill > 0 {
		b.balance, b.refilledAt = max(b.balance, min(b.balance+refill, idleRetryBalance)), now
	}
	return b.balance <= 0
}
