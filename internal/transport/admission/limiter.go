package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// medianReportCount is the number of recent reports whose median is taken as the queueing delay.
	medianReportCount = 15
	// In adaptationTime the allowance grows by a factor of e if the delay is half of refusalThreshold, and shrinks
	// by that factor if it is twice as long. minGrowthRate and maxGrowthRate bound the exponent.
	adaptationTime               = 500 * time.Millisecond
	minGrowthRate, maxGrowthRate = -2, 3
	// limitLifetime is how long a limit outlasts the last report that justified it.
	limitLifetime = time.Second
	// maxBurstTime is how much unused rate a dominant flow may save up.
	maxBurstTime = 10 * time.Millisecond
	// A delay that does not fall during ineffectiveLimitTime at the lowest allowance has another cause than the dominant flows.
	ineffectiveLimitTime = 3 * time.Second
)

// limiter finds the byte rate of the dominant flows at which the others' queueing delay is refusalThreshold.
//
// The rate is an allowance of bytes divided by the current delay, like a congestion window over a round trip.
// It thus falls at once when the queue grows, which keeps the control stable although reports are as late as
// the queue is long. Refusing a share of the requests instead would fail, because retries multiply them.
//
// Time by which the delay grows earns no allowance, because bytes that were due have not left the queue. Without that rule,
// a limit that starts at many times the link's capacity would add seconds of queue before it has shrunk.
type limiter struct {
	blockedUntil atomic.Int64
	refusedAt    atomic.Int64

	mutex          sync.Mutex
	reports        [medianReportCount]report // a ring
	reportCount    uint64
	queueingDelay  time.Duration // the median report, less unrelatedDelay
	allowanceBytes float64
	activeUntil    time.Duration

	// unrelatedDelay is the part of the reports that a limit has failed to remove, such as that of a longer route.
	unrelatedDelay time.Duration
	// atLowestAllowance has the time and the median report at which the allowance reached its minimum, or is zero.
	atLowestAllowance report
}

// addReport takes a report that stands for the time weight. traffic gives the rate at which a new limit starts.
func (l *limiter) addReport(now, queueingDelay, weight time.Duration, traffic *usage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := now - l.reports[l.reportCount%medianReportCount].receivedAt
	median := l.updateMedian(report{receivedAt: now, queueingDelay: queueingDelay})
	l.updateUnrelatedDelay(now, median)
	delayIncrease := median - l.unrelatedDelay - l.queueingDelay
	l.queueingDelay += delayIncrease

	switch {
	case now < l.activeUntil:
		headroom := float64(refusalThreshold-l.queueingDelay) / float64(min(refusalThreshold, l.queueingDelay))
		growthRate := min(max(headroom, minGrowthRate), maxGrowthRate)
		if growthRate > 0 { // Rare reports must not prolong a limit.
			weight = max(weight, elapsed)
		}
		l.allowanceBytes *= math.Exp(growthRate * float64(weight) / float64(adaptationTime))
		l.extendBlocking(now, delayIncrease)
	case l.queueingDelay > refusalThreshold:
		l.allowanceBytes = traffic.getBytesPerSecond(now) * l.getPeriod().Seconds()
	default:
		return
	}
	l.allowanceBytes = max(l.allowanceBytes, bytesPerSample)
	if l.queueingDelay > refusalThreshold || l.isRefusing(now) {
		l.activeUntil = now + limitLifetime
	}
}

// updateMedian adds a report to the ring. One that is no longer recent counts for at most as much as the new one.
func (l *limiter) updateMedian(added report) time.Duration {
	l.reportCount++
	l.reports[l.reportCount%medianReportCount] = added
	var delays [medianReportCount]time.Duration
	for index, earlier := range l.reports {
		delays[index] = earlier.queueingDelay
		if !earlier.isRecent(added.receivedAt) {
			delays[index] = min(earlier.queueingDelay, added.queueingDelay)
		}
	}
	slices.Sort(delays[:])
	return delays[medianReportCount/2]
}

// updateUnrelatedDelay takes the median report.
func (l *limiter) updateUnrelatedDelay(now, median time.Duration) {
	l.unrelatedDelay = min(l.unrelatedDelay, median)
	switch start := l.atLowestAllowance; {
	case now >= l.activeUntil || l.allowanceBytes > bytesPerSample:
		l.atLowestAllowance = report{}
	case start == report{} || median < start.queueingDelay-refusalThreshold:
		l.atLowestAllowance = report{receivedAt: now, queueingDelay: median}
	case now-start.receivedAt >= ineffectiveLimitTime:
		l.unrelatedDelay = median
	}
}

func (l *limiter) getQueueingDelay(now time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-l.reports[l.reportCount%medianReportCount].receivedAt > maxReportWeight {
		return 0
	}
	return l.queueingDelay
}

// getPeriod returns the time in which the dominant flows may use their allowance once.
func (l *limiter) getPeriod() time.Duration { return refusalThreshold + l.queueingDelay }

// addUsage charges the bytes of a dominant flow.
func (l *limiter) addUsage(now time.Duration, byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now < l.activeUntil {
		l.extendBlocking(now, time.Duration(float64(byteCount)/l.allowanceBytes*float64(l.getPeriod())))
	}
}

// extendBlocking moves blockedUntil by duration, which may be negative. It requires mutex.
func (l *limiter) extendBlocking(now, duration time.Duration) {
	l.blockedUntil.Store(int64(min(max(time.Duration(l.blockedUntil.Load()), now-maxBurstTime)+duration, now+refusalThreshold)))
}

// checkRefusal reports whether a dominant flow's lookup exceeds the limit.
func (l *limiter) checkRefusal(now time.Duration) bool {
	if int64(now) >= l.blockedUntil.Load() {
		return false
	}
	l.refusedAt.Store(int64(now))
	return true
}

// isRefusing reports whether the limit has just refused a request.
func (l *limiter) isRefusing(now time.Duration) bool {
	return now-time.Duration(l.refusedAt.Load()) < adaptationTime
}
