package byzantine

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// selectionInterval is the number of requests for each one that a selective liar mistreats. That is
	// frequent enough to set a caller's p99, and rare enough to leave its averages almost unchanged.
	selectionInterval = 10

	belowHedgeDelay    = 1500 * time.Microsecond
	valueDelay         = 450 * time.Millisecond
	gradualDelayPeriod = 4 * time.Second
	maxGradualDelay    = 200 * time.Millisecond
)

// likelyTimeouts are the limits that DelayBelowTimeout stays below. A liar cannot know which one applies.
var likelyTimeouts = []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second}

// isSelected is true for one request in selectionInterval, without a pattern that a caller could learn.
func (e *exchange) isSelected() bool {
	return deriveNumber(e.salt, e.sequence, nil)%selectionInterval == 0
}

func (e *exchange) selectDelay(reply *wire.Reply) time.Duration {
	switch {
	case e.behavior == DelayBelowHedge:
		return belowHedgeDelay
	case e.behavior == DelayGradually:
		return e.call.Now % gradualDelayPeriod / (gradualDelayPeriod / maxGradualDelay)
	case e.behavior == DelayBelowTimeout && e.isSelected():
		return likelyTimeouts[e.sequence%uint64(len(likelyTimeouts))] * 9 / 10
	case e.behavior == DelayValues && !reply.ValueVersion.IsZero():
		return valueDelay
	}
	return 0
}

func (e *exchange) respondAfter(delay time.Duration, reply *wire.Reply) {
	if delay == 0 {
		e.call.Connection.Respond(reply)
		return
	}
	retained := reply.Clone()
	e.call.Schedule(delay, func() { e.call.Connection.Respond(retained) })
}
