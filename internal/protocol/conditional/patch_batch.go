package conditional

import (
	"cmp"
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxBatchDuration bounds how long the patches of others keep a proposer from noticing its deadline. The rest wait for a later write.
const maxBatchDuration = minLease

// errAlreadyDecided ends a proposal whose caller finds its patch in the log.
var errAlreadyDecided = errors.New("an earlier write has decided the patch")

// batch is the successor of base while patches are applied to it. The caller's own is the first.
type batch struct {
	receipt
	base     register.ReadResult
	document Document
	sealErr  error // of document.Seal
}

func (c *patchCall) newBatch(base register.ReadResult) (*batch, error) {
	document, err := c.codec.OpenDocument(base)
	if err != nil {
		return nil, err
	}
	return &batch{receipt{outcomes: []patchOutcome{{c.id, document.Apply(c.ownPatch)}}}, base, document, nil}, nil
}

// proposeBatch returns nil if the proposal has lost. It adds the other patches only after its promise,
// so that writers who ignore the queue cannot always take the slot first.
func (c *patchCall) proposeBatch(b *batch) (result *PatchResult, err error) {
	p := newProposal(c.registers, c.record, b.base.Version, nil)
	var collection Broadcast
	// Other writers look for a receipt of the call's own patch only in its range.
	if c.isFirst && (!c.isAnnounced || !p.slot.Less(c.own.FirstSlot)) {
		// No waiting patch has a range that begins before the first ticket.
		lowest := p.slot
		lowest.Sequence -= min(rangeSlotCount, lowest.Sequence-1)
		collection = c.sendCollect(maxVersion(lowest, minVersion(c.order, p.slot)))
	}
	p.prepare = func(log winnerLog) error {
		others, err := c.receiveCollection(collection)
		if err == nil && c.isAnnounced {
			result, err = c.resolveRange(log, p.slot)
		}
		if result != nil || err != nil {
			return cmp.Or(err, errAlreadyDecided)
		}
		c.applyOthers(b, others, log, p.slot)
		return c.sealBatch(b, p)
	}
	isWon, err := c.runProposal(p)
	switch {
	case result != nil:
		return result, nil
	case b.sealErr != nil:
		return nil, b.sealErr
	case err != nil:
		return nil, outcomeError{p.getFailureOutcome(), err}
	case !isWon:
		return nil, nil
	case len(b.outcomes) > 1:
		c.sendFinalReceipt(b.receipt)
	}
	return b.findResult(c.id), nil
}

// sealBatch makes b the value of p, and tags it so that every writer can find out which patches it decides.
func (c *patchCall) sealBatch(b *batch, p *proposal) error {
	stored, err := b.document.Seal(p.slot)
	if err != nil {
		b.sealErr = err
		return err
	}
	p.own = newWrite(p.slot, stored)
	b.Version = p.own.Version
	if len(b.outcomes) == 1 {
		if c.isAnnounced {
			p.tag = getTag(p.slot, c.id)
		}
		return nil
	}
	if isStored, err := c.storeProposedReceipt(b.receipt); err != nil || isStored {
		p.tag = getTag(p.slot, batchID)
		return err
	}
	// Without a receipt no other writer could learn its outcome, so the call goes on with its own patch alone.
	alone, err := c.newBatch(b.base)
	if err != nil {
		return err
	}
	*b = *alone
	return c.sealBatch(b, p)
}

// applyOthers applies each patch that is valid in slot, and that log proves to be undecided.
func (c *patchCall) applyOthers(b *batch, others []announcement, log winnerLog, slot wire.Version) {
	now, appliedIDs := c.env.Now(), map[uint64]bool{c.id: true}
	for _, other := range others {
		if len(b.outcomes) == wire.MaxBatchCount || c.env.Now().Sub(now) > maxBatchDuration {
			return
		}
		if other.generation == b.base.Generation && !appliedIDs[other.ID] && other.isValidIn(slot, now) && c.isUndecided(other, log, slot) {
			appliedIDs[other.ID] = true
			b.outcomes = append(b.outcomes, patchOutcome{other.ID, b.document.Apply(other.patch)})
		}
	}
}

// isUndecided reports whether no winner before slot has applied or refused the patch. slot is in the patch's
// range, so the log still has all of that. The patch's own caller may have proposed it just before the range.
func (c *patchCall) isUndecided(a announcement, log winnerLog, slot wire.Version) bool {
	previous := a.FirstSlot
	previous.Sequence = max(previous.Sequence-1, 1)
	return len(log.listTagged(a.ID, previous, slot)) == 0 &&
		!slices.ContainsFunc(log.listTagged(batchID, a.FirstSlot, slot), func(winner taggedWinner) bool {
			decided, isKnown := c.receipts[winner]
			return !isKnown || decided.findResult(a.ID) != nil
		})
}
