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
	// One expired poll in promotionInterval ends a demotion even if the link stays slow, so that no call starves.
	promotionInterval = 8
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

// rankByAttempt follows a failed attempt.
func (c *call) rankByAttempt() {
	limit := c.computeLossFreeTime() + c.ticket.estimateTransferTime()
	if c.ticket.state == ticketQueued {
		limit = c.ticket.computeLease() // The members may have held the Prepare.
	}
	if c.contention.attemptDuration > limit+c.ticket.longestChange {
		c.ticket.isDemoted = true
	}
}

// rankByPoll follows a poll whose first q answers, or all of them unless hasQuorum, have taken duration.
func (c *call) rankByPoll(duration time.Duration, hasQuorum, hasExpired bool) {
	switch {
	case hasExpired && c.ticket.isDemoted && c.env.Random()%promotionInterval == 0:
		c.ticket.isDemoted = false
	case duration > c.computeLossFreeTime(), hasExpired && !hasQuorum:
		c.ticket.isDemoted = true
	case hasQuorum:
		c.ticket.isDemoted = false
	}
}
