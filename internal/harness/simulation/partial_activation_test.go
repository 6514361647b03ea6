package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

func (s *server) getDiskPosition() wire.DiskPosition {
	return s.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position
}

func TestPartialActivationHidesNoOldDisk(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
	restored := s.servers[2]
	s.writeToAll()
	takeSnapshots(restored)
	s.writeToAll()
	saved := restored.getDiskPosition().Current
	restoreSnapshots(restored)
	s.require(restored.getDiskPosition().BeforeRepair.IsBehind(saved), "the snapshot is not behind %v", saved)

	activatePartition([]*server{restored}, s.initialMap.GetPartition(s.record.id))
	s.writeToAll()
	s.writeToAll()
	s.restartAllServers()
	s.require(restored.getDiskPosition().BeforeRepair.IsBehind(saved), "no reported position shows the old disk")
}

func TestPartialCatchUpHidesNoOldDiskFromTheNextAgentProcess(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
	options, restored := agent.Options{Positions: positionTable{}}, s.servers[2:4]
	agent := s.startAgent(options)
	s.writeToAll()
	takeSnapshots(restored...)
	s.writeToAll()
	s.runFor(2 * maintenancePeriod)

	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindActivate}})
	restoreSnapshots(restored[0])
	s.runFor(5 * time.Second)
	written := s.initialMap.GetPartition(s.record.id)
	activatePartition(restored[:1], written)
	s.writeToAll()
	s.writeToAll()
	s.runFor(2 * maintenancePeriod)
	agent.stop()

	restartWithReadErrors(restored[:1], nil)
	restoreSnapshots(restored[1])
	s.startAgent(options)
	s.runFor(5 * time.Second)
	incompleteCount := restored[0].replica.Status().IncompleteCount + restored[1].replica.Status().IncompleteCount
	s.require(incompleteCount > 0, "both old disks are still sources")
}

// An agent accepts a BeforeRepair that it has saved, so a snapshot with later writes must not have it.
func TestAcceptedDiskDropsItsFirstPositionAtAPartialActivation(t *testing.T) {
	for name, startsAgentFirst := range map[string]bool{"agent first": true, "activation first": false} {
		t.Run(name, func(t *testing.T) {
			s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
			restarted := s.servers[2:3]
			startAgent := func() {
				s.startAgent(agent.Options{Positions: positionTable{}})
				s.runFor(time.Second)
			}
			s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindActivate}})
			if restartWithReadErrors(restarted, nil); startsAgentFirst {
				startAgent()
			}
			activatePartition(restarted, s.initialMap.GetPartition(s.record.id))
			if s.writeToAll(); !startsAgentFirst {
				startAgent()
			}
			restartWithReadErrors(restarted, nil)
			position := restarted[0].getDiskPosition()
			s.require(position.BeforeRepair == position.AtOpening, "BeforeRepair is %v, expected %v", position.BeforeRepair, position.AtOpening)
		})
	}
}
