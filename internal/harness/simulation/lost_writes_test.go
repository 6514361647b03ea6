package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The first loss takes a later write and leaves only a pending copy, so the record's stable version falls below that copy.
func TestCheckerRequiresAnAcknowledgedWriteUntilItsLastCopyIsLost(t *testing.T) {
	s := newScript(t)
	last := s.holders[0]
	s.interruptLink(dropMessage, link{to: []*server{last}, kinds: []wire.Kind{wire.KindCommit}})
	s.write()
	acknowledged := s.writeToAll()
	unacknowledged := s.writePartially(last)
	writer := s.addClient()
	s.interruptLink(dropMessage, link{from: writer})
	spanning := s.startWrite(writer)
	s.runFor(time.Second)
	s.dropStores(last)
	s.write()

	wipeDisks(slices.Concat(s.lagging, s.liars, s.holders[1:])...)
	s.forgetLostWrites()
	s.require(s.record.stable.IsZero(), "the stable version is %v, expected no committed copy", s.record.stable)
	s.require(s.record.losses[acknowledged] == nil, "the checker no longer requires %v, which %s holds", acknowledged, last.ID)

	wipeDisks(last)
	s.requireSuccess(s.startRecover(0))
	s.removeAllRules()
	version := s.waitForResult(spanning)
	s.require(version.Counter == 1, "the write got %v, expected counter 1", version)
	s.require(s.record.losses[acknowledged] != nil, "the checker still requires %v, which no server holds", acknowledged)
	s.require(s.record.losses[unacknowledged] == nil, "the checker takes %v for a write that was stable", unacknowledged)
}
