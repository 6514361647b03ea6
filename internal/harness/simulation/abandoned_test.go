package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

func (s *script) startRemovingAgent() *host {
	return s.startAgent(agent.Options{AntiEntropyInterval: 500 * time.Millisecond, AbandonedWriteAge: time.Millisecond})
}

// countPending sums the pending versions of r on the correct ones of servers.
func countPending(r *record, servers ...*server) (count int) {
	for _, server := range servers {
		if state, _ := server.readState(r.id, pki.RoleRepair); !server.isByzantine {
			count += len(state.pending)
		}
	}
	return count
}

func (s *script) waitUntilNoneIsPending(r *record) {
	s.t.Helper()
	s.waitUntil("no version is pending", func() bool { return countPending(r, s.servers...) == 0 })
}

// removalScript has a write that reached only two servers, and one delayed Remove of it for each.
type removalScript struct {
	*script
	abandoned wire.Version
	marked    []*server
	marks     []message
	removes   *linkRule
}

func newRemovalScript(t *testing.T) *removalScript {
	s := &removalScript{script: newScript(t)}
	s.writeToAll()
	s.startLying(imitateNewest, imitateOldest)
	s.marked = s.holders[:2]
	s.abandoned = s.writePartially(s.marked...)
	s.removes = s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindRemove}})
	s.interceptMessage = func(m message) {
		if m.reply == nil && m.request.Kind == wire.KindMark {
			s.marks = append(s.marks, m)
		}
	}
	for _, skipped := range s.marked { // Each of two agents marks one server, and pauses.
		s.interruptLink(refuseMessage, link{from: s.startRemovingAgent(), to: []*server{skipped}, kinds: []wire.Kind{wire.KindMark}})
	}
	s.waitUntil("both agents have sent a Remove", func() bool { return len(s.removes.held) == len(s.marked) })
	for _, agent := range s.agents {
		agent.stop()
	}
	s.dropStores(s.lagging...)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	return s
}

// completeByRead returns the abandoned write to a reader, which stores it on exactly a write quorum.
func (s *removalScript) completeByRead() {
	s.t.Helper()
	hidden, reader := s.interruptLink(dropMessage, link{to: s.lagging}), s.addClient()
	// A client that knows no member's latest inspection would not count the pages at all.
	s.waitForResult(reader.newRead(s.records[1], register.ReadOptions{}).start(0))
	actual := s.waitForResult(s.startRead(reader))
	s.require(actual.ETag() == s.abandoned.ETag(), "the read returned %v, expected %v", actual, s.abandoned)
	s.removeRule(hidden)
}

func (s *removalScript) requireRemovesHaveNoEffect() {
	s.t.Helper()
	s.removeRule(s.removes)
	s.runFor(time.Second)
	s.require(s.counts[CountCanceledRemovals] == len(s.marked), "%d Removes had no effect, expected %d", s.counts[CountCanceledRemovals], len(s.marked))
}

func TestDelayedRemoveTakesEffectIfNothingCancelsIt(t *testing.T) {
	s := newRemovalScript(t)
	s.removeRule(s.removes)
	s.waitUntilNoneIsPending(s.record)
}

func TestWriteThatAReaderCompletedSurvivesDelayedRemoves(t *testing.T) {
	s := newRemovalScript(t)
	s.completeByRead()
	s.requireRemovesHaveNoEffect()
	s.startLying(imitateOldest, imitateOldest)
	s.requireRead(s.abandoned)
}

func TestDuplicateMarkDoesNotReviveACanceledRemove(t *testing.T) {
	s := newRemovalScript(t)
	s.completeByRead()
	for _, duplicate := range s.marks {
		duplicate.server.handleCall(duplicate.call)
	}
	s.requireRemovesHaveNoEffect()
}

func TestRestartCancelsARemove(t *testing.T) {
	s := newRemovalScript(t)
	s.completeByRead()
	s.applySettings()
	for _, duplicate := range s.marks { // It gets the same number again.
		duplicate.server.handleCall(duplicate.call)
	}
	s.requireRemovesHaveNoEffect()
}

func TestEpochChangeCancelsARemove(t *testing.T) {
	s := newRemovalScript(t)
	installMap(s.publishMap(s.getReplacedMembership()), s.marked...)
	s.requireRemovesHaveNoEffect()
}

func TestRecoverDoesNotCountAMarkedCopy(t *testing.T) {
	s := newRemovalScript(t)
	s.startLying(imitateNewest, imitateNewest)
	s.holders[2].crash(false)
	s.holders[2].start()
	s.requireSuccess(s.startRecover(0))
	s.require(s.record.stable.ETag() == s.abandoned.ETag(), "recover committed %v, expected %v", s.record.stable, s.abandoned)
	s.requireRemovesHaveNoEffect()
}

// Unlike recover, a settle that a vote decides signs no epoch, which would cancel the marks.
func TestSettleDoesNotCountAMarkedCopy(t *testing.T) {
	s := newRemovalScript(t)
	s.startLying(imitateNewest, imitateNewest)
	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindRead}})
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.require(s.record.stable.ETag() == s.abandoned.ETag(), "settle committed %v, expected %v", s.record.stable, s.abandoned)
	s.requireRemovesHaveNoEffect()
}

// startStalledWrite returns a write that two correct servers and the liars have acknowledged, and the rule that holds the
// Stores which would complete it. No Commit arrives, and the lagging servers get no Store.
func (s *script) startStalledWrite() (*execution, *linkRule) {
	s.startLying(imitateNewest, imitateOldest)
	s.dropStores(s.lagging...)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	stores := s.interruptLink(holdMessage, link{to: s.holders[2:], kinds: []wire.Kind{wire.KindStore}})
	return s.startWrite(s.addClient()), stores
}

