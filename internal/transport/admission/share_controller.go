package admission

import (
	"math"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// Shedding starts after a queue has stood for minStandingTime without draining. One that a pause has left drains by itself.
	minStandingTime = 100 * time.Millisecond
	// A queue counts as draining if its delay falls by more than the elapsed time divided by drainDivisor.
	drainDivisor = 10
	// An overload is sustained once calls have been shed beside a queue for sustainedTime. The burst that follows a stall is over sooner.
	sustainedTime = 2 * time.Second
	// callShare is the share that admits every call, and no redundant request.
	callShare = (float64(wire.MaxCallPriority) + 0.5) / float64(wire.MaxPriority)
	// maxSampleGap is how long a delay stays valid without a further sample.
	maxSampleGap = 300 * time.Millisecond

	// The next three apply to the logarithm of the admitted share. The rates are per second.
	// leakRate makes the share a function of the delay, so that equally loaded members converge to one cutoff.
	leakRate = 0.6
	// idleGrowthRate applies while the queue is nearly empty.
	idleGrowthRate = 1.0
	minLogShare    = -4.0

	// The proven rate is measured over provenRateInterval. It falls by a factor of e in
	// provenRateLifetime, which is the time in which idle clients accept a longer route as normal.
	provenRateInterval = time.Second
	provenRateLifetime = 10 * time.Minute
)

// tuning holds the constants of one resource.
type tuning struct {
	// Shedding starts above startDelay, and then aims at targetDelay. A sample counts for at most maxDelay.
	startDelay, targetDelay, maxDelay time.Duration
	// Until the delay has exceeded callDelay, only redundant requests are shed. Callers that wait for their results cause a bounded
	// queue, which costs only time. An overload's queue grows without a bound.
	callDelay time.Duration
	// The gains convert seconds of delay into the logarithm of the admitted share. Later feedback needs lower ones.
	proportionalGain, integralGain float64
	// keepsProvenRate is for a delay that need not be a queue, like that of a longer route or a slower fsync.
	// Shedding would not remove it, so the server still admits the highest rate that it has recently served in time.
	keepsProvenRate bool
	// A delay counts only if minQueueLength requests wait on average. Otherwise it is a service time, which may stay long for good.
	minQueueLength int
}

// controlInput describes one update.
type controlInput struct {
	now, elapsed  time.Duration
	hasFleet      bool
	executedCount uint64 // since the server's start
}

// shareController is a proportional-integral controller of one queue's delay. Its output is the share of the load to admit.
type shareController struct {
	delaySum  time.Duration
	weightSum int

	delay, sampledAt time.Duration // the mean of the latest interval that had samples
	smoothedDelay    time.Duration
	standingSince    time.Duration // 0 unless delay exceeds startDelay and does not drain
	isDraining       bool
	isShedding       bool
	shedsCalls       bool          // see tuning.callDelay
	overloadTime     time.Duration // stays at sustainedTime once it is reached
	integral         float64
	logShare         float64
	rates            rateMeter
}

func (c *shareController) addDelay(delay time.Duration, weight int) {
	c.delaySum += min(delay, time.Minute) * time.Duration(weight)
	c.weightSum += weight
}

