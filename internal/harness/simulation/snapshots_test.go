package simulation

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/storage/memfs"
)

// In these scripts, eight servers return to snapshots whose positions are not behind the one that an agent would compare.

func (s *script) writeAndStopAgent(agent *host) wire.Version {
	latest := s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	agent.stop()
	return latest
}

func TestInterruptedCompactionHidesNoOldDisk(t *testing.T) {
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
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
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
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
		position := server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position
		options.Positions.SetEntry(server.ID, options.Positions.GetEntry(server.ID).Advance(position))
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
			options, restored := agent.Options{Positions: positionTable{}}, s.servers[2:10]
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

func TestFirstSnapshotReplacesNoSavedPosition(t *testing.T) {
	for _, test := range []struct{ isOld, isFirstIncomplete bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newDefaultSizeScript(t)
			restored := s.servers[2:10]
			s.startAgent(agent.Options{Positions: positionTable{}})
			s.writeToAll()
			takeSnapshots(restored...)
			for range 3 { // Each map raises the manifest's generation.
				installMap(s.publishMap(s.initialMap.Servers), s.servers[:10]...)
			}
			s.writeToAll()
			takeSnapshots(restored...)
			latest := s.writeToExactQuorum()
			s.runFor(2 * maintenancePeriod)
			takeSnapshots(restored...)
			restoreByIndex := func(index int) {
				for _, server := range restored {
					server.replaceDisk(server.snapshots[index])
					server.start()
				}
			}
			if restoreByIndex(1); test.isFirstIncomplete {
				s.corruptLastValue(restored)
			}
			s.runFor(time.Second)
			if test.isOld {
				restoreByIndex(2)
				s.requireNever("a restored server answers clients", s.isServing(restored...))
				return
			}
			restoreByIndex(2)
			s.runFor(time.Second)
			restoreByIndex(3)
			s.requireRecovery(latest)
		})
	}
}

// corruptLastValue makes the record's partition incomplete on servers whose first segment ends with its first version.
func (s *script) corruptLastValue(servers []*server) {
	const name = "000000000001.segment"
	for _, server := range servers {
		value := s.record.writes[0].value
		server.disk.OverwriteRange(name, bytes.Index(server.disk.GetContents(name), value), bytes.Repeat([]byte{0xee}, len(value)))
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindRead, Record: s.record.id, ValueChoice: wire.ValueCommitted})
		s.require(server.getPartitionState(0) == wire.StateIncomplete, "%s is complete", server.ID)
	}
}

// As in TestServersRestoredFromMemoryImagesStopServing, the running replicas stand for the images.
func TestNewBootIDHidesNoMemoryImage(t *testing.T) {
	for _, restartsAgent := range []bool{false, true} {
		t.Run(fmt.Sprint("agent restarts: ", restartsAgent), func(t *testing.T) {
			s, positions := newDefaultSizeScript(t), positionTable{}
			restored := s.servers[:8]
			s.writeToAll()
			first := s.startAgent(agent.Options{Positions: positions})
			s.runFor(time.Second)
			outage := s.interruptLink(refuseMessage, link{from: first})
			s.runFor(time.Second)
			s.publishMap(s.initialMap.Servers)
			installMap(s.publishMap(s.initialMap.Servers), s.servers[:10]...) // The skipped epoch changes the boot ID.
			for _, server := range restored {
				position := positions[server.ID]
				position.Current.Length++
				positions[server.ID] = position
			}
			if s.removeRule(outage); restartsAgent {
				first.stop()
				s.startAgent(agent.Options{Positions: positions})
			}
			s.requireNever("a restored server answers clients", s.isServing(restored...))
		})
	}
}

func TestMemoryImageOfAReplacedDirectoryStopsServing(t *testing.T) {
	s, positions := newDefaultSizeScript(t), positionTable{}
	restored := s.servers[:8]
	for _, server := range restored { // The image was restored before, and its directory was marked and refilled.
		position := server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position
		replaced := positions[server.ID].Advance(position)
		position.Current.DirectoryID++
		positions[server.ID] = replaced.Advance(position)
	}
	s.startAgent(agent.Options{Positions: positions})
	s.runFor(time.Second)
	s.requireNever("a restored server answers clients", s.isServing(restored...))
}

func TestEndOfReadErrorsMakesNoDiskOld(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(agent.Options{Positions: positionTable{}})
	latest := s.writeToAll()
	s.skipsMaintenance = true
	for _, server := range s.servers[:10] {
		server.hasDiskFault = true
		server.disk.SetFault(func(operation memfs.Operation, _ string) error {
			return map[memfs.Operation]error{memfs.OperationRead: syscall.EIO}[operation]
		})
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindRead, Record: s.record.id, ValueChoice: wire.ValueCommitted})
		server.disk.SetFault(nil)
		// The storage stays failed until it has answered the agent's next request.
		s.require(server.replica.Maintain(s.now) != nil, "the storage of %s has not failed", server.ID)
	}
	s.requireRecovery(latest)
}

func TestMaskedOldDiskHidesNoLaterOldDisk(t *testing.T) {
	s := newDefaultSizeScript(t)
	restored := s.servers[2:10]
	s.startAgent(agent.Options{Positions: positionTable{}})
	latest := s.writeToAll()
	takeSnapshots(restored...)
	for range 8 { // Maps and writes advance the position, and a catch-up repeats only the last of each.
		installMap(s.publishMap(s.initialMap.Servers), s.servers[:10]...)
		latest = s.writeToAll()
	}
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(restored...)
	for _, server := range restored {
		server.replaceDisk(server.snapshots[1])
		server.start()
		s.requireRecovery(latest)
		s.runFor(time.Second)
	}
	s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	restoreSnapshots(restored...)
	s.requireNever("a restored server answers clients", s.isServing(restored...))
}
