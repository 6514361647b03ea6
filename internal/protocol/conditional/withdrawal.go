package conditional

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxWithdrawalLogLength lets a log keep a new first entry for a whole range.
	maxWithdrawalLogLength = maxWinnerCount - 2*rangeSlotCount - 1
	// maxWithdrawalQueueLength bounds the patches that take a turn each for their refusal. One write refuses any number.
	maxWithdrawalQueueLength = 8
)

var errLogNotAmendable = errors.New("the log has a proposal, or no room for a withdrawal")

// withdrawPatch tries to end the announcement without a write of the record, which is stable at base in the range.
//
// It decides a log that has no entry for the next slot, and has the tag for which every proposer skips the patch. The tag goes first,
// so that it displaces no other entry. It returns the outcome instead if an earlier write has decided the patch.
func (c *patchCall) withdrawPatch(base wire.Version) (*PatchResult, error) {
	slot := GetSuccessor(base)
	if slot.Less(c.own.FirstSlot) || base.Sequence == 0 {
		return nil, nil
	}
	isAmendable := func(log winnerLog) bool {
		return log.slot == getSlot(base) && len(log.winners) <= maxWithdrawalLogLength
	}
	p := newObserver(c.registers, c.record, getSlot(base))
	_, log, err := p.readAccepted()
	if err != nil || !isAmendable(log) {
		return nil, err
	}
	if result, err := c.resolveRange(log, slot); result != nil || err != nil {
		return result, err
	}
	waiting, err := c.receiveCollection(c.sendCollect(slot))
	if err != nil || len(waiting) > maxWithdrawalQueueLength {
		return nil, err
	}
	promised, err := p.readPromise()
	if err != nil {
		return nil, err
	}
	if p.ballotSlot = slot; getSlot(promised.Version) == slot {
		p.highestRound = getBallot(promised.Version).getRound()
	}
	if p.highestRound >= maxRound || slot.Less(getSlot(promised.Version)) {
		return nil, nil // The proposal finds out why the slot is closed.
	}
	tag := getTag(getSlot(base), c.id)
	p.amend = func(log winnerLog) (winnerLog, error) {
		if !isAmendable(log) {
			return log, errLogNotAmendable
		}
		log.winners = slices.Insert(log.winners, 0, tag)
		return log, nil
	}
	result, err := p.runBallot(c.env.Now())
	switch {
	case errors.Is(err, errLogNotAmendable):
	case err != nil:
		return nil, err
	case result == outcomeOpen: // Another call takes itself for the first too.
		c.lossCount++
		c.hasTurn, c.isFirst = false, false
		return nil, c.env.Sleep(getUpdateBackoff(p.promiseDuration, c.lossCount, c.env.Random()))
	case p.finalLog.slot == getSlot(base) && slices.Contains(p.finalLog.winners, tag):
		c.isAnnounced, c.patch = false, nil
	}
	return nil, nil
}
