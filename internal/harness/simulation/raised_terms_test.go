package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// The agent raises the terms of the groups that have a write quorum of known disks, and then takes those terms for objections.
func TestStaleReleasedFileLeavesCurrentDisksInServiceInSeveralGroups(t *testing.T) {
	knownbug.ExpectFailure(t, "s3write-4", "a current disk is incomplete", func(t *testing.T) {
		const serverCount, replacedCount = 14, 4
		s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: serverCount, partitionCount: 16})
		servers, replaced := s.servers[:serverCount], s.servers[:replacedCount]
		stale := releasedPositions{positionTable{}, positionTable{}}
		for _, server := range servers {
			entry := stale.positionTable[server.ID]
			entry.DiskPosition = server.fetchPosition()
			stale.positionTable[server.ID] = entry
		}
		refiller := s.startDefaultAgent()
		for _, server := range replaced {
			wipeDisks(server)
			s.runFor(observationTime)
		}
		refiller.stop()
		for _, server := range servers {
			server.crash(true)
		}
		for _, server := range servers[replacedCount:] {
			server.start()
		}
		s.startAgent(agent.Options{Positions: stale})
		s.runFor(observationTime)
		for _, server := range replaced {
			server.start()
		}
		s.requireNever("a current disk is incomplete", func() bool {
			for _, server := range replaced {
				if server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Server.IncompleteCount > 0 {
					return true
				}
			}
			return false
		})
	})
}
