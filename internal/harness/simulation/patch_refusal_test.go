package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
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
