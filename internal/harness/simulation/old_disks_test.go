package simulation

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

func takeSnapshots(servers ...*server) {
	for _, server := range servers {
		server.takeSnapshot()
	}
}

// restoreAfterAWrite stops every process, and leaves the write only on the holders that are not restored.
func (s *script) restoreAfterAWrite(options agent.Options, restored ...*server) wire.Version {
	s.writeToAll()
	takeSnapshots(restored...)
	agent, latest := s.startAgent(options), s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	agent.stop()
	s.removeAllRules()
	for _, server := range restored {
		server.restoreLastSnapshot()
	}
	s.restartAllServers()
	return latest
}

func TestGroupWithSeveralOldDisksServesNoOldValue(t *testing.T) {
	for _, oldCount := range []int{6, 8} {
		t.Run(fmt.Sprint(oldCount, " old disks"), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
			s.restoreAfterAWrite(options, s.servers[2:2+oldCount]...)
			for range 2 { // The verdict must outlast a restart, and bind an agent without positions.
				agent := s.startAgent(options)
				s.requireNever("a server answers clients", s.isServing(s.servers...))
				agent.stop()
				s.restartAllServers()
				options.Positions = nil
			}
		})
	}
}

// No agent has recorded a position since the snapshots, so no process has any evidence.
func TestOldDisksWithoutSavedPositionsServeNoOldValue(t *testing.T) {
	knownbug.ExpectFailure(t, "KB9", "stable version excluded", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.restoreAfterAWrite(agent.Options{}, s.servers[2:10]...)
		s.startAgent(agent.Options{Positions: positionTable{}})
		s.runFor(observationTime)
		s.requireNever("a server answers clients", s.isServing(s.servers...))
	})
}

func TestOneOldDiskIsStillASource(t *testing.T) {
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
	latest := s.restoreAfterAWrite(options, s.holders[0])
	wipeDisks(s.servers[:4]...)
	s.startAgent(options)
	s.requireRecovery(latest)
}

func TestUncheckedOldDisksAreNoSources(t *testing.T) {
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
	restored, holders := s.servers[2:6], s.servers[6:10]
	latest := s.restoreAfterAWrite(options, restored...)
	s.interruptLink(dropMessage, link{to: holders})
	s.interruptLink(dropMessage, link{to: restored, kinds: []wire.Kind{wire.KindStatus}})
	s.startAgent(options)
	s.requireNever("a server answers clients", s.isServing(s.servers...))
	s.requireRecovery(latest)
}

func TestCommittedClaimsOutrankOldDisksForAnAgentWithoutPositions(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	takeSnapshots(s.servers[:6]...)
	s.writeToAll()
	takeSnapshots(s.servers[6:8]...)
	s.writeToAll()
	for _, server := range s.servers[:8] {
		server.restoreLastSnapshot()
	}
	s.restartAllServers()
	s.interruptLink(dropMessage, link{to: s.servers[6:10], kinds: []wire.Kind{wire.KindActivate}})
	s.startDefaultAgent()
	s.requireNever("one of the six oldest disks answers clients", s.isServing(s.servers[:6]...))
}

func TestReturningAgentLeavesRefilledDisksActive(t *testing.T) {
	for name, replaceDisk := range map[string]func(*server){"old": (*server).restoreLastSnapshot, "empty": func(s *server) { wipeDisks(s) }} {
		t.Run(name, func(t *testing.T) {
			s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
			takeSnapshots(s.holders...)
			s.startAgent(agent.Options{Positions: positionTable{}})
			absent, latest := s.startAgent(options), s.writeToAll()
			absent.stop()
			for _, holder := range s.holders {
				replaceDisk(holder)
				s.requireRecovery(latest)
			}
			s.startAgent(options)
			s.requireNever("a server is inactive", func() bool { return !s.areAllServersActive() })
		})
	}
}

func TestStartWithEmptyDisksHidesNoOldDisk(t *testing.T) {
	for _, isSnapshotCurrent := range []bool{false, true} {
		s := newDefaultSizeScript(t)
		s.startAgent(agent.Options{Positions: positionTable{}})
		latest, restored := s.writeToAll(), s.servers[2:8]
		takeSnapshots(restored...)
		if !isSnapshotCurrent {
			s.writeToExactQuorum()
			s.runFor(2 * maintenancePeriod)
		}
		s.restartAllServers()
		s.removeAllRules()
		wipeDisks(restored...)
		s.runFor(maintenancePeriod)
		for _, server := range restored {
			server.restoreLastSnapshot()
		}
		if isSnapshotCurrent {
			s.requireRecovery(latest)
		} else {
			s.requireNever("a server answers clients", s.isServing(s.servers...))
		}
	}
}

func TestReplacedDisksThatReturnAreOld(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(agent.Options{Positions: positionTable{}})
	first, replaced := s.writeToAll(), s.servers[:8]
	takeSnapshots(replaced...)
	for _, server := range replaced {
		wipeDisks(server)
		s.requireRecovery(first)
	}
	s.writeToAll()
	for _, server := range replaced {
		server.restoreLastSnapshot()
	}
	s.requireNever("a returned disk answers clients", s.isServing(replaced...))
}

func TestNewDisksThatAnAgentHasNotSeenServeAreNotOld(t *testing.T) {
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
	absent, present, latest := s.startAgent(options), s.startDefaultAgent(), s.writeToAll()
	absent.stop()
	for _, holder := range s.holders {
		wipeDisks(holder)
		s.requireRecovery(latest)
	}
	present.stop()
	s.restartAllServers()
	s.startAgent(options)
	s.requireRecovery(latest)
}
