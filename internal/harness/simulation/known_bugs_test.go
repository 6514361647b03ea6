package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestCreationConflictsWithALateImportOfTheFirstRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "KB16", "returned <nil>, expected version conflict", func(t *testing.T) {
		s := newConditionalScript(t)
		creator := s.newProposer(wire.Version{}).runUntilStep(stepPromise)
		s.requireRead(s.storeVersion(s.record, s.prepareWrites(0, 1)[0]))
		creator.requireResult(conditional.ErrConflict)
	})
}

func TestSmallestGroupDecidesEveryRecordWithAWriteQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "KB25", "timeout until the read finishes", func(t *testing.T) {
		s := newUndecidedScript(t)
		s.waitForResult(s.startRead(s.addClient()))
	})
}
