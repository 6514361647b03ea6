package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestPartialActivationHidesNoOldDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "core10-1", "no reported position shows the old disk", func(t *testing.T) {
		s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2})
		restored := s.servers[2]
		getPosition := func() wire.DiskPosition {
			return restored.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position
		}
		s.writeToAll()
		takeSnapshots(restored)
		s.writeToAll()
		saved := getPosition().Current
		restoreSnapshots(restored)
		s.require(getPosition().BeforeRepair.IsBehind(saved), "the snapshot is not behind %v", saved)

		activatePartition([]*server{restored}, s.initialMap.GetPartition(s.record.id))
		s.writeToAll()
		s.writeToAll()
		s.restartAllServers()
		s.require(getPosition().BeforeRepair.IsBehind(saved), "no reported position shows the old disk")
	})
}
