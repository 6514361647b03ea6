package simulation

import (
	"slices"
	"testing"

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