func TestSlowWriterCountsNoMarkedCopy(t *testing.T) {
	s := newScript(t)
	write, stores := s.startStalledWrite()
	agent := s.startRemovingAgent()
	removes := s.interruptLink(holdMessage, link{from: agent, kinds: []wire.Kind{wire.KindRemove}})
	s.waitUntil("the agent has sent a Remove", func() bool { return len(removes.held) > 0 })
	s.interruptLink(refuseMessage, link{from: agent, kinds: []wire.Kind{wire.KindStore}}) // Its repair would clear the marks.
	s.removeRule(stores)
	version := s.waitForResult(write)
	s.removeRule(removes)
	s.runFor(time.Second)
	s.startLying(imitateOldest, imitateOldest)
	s.requireRead(version)
}

func TestWriteThatCompletesJustAfterTheMarkIsNotRemoved(t *testing.T) {
	for name, interfere := range map[string]func(*script){
		"liars and lagging servers exclude it": func(*script) {},
		"so does a wiped server":               func(s *script) { s.dropStores(s.holders[2]); wipeDisks(s.holders[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			write, stores := s.startStalledWrite()
			marks := s.collectReplies(s.holders[0], wire.KindMark)
			s.interruptLink(refuseMessage, link{from: s.startRemovingAgent(), kinds: []wire.Kind{wire.KindStore}})
			s.waitUntil("the write is marked", func() bool { return len(*marks) > 0 })
			s.require(s.now < quorum.AckWindow, "the mark came after %v, expected the acknowledgements to be valid still", s.now)
			s.removeRule(stores)
			s.waitForResult(write)
			interfere(s)
			s.requireNever("the write was removed", func() bool { return s.counts[CountRemovedVersions] > 0 })
		})
	}
}

// Inspections alone protect the writers in these scripts, so this test measures the wait itself.
func TestRemoveFollowsItsMarkAfterAnAcknowledgementWindow(t *testing.T) {
	s := newScript(t)
	s.writePartially(s.holders[0])
	marks, removes := s.collectReplies(s.holders[0], wire.KindMark), s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindRemove}})
	s.startRemovingAgent()
	s.waitUntil("the write is marked", func() bool { return len(*marks) > 0 })
	markedAt := s.now
	s.waitUntil("the agent has sent a Remove", func() bool { return len(removes.held) > 0 })
	s.require(s.now-markedAt > quorum.AckWindow, "the Remove came %v after the Mark, expected more than %v", s.now-markedAt, quorum.AckWindow)
}

func TestWriteThatCompletesJustBeforeTheMarkIsNotRemoved(t *testing.T) {
	s := newScript(t)
	write, stores := s.startStalledWrite()
	marks := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindMark}})
	s.interruptLink(refuseMessage, link{from: s.startRemovingAgent(), kinds: []wire.Kind{wire.KindStore}})
	s.waitUntil("the agent has sent a Mark", func() bool { return len(marks.held) > 0 })
	s.removeRule(stores)
	s.waitForResult(write)
	s.removeRule(marks)
	s.requireNever("the write was removed", func() bool { return s.counts[CountRemovedVersions] > 0 })
}

func TestVersionOfAnUndecidedRecordIsNotRemoved(t *testing.T) {
	s := newUndecidedScript(t)
	s.require(countPending(s.record, s.servers...) > 0, "the undecided record has no pending version")
	s.startRemovingAgent()
	s.requireNever("a version was removed", func() bool { return s.counts[CountRemovedVersions] > 0 })
}

func TestThousandsOfAbandonedWritesAreRemoved(t *testing.T) {
	const abandonedCount = wire.MaxListPendingCount + 100
	s := newScript(t)
	s.segmentBytes = 256 << 10
	s.applySettings()
	v1 := s.writeToAll()
	for range abandonedCount {
		s.storeDirectly(s.record, 2, 0, s.holders[0])
	}
	s.startRemovingAgent()
	s.waitUntil("all are removed", func() bool { return s.counts[CountRemovedVersions] == abandonedCount })
	s.runFor(2 * maintenancePeriod)
	s.restartAllServers()
	s.require(countPending(s.record, s.servers...) == 0, "removed versions returned after a power loss")
	s.requireRecovery(v1)
}

func TestInventedAbandonedWritesCauseBoundedWork(t *testing.T) {
	const maxMarkCount = 512 // in one minute
	s := newScript(t)
	s.writeToAll()
	markCount, inventedCount := 0, 0
	s.interceptMessage = func(m message) {
		if m.server != s.liars[0] || m.reply == nil || m.reply.Control == nil {
			return
		}
		switch control := m.reply.Control; m.reply.Kind {
		case wire.KindMark:
			markCount++
		case wire.KindSummarize:
			for index := range control.Summaries {
				control.Summaries[index].RecordCount++
			}
		case wire.KindSketch:
			control.Sketch.Cells = nil // The agent then lists every record.
		case wire.KindList:
			for control.Entries = nil; len(control.Entries) < int(m.request.Control.Limit); inventedCount++ {
				id := wire.RecordID{2, byte(inventedCount >> 8), byte(inventedCount)}
				control.Entries = append(control.Entries, wire.ListEntry{Record: id, Pending: []wire.Version{{Counter: 1}}})
			}
		}
	}
	s.startDefaultAgent()
	s.runFor(2 * time.Minute)
	s.require(markCount == maxMarkCount, "the agent sent %d Marks for %d invented records, expected %d", markCount, inventedCount, maxMarkCount)
}
