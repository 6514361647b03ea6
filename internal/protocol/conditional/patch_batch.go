package conditional

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// proposePatches proposes the successor of current, with the call's own patch and as many others as
// it may apply. document and refusal are the result of its own. It returns nil if the proposal has lost.
func (c *patchCall) proposePatches(current register.ReadResult, document Document, refusal uint16, log winnerLog) (*PatchResult, error) {
	slot := GetSuccessor(current.Version)
	batch := receipt{outcomes: []patchOutcome{{c.id, refusal}}}
	// Other writers look for a receipt of the call's own patch only in its range.
	if !c.isAnnounced || !slot.Less(c.own.FirstSlot) {
		batch.outcomes = c.applyOthers(document, log, slot, batch.outcomes)
	}
	stored, err := document.Seal(slot)
	if err != nil {
		return nil, err
	}
	p := newProposal(c.registers, c.record, current.Version, stored)
	batch.Version = p.own.Version
	switch {
	case len(batch.outcomes) > 1:
		p.tag = getTag(slot, batchID)
		if isStored, err := c.storeProposedReceipt(batch); err != nil {
			return nil, newStepError(err)
		} else if !isStored {
			return c.proposeAlone(current)
		}
	case c.isAnnounced:
		p.tag = getTag(slot, c.id)
	}
	if isWon, err := c.runProposal(p); err != nil {
		return nil, outcomeError{p.getFailureOutcome(), err}
	} else if !isWon {
		return nil, nil
	}
	if len(batch.outcomes) > 1 {
		c.sendFinalReceipt(batch)
	}
	return batch.findResult(c.id), nil
}

// proposeAlone is for a group that takes no receipt. Without one, no other writer could learn its outcome.
func (c *patchCall) proposeAlone(current register.ReadResult) (*PatchResult, error) {
	document, err := c.codec.OpenDocument(current)
	if err != nil {
		return nil, err
	}
	c.others = nil
	return c.proposePatches(current, document, document.Apply(c.ownPatch), winnerLog{})
}

// applyOthers applies each collected patch that is valid in slot, and that log proves to be undecided.
func (c *patchCall) applyOthers(document Document, log winnerLog, slot wire.Version, outcomes []patchOutcome) []patchOutcome {
	now, appliedIDs := c.env.Now(), map[uint64]bool{c.id: true}
	for _, other := range c.others {
		if len(outcomes) < wire.MaxBatchCount && !appliedIDs[other.ID] && other.isValidIn(slot, now) && c.isUndecided(other, log, slot) {
			appliedIDs[other.ID] = true
			outcomes = append(outcomes, patchOutcome{other.ID, document.Apply(other.patch)})
		}
	}
	return outcomes
}

// isUndecided reports whether no winner before slot has applied or refused the patch. slot is in the patch's
// range, so the log still has all of that. The patch's own caller may have proposed it just before the range.
func (c *patchCall) isUndecided(a announcement, log winnerLog, slot wire.Version) bool {
	previous := a.FirstSlot
	previous.Sequence = max(previous.Sequence-1, 1)
	return len(log.listTagged(a.ID, previous, slot)) == 0 &&
		!slices.ContainsFunc(log.listTagged(batchID, a.FirstSlot, slot), func(winner taggedWinner) bool {
			batch, isKnown := c.receipts[winner]
			return !isKnown || batch.findResult(a.ID) != nil
		})
}
