package replica

import (
	"testing"
	"time"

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
		f.replaceSegment(original, prefix)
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

// replaceSegment stops f, and replaces the segment and the index file named prefix with those of source.
func (f *fixture) replaceSegment(source *fixture, prefix string) {
	requireNoError(f.t, f.Close())
	for _, name := range []string{prefix + ".segment", prefix + ".index"} {
		f.getFS().ReplaceFile(name, source.getFS().GetContents(name), false)
	}
}

// The directory has a long log at the recovery, as after the refill of its other groups.
func TestOldSegmentBeforeTheBoundaryMakesTheDirectoryIncomplete(t *testing.T) {
	for name, prefix := range map[string]string{"sealed segment of equal length": "000000000001", "shorter last segment": "000000000003"} {
		t.Run(name, func(t *testing.T) {
			original, f := startFixture(t, newOptions(t)), startFixture(t, newOptions(t))
			original.fillSegments(5)
			original.store(newWrite(0, 6))
			f.fillSegments(1)
			f.store(newWrite(2, 1))
			f.store(newWrite(3, 1))
			for range 2 {
				f.sendMap(signRecoveredMap(t, f.Map()))
			}
			f.replaceSegment(original, prefix)
			for range 2 {
				f.reopen()
				f.requireAllStates(wire.StateIncomplete)
			}
			f.activateAll()
			f.reopen()
			f.requireAllStates(wire.StateRecovering)
		})
	}
}

func TestPowerLossAfterARecoveryMapLeavesTheDirectoryComplete(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.storeAndCommit(newWrite(0, 1))
	f.sendStore(pki.RoleRepair, newWrite(1, 1)) // It is not synced before the map.
	f.sendMap(signRecoveredMap(t, f.Map()))
	disk := f.getFS().Clone()
	disk.Crash(nil)
	f.options.FS = disk
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
}

func TestUnreadableTailIsNoOldSegment(t *testing.T) {
	for _, order := range []string{"errors end", "activation discards the tail", "recovery during the errors"} {
		t.Run(order, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			f.storeAndCommit(newWrite(0, 1))
			for recordNumber := range 200 { // One batch, whose headers end after the first block of both files.
				f.sendStore(pki.RoleRepair, newWrite(recordNumber+1, 1))
			}
			f.sealSegment(1000)
			recovered := signRecoveredMap(t, f.Map())
			if order != "recovery during the errors" {
				f.sendMap(recovered)
			}
			setUnreadableBytes := func(byteCount int) {
				for _, name := range []string{"000000000001.segment", "000000000001.index"} {
					f.getFS().SetUnreadableRange(name, 8192, byteCount)
				}
			}
			setUnreadableBytes(1 << 20)
			f.reopen()
			requireEqual(t, "unreadable tail count", len(f.discards.unreadableTails), 1)
			if order == "recovery during the errors" {
				f.call(wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: []uint32{0}, BootID: f.getBootID()}})
			}
			f.sendMap(recovered)
			if order == "activation discards the tail" {
				f.activateAll()
				requireNoError(t, f.saveMetadata(f.Map(), f.Revocations())) // The manifest now has the shorter length.
			}
			setUnreadableBytes(0)
			f.reopen()
			requireEqual(t, "state of partition 0", f.getStates()[0], wire.StateRecovering)
		})
	}
}

func TestCompactionAfterARecoveryLeavesTheDirectoryComplete(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.fillSegments(1)
	f.sendMap(signRecoveredMap(t, f.Map()))
	for counter := uint64(2); counter < 20; counter++ {
		for recordNumber := range 2 {
			f.storeAndCommit(newWriteWithValue(recordNumber, counter, make([]byte, f.options.SegmentBytes)))
		}
		f.now += time.Minute
		f.maintainUntilIdle()
	}
	requireEqual(t, "presence of segment 1", f.log.HasSegment(1), false)
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
}

func TestSecondCopyOfADetectedSegmentIsDetectedToo(t *testing.T) {
	for name, counters := range map[string][]uint64{"longer copy": {5, 6}, "copy of equal length": {6}} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, newOptions(t))
			f.sendMap(signRecoveredMap(t, f.Map()))
			for _, storedCounters := range [][]uint64{{5}, counters} {
				original := startFixture(t, newOptions(t))
				for _, counter := range storedCounters {
					original.store(newWrite(0, counter))
				}
				f.activateAll()
				f.store(newWrite(1, 1))
				f.reopen()
				f.requireAllStates(wire.StateRecovering)
				f.replaceSegment(original, "000000000001")
				f.reopen()
				f.requireAllStates(wire.StateIncomplete)
			}
		})
	}
}
