package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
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

// The writer has q-1 acknowledgements from before the loss. The last one is from a server that recover has ignored.
func TestWriteThatAnIgnoredServerCompletesPrecedesTheLoss(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	writer, ignored := s.addClient(), s.servers[8]
	s.interruptLink(dropMessage, link{from: writer, to: s.lagging})
	stores := s.interruptLink(holdMessage, link{from: writer, to: []*server{ignored}, kinds: []wire.Kind{wire.KindStore}})
	write := s.startWrite(writer)
	s.runFor(50 * time.Millisecond)
	writer.pause(2*observationTime, true)
	silence := s.addRule(refuseMessage, func(m message) bool { return m.server == ignored && m.host != writer })
	wipeDisks(s.servers[:8]...)
	s.requireSuccess(s.startRecover(0, ignored.ID))
	s.removeRule(stores)
	s.runFor(observationTime)
	version := s.waitForResult(write)
	s.require(s.record.losses[version] != nil, "the checker does not count %v as lost", version)
	s.removeRule(silence)
	s.requireRead(wire.Version{})
}

func TestCheckerAcceptsALateResultOnlyFromAWriteQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		missingCount          int // of a write quorum, before the loss
		isIgnored, isAccepted bool
	}{
		"an ignored server completes the quorum":   {1, true, true},
		"an ignored server leaves it incomplete":   {2, true, false},
		"a recovered server would complete it now": {1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			writer, last := s.addClient(), s.servers[8]
			version := s.storeDirectly(s.record, 1, 0, s.servers[:s.thresholds.WriteQuorum-test.missingCount]...)
			writer.pause(3*observationTime, true)
			wipeDisks(s.servers[:8]...)
			var ignoredIDs []string
			if test.isIgnored {
				ignoredIDs = []string{last.ID}
				s.interruptLink(refuseMessage, link{to: []*server{last}})
			}
			s.requireSuccess(s.startRecover(0, ignoredIDs...))
			value, _ := s.record.findValue(version)
			last.callDirectly(pki.RoleClient, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: version, Value: value})
			s.require(last.replica.Sync(s.now) == nil && countPending(s.record, last) == 1, "%s cannot store %v", last.ID, version)
			wipeDisks(last)
			isAccepted := s.addLateLoss(s.record, version, writer, s.initialMap.Epoch, 0)
			s.require(isAccepted == test.isAccepted, "the checker accepts the result: %t, expected %t", isAccepted, test.isAccepted)
		})
	}
}
