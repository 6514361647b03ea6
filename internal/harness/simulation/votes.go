package simulation

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// supportEveryBallot is the reply of a voter that lets every proposer decide its own map.
func supportEveryBallot(request *wire.Request) *wire.Reply {
	return &wire.Reply{Kind: wire.KindVote, ID: request.ID, Vote: &wire.VoteReply{Promise: request.Vote.Ballot, IsComplete: true}}
}

// inventVote mostly supports the ballot. It may also report any proposal that a liar has seen, or the highest round.
func (a *adversary) inventVote(c *call, selected strategy) *wire.VoteReply {
	if proposal := c.request.Vote.Proposal; len(proposal) > 0 {
		a.proposals = append(a.proposals, proposal)
	}
	vote := supportEveryBallot(c.request).Vote
	if selected == imitateOldest {
		return vote
	}
	if len(a.proposals) > 0 {
		vote.Proposal = drawElement(a.random, a.proposals...)
	}
	if selected == inventState {
		vote.Promise.Round = drawElement(a.random, vote.Promise.Round, math.MaxUint64)
		vote.Proposal = drawElement(a.random, vote.Proposal, []byte("no proposal"))
		vote.IsComplete = a.random.IntN(2) == 0
		vote.ReachedServers = slices.Repeat([]bool{true}, len(c.request.Vote.ReachedServers))
	}
	return vote
}

// joinVoters is right only in a new cluster.
func (s *server) joinVoters() {
	s.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindVote, Vote: &wire.VoteRequest{RejoiningBootID: s.replica.BootID()}})
}

// followLatestMap keeps adminStore current for the checker, while other hosts sign maps.
// It also requires that a map which moves groups fences those of its parent.
func (s *simulation) followLatestMap(m message) {
	parent, sent := s.adminStore.Map(), m.host.store.Map()
	if sent.Epoch <= parent.Epoch {
		return
	}
	if _, err := s.adminStore.InstallMap(sent.Signed()); err != nil {
		s.reportViolation(ViolationFailure, "%s has an invalid map: %v", m.host.name, err)
	}
	if !sent.IsDerivedFrom(parent) || sent.PreviousMembership().Equal(parent.Membership()) {
		return
	}
	for partition := range uint32(sent.PartitionCount) {
		if getServerSet(s.getGroup(sent, partition)...) != getServerSet(s.getGroup(parent, partition)...) {
			s.reportViolation(ViolationFailure, "epoch %d moves partition %d, and names another previous group", sent.Epoch, partition)
		}
	}
}
