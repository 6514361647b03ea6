package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts the administrator's commands erase the log entry of a batch whose value stays.

func TestPatchThatSettleKeepsIsNotAppliedAgain(t *testing.T) {
	for name, writeMore := range map[string]func(*script){
		"no later write":            func(*script) {},
		"a later conditional write": func(s *script) { s.extendChain(1) },
		"a blind write":             func(s *script) { s.write() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.hasOldClients = true
			s.writeToAll()
			waiter := s.newWaiter()
			leader := s.newLeader().runUntilStep(stepAccept)
			s.interruptLink(dropMessage, link{from: leader.host, to: slices.Concat(s.lagging, s.liars, s.holders[2:])})
			leader.resume("")
			s.runFor(time.Second)
			leader.host.stop()
			s.restartWithoutTwoServers(leader.progress.record)
			proposed, isChosen := s.record.batches[0], false
			s.require(slices.Contains(proposed.calls, waiter.call), "the batch lacks the waiting patch")
			s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
				for _, candidate := range dispute.Candidates {
					if candidate.Version == proposed.version {
						isChosen = true
						return bytes.Clone(candidate.Value)
					}
				}
				return nil
			}, leader.progress.record.id))
			s.require(isChosen, "settle did not offer %v", proposed.version)
			writeMore(s)
			waiter.takeTurn(register.ErrOutcomeUnknown)
			s.replayAnnouncement(waiter)
			s.requireAlone()
		})
	}
}

// A patch of release 0.3.0 is safe only because recover waits for longer than the default deadline, and than any lease.
func TestPatchWithTheDefaultDeadlineDoesNotOutlastARecovery(t *testing.T) {
	const defaultTimeout = 10 * time.Second
	s := newConditionalScript(t)
	s.hasOldClients = true
	s.writeToAll()
	waiter := s.newWaiter()
	waiter.deadline = waiter.host.Now() + defaultTimeout
	_, accepted := conditional.GetPairIDs(s.record.id, s.record.floor)
	s.addRule(dropMessage, func(m message) bool {
		return slices.Contains(s.lagging, m.server) && (m.request.Record == accepted || m.request.Kind == wire.KindReceipt)
	})
	decided := s.newLeader().requireResult(nil)
	s.runFor(100 * time.Millisecond)

	wipeDisks(s.holders...)
	s.startLying(imitateNewest, imitateNewest)
	s.removeAllRules()
	s.forgetLostWrites()
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err == nil && len(s.record.getRegister(accepted).losses) > 0, "recover returned %v, expected it to succeed and lose the log", err)
	s.requireRead(decided)
	s.requireAlone()
	waiter.takeTurn(register.ErrOutcomeUnknown)
	s.require(s.countDecisions(waiter) == 1, "%d writes decided the patch, expected 1", s.countDecisions(waiter))
}

func TestPatchAfterAChainFenceSurvivesABlindWrite(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.requireSuccess(s.startSettle(chooseLowest, s.leaveSlotUndecided().id))
	waiter := s.newWaiter()
	s.write()
	waiter.takeTurn(nil)
	s.require(s.countDecisions(waiter) == 1, "%d writes decided the patch, expected 1", s.countDecisions(waiter))
}
