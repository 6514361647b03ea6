package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// unmountVolumes restarts servers on empty directories. restoreLastSnapshot mounts a volume again.
func unmountVolumes(servers ...*server) {
	takeSnapshots(servers...)
	wipeDisks(servers...)
}

func mountVolumes(servers ...*server) {
	for _, server := range servers {
		server.restoreLastSnapshot()
	}
}

// requireOldVolumes mounts the volumes of servers. No advance reaches them, because that alone would prevent their reinstatement.
func (s *script) requireOldVolumes(servers []*server) {
	s.t.Helper()
	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindAdvance}})
	mountVolumes(servers...)
	s.runFor(observationTime)
	s.requireStateOnAllButOne(servers, 0, wire.StateIncomplete)
}

// The agents refill the empty directories in the groups that have enough sources, and cannot in the others.
func TestVolumesServeAgainAfterAPartialRefillOfEmptyDirectories(t *testing.T) {
	for _, mountInterval := range []time.Duration{0, time.Second} {
		for agentCount := 1; agentCount <= 2; agentCount++ {
			t.Run(fmt.Sprintf("%d agents, mounts %v apart", agentCount, mountInterval), func(t *testing.T) {
				s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 20, partitionCount: 16})
				for range agentCount {
					s.startAgent(agent.Options{Positions: positionTable{}})
				}
				latest, unmounted := s.writeToAll(), s.servers[:11]
				unmountVolumes(unmounted...)
				s.runFor(10 * time.Second)
				s.require(unmounted[0].replica.Status().ActiveCount > 0 && !s.areAllServersActive(), "the refill is not partial")
				for _, server := range unmounted {
					mountVolumes(server)
					s.runFor(mountInterval)
				}
				s.requireRecovery(latest)
				s.requireRead(s.write())
			})
		}
	}
}

// Only the second half's volumes have the term of the first half's floors. Their older snapshots have the same log.
func TestVolumesOfAGroupThatWasRefilledInHalvesAreOld(t *testing.T) {
	for _, returnsSnapshots := range []bool{false, true} {
		s := newDefaultSizeScript(t)
		s.startAgent(agent.Options{Positions: positionTable{}})
		first, members := s.writeToAll(), s.servers[:10]
		takeSnapshots(members...)
		for _, half := range [][]*server{members[:5], members[5:]} {
			if !returnsSnapshots {
				takeSnapshots(half...)
			}
			wipeDisks(half...)
			s.requireRecovery(first)
			s.runFor(2 * maintenancePeriod)
		}
		s.writeToAll()
		s.requireOldVolumes(members)
	}
}

// newServedReplacementScript lets eight replacements accept a write, of which the other members have seen only the term.
func newServedReplacementScript(t *testing.T, beforeFloors func(s *script, agent *host)) (s *script, replaced []*server) {
	s = newDefaultSizeScript(t)
	watcher := s.startAgent(agent.Options{Positions: positionTable{}})
	s.writeToAll()
	replaced = s.servers[:8]
	unmountVolumes(replaced...)
	s.runFor(2 * time.Second)
	beforeFloors(s, watcher)
	servePartition(replaced, s.servers[9], 0)
	s.runFor(2 * time.Second)
	return s, replaced
}

func TestReinstatementUsesOnlyReportsFromAfterTheReturn(t *testing.T) {
	s, replaced := newServedReplacementScript(t, func(s *script, agent *host) {
		s.interruptLink(refuseMessage, link{from: agent, to: s.servers[8:10]})
	})
	s.requireOldVolumes(replaced)
}

// Another agent, which knows of no replacement, gives the volumes the group's term before this one sees them.
func TestVolumeWhoseTermWasRaisedAfterItsReturnIsOld(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		var watcher *host
		s, replaced := newServedReplacementScript(t, func(_ *script, agent *host) { watcher = agent })
		outage := s.interruptLink(refuseMessage, link{from: watcher})
		mountVolumes(replaced...)
		report := wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: []uint32{0}}}
		advance := &wire.AdvanceRequest{Terms: []wire.PartitionTerm{{Term: s.servers[9].callDirectly(pki.RoleRepair, report).Terms.Reports[0].Term}}}
		for _, server := range replaced {
			if server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindAdvance, Advance: advance}); restartsAgain {
				server.crash(false)
				server.start()
			}
		}
		s.removeRule(outage)
		s.runFor(observationTime)
		s.requireStateOnAllButOne(replaced, 0, wire.StateIncomplete)
	}
}

func TestCopiesOfReinstatedVolumesAreOld(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(agent.Options{Positions: positionTable{}})
	first, members := s.writeToAll(), s.servers[:10]
	unmountVolumes(members...)
	activatePartition(members, 0) // Without floors they accept no write.
	s.runFor(2 * time.Second)
	mountVolumes(members...)
	s.requireRecovery(first)
	s.runFor(2 * maintenancePeriod)
	s.writeToAll()
	s.requireOldVolumes(members)
}

// recover sets floors without a witness, so no original directory has their term.
func TestVolumesAreOldAfterARecoveryHasSetFloors(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(agent.Options{Positions: positionTable{}})
	s.writeToAll()
	members := s.servers[:10]
	unmountVolumes(members...)
	s.forgetLostWrites()
	activatePartition(members, 0)
	s.runFor(2 * time.Second)
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err == nil, "recover failed: %v", err)
	s.writeToAll()
	s.requireOldVolumes(members)
}

// The voters of a floor's bound lose their disks before the advance, so no original directory would have the floor's term.
func TestFloorWaitsForMembersThatHaveKeptTheirTerms(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(agent.Options{Positions: positionTable{}})
	s.writeToAll()
	outage := s.interruptLink(refuseMessage, link{to: s.servers[5:10], kinds: []wire.Kind{wire.KindAdvance}})
	wipeDisks(s.servers[:5]...)
	s.runFor(time.Second)
	wipeDisks(s.servers[5:10]...)
	s.removeRule(outage)
	s.requireNever("an empty directory has a floor", func() bool {
		return slices.ContainsFunc(s.servers[:10], func(server *server) bool { return server.hasFloor(0) })
	})
}
