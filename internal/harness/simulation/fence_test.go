package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// leaveSlotUndecided interrupts a conditional write of the current version, and returns its undecided accepted register.
func (s *script) leaveSlotUndecided() *record {
	s.t.Helper()
	proposer := s.newProposer(s.record.floor).runUntilStep(stepAccept)
	s.interruptLink(dropMessage, link{from: proposer.host, to: slices.Concat(s.lagging, s.liars, s.holders[2:])})
	proposer.resume("")
	s.runFor(time.Second)
	proposer.host.stop()
	s.restartWithoutTwoServers(proposer.progress.record)
	return proposer.progress.record
}

func TestSettleKeepsAWriteThatIsInFlight(t *testing.T) {
	s := newScript(t)
	writes := s.prepareWrites(1, 2)
	s.storeVersion(s.record, writes[0])
	var rewritten wire.Version
	settle := s.startSettle(func(dispute repair.Dispute) []byte {
		rewritten = dispute.Candidates[0].Version
		return chooseLowest(dispute)
	}, s.leaveSlotUndecided().id)
	s.runFor(engine.DefaultTimeout)
	concurrent := s.storeVersion(s.record, writes[1])
	s.requireSuccess(settle)
	s.require(rewritten == concurrent, "settle stored the value of %v again, expected that of %v", rewritten, concurrent)
}

func TestSettleKeepsTheFirstWriteOfAnAbsentRecord(t *testing.T) {
	s := newScript(t)
	var last *repair.Dispute
	settle := s.startSettle(func(dispute repair.Dispute) []byte {
		last = &dispute
		return nil
	}, s.leaveSlotUndecided().id)
	delay := s.interruptLink(holdMessage, link{from: settle.host, kinds: []wire.Kind{wire.KindStore}})
	s.require(s.runUntil(3*observationTime, func() bool { return last != nil }), "timeout until settle stores its choice")
	concurrent := s.write()
	s.removeRule(delay)
	s.requireSuccess(settle)
	s.require(len(last.Candidates) == 1 && last.Candidates[0].Version == concurrent, "settle's last choice was among %+v, expected only %v", last.Candidates, concurrent)
}

func TestFenceIsAboveTheSlotOfALostVersion(t *testing.T) {
	s := newScript(t)
	s.addRule(dropMessage, func(m message) bool { return m.request.Record == s.record.id && m.server == s.lagging[0] })
	s.write()
	s.write()
	s.newProposer(s.write()).runUntilStep(stepAccept).host.stop()
	s.runFor(time.Second)
	s.removeAllRules()
	wipeDisks(slices.Concat(s.lagging[1:], s.liars, s.holders)...)
	s.requireSuccess(s.startRecover(0))
	s.requireSuccess(s.startSettle(s.drawCandidate, s.record.id))
	s.require(s.counts[CountFences] == 2, "settle fenced %d registers, expected both of the pair", s.counts[CountFences])
	s.write()
	s.extendChain(1)
}

func TestSettleWaitsForACommitThatItsFetchOvertakes(t *testing.T) {
	s := newUndecidedScript(t)
	s.agents[0].stop()
	delay := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	s.requireSuccess(s.startSettle(func(dispute repair.Dispute) []byte {
		s.schedule(100*time.Millisecond, func() { s.removeRule(delay) })
		return chooseLowest(dispute)
	}, s.record.id))
}
