package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
	"pickett.example/maskstore/internal/storage/memfs"
)

// restartWithReadErrors restarts servers while every read of their first segment and its index file returns readErr.
func restartWithReadErrors(servers []*server, readErr error) {
	for _, server := range servers {
		server.crash(false)
		server.disk.SetFault(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationRead && strings.HasPrefix(name, "000000000001.") {
				return readErr
			}
			return nil
		})
		server.start()
	}
}

func TestReadErrorsAtTheStartHideNoOldDisk(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		t.Run(fmt.Sprint("old disks: ", isOld), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), repair.Options{Positions: positionTable{}}
			var restored []*server
			if isOld {
				restored = s.servers[2:10]
			}
			latest := s.restoreAfterAWrite(options, restored...)
			restartWithReadErrors(s.servers[2:10], syscall.EIO)
			s.startAgent(options)
			for _, readErr := range []error{syscall.EIO, nil} {
				s.runFor(5 * time.Second)
				restartWithReadErrors(s.servers[2:10], readErr)
			}
			if isOld {
				s.requireNever("a server answers clients", s.isServing(s.servers...))
				return
			}
			s.requireRecovery(latest)
			s.restartAllServers()
			s.requireRecovery(latest)
		})
	}
}

func TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed(t *testing.T) {
	for _, test := range []struct{ isSnapshotCurrent, restartsAgent bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
		options := repair.Options{Positions: positionTable{}}
		agent := s.startAgent(options)
		s.writeToAll()
		replaced := s.servers[:8]
		takeSnapshots(replaced...)
		expectedState := wire.StateActive
		if !test.isSnapshotCurrent {
			s.writeToAll()
			expectedState = wire.StateIncomplete
		}
		unserved := s.initialMap.GetPartition(s.record.id)
		served := (unserved + 1) % uint32(s.initialMap.PartitionCount)
		wipeDisks(replaced...)
		for _, server := range replaced { // as in a group with enough sources
			bootID := server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
			server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: []uint32{served}, BootID: bootID}})
		}
		s.runFor(10 * time.Second)
		for _, server := range replaced {
			server.restoreLastSnapshot()
		}
		if test.restartsAgent {
			agent.stop()
			s.startAgent(options)
		}
		s.runFor(observationTime)
		matchCount := 0
		for _, server := range replaced {
			request := wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: []uint32{served, unserved}}}
			if summaries := server.callDirectly(pki.RoleRepair, request).Control.Summaries; summaries[0].State == wire.StateIncomplete && summaries[1].State == expectedState {
				matchCount++
			}
		}
		s.require(matchCount >= len(replaced)-1, "%d servers have the states incomplete and %v, expected all but one", matchCount, expectedState)
	}
}

func TestServersRestoredFromMemoryImagesStopServing(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	positions, restored := positionTable{}, s.servers[:8]
	s.startAgent(repair.Options{Positions: positions})
	s.runFor(2 * maintenancePeriod)
	outage := s.interruptLink(refuseMessage, link{to: restored})
	s.runFor(time.Second)
	for _, server := range restored { // The running replica stands for the image, and the agent has seen a later write.
		position := positions[server.ID]
		position.Current.Length++
		positions[server.ID] = position
	}
	s.removeRule(outage)
	s.runFor(time.Second)
	s.requireNever("a restored server answers clients", s.isServing(restored...))
}

func TestReplacementThatNeverServedNeedsNoCheck(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startAgent(repair.Options{Positions: positionTable{}})
	latest, replaced := s.writeToAll(), s.servers[:8]
	takeSnapshots(replaced...)
	outage := s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindSummarize}})
	wipeDisks(replaced...)
	s.runFor(maintenancePeriod)
	for _, server := range replaced {
		server.restoreLastSnapshot()
	}
	s.removeRule(outage)
	s.requireRecovery(latest)
}
