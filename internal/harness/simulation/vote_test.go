package simulation

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/mapvote"
)

func (s *script) startKeyActivation(keyID byte) *command {
	return s.startCommand(func(admin *host) error {
		return membership.PublishValueKey(admin, signingKey, []byte{keyID, 0, 0, 0}, func(*cluster.Map) error { return nil })
	})
}

func (s *server) sendVote(vote wire.VoteRequest) *wire.VoteReply {
	return s.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindVote, Vote: &vote}).Vote
}

// interruptKeyActivation kills the activation of key 1 once exactly the given voters have accepted its proposal.
func (s *script) interruptKeyActivation(voters ...*server) {
	interrupted := s.startKeyActivation(1)
	s.addRule(dropMessage, func(m message) bool {
		hasProposal := m.host == interrupted.host && m.request.Vote != nil && len(m.request.Vote.Proposal) > 0
		return hasProposal && (m.reply != nil || !slices.Contains(voters, m.server))
	})
	s.runFor(time.Second)
	interrupted.host.stop()
}

func (s *script) hasFirstValueKey() bool {
	return slices.ContainsFunc(s.adminStore.Map().ListValueKeyIDs(), func(id []byte) bool { return bytes.Equal(id, []byte{1, 0, 0, 0}) })
}

func TestNextCommandPublishesADecidedMapFirst(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptKeyActivation(s.servers[:7]...)
	s.restartAllServers()
	s.requireSuccess(s.startKeyActivation(2))
	latest := s.adminStore.Map()
	s.require(s.hasFirstValueKey() && latest.ValueKeyID[0] == 2, "the map has the keys %v, expected 1 and then 2", latest.ListValueKeyIDs())
}

func TestApplyFinishesAnOpenVoteBeforeItPlans(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptKeyActivation(s.servers[:7]...)
	s.startDefaultAgent()
	change := s.startChange(s.getReplacedMembership())
	s.waitUntil("the change ends", func() bool { return change.isDone })
	s.require(s.hasFirstValueKey(), "the decided map was not published")
}

// The loser has planned its step for the old groups, so on top of the winner's it would replace two members at once.
func TestApplyThatLosesTheVoteSignsNoStepOfItsOwn(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startDefaultAgent()
	startApply := func(joining *server, store *cluster.Store) *command {
		joining.provision(false)
		target := append(slices.Clone(s.initialMap.Servers[:s.departing.index]), joining.Server)
		c := &command{host: s.addHost(pki.RoleAdmin, store)}
		c.host.Go(func() {
			c.err = membership.Apply(c.host, membership.Options{Target: target, SigningKey: signingKey})
			c.isDone = true
		})
		return c
	}
	winner, loser := startApply(s.servers[10], s.adminStore.CloneInMemory()), startApply(s.servers[11], s.adminStore)
	delay := s.addRule(holdMessage, func(m message) bool {
		return m.host == loser.host && m.request.Vote != nil && m.request.Vote.Ballot.Round > 0
	})
	s.addRule(dropMessage, func(m message) bool { return m.host == winner.host && m.request.Map.Epoch > s.initialMap.Epoch })
	s.waitUntil("the winner signs", func() bool { return winner.host.store.Map().Epoch > s.initialMap.Epoch })
	s.removeRule(delay)
	err := s.waitForCommand(loser)
	s.require(errors.Is(err, cluster.ErrConflict), "the loser returned %v, expected %v", err, cluster.ErrConflict)
	s.require(s.adminStore.Map().ID() == winner.host.store.Map().ID(), "the loser has epoch %d, expected the winner's map", s.adminStore.Map().Epoch)
}

func TestLiarsReviveNoProposalThatOnlyTheyHave(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptKeyActivation(s.liars...)
	s.requireSuccess(s.startKeyActivation(2))
	s.require(!s.hasFirstValueKey(), "the abandoned proposal was published")
}

func TestVoterCannotPublishAProposal(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptKeyActivation(s.liars...)
	signed := s.liars[0].sendVote(wire.VoteRequest{}).Proposal
	proposal, err := s.initialMap.ParseProposal(signed)
	s.require(err == nil, "the voter has no valid proposal: %v", err)
	for _, document := range [][]byte{signed, proposal.Draft} {
		_, err := s.addClient().store.InstallMap(document)
		s.require(err != nil, "a client has installed %q", document)
	}
}

