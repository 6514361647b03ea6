package simulation

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// In these scripts, eight servers return to snapshots whose positions are not behind the one that an agent would compare.

func (s *script) writeAndStopAgent(agent *host) wire.Version {
	latest := s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	agent.stop()
	return latest
}

func TestInterruptedCompactionHidesNoOldDisk(t *testing.T) {
	s, options := newDefaultSizeScript(t), repair.Options{Positions: positionTable{}}
	restored := s.servers[2:10]
	s.segmentBytes = 2000
	s.restartAllServers()
	agent := s.startAgent(options)
	s.waitForResult(s.addClient().newWrite(s.record, s.segmentBytes).start(0))
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(restored...)
	s.skipsMaintenance = true
	s.writeAndStopAgent(agent)
	s.removeAllRules()
	restoreSnapshots(restored...)
	for _, server := range restored {
		server.disk.ReplaceFile("000000000001.index", nil, false)
		s.require(server.replica.Maintain(s.now) == nil, "the storage of %s has failed", server.ID)
	}
	s.restartAllServers()
	s.startAgent(options)
	s.requireNever("a server answers clients", s.isServing(s.servers...))
}

func TestStorageFailureAtTheLastPollHidesNoOldDisk(t *testing.T) {
	s, options := newDefaultSizeScript(t), repair.Options{Positions: positionTable{}}
	restored := s.servers[2:10]
	s.writeToAll()
	takeSnapshots(restored...)
	s.restartAllServers()
	agent := s.startAgent(options)
	s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	for _, server := range restored {
		server.disk.ReplaceFile("000000000001.segment", nil, false)
		s.require(server.replica.Maintain(s.now) != nil, "the storage of %s has not failed", server.ID)
		options.Positions.SetPosition(server.ID, server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position)
	}
	agent.stop()
	s.removeAllRules()
	restoreSnapshots(restored...)
	restartWithReadErrors(restored, syscall.EIO)
	restartWithReadErrors(s.servers[:10], nil)
	s.startAgent(options)
	s.requireNever("a server answers clients", s.isServing(s.servers...))
}

func TestLastingReadErrorsHideNoOldDisk(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		t.Run(fmt.Sprint("old disks: ", isOld), func(t *testing.T) {
			s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
			options, restored := repair.Options{Positions: positionTable{}}, s.servers[2:10]
			s.lagging = s.servers[:2]
			agent := s.startAgent(options)
			s.runFor(time.Second)
			restartWithReadErrors(restored, syscall.EIO)
			activatePartition(restored, s.initialMap.GetPartition(s.record.id)) // The other partition keeps the unreadable data.
			s.writeToAll()
			takeSnapshots(restored...)
			latest := s.writeAndStopAgent(agent)
			if s.removeAllRules(); isOld {
				restoreSnapshots(restored...)
			}
			restartWithReadErrors(s.servers[:10], nil)
			if s.startAgent(options); isOld {
				s.requireNever("a server answers clients", s.isServing(s.servers...))
				return
			}
			s.requireRecovery(latest)
			s.restartAllServers()
			s.requireRecovery(latest)
		})
	}
}
