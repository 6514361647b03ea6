package simulation

import (
	"cmp"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRefusedPatchesKeepTheVersion(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-7", "the refused patch wrote version", func(t *testing.T) {
		s := newPatchScript(t)
		waiter := s.newWaiter()
		waiter.failsFromNowOn()
		version := waiter.takeTurn(nil)
		waiter.requireRefusal(refusalFailedTest)
		_, isWritten := s.record.findValue(version)
		s.require(version.IsZero() || !isWritten, "the refused patch wrote version %v, expected none", version)
	})
}

// newRemover returns a paused Patch that applies only once, and only to the record's current version.
func (s *script) newRemover() *patcher {
	p := s.newPatcher()
	var firstState uint64
	p.call.isRefused = func(state uint64) bool {
		firstState = cmp.Or(firstState, state)
		return state != firstState
	}
	return p
}

func TestPatchThatItsCompetitorInvalidatesKeepsTheVersion(t *testing.T) {
	s := newPatchScript(t)
	competitor, remover := s.newProposer(s.record.floor).runUntilStep(stepReadAccepted), s.newRemover()
	remover.runUntilBroadcast(wire.KindAnnounce)
	remover.runUntilBroadcast(wire.KindAnnounce)
	competitor.requireResult(nil)
	version := remover.takeTurn(nil)
	remover.requireRefusal(refusalFailedTest)
	s.require(version.IsZero(), "the refused patch wrote version %v, expected none", version)
}

func TestDeferredPatchSucceedsIfItsCompetitorCrashes(t *testing.T) {
	s := newPatchScript(t)
	s.newProposer(s.record.floor).runUntilStep(stepReadAccepted)
	remover := s.newRemover()
	remover.takeTurn(nil)
	remover.requireRefusal(0)
}
