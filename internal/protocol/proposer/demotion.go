package proposer

import (
	"math"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file moves the ticket of a call that loses messages behind the other tickets
// (docs/conditional-writes.md, "Lossy links").
// The turn of such a call lasts up to several leases, and all other writers wait for it. It affects only speed.

const (
	// repetitionMargin is the least time by which a lost datagram delays a round.
	repetitionMargin = 20 * time.Millisecond
	// heavyLossPercent lies between the loss of 10% of the packets each way, at which a turn
	// takes a few round trips more, and the loss at which it often outlasts its lease.
	heavyLossPercent = 30
	// A call that is older than maxDemotedAge keeps its position, so that it does not starve. The turns
	// of a client with heavy loss delay the others most, so it waits longer for a batch to decide its request.
	maxDemotedAge      = 2 * time.Second
	maxLossyDemotedAge = 6 * time.Second
)

// demotedOrder is above the position of every version.
var demotedOrder = wire.Position{Counter: math.MaxUint64, Sequence: math.MaxUint64}

func (t *ticket) getOrder() wire.Position {
	if t.isDemoted {
		return demotedOrder
	}
	return *t.order
}

// computeLossFreeTime returns the longest time in which a write quorum answers if no message is lost.
func (c *call) computeLossFreeTime() time.Duration {
	return c.contention.roundTime + max(c.contention.roundTime, repetitionMargin)
}

// setDemotion takes whether the call's latest round was slow. That decides only if the client has measured no loss, as on TLS.
// At a moderate loss rate, rounds are slow at random, and each change of the order makes the members' queues differ.
func (c *call) setDemotion(isSlow bool) {
	age := c.env.Now().Sub(c.calledAt).Abs() // The wall clock may step either way.
	switch lossPercent := c.contention.lossPercent; {
	case lossPercent >= heavyLossPercent:
		c.ticket.isDemoted = age < maxLossyDemotedAge
	case lossPercent > 0:
		c.ticket.isDemoted = false
	default:
		c.ticket.isDemoted = isSlow && age < maxDemotedAge
	}
}

// rankByAttempt follows a failed attempt.
func (c *call) rankByAttempt() {
	limit := c.computeLossFreeTime() + c.ticket.estimateTransferTime()
	if c.ticket.state == ticketQueued {
		limit = c.ticket.computeLease() // The members may have held the Prepare.
	}
	c.setDemotion(c.ticket.isDemoted || c.contention.attemptDuration > limit+c.ticket.longestChange)
}

// rankByPoll follows a poll whose first q answers, or all of them unless hasQuorum, have taken duration.
func (c *call) rankByPoll(duration time.Duration, hasQuorum, hasExpired bool) {
	isSlow := duration > c.computeLossFreeTime()
	if !hasQuorum {
		isSlow = isSlow || hasExpired || c.ticket.isDemoted
	}
	c.setDemotion(isSlow)
}
