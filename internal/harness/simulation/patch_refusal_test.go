package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// requireRefusalWithoutWrite announces a patch that is refused in its turn.
func (s *script) requireRefusalWithoutWrite() {
	waiter := s.newWaiter()
	waiter.failsFromNowOn()
	version := waiter.takeTurn(nil)
	waiter.requireRefusal(refusalFailedTest)
	_, isWritten := s.record.findValue(version)
	s.require(version.IsZero() || !isWritten, "the refused patch wrote version %v, expected none", version)
}

func TestRefusedPatchesKeepTheVersion(t *testing.T) {
	s := newPatchScript(t)
	s.extendChain(1)
	s.requireRefusalWithoutWrite()
	s.runFor(time.Second)
	_, accepted := conditional.GetPairIDs(s.record.id, s.record.floor)
	for _, server := range s.selectServers((*server).isRunning) {
		version := server.callDirectly(pki.RoleClient, wire.Request{Kind: wire.KindRead, Record: accepted}).Committed
		s.require(!conditional.IsOpenProposal(version, s.record.floor), "the withdrawal left the open proposal %v", version)
	}
}

func TestWithdrawnPatchIsNotAppliedInItsLastSlot(t *testing.T) {
	for _, entryCount := range []int{1, 126, 250} {
		s := newPatchScript(t)
		s.extendChain(entryCount)
		waiter := s.newWaiter()
		waiter.failsFromNowOn()
		waiter.takeTurn(nil)
		s.extendChain(rangeSlotCount - 2)
		for range 2 {
			s.replayAnnouncement(waiter)
			s.requireAlone()
		}
	}
}

func TestPatchIsNotWithdrawnFromAProposal(t *testing.T) {
	s := newPatchScript(t)
	s.extendChain(1)
	waiter := s.newWaiter()
	leader := s.newLeader().runUntilStep(stepAccept)
	waiter.failsFromNowOn()
	waiter.hasTurn = true
	waiter.runUntilStep(stepPromise)
	leader.runUntilStep(stepReadPromise)
	s.requireVersion(waiter.takeTurn(nil), leader.requireResult(nil))
	waiter.requireRefusal(0)
}

func TestRefusedPatchesKeepTheVersionOfAMuchEditedRecord(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-7", "the refused patch wrote version", func(t *testing.T) {
		s := newPatchScript(t)
		s.extendChain(2 * rangeSlotCount)
		s.requireRefusalWithoutWrite()
	})
}
