package replica

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/storage/memfs"
)

// signRecoveredMap returns a successor of previous in whose epoch a recovery ran.
func signRecoveredMap(t *testing.T, previous *cluster.Map) *cluster.Map {
	t.Helper()
	next := previous.NewSuccessor(previous.Servers, nil)
	next.Recovery.RecoveredEpoch = next.Epoch
	signed, err := cluster.SignMap(next, signingKey)
	requireNoError(t, err)
	return signed
}

func TestSegmentFromBeforeARecoveryMakesTheDirectoryIncomplete(t *testing.T) {
	const segmentName = "000000000001.segment"
	for name, hasNewBundle := range map[string]bool{"the server installs the map": false, "its bundle has the map": true} {
		t.Run(name, func(t *testing.T) {
			original, dropped := startFixture(t, newOptions(t)), newWrite(0, 5)
			original.storeAndCommit(dropped)
			requireNoError(t, original.Sync(original.now))
			options, recovered := newOptions(t), signRecoveredMap(t, original.Map())
			if hasNewBundle {
				options.BootstrapMap = recovered
			}
			f := openFixture(t, options)
			f.sendMap(recovered)
			f.activateAll()
			requireNoError(t, f.Close())
			options.FS.(*memfs.FS).ReplaceFile(segmentName, original.options.FS.(*memfs.FS).GetContents(segmentName), false)
			for range 2 {
				f.reopen()
				f.requireAllStates(wire.StateIncomplete)
				f.requireRecord(dropped.record, dropped) // It may be the last copy.
			}
			f.activateAll()
			f.reopen()
			f.requireAllStates(wire.StateRecovering)
		})
	}
}

func TestSurvivorOfRecoveriesStaysComplete(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for recordNumber := range 3 {
		w, epoch := newWrite(recordNumber, 1), f.Map().Epoch
		f.storeAndCommit(w)
		f.sendStore(pki.RoleRepair, newWrite(recordNumber, 2)) // It is not synced before the map.
		f.sendMap(signRecoveredMap(t, f.Map()))
		f.log.CopyCommit(storage.Entry{Kind: storage.KindCommit, Epoch: epoch, Record: w.record, Version: w.version})
		requireNoError(t, f.Sync(f.now))
		f.reopen()
		f.requireAllStates(wire.StateRecovering)
		f.requireRecord(w.record, w, newWrite(recordNumber, 2))
	}
}
