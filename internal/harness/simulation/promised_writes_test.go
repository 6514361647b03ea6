package simulation

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// loseAllHolders leaves only the lagging servers and one snapshot, and runs recover twice.
func (s *script) loseAllHolders(restored *server) {
	s.runFor(2 * maintenancePeriod)
	for _, server := range s.lagging { // The simulator maintains a server only after a write.
		server.handleError(server.replica.Maintain(s.now))
	}
	s.removeAllRules()
	wipeDisks(s.servers[2:9]...)
	restored.restoreLastSnapshot()
	s.restartAllServers()
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	s.restartAllServers()
	s.recoverWithoutResuming()
	s.resumePartitions()
}

// 0.6 regressions-2: the survivors get every message of the write except its value.
func TestRecoveryLeavesARecordWithMissedWritesUndecided(t *testing.T) {
	for _, isConditional := range []bool{false, true} {
		t.Run(fmt.Sprint("conditional: ", isConditional), func(t *testing.T) {
			s := newDefaultSizeScript(t)
			overwritten, restored := s.writeToAll(), s.servers[9]
			takeSnapshots(restored)
			s.dropStores(s.lagging...)
			if isConditional {
				s.addClient().newConditionalCall(s.record, &overwritten).start(0)
			} else {
				s.write()
			}
			s.loseAllHolders(restored)
			s.startDefaultAgent()
			s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
			s.settleWithVersion(overwritten)
		})
	}
}

func TestRecoveryServesAWriteThatOnlySomeSurvivorsHaveMissed(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	latest := s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	s.removeAllRules()
	wipeDisks(s.servers[2:7]...)
	s.restartAllServers()
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.requireRead(latest)
}

// The Commit waits behind the Store on a connection.
func TestRecoveryLeavesARecordWithPromisedWritesUndecided(t *testing.T) {
	s := newDefaultSizeScript(t)
	overwritten, restored := s.writeToAll(), s.servers[9]
	takeSnapshots(restored)
	s.interruptLink(dropMessage, link{to: s.lagging, kinds: []wire.Kind{wire.KindStore, wire.KindCommit}})
	s.addClient().newConditionalCall(s.record, &overwritten).start(0)
	s.runFor(time.Second)
	s.addClient().newConditionalCall(s.record, &overwritten).start(0) // Its release ends only its own promise.
	s.loseAllHolders(restored)
	s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
}

func TestRecoveryServesARecordWhoseLastRequestWasAConflict(t *testing.T) {
	s := newDefaultSizeScript(t)
	overwritten, latest, restored := s.writeToAll(), s.writeToAll(), s.servers[9]
	s.addClient().newConditionalCall(s.record, &overwritten).start(0)
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(restored)
	s.loseAllHolders(restored)
	s.requireRead(latest)
}

// What remains of 0.6 regressions-2: the survivors get no message of the write.
func TestRecoveryLeavesARecordWithAnUnseenWriteUndecided(t *testing.T) {
	knownbug.ExpectFailure(t, "regressions-2", "a server answers with the overwritten value", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		overwritten, restored := s.writeToAll(), s.servers[9]
		takeSnapshots(restored)
		s.interruptLink(dropMessage, link{to: s.lagging})
		s.addClient().newConditionalCall(s.record, &overwritten).start(0)
		s.loseAllHolders(restored)
		s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
	})
}

// s2disk-1: the writer stores nothing, and no server gets its release.
func TestRecoveryServesARecordWhoseLastRequestLeftOnlyPromises(t *testing.T) {
	s := newDefaultSizeScript(t)
	overwritten, latest, restored := s.writeToAll(), s.writeToAll(), s.servers[9]
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindTicket}})
	s.addClient().newConditionalCall(s.record, &overwritten).start(0)
	s.runFor(time.Second)
	refuter := s.startDefaultAgent()
	s.runFor(12 * time.Second)
	refuter.stop()
	takeSnapshots(restored)
	s.loseAllHolders(restored)
	s.requireRead(latest)
}

func TestAgentKeepsTheTraceOfAWriteThatTheGroupHas(t *testing.T) {
	s := newDefaultSizeScript(t)
	overwritten, restored := s.writeToAll(), s.servers[9]
	takeSnapshots(restored)
	s.interruptLink(dropMessage, link{to: s.lagging, kinds: []wire.Kind{wire.KindStore, wire.KindCommit}})
	s.addClient().newConditionalCall(s.record, &overwritten).start(0)
	s.runFor(time.Second)
	refuter := s.startDefaultAgent()
	s.runFor(20 * time.Second)
	refuter.stop()
	s.loseAllHolders(restored)
	s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
}

// 0.6 regressions-2: the survivors get only the Query of a plain write.
func TestRecoveryLeavesARecordWithAPromisedPlainWriteUndecided(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	restored := s.servers[9]
	takeSnapshots(restored)
	s.interruptLink(dropMessage, link{to: s.lagging, kinds: []wire.Kind{wire.KindStore, wire.KindCommit}})
	s.write()
	s.loseAllHolders(restored)
	s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
}

// What remains of 0.6 regressions-2: the survivors lose power before they have saved the traces of their promises.
func TestRecoveryLeavesARecordWithAnUnsavedPromiseUndecided(t *testing.T) {
	knownbug.ExpectFailure(t, "regressions-2", "a server answers with the overwritten value", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		restored := s.servers[9]
		takeSnapshots(restored)
		s.interruptLink(dropMessage, link{to: s.lagging, kinds: []wire.Kind{wire.KindStore, wire.KindCommit}})
		s.write()
		for _, survivor := range s.lagging {
			survivor.crash(true)
			survivor.start()
		}
		s.loseAllHolders(restored)
		s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
	})
}
