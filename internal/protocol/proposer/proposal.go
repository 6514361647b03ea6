package proposer

import (
	"bytes"
	"crypto/sha256"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// proposal is the result of one call of Request.Change.
type proposal struct {
	effect Effect
	// baseETag is the ETag on which the request was evaluated, and etag is the record's afterwards.
	baseETag, etag wire.Version
	// lastVersion is the highest version in which the call has added the proposal to a base.
	lastVersion wire.Version
	members     []batchMember // the other calls' requests that the proposal decides
}

func (p *proposal) getResult() *Result { return &Result{Outcome: p.effect.Outcome, ETag: p.etag} }

// evaluateRequest calls Request.Change.
func (c *call) evaluateRequest(base register.ReadResult, slot wire.Version) (*proposal, error) {
	return c.evaluateChange(c.request.Change, base, slot)
}

func (c *call) evaluateChange(change Change, base register.ReadResult, slot wire.Version) (*proposal, error) {
	base.Version = base.Version.ETag()
	if c.request.needsBaseValue() {
		base.Value = bytes.Clone(base.Value)
	} else {
		base.Value = nil
	}
	c.delivered = nil
	effect, err := c.runChange(change, base, slot)
	if err != nil {
		return nil, changeError{err}
	}
	p := &proposal{effect: effect, baseETag: base.Version, etag: base.Version}
	if effect.Stored != nil {
		p.etag = slot
		p.etag.Digest = sha256.Sum256(effect.Stored)
	}
	return p, nil
}

// selectSlot returns the slot of the value that replaces base.
func (c *call) selectSlot(base wire.Version) wire.Version {
	if c.request.IsUnconditional {
		return c.selectChainStart(base.Counter)
	}
	return base.NextSlot()
}

// selectChainStart returns the slot of an unconditional write that replaces every counter up to highestCounter.
func (c *call) selectChainStart(highestCounter uint64) wire.Version {
	return wire.Version{Counter: max(highestCounter+1, c.targetCounter), UnixNano: c.env.Now().UnixNano()}
}

// canRepeatProposal reports whether the open proposal is also a valid result of the request on base.
func (c *call) canRepeatProposal(base wire.Version, table *requesttable.Table) bool {
	if c.open == nil {
		return false
	}
	var announcements []announcement
	for _, member := range c.open.members {
		announcements = append(announcements, member.announcement)
	}
	c.searchChunksFor(table, announcements)
	switch {
	case !c.open.isBatchUndecidedIn(table, c.votedTime):
		return false
	case !c.request.needsBaseValue():
		return c.open.etag.Counter > base.Counter
	}
	return c.open.baseETag == base.ETag()
}

// isAboveProposal reports whether stable has settled the fate of the open proposal. Every version that is chosen
// later descends from stable, so a proposal that is not part of stable, and was only sent below it, never takes effect.
func (c *call) isAboveProposal(stable wire.Version) bool {
	return c.open == nil || !stable.Less(c.open.lastVersion)
}

// discardProposal takes a stable version in which the request has not taken effect.
func (c *call) discardProposal(stable wire.Version) {
	if !c.isAboveProposal(stable) {
		return
	}
	c.open = nil
	if c.request.ID == 0 && !c.isDelegated {
		c.anchor = nil
	}
}
