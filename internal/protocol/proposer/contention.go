package proposer

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides when, and with which minimum, a call tries again. It affects only termination and speed.

const (
	maxBackoffDoublings = 6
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
	attemptStartedAt time.Time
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

// handleContention follows a failed attempt. It leaves the other writer the time to finish, and
// then checks whether that writer has decided the request.
func (c *call) handleContention(reported register.Contention) (*Result, error) {
	c.contention.vouched = wire.SelectHigherBallot(c.contention.vouched, reported.Vouched)
	c.contention.recordBallot(reported.Highest)
	c.contention.failureCount++
	if err := c.env.Sleep(c.drawBackoff(reported.RoundTime)); err != nil {
		return nil, wrapContentionError(err)
	}
	if !c.canOthersDecide() {
		return nil, nil
	}
	current, err := c.readRecord(register.ReadOptions{NeedsTable: !c.request.isPlain(), OmitsValue: true})
	if err != nil {
		return nil, err
	}
	return c.concludeFromStable(current)
}

// canOthersDecide reports whether another call's write can give this call its result.
func (c *call) canOthersDecide() bool {
	isIndependent := c.request.ID == 0 && c.request.Expected.IsZero() && !c.request.IsUnconditional
	return !isIndependent || c.open != nil || c.isDelegated
}

// drawBackoff returns a random wait whose limit doubles with each failure.
func (c *call) drawBackoff(roundTime time.Duration) time.Duration {
	attemptDuration := min(c.env.Now().Sub(c.contention.attemptStartedAt), maxAttemptDuration)
	limit := max(roundTime, attemptDuration, time.Millisecond) << min(c.contention.failureCount-1, maxBackoffDoublings)
	limit = min(limit, max(maxBackoff, 4*attemptDuration))
	return time.Duration(c.env.Random() % uint64(limit))
}
