package proposer

import (
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxSharedAttemptCount is the number of attempts after which a plain write uses only exclusive ballots.
const maxSharedAttemptCount = 2

// allowsSharedBallot is false while a proposal is open, because a shared ballot has no base that would show its fate.
func (c *call) allowsSharedBallot() bool {
	isUncontended := c.ticket.order == nil && c.contention.failureCount < maxSharedAttemptCount
	return c.request.isPlain() && c.open == nil && isUncontended && !c.needsExclusiveBallot
}

// writeShared uses a shared ballot. Its promises prove that no version with a request table is chosen below it.
func (c *call) writeShared(prepared register.PrepareResult) (*Result, error) {
	if c.request.ReadsBase && prepared.Counter > 0 && !prepared.Ballot.IsZero() {
		c.needsExclusiveBallot = true
		return nil, nil
	}
	slot := c.selectChainStart(prepared.Counter)
	if prepared.StoreDelay > 0 { // With the earlier time, more of the versions that are stored at once supersede this one.
		slot.UnixNano = c.calledAt.UnixNano()
	}
	p, err := c.evaluateRequest(prepared.Base, slot)
	if err != nil {
		return nil, err
	}
	if prepared.StoreDelay > 0 {
		if err := c.env.Sleep(prepared.StoreDelay); err != nil {
			return nil, wrapContentionError(err)
		}
	}
	return c.storeProposal(&prepared, &requesttable.Table{}, p)
}

// isReplacedIn reports whether the chain of version begins with an unconditional write that was not chosen
// before this plain write began. This one can then be ordered directly before that write, if it is not that write.
func (c *call) isReplacedIn(version wire.Version) bool {
	return version.Counter >= c.targetCounter && version.GetOrigin() != 0 && !c.isEarlierWrite(version)
}

// isEarlierWrite reports whether the chain of etag has the target counter, but began before this call by the writers'
// clocks. Its caller may have given up long ago, so this write should win, as it would in a shared ballot.
// At or above the open proposal the result is false, because that proposal may have taken effect.
func (c *call) isEarlierWrite(etag wire.Version) bool {
	isBelowProposal := c.open == nil || etag.Less(c.open.etag)
	return etag.Counter == c.targetCounter && etag.UnixNano < c.startUnixNano && isBelowProposal
}

// skipEarlierWrite lets the call wait for the next writer's version. It does so once, so a fast clock costs one turn.
func (c *call) skipEarlierWrite(stable wire.Version) {
	if c.request.isPlain() && c.open == nil && c.isEarlierWrite(stable.ETag()) {
		c.targetCounter++
		c.startUnixNano = 0
	}
}
