package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestWriterWithAStoppedClockCountsNoLostCopy(t *testing.T) {
	knownbug.ExpectFailure(t, "KB8", "stable version excluded", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		writer := s.addClient()
		stores := s.interruptLink(holdMessage, link{from: writer, to: s.servers[5:], kinds: []wire.Kind{wire.KindStore}})
		write := s.startWrite(writer)
		s.runFor(50 * time.Millisecond)
		writer.pausedUntil = s.now + observationTime
		writer.clockOffset -= observationTime
		wipeDisks(s.servers[:5]...)
		agent := s.startDefaultAgent()
		s.waitUntil("all servers are active", s.areAllServersActive)
		agent.stop()
		s.removeRule(stores)
		s.runFor(observationTime)
		s.requireRead(s.waitForResult(write))
	})
}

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
