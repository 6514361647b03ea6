package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/remote"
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
			s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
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

func TestRestartsAfterARepairHideNoOldDisk(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		t.Run(fmt.Sprint("old disks: ", isOld), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
			var restored []*server
			if isOld {
				restored = s.servers[2:10]
			}
			latest := s.restoreAfterAWrite(options, restored...)
			for _, readErr := range []error{syscall.EIO, nil, nil, syscall.EIO, nil} {
				restartWithReadErrors(s.servers[2:10], readErr)
			}
			outage := s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindActivate}})
			s.startAgent(options)
			s.runFor(5 * time.Second)
			s.restartAllServers() // The agent has saved a position after the repair.
			s.removeRule(outage)
			if isOld {
				s.requireNever("a server answers clients", s.isServing(s.servers...))
				return
			}
			s.requireRecovery(latest)
		})
	}
}

func TestRepairAfterTheStartHidesNoOldDisk(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		t.Run(fmt.Sprint("old disks: ", isOld), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
			var restored []*server
			if isOld {
				restored = s.servers[2:10]
			}
			latest := s.restoreAfterAWrite(options, restored...)
			for _, server := range s.servers[2:10] {
				server.hasDiskFault = true
				server.disk.SetFault(func(operation memfs.Operation, name string) error {
					if operation == memfs.OperationRead && strings.HasSuffix(name, ".segment") {
						return syscall.EIO
					}
					return nil
				})
				server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindRead, Record: s.record.id, ValueChoice: wire.ValueCommitted})
				server.scheduleMaintenance(0)
			}
			s.runFor(2 * maintenancePeriod)
			restartWithReadErrors(s.servers[2:10], nil)
			s.startAgent(options)
			if isOld {
				s.requireNever("a server answers clients", s.isServing(s.servers...))
				return
			}
			s.requireRecovery(latest)
		})
	}
}

// activatePartition stands for a catch-up in a group with enough sources.
func activatePartition(servers []*server, partition uint32) {
	for _, server := range servers {
		bootID := server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: []uint32{partition}, BootID: bootID}})
	}
}

// servePartition lets replacements accept writes. Only witness learns of their floor, which is the least that a Keeper ensures.
func servePartition(replacements []*server, witness *server, partition uint32) {
	report := wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: []uint32{partition}}}
	floors := []wire.PartitionTerm{{Partition: partition, Term: witness.callDirectly(pki.RoleRepair, report).Terms.Reports[0].Term + 2}}
	witness.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindAdvance, Advance: &wire.AdvanceRequest{Terms: floors}})
	for _, server := range replacements {
		server.callDirectly(pki.RoleRepair, *remote.NewSetFloorRequest(server.callDirectly(pki.RoleRepair, report).Terms.BootID, floors))
	}
	activatePartition(replacements, partition)
}

func (s *script) requireStateOnAllButOne(servers []*server, partition uint32, expected wire.State) {
	matchCount := 0
	for _, server := range servers {
		request := wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: []uint32{partition}}}
		if server.callDirectly(pki.RoleRepair, request).Control.Summaries[0].State == expected {
			matchCount++
		}
	}
	s.require(matchCount >= len(servers)-1, "%d servers have the state %v, expected all but one", matchCount, expected)
}

// remountScenario runs eight servers on empty directories, which serve one of two partitions, and then on their volumes again.
type remountScenario struct {
	isSnapshotOld, restartsAgent bool
	// servesBothPartitions activates the other partition too, after the agent's last poll.
	servesBothPartitions bool
}

func (scenario remountScenario) requireOtherPartitionState(t *testing.T, expected wire.State) {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
	options := agent.Options{Positions: positionTable{}}
	agent := s.startAgent(options)
	s.writeToAll()
	replaced := s.servers[:8]
	takeSnapshots(replaced...)
	if scenario.isSnapshotOld {
		s.writeToAll()
	}
	other := s.initialMap.GetPartition(s.record.id)
	served := (other + 1) % uint32(s.initialMap.PartitionCount)
	wipeDisks(replaced...)
	servePartition(replaced, s.servers[9], served)
	s.runFor(10 * time.Second)
	if scenario.servesBothPartitions {
		servePartition(replaced, s.servers[9], other)
	}
	for _, server := range replaced {
		server.restoreLastSnapshot()
	}
	if scenario.restartsAgent {
		agent.stop()
		s.startAgent(options)
	}
	s.runFor(observationTime)
	s.requireStateOnAllButOne(replaced, served, wire.StateIncomplete)
	s.requireStateOnAllButOne(replaced, other, expected)
}

func TestReturnedDirectoryIsOldWhereItMayHaveMissedWrites(t *testing.T) {
	for _, restartsAgent := range []bool{false, true} {
		remountScenario{restartsAgent: restartsAgent, isSnapshotOld: true}.requireOtherPartitionState(t, wire.StateIncomplete)
		remountScenario{restartsAgent: restartsAgent, servesBothPartitions: true}.requireOtherPartitionState(t, wire.StateIncomplete)
	}
}

func TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed(t *testing.T) {
	for _, restartsAgent := range []bool{false, true} {
		remountScenario{restartsAgent: restartsAgent}.requireOtherPartitionState(t, wire.StateActive)
	}
}

func TestServersRestoredFromMemoryImagesStopServing(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	positions, restored := positionTable{}, s.servers[:8]
	s.startAgent(agent.Options{Positions: positions})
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
	s.startAgent(agent.Options{Positions: positionTable{}})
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
