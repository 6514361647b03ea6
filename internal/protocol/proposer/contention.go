package proposer

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides when, and with which minimum, a call tries again. It affects only termination and speed.

const (
	maxBackoffDoublings = 6
	maxDeclineDoublings = 5
	// maxBackoff keeps one failed attempt from using up the call's deadline, unless attempts themselves take longer.
	maxBackoff = time.Second
	// maxAttemptDuration limits the effect of a pause, or of a step of the wall clock.
	maxAttemptDuration = 5 * time.Second
)

// contention is what a call has learned from its failed attempts.
type contention struct {
	// vouched and highest are the maxima of the fields of register.Contention, and of the ballots that the call has used.
	vouched, highest wire.RecordBallot
	failureCount     int
	// These count the failures of the attempts that the call has made with a ticket.
	failedTurnCount, declinedTurnCount int
	attemptStartedAt                   time.Time
	attemptDuration                    time.Duration // of the last failed attempt
	roundTime                          time.Duration
	lossPercent                        int
}

func (c *contention) recordBallot(ballot wire.RecordBallot) {
	c.highest = wire.SelectHigherBallot(c.highest, ballot)
}

// selectMinimum returns a ballot that makes the members' next promises agree.
//
// Plain writers share a ballot, so a Query only brings the members that lag up to the others. If it
// followed the highest round, one Byzantine member could make plain writers preempt each other.
func (c *contention) selectMinimum(allowsShared bool) wire.RecordBallot {
	if allowsShared || c.highest.IsZero() {
		return c.vouched
	}
	return wire.RecordBallot{Term: c.highest.Term, Round: c.highest.Round + 1}
}

// handleContention follows an attempt that has failed although no member's queue has declined it.
func (c *call) handleContention(reported register.Contention) (*Result, error) {
	c.recordFailure(reported)
	if c.allowsSharedBallot() {
		return c.backOffAndRead()
	}
	if c.ticket.state == ticketQueued {
		c.contention.failedTurnCount++
	}
	// The queue does not order the agents' ballots, nor the writers whose leases have expired.
	if c.contention.failedTurnCount > 1 {
		c.releaseTicket()
		if result, err := c.backOffAndRead(); result != nil || err != nil {
			return result, err
		}
	}
	return c.waitForTurn()
}

// handleDecline follows an attempt that a member's queue has declined.
func (c *call) handleDecline(reported register.Contention) (*Result, error) {
	c.recordFailure(reported)
	if c.canOnlyConflict() {
		if result, err := c.readResult(); result != nil || err != nil {
			return result, err
		}
	}
	if c.ticket.state == ticketQueued {
		c.contention.declinedTurnCount++
	}
	// The members' queues differ, until a lease ends or this call finds that its request is decided.
	if count := c.contention.declinedTurnCount; count > 1 {
		if result, err := c.sleepAndRead(time.Millisecond << min(count-1, maxDeclineDoublings)); result != nil || err != nil {
			return result, err
		}
	}
	return c.waitForTurn()
}

// canOnlyConflict reports whether a correct member has replaced the request's one expected ETag, and the call has sent
// nothing that could take effect. It then needs no ticket. The table of the version that it reads still decides the result.
func (c *call) canOnlyConflict() bool {
	isReplaced := c.request.expectsOneETag() && !c.ticket.committed.Less(c.request.Expected.NextSlot().Position())
	return isReplaced && c.open == nil && !c.isDelegated && !c.ticket.ignoresPassing
}

func (c *call) recordFailure(reported register.Contention) {
	c.contention.vouched = wire.SelectHigherBallot(c.contention.vouched, reported.Vouched)
	c.contention.recordBallot(reported.Highest)
	c.contention.failureCount++
	c.contention.lossPercent = reported.LossPercent
	c.contention.attemptDuration = c.env.Now().Sub(c.contention.attemptStartedAt)
	// The limit removes a past delay, which the mean may still include.
	c.ticket.quorumRoundTrip = min(reported.QuorumRoundTrip, max(c.contention.attemptDuration, 0))
	// RoundTime follows only the lookups, which a client that only edits never sends. A poll must outlast its replies.
	c.contention.roundTime = max(reported.RoundTime, min(c.ticket.quorumRoundTrip, minPollInterval)*5/4)
	c.ticket.endRenewals()
	c.ticket.longestAttempt = max(c.ticket.longestAttempt, c.contention.attemptDuration)
	c.rankByAttempt()
}

// waitForTurn returns nil when the call should make its next attempt.
func (c *call) waitForTurn() (*Result, error) {
	result, reached, err := c.waitInQueue()
	if result != nil || err != nil || reached == verdictNext {
		return result, err
	}
	if reached == verdictRefused {
		return nil, ErrQueueFull
	}
	if reached == verdictUnavailable {
		// A writer that reaches only some members must not keep the others waiting there.
		c.releaseTicket()
		return c.backOffAndRead()
	}
	return c.readResult()
}

// backOffAndRead leaves another writer the time to finish, and then checks whether it has decided the request.
func (c *call) backOffAndRead() (*Result, error) { return c.sleepAndRead(c.drawBackoff()) }

func (c *call) sleepAndRead(duration time.Duration) (*Result, error) {
	if err := c.env.Sleep(duration); err != nil {
		return nil, wrapContentionError(err)
	}
	return c.readResult()
}

// readResult returns nil unless another writer has decided the request.
func (c *call) readResult() (*Result, error) {
	if !c.canOthersDecide() {
		return nil, nil
	}
	current, err := c.readRecord(register.ReadOptions{NeedsTable: !c.request.isPlain(), OmitsValue: true})
	if err != nil {
		return nil, err
	}
	if !current.Version.Position().Less(c.computeEndPosition()) {
		c.ticket.ignoresPassing = true
	}
	return c.concludeFromStable(current)
}

// canOthersDecide reports whether another call's write can give this call its result.
func (c *call) canOthersDecide() bool {
	isIndependent := c.request.ID == 0 && !c.request.expectsOneETag() && !c.request.IsUnconditional
	return !isIndependent || c.open != nil || c.isDelegated
}

// drawBackoff returns a random wait whose limit doubles with each failure.
func (c *call) drawBackoff() time.Duration {
	attemptDuration := min(c.contention.attemptDuration, maxAttemptDuration)
	limit := max(c.contention.roundTime, attemptDuration, time.Millisecond) << min(c.contention.failureCount-1, maxBackoffDoublings)
	limit = min(limit, max(maxBackoff, 4*attemptDuration))
	return time.Duration(c.env.Random() % uint64(limit))
}
