package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

func TestCheckerCountsALostCopyOnlyUntilItsCatchUp(t *testing.T) {
	for name, isCaughtUp := range map[string]bool{"before the catch-up": false, "after the catch-up and a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			first := s.servers[0]
			version := s.storeDirectly(s.record, 9, 0, first)
			s.sampleStability()
			wipeDisks(first)
			if isCaughtUp {
				agent := s.startDefaultAgent()
				s.waitUntil("the wiped server is active", s.isServing(first))
				agent.stop()
				first.crash(false)
				first.start()
			}
			value, _ := s.record.findValue(version)
			for _, server := range s.servers[1:s.thresholds.WriteQuorum] {
				server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: version, Value: value})
				s.require(server.replica.Sync(s.now) == nil, "%s cannot store %v", server.ID, version)
			}
			isStable := slices.Contains(s.listStableVersions(s.record), version)
			s.require(isStable != isCaughtUp, "the version counts as stable: %t, expected %t", isStable, !isCaughtUp)
		})
	}
}

// pauseWriteBeforeItsQuorum stops a writer's clock at q-1 acknowledgements.
// stores holds its Store to last, which no other host reaches.
func (s *script) pauseWriteBeforeItsQuorum(writer *host, last *server) (write *execution, stores *linkRule) {
	s.interruptLink(dropMessage, link{from: writer, to: s.lagging})
	stores = s.interruptLink(holdMessage, link{from: writer, to: []*server{last}, kinds: []wire.Kind{wire.KindStore}})
	s.addRule(refuseMessage, func(m message) bool { return m.server == last && m.host != writer })
	write = s.startWrite(writer)
	s.runFor(50 * time.Millisecond)
	writer.pause(observationTime, true)
	return write, stores
}

func TestServerThatKnowsOfAMissedRecoveryCompletesNoWrite(t *testing.T) {
	requireRefusingServerCompletesNoWrite(t, pki.RoleClient)
}

func TestServerThatKnowsOfAMissedRecoveryCompletesNoWriteOfTheAdministrator(t *testing.T) {
	requireRefusingServerCompletesNoWrite(t, pki.RoleAdmin)
}

func requireRefusingServerCompletesNoWrite(t *testing.T, role pki.Role) {
	s := newScript(t)
	ignored := s.servers[8]
	s.writeToAll()
	write, stores := s.pauseWriteBeforeItsQuorum(s.startWorkstation(s.addHost(role, cluster.NewMemoryStore(s.initialMap))), ignored)
	wipeDisks(s.servers[:8]...)
	s.requireSuccess(s.startRecover(0, ignored.ID))
	installMap(s.adminStore.Map(), ignored)
	s.removeRule(stores)
	s.runFor(observationTime)
	s.requireNever("the write succeeds", write.hasSucceeded)
}

// runWriteAcrossALoss leaves the last acknowledgement, from a server that recover ignores, waiting at the paused writer.
// Neither the writer nor the administrator can observe isStoredBeforeLoss.
func (s *script) runWriteAcrossALoss(isStoredBeforeLoss bool) *execution {
	s.t.Helper()
	ignored := s.servers[8]
	s.writeToAll()
	write, stores := s.pauseWriteBeforeItsQuorum(s.addClient(), ignored)
	if isStoredBeforeLoss {
		s.removeRule(stores)
	}
	s.runFor(10 * time.Millisecond)
	wipeDisks(s.servers[:8]...)
	if !isStoredBeforeLoss {
		s.removeRule(stores)
	}
	s.runFor(10 * time.Millisecond)
	s.require(countPending(s.record, ignored) == 1, "%s has not stored the write", ignored.ID)
	s.requireSuccess(s.startRecover(0, ignored.ID))
	s.require(!write.isDone, "the write ended before the recovery")
	s.runFor(observationTime)
	s.requireRead(wire.Version{})
	return write
}

func TestWriteAtAQuorumBeforeALossPrecedesIt(t *testing.T) {
	s := newScript(t)
	version := s.waitForResult(s.runWriteAcrossALoss(true))
	s.require(s.record.losses[version] != nil, "the checker does not count %v as lost", version)
}

func TestIgnoredServerCompletesNoWriteAfterALoss(t *testing.T) {
	knownbug.ExpectFailure(t, "simulator-22", "stable version excluded", func(t *testing.T) {
		newScript(t).runWriteAcrossALoss(false)
	})
}