func TestLiarsCannotExhaustTheRounds(t *testing.T) {
	s := newDefaultSizeScript(t)
	for _, liar := range s.servers[:3] {
		liar.sendVote(wire.VoteRequest{Ballot: wire.VoteBallot{Round: math.MaxUint64}})
	}
	s.servers[3].sendVote(wire.VoteRequest{Ballot: wire.VoteBallot{Round: 1000}}) // It makes the first ballot fail.
	highestRound := uint64(0)
	s.interceptMessage = func(m message) {
		if m.request.Vote != nil {
			highestRound = max(highestRound, m.request.Vote.Ballot.Round)
		}
	}
	s.requireSuccess(s.startKeyActivation(1))
	s.require(highestRound > 1000 && highestRound < 1<<17, "the highest round is %d, expected one step above 1000", highestRound)
}

// exhaustRounds is what more than B liars or a stolen agent's certificate can achieve.
func (s *script) exhaustRounds() {
	for _, voter := range s.servers[:10] {
		voter.sendVote(wire.VoteRequest{Ballot: wire.VoteBallot{Round: math.MaxUint64, Nonce: math.MaxUint64}})
	}
}

func TestReconcileEndsAStalledVote(t *testing.T) {
	s := newDefaultSizeScript(t)
	version := s.writeToAll()
	s.exhaustRounds()
	err := s.waitForCommand(s.startKeyActivation(1))
	s.require(errors.Is(err, mapvote.ErrStalled), "the command returned %v, expected %v", err, mapvote.ErrStalled)
	s.requireSuccess(s.startReconcile())
	s.requireSuccess(s.startKeyActivation(1))
	s.requireRead(version) // No agent runs, so no server has left its service.
}

func TestReconcileSignsNothingWithoutAForkOrAStalledVote(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.requireSuccess(s.startReconcile())
	s.require(s.adminStore.Map() == s.initialMap, "the command has signed epoch %d", s.adminStore.Map().Epoch)
}

func TestRecoverNeedsNoVote(t *testing.T) {
	s := newDefaultSizeScript(t)
	version := s.writeToAll()
	wipeDisks(s.servers[:6]...)
	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindVote}})
	recovery := s.startRecover(0)
	s.runUntil(10*observationTime, func() bool { return recovery.isDone })
	s.requireSuccess(recovery)
	s.requireRead(version)
}

func TestAgentRejoinsAnEmptiedVoterWithTheOpenProposal(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptKeyActivation(s.servers[:7]...)
	emptied := s.servers[0]
	wipeDisks(emptied)
	s.require(!emptied.sendVote(wire.VoteRequest{}).IsComplete, "an emptied voter is complete")
	s.startDefaultAgent()
	s.waitUntil("the voter is complete", func() bool { return emptied.sendVote(wire.VoteRequest{}).IsComplete })
	emptied.crash(true)
	emptied.start()
	state := emptied.sendVote(wire.VoteRequest{})
	s.require(state.IsComplete && len(state.Proposal) > 0, "the voter has %+v, expected the open proposal", state)
}

func TestEmptiedVotersRejoinOnlyThroughTheAdministratorIfTooFewAreComplete(t *testing.T) {
	s := newDefaultSizeScript(t)
	wipeDisks(s.servers[:5]...)
	s.startDefaultAgent()
	isComplete := func() bool { return s.servers[0].sendVote(wire.VoteRequest{}).IsComplete }
	s.requireNever("the voter is complete", isComplete)
	s.requireSuccess(s.startKeyActivation(1))
	s.require(isComplete(), "the voter is incomplete after a new map")
}

func TestDelayedRequestRejoinsNoVoterThatHasLostItsDiskAgain(t *testing.T) {
	s := newDefaultSizeScript(t)
	emptied := s.servers[0]
	wipeDisks(emptied)
	held := s.addRule(holdMessage, func(m message) bool { return m.request.Vote != nil && m.request.Vote.RejoiningBootID != 0 })
	agent := s.startDefaultAgent()
	s.waitUntil("the agent sends its request", func() bool { return len(held.held) > 0 })
	agent.stop()
	wipeDisks(emptied)
	s.removeRule(held)
	s.requireNever("the voter is complete", func() bool { return emptied.sendVote(wire.VoteRequest{}).IsComplete })
}
