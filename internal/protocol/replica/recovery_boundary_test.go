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

// fillSegments gives f three segments. Their lengths do not depend on counter or on the epoch.
func (f *fixture) fillSegments(counter uint64) {
	for recordNumber := range 2 {
		f.store(newWriteWithValue(recordNumber, counter, make([]byte, f.options.SegmentBytes)))
		f.maintainUntilIdle()
	}
}

func TestSecondSegmentFromBeforeARecoveryIsDetectedToo(t *testing.T) {
	original := startFixture(t, newOptions(t))
	original.fillSegments(5)
	f := openFixture(t, newOptions(t))
	f.sendMap(signRecoveredMap(t, original.Map()))
	f.activateAll()
	f.fillSegments(1)
	for _, prefix := range []string{"000000000002", "000000000001"} {
		requireNoError(t, f.Close())
		for _, name := range []string{prefix + ".segment", prefix + ".index"} {
			f.getFS().ReplaceFile(name, original.getFS().GetContents(name), false)
		}
		f.reopen()
		f.requireAllStates(wire.StateIncomplete)
		f.activateAll()
		f.reopen()
		f.requireAllStates(wire.StateRecovering)
	}
}

func TestUnsavedRecoveryMapLeavesNoBoundary(t *testing.T) {
	f := startFixture(t, newOptions(t))
	recovered, freeDisk := signRecoveredMap(t, f.Map()), f.keepDiskFull()
	exchange := wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: recovered.Signed()}}
	requireEqual(t, "Exchange status", f.send(pki.RoleAdmin, exchange).reply.Status, wire.StatusStorageError)
	freeDisk()
	requireEqual(t, "saving the deferred metadata fails", f.saveDeferredMetadata() != nil, true)
	f.reopen()
	f.storeAndCommit(newWrite(0, 1)) // It has the earlier epoch.
	f.sendMap(recovered)
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
}