// updateShare returns the share of the load to admit, which is 1 unless the server sheds.
func (c *shareController) updateShare(t *tuning, input controlInput) float64 {
	c.closeInterval(t, input.now)
	isStanding := c.standingSince != 0 && (t.keepsProvenRate || input.now-c.standingSince >= minStandingTime)
	c.isShedding = c.isShedding || (isStanding && input.hasFleet)
	c.rates.update(input, c.isShedding || c.delay > t.startDelay)
	if !c.isShedding {
		// The time falls slowly, because a controller with late feedback may pause during an overload.
		c.shedsCalls, c.overloadTime = false, max(min(c.overloadTime, sustainedTime)-input.elapsed/2, 0)
		return 1
	}
	c.updateStage(t, min(input.elapsed, 2*updateInterval), isStanding)
	excess, seconds := (c.smoothedDelay - t.targetDelay).Seconds(), input.elapsed.Seconds()
	if !c.isDraining || excess < 0 { // A share at which the queue drains is low enough.
		c.integral -= t.integralGain * excess * min(seconds, 2*updateInterval.Seconds())
	}
	c.integral *= math.Exp(-leakRate * seconds)
	if c.smoothedDelay < t.targetDelay/4 {
		c.integral += idleGrowthRate * seconds
	}
	c.integral = min(max(c.integral, minLogShare), 0)
	logShare := min(c.integral-t.proportionalGain*excess, 0)
	if !c.shedsCalls {
		logShare, c.integral = max(logShare, math.Log(callShare)), max(c.integral, math.Log(callShare))
	}
	if t.keepsProvenRate {
		// Half of the step suffices, because the current rate is a moving average.
		floor := min(c.logShare+c.rates.getLogHeadroom()/2, 0)
		logShare, c.integral = max(logShare, floor), max(c.integral, floor)
	}
	c.logShare = logShare
	c.isShedding = logShare < 0 || c.standingSince != 0
	return math.Exp(logShare)
}

// updateStage goes from shedding redundant requests to shedding calls, and from that to a sustained overload.
func (c *shareController) updateStage(t *tuning, elapsed time.Duration, isStanding bool) {
	c.shedsCalls = c.shedsCalls || (isStanding && c.delay > t.callDelay)
	switch {
	case c.isSustained(), c.isDraining && c.delay > t.maxDelay: // That is the queue of a stall, or of the first refusals.
	case c.shedsCalls && c.logShare < math.Log(callShare) && c.smoothedDelay > t.targetDelay/4:
		c.overloadTime += elapsed
	default:
		c.overloadTime = max(c.overloadTime-elapsed/2, 0)
	}
}

func (c *shareController) isSustained() bool { return c.overloadTime >= sustainedTime }

// closeInterval takes the mean of the samples.
func (c *shareController) closeInterval(t *tuning, now time.Duration) {
	previousDelay, elapsed := c.delay, now-c.sampledAt
	switch {
	case c.weightSum > 0:
		c.delay, c.sampledAt = c.delaySum/time.Duration(c.weightSum), now
		if c.delaySum < time.Duration(t.minQueueLength)*min(elapsed, maxSampleGap) { // Little's law
			c.delay = min(c.delay, t.targetDelay)
		}
		c.delaySum, c.weightSum = 0, 0
	case elapsed > maxSampleGap:
		c.delay = 0
	}
	c.smoothedDelay += (min(c.delay, t.maxDelay) - c.smoothedDelay) / 2
	c.isDraining = c.delay < previousDelay-elapsed/drainDivisor || (c.isDraining && c.delay == previousDelay)
	switch {
	case c.delay <= t.startDelay:
		c.standingSince = 0
	case c.standingSince == 0, elapsed > maxSampleGap, c.isDraining:
		c.standingSince = now
	}
}

// rateMeter compares the current rate of requests with the highest that has recently caused no delay.
type rateMeter struct {
	lastCount               uint64
	currentRate, provenRate float64

	intervalStart      time.Duration
	intervalStartCount uint64
	// candidateRate is that of the previous interval. It counts once the next has no delay either, because delays are late.
	candidateRate float64
}

func (m *rateMeter) update(input controlInput, isDelayed bool) {
	seconds := max(input.elapsed, updateInterval).Seconds()
	m.currentRate += (float64(input.executedCount-m.lastCount)/seconds - m.currentRate) / 2
	m.lastCount = input.executedCount
	m.provenRate *= math.Exp(-seconds / provenRateLifetime.Seconds())
	switch duration := input.now - m.intervalStart; {
	case isDelayed:
		m.candidateRate = 0
	case duration >= provenRateInterval:
		m.provenRate = max(m.provenRate, m.candidateRate)
		m.candidateRate = float64(input.executedCount-m.intervalStartCount) / duration.Seconds()
	default:
		return
	}
	m.intervalStart, m.intervalStartCount = input.now, input.executedCount
}

// getLogHeadroom returns the logarithm of the factor by which the proven rate exceeds the current one.
func (m *rateMeter) getLogHeadroom() float64 {
	return math.Log((m.provenRate + 1) / (m.currentRate + 1))
}
