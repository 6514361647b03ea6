package simulation

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// newSeveralGroupsScript replaces four of 14 disks, of which it keeps snapshots, and stops all servers.
// The files are those of an agent of release 0.6.0 before and after the replacements.
func newSeveralGroupsScript(t *testing.T) (s *script, replaced, others []*server, stale, current releasedPositions) {
	const serverCount, replacedCount = 14, 4
	s = newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: serverCount, partitionCount: 16})
	servers := s.servers[:serverCount]
	replaced, others = servers[:replacedCount], servers[replacedCount:]
	pollServers := func() releasedPositions {
		file := releasedPositions{positionTable{}, positionTable{}}
		for _, server := range servers {
			entry := file.positionTable[server.ID]
			entry.DiskPosition = server.fetchPosition()
			file.positionTable[server.ID] = entry
		}
		return file
	}
	stale = pollServers()
	takeSnapshots(replaced...)
	refiller := s.startDefaultAgent()
	for _, server := range replaced {
		wipeDisks(server)
		s.runFor(observationTime)
	}
	refiller.stop()
	current = pollServers()
	for _, server := range servers {
		server.crash(true)
	}
	return s, replaced, others, stale, current
}

func startServers(servers []*server) {
	for _, server := range servers {
		server.start()
	}
}

func hasIncompleteDisk(servers []*server) func() bool {
	return func() bool {
		return slices.ContainsFunc(servers, func(server *server) bool {
			return server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Server.IncompleteCount > 0
		})
	}
}

// The agent raises the terms of the groups that have a write quorum of known disks.
func TestStaleReleasedFileLeavesCurrentDisksInServiceInSeveralGroups(t *testing.T) {
	s, replaced, others, stale, _ := newSeveralGroupsScript(t)
	startServers(others)
	options := agent.Options{Positions: stale}
	waiting := s.startAgent(options)
	s.runFor(observationTime)
	startServers(replaced)
	s.confirmUnorderedDisks(waiting, options, replaced...)
	s.waitUntil("all servers are active", s.areAllServersActive)
}

func TestReleasedFileShowsLateSnapshotsInSeveralGroups(t *testing.T) {
	s, replaced, others, _, current := newSeveralGroupsScript(t)
	startServers(others)
	s.startAgent(agent.Options{Positions: current})
	s.runFor(observationTime)
	restoreSnapshots(replaced...)
	s.requireNever("a snapshot is active", func() bool {
		return slices.ContainsFunc(replaced, func(server *server) bool {
			return server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Server.ActiveCount > 0
		})
	})
}

func TestStaleReleasedFileLeavesCurrentDisksInServiceAfterTheAgentsRestart(t *testing.T) {
	s, replaced, others, stale, _ := newSeveralGroupsScript(t)
	startServers(others)
	first := s.startAgent(agent.Options{Positions: stale})
	s.runFor(observationTime)
	first.stop()
	s.startAgent(agent.Options{Positions: stale})
	startServers(replaced)
	s.requireNever("a current disk is incomplete", hasIncompleteDisk(replaced))
}
