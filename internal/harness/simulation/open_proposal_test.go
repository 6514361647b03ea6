package simulation

import (
	"cmp"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// unknownOutcomeLimit is the time within which agents end a write of unknown outcome.
const unknownOutcomeLimit = 80 * time.Second

// startAgentWithoutSamples models a cluster in which the samples rarely draw the script's record.
func (s *script) startAgentWithoutSamples() *host {
	agent := s.startDefaultAgent()
	s.interruptLink(refuseMessage, link{from: agent, kinds: []wire.Kind{wire.KindList}})
	return agent
}

func TestAgentsEndAFailedConditionalWrite(t *testing.T) {
	for name, losesCommits := range map[string]bool{"committed proposal": false, "pending proposal": true} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			failed := s.newProposer(s.writeToAll()).runUntilStep(stepAccept)
			if losesCommits {
				s.interruptLink(dropMessage, link{from: failed.host, kinds: []wire.Kind{wire.KindCommit}})
			}
			failed.runUntilStep(stepReadPromise)
			s.startAgentWithoutSamples()
			s.runFor(unknownOutcomeLimit)
			finished := s.waitForResult(s.startRead(s.addClient()))
			s.newProposer(finished).requireResult(nil)
			version := failed.requireResult(nil)
			s.require(version == finished, "the paused proposer returned %v, expected %v", version, finished)
		})
	}
}

func TestAgentFinishesNoProposalDuringASuspension(t *testing.T) {
	for name, suspend := range map[string]func(*script, *cluster.Map){
		"record": func(s *script, spec *cluster.Map) {
			spec.Recovery.SetRecord(cluster.RecordGeneration{Record: s.record.id, Generation: spec.Epoch, IsSuspended: true})
		},
		"partition": func(s *script, spec *cluster.Map) {
			spec.Recovery.SuspendPartitions([]uint32{s.initialMap.GetPartition(s.record.id)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			base := s.writeToAll()
			s.newProposer(base).runUntilStep(stepReadPromise)
			agent := s.startAgentWithoutSamples()
			// The suspension begins after the agent's own checks, during its read of the record.
			baseReads := s.addRule(holdMessage, func(m message) bool {
				return m.host == agent && m.reply == nil && m.request.Kind == wire.KindRead && m.request.Record == s.record.id
			})
			s.require(s.runUntil(unknownOutcomeLimit, func() bool { return len(baseReads.held) > 0 }), "timeout until the agent begins")
			spec := s.adminStore.Map().NewSuccessor(s.adminStore.Map().Servers, nil)
			suspend(s, &spec)
			suspended, err := cluster.SignMap(spec, signingKey)
			s.require(err == nil && agent.store.PublishMap(suspended) == nil, "cannot publish the suspension: %v", err)
			installMap(suspended, s.servers[:len(suspended.Servers)]...)
			s.removeRule(baseReads)
			stores := s.interruptLink(holdMessage, link{from: agent, kinds: []wire.Kind{wire.KindStore}})
			s.runFor(unknownOutcomeLimit)
			s.require(len(stores.held) == 0, "the agent sent %d Stores during the suspension, expected 0", len(stores.held))
		})
	}
}

// isSizeRead recognizes the first request of an agent that finishes a proposal.
func isSizeRead(m message, agent *host, accepted wire.RecordID) bool {
	return m.host == agent && m.reply == nil && m.request.Kind == wire.KindRead && m.request.Record == accepted && m.request.ValueChoice == wire.ValueNone
}

func TestProposalThatOnlyLiarsListCausesNoBallot(t *testing.T) {
	s := newDefaultSizeScript(t)
	base := s.writeToAll()
	_, accepted := conditional.GetPairIDs(s.record.id, base)
	failed := s.newProposer(base).runUntilStep(stepAccept)
	s.dropStores(s.servers[s.thresholds.Faults:]...)
	failed.resume("")
	s.runFor(time.Second)
	failed.host.stop()
	agent := s.startAgentWithoutSamples()
	sizeReads := s.addRule(holdMessage, func(m message) bool { return isSizeRead(m, agent, accepted) })
	s.runFor(unknownOutcomeLimit)
	s.require(len(sizeReads.held) == 0, "the agent began to finish a proposal that %d servers list", s.thresholds.Faults)
}

// The first read of the accepted register meets a partial write, which the ballot's own read misses.
func TestFinishingAProposalAddsNoValue(t *testing.T) {
	s := newDefaultSizeScript(t)
	base := s.writeToAll()
	failed := s.newProposer(base).runUntilStep(stepAccept)
	holders := s.servers[:s.thresholds.Vouch]
	s.interruptLink(dropMessage, link{from: failed.host, to: s.servers[len(holders):]})
	failed.resume("")
	s.runFor(time.Second)
	failed.host.stop()
	finisher := s.addPauses(s.addClient().newConditionalCall(s.record, nil))
	var err error
	finisher.host.Go(func() { err = conditional.FinishProposal(finisher, s.record.id) })
	finisher.runUntilStep(stepReadAccepted)
	minority := s.interruptLink(holdMessage, link{from: finisher.host, to: s.servers[s.thresholds.Exclusion:]})
	finisher.runUntilStep(stepReadPromise)
	s.removeRule(minority)
	s.interruptLink(refuseMessage, link{from: finisher.host, to: holders, kinds: []wire.Kind{wire.KindRead, wire.KindFetch}})
	finisher.resume("")
	s.runFor(observationTime)
	s.require(err != nil, "FinishProposal returned nil, expected an error")
	s.requireRead(base)
}

// A ballot without a write quorum would hold a slot until its timeout, and leave another copy on the other members.
func TestAgentStartsNoBallotWithoutAWriteQuorum(t *testing.T) {
	for name, isFull := range map[string]bool{"stopped members": false, "full disks": true} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			failed := s.newProposer(s.writeToAll())
			failed.valueBytes = refusedValueBytes
			failed.runUntilStep(stepReadPromise)
			if isFull {
				s.limitDisks(refusedValueBytes, s.servers[:3]...)
			} else {
				s.interruptLink(refuseMessage, link{to: s.servers[:3]})
			}
			stores := s.interruptLink(holdMessage, link{from: s.startAgentWithoutSamples(), kinds: []wire.Kind{wire.KindStore}})
			s.runFor(unknownOutcomeLimit)
			s.require(len(stores.held) == 0, "the agent sent %d Stores, expected 0", len(stores.held))
		})
	}
}

func TestNextWritePublishesExactlyTheProposalThatWasRead(t *testing.T) {
	for holderCount := range newDefaultSizeScript(t).thresholds.GroupSize {
		s := newDefaultSizeScript(t)
		base := s.writeToAll()
		failed := s.newProposer(base).runUntilStep(stepAccept)
		s.interruptLink(dropMessage, link{from: failed.host, to: s.servers[holderCount:]})
		failed.resume(stepReadPromise)
		s.runFor(time.Second)
		failed.host.stop()
		reader := s.addClient().newConditionalCall(s.record, nil)
		var proposal register.ReadResult
		var err error
		reader.host.Go(func() {
			if proposal, err = conditional.ReadOpenProposal(reader, s.record.id, base); err == nil {
				err = conditional.FinishProposal(reader, s.record.id)
			}
		})
		s.runFor(observationTime)
		s.require(err == nil && proposal.Version.IsZero() == (holderCount < s.thresholds.Vouch),
			"with %d holders, the proposal is %v, error %v; expected one from b+1 holders on", holderCount, proposal.Version, err)
		s.requireRead(cmp.Or(proposal.Version, base))
	}
}
