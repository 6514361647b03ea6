package conditional

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrReceiptLost is a cause of ErrOutcomeUnknown. Members keep receipts only in memory.
var ErrReceiptLost = errors.New("no server still has the receipt of a write that may have applied the patch")

// A call asks for a receipt several times, because each request may be lost.
const (
	maxReceiptAttemptCount = 5
	receiptBackoff         = 100 * time.Millisecond
)

// resolveRange returns the outcome of the announced patch if a slot below end has decided it. log must be
// final below end, and the record stable there. If the whole range lies below end, the announcement is over.
func (c *patchCall) resolveRange(log winnerLog, end wire.Version) (*PatchResult, error) {
	first := c.own.FirstSlot
	for _, winner := range log.listTagged(batchID, first, minVersion(end, c.own.getEnd())) {
		r, err := c.fetchReceipt(winner)
		if err != nil {
			return nil, err
		}
		if result := r.findResult(c.id); result != nil {
			c.sendFinalReceipt(r) // Its proposer has failed to, or the call has missed it.
			return result, nil
		}
	}
	if log.droppedCount == c.droppedCount {
		log.droppedCount = 0 // All of those entries, or the chain fence, precede the range.
	}
	if first.Less(end) && !log.hasEntriesSince(first, c.anchor) {
		return nil, errWinnerUnknown
	}
	if c.own.hasEndedBefore(end) {
		c.isAnnounced, c.patch = false, nil
	}
	return nil, nil
}

// fetchReceipt first waits for q members, which nearly always suffice, and then for all.
func (c *patchCall) fetchReceipt(winner taggedWinner) (receipt, error) {
	thresholds := c.env.GetThresholds()
	replyCount := thresholds.WriteQuorum
	for attemptCount := 0; ; attemptCount++ {
		if r, isKnown := c.receipts[winner]; isKnown {
			return r, nil
		}
		if attemptCount == maxReceiptAttemptCount {
			return receipt{}, ErrReceiptLost
		}
		if err := c.env.Sleep(time.Duration(attemptCount) * receiptBackoff); err != nil {
			return receipt{}, err
		}
		replies, err := c.sendCollect(winner.slot).Wait(replyCount)
		if err != nil {
			return receipt{}, err
		}
		c.addReceipts(replies)
		replyCount = thresholds.GroupSize
	}
}

// resolveEndedRange is resolveRange if the record, whose next slot is slot, has left the range behind.
//
// If it is in a later chain, a slow proposer could still decide the old chain's next slot, and a concurrent read could
// return that value. So the patch stays announced until a ballot above the old chain is decided, in the call's turn.
func (c *patchCall) resolveEndedRange(slot wire.Version) (*PatchResult, error) {
	end := getChainEnd(c.own.FirstSlot)
	switch isInChain := isSameChain(slot, end); {
	case !isInChain && slot.Less(end):
		return nil, errPromiseLost
	case !c.own.hasEndedBefore(slot):
		return nil, nil
	case isInChain:
		_, log, err := c.readLog(slot)
		if err != nil {
			return nil, err
		}
		return c.resolveRange(log, slot)
	}
	accepted, log, err := c.readLog(end)
	if err != nil {
		return nil, err
	}
	if !isChainClosed(end, accepted) {
		if !c.hasTurn {
			return nil, nil
		}
		if log, err = closeChain(c.registers, c.record, c.own.FirstSlot); err != nil {
			return nil, err
		}
	}
	return c.resolveRange(log, end)
}

// newObserver returns a proposal without a value, for the pair of slot.
func newObserver(env Environment, record wire.RecordID, slot wire.Version) *proposal {
	p := &proposal{env: env, record: record, slot: slot}
	p.promiseRegister, p.acceptedRegister = getPair(slot)
	return p
}

// isChainClosed reports whether accepted, a version of the accepted register, has a decided log above the chain of slot.
func isChainClosed(slot, accepted wire.Version) bool {
	return getBallot(accepted) == markerBallot && !getSlot(accepted).Less(getChainEnd(slot))
}

// closeChain returns a decided log after which the chain of slot gets no further entry.
// The record must be stable in a later chain.
func closeChain(env Environment, record wire.RecordID, slot wire.Version) (winnerLog, error) {
	p := newObserver(env, record, slot)
	for ; ; p.waitCount++ {
		promised, err := p.readPromise()
		if err != nil {
			return winnerLog{}, err
		}
		startedAt := env.Now()
		result, err := p.runClosingBallot(promised.Version)
		if err != nil || result != outcomeOpen {
			return p.finalLog, err
		}
		backoff := getBallotBackoff(p.promiseDuration, env.Now().Sub(startedAt), p.waitCount, 0, env.Random())
		if err := env.Sleep(backoff); err != nil {
			return winnerLog{}, err
		}
		if accepted, log, err := p.readAccepted(); err != nil || isChainClosed(slot, accepted) {
			return log, err
		}
	}
}

// runClosingBallot runs one ballot above both the chain of the observer p and promised.
func (p *proposal) runClosingBallot(promised wire.Version) (outcome, error) {
	end := getChainEnd(p.slot)
	p.ballotSlot, p.highestRound = end, 0
	if !getSlot(promised).Less(end) {
		p.ballotSlot, p.highestRound = getSlot(promised), getBallot(promised).getRound()
	}
	if p.highestRound >= maxRound {
		return outcomeOpen, errSlotClosed
	}
	result, err := p.runBallot(p.env.Now())
	if err == nil && result != outcomeOpen && p.ballotSlot == end {
		// The marker saves each other waiting patch a ballot of its own.
		p.ballot = markerBallot
		_, err = p.writeRegister(p.acceptedRegister, p.finalLog.encode())
	}
	return result, err
}
