package membership

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/repair/mapvote"
)

// rejoinGracePeriod is short, because a slow liar could add it to every epoch. Agents rejoin the slower voters.
const rejoinGracePeriod = 100 * time.Millisecond

// newVote returns the vote on the successor of c.current.
func (c *change) newVote() *mapvote.Vote {
	vote := mapvote.New(c.env, c.current)
	vote.Voters = updateAddresses(cluster.Membership{Servers: vote.Voters}, c.Target).Servers
	vote.CountsIncompleteVoters = true
	vote.IsStopped = c.isStopped
	return vote
}

// signAndSend publishes spec as the successor of c.current, which a write quorum of every group has confirmed.
// If the sites decide on another map, it publishes that one, and returns cluster.ErrConflict.
func (c *change) signAndSend(spec cluster.Map) error {
	own, err := cluster.SignMap(spec, c.SigningKey)
	if err != nil {
		return err
	}
	parent, next := c.current, own
	if c.current.RequiresRelease8() {
		next, err = c.decideMap(own.GetDraft())
	}
	hasOverridden := c.overridesStalledVote && errors.Is(err, mapvote.ErrStalled)
	if hasOverridden || c.env.Store().Map().ID() == own.ID() { // Another command may have finished this vote.
		next, err = own, nil
	}
	if err != nil {
		return err
	}
	if err := c.sendMap(next); err != nil || next.ID() == own.ID() {
		return err
	}
	c.current = parent // The caller has planned for that map, and checkConflict must notice the other change.
	return fmt.Errorf("%w: the sites have decided on another map of epoch %d", cluster.ErrConflict, next.Epoch)
}

// finishOpenVote publishes the map that an interrupted command may have had decided.
func (c *change) finishOpenVote() error {
	if !c.current.RequiresRelease8() || !c.newVote().HasOpenProposal() {
		return nil
	}
	next, err := c.decideMap(nil)
	if next != nil {
		err = c.sendMap(next)
	}
	if err != nil && !errors.Is(err, cluster.ErrConflict) {
		return err
	}
	err = c.confirmCurrentMap()
	c.current = c.env.Store().Map()
	return err
}

// decideMap is mapvote.Vote.Decide, and signs the decided draft.
func (c *change) decideMap(ownDraft []byte) (*cluster.Map, error) {
	sign := func(proposal cluster.Proposal) ([]byte, error) { return proposal.Sign(c.SigningKey) }
	draft, err := c.newVote().Decide(ownDraft, sign, contactTimeout)
	if errors.Is(err, mapvote.ErrStalled) {
		return nil, fmt.Errorf(`%w: %w; start those servers, or run "maskstore cluster reconcile"`, register.ErrUnavailable, err)
	}
	if err != nil || draft == nil {
		return nil, err
	}
	return c.current.SignDraft(draft, c.SigningKey)
}

// endStalledVote signs a map without a vote if no ballot succeeds, and reports whether a vote was open or stalled.
// The new epoch has a new vote, whose rounds start from zero.
func (c *change) endStalledVote() (hasEnded bool, err error) {
	if !c.current.RequiresRelease8() {
		return false, nil
	}
	next, err := c.decideMap(nil)
	if errors.Is(err, mapvote.ErrStalled) {
		next, err = cluster.SignMap(c.current.NewSuccessor(c.current.Servers, c.current.PreviousServers), c.SigningKey)
	}
	if next == nil {
		return false, err
	}
	return true, c.sendMap(next)
}
