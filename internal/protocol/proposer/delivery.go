package proposer

import (
	"cmp"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file sends the value of a write that another one replaces to a write quorum. So no write is
// acknowledged before a write quorum has received it, although the members keep only its replacement.

// deliverValue concludes a write that has been replaced. own, unless nil, is its open proposal.
func (c *call) deliverValue(result *Result, own *proposal, replacement register.ReadResult) (*Result, error) {
	slot := selectReplacedSlot(replacement.Version)
	var err error
	switch {
	case own != nil:
		err = c.sendReplacedValue(own)
	case c.delivered != nil && (!c.request.isPlain() || isSlotAtOrBelow(c.delivered.etag, slot)):
		own = c.delivered
	default:
		if own, err = c.evaluateRequest(replacement, slot); err == nil {
			err = c.sendReplacedValue(own)
		}
	}
	if err != nil {
		return nil, err
	}
	if c.request.isPlain() {
		result.ETag = own.etag
	}
	return result, nil
}

func (c *call) sendReplacedValue(p *proposal) error {
	options := register.StoreOptions{Version: p.etag, Value: p.effect.Stored, IsReplaced: true, Epoch: c.epoch}
	options.IsOriginal = p == c.open // The call has tried to store p, so no history may call it unreadable.
	_, err := runStep(c, c.env.Store, options)
	return err
}

// selectReplacedSlot returns a slot directly below the chain of replacement, so that ETags keep the order of the writes.
func selectReplacedSlot(replacement wire.Version) wire.Version {
	return wire.Version{Counter: replacement.Counter, UnixNano: max(replacement.UnixNano-1, 0)}
}

func isSlotAtOrBelow(etag, slot wire.Version) bool {
	return etag.Counter < slot.Counter || (etag.Counter == slot.Counter && etag.UnixNano <= slot.UnixNano)
}

// canDeliverEarly reports whether a waiting call should send its value before it knows that it has been replaced.
// That saves it a round. A large value would delay its turn, and might then be sent twice.
func (c *call) canDeliverEarly() bool {
	isReplaceable := !c.request.needsBaseValue() && (c.request.isPlain() || c.announcement != nil)
	isSmall := c.request.StoredBytes <= wire.MaxPendingValueBytes
	return isReplaceable && isSmall && c.request.Guard == nil && c.open == nil && c.delivered == nil
}

// deliverEarly seals the value for a slot below every write that can replace this one.
func (c *call) deliverEarly() error {
	counter := cmp.Or(c.targetCounter, c.ticket.committed.Counter+1) // Only a plain write has a target.
	p, err := c.evaluateRequest(register.ReadResult{}, selectReplacedSlot(wire.Version{Counter: counter, UnixNano: c.startUnixNano}))
	if err != nil {
		return err
	}
	c.ticket.endRenewals() // The poll renews the ticket.
	if err := c.sendReplacedValue(p); err != nil {
		return err
	}
	c.delivered = p
	return nil
}
