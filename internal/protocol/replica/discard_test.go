package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// sealSegment fills the head with a live value of another record, so that compaction leaves the segment alone.
func (f *fixture) sealSegment(recordNumber int) {
	f.storeAndCommit(newWriteWithValue(recordNumber, 1, bytes.Repeat([]byte{byte(recordNumber)}, 4*f.options.SegmentBytes)))
	f.maintainUntilIdle()
}

// runFor maintains the replica, and reopens it after a failure, as a server does.
func (f *fixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += 100 * time.Millisecond {
		if f.Maintain(f.now) == nil {
			continue
		}
		_ = f.Close()
		if reopened, err := f.Reopen(f.options); err == nil {
			f.Replica = reopened
		}
	}
}

func TestLowerVersionAfterADiscardedOneSurvivesRestarts(t *testing.T) {
	for _, isCommitApart := range []bool{false, true} {
		for _, detection := range []string{"read", "read and compaction", "read and restart"} {
			t.Run(fmt.Sprintf("%s, commit in another segment: %t", detection, isCommitApart), func(t *testing.T) {
				f, damaged, later := startFixture(t, newOptions(t)), newWrite(0, 4), newWrite(0, 1)
				f.storeAndCommit(newWrite(0, 3))
				f.sealSegment(1)
				f.store(damaged)
				if isCommitApart {
					f.sealSegment(2)
				}
				f.commit(damaged)
				f.sealSegment(3)
				f.corruptValue(damaged)
				f.sendRead(pki.RoleClient, damaged.record)
				switch detection {
				case "read and compaction":
					f.maintainUntilIdle()
				case "read and restart":
					f.reopen()
				}
				f.activateAll() // as a recovery that finds no version does
				f.storeAndCommit(later)
				for range 2 {
					f.reopen()
					f.requireRecord(later.record, later)
					f.requireAllStates(wire.StateRecovering)
					f.maintainUntilIdle()
				}
			})
		}
	}
}

func TestWriteAfterAPowerLossIsNotTakenForADiscardedVersion(t *testing.T) {
	f, damaged, other, later := startFixture(t, newOptions(t)), newWrite(0, 4), newWrite(1, 1), newWrite(0, 1)
	f.storeAndCommit(damaged)
	f.sealSegment(2)
	snapshot := f.getFS().Clone()
	f.storeAndCommit(other) // The commit entry stays buffered.
	f.corruptValue(damaged)
	f.sendRead(pki.RoleClient, damaged.record)
	f.activateAll()
	for _, lostNames := range [][]string{nil, {"000000000002.segment", "000000000002.index"}} {
		restarted := f.openCrashedCopy(func(disk *memfs.FS) { copyFiles(snapshot, disk, true, lostNames...) })
		restarted.storeAndCommit(later)
		restarted.reopen()
		restarted.requireRecord(later.record, later)
	}
}

func TestDiscardedCopyAheadDoesNotReturnWithTheCurrentEpoch(t *testing.T) {
	f, dropped, later := openFixture(t, newOptions(t)), newWrite(0, 4), newWrite(0, 1)
	f.storeAndCommit(dropped) // Compaction gives an older entry the current epoch too.
	f.call(newCommandRequest(&wire.ResetPartition{Record: dropped.record, Version: dropped.version}))
	f.activateAll()
	f.storeAndCommit(later)
	f.reopen()
	f.requireRecord(later.record, later)
}

func TestDiscardedCopyAheadDoesNotReturnBeforeTheActivation(t *testing.T) {
	f, dropped := openFixture(t, newOptions(t)), newWrite(0, 4)
	f.storeAndCommit(dropped)
	f.sendMap(signMap(t, 2, withServer, nil))
	f.call(newCommandRequest(&wire.ResetPartition{Record: dropped.record, Version: dropped.version}))
	f.reopen()
	f.requireRecord(dropped.record, write{})
}

func TestMissingLastSegmentIsReportedAfterACrashAtEveryStepOfTheStart(t *testing.T) {
	h := newDiskHistory(t)
	requireNoError(t, h.Close())
	h.getFS().ReplaceFile(h.getHeadName(), nil, false)
	var snapshots []*memfs.FS
	h.getFS().SetFault(func(memfs.Operation, string) error {
		snapshots = append(snapshots, h.getFS().Clone())
		return nil
	})
	h.reopen()
	h.getFS().SetFault(nil)
	for _, snapshot := range snapshots {
		options := h.options
		options.FS = snapshot
		openFixture(t, options).requireAllStates(wire.StateIncomplete)
	}
}

// failReads makes every read of a file whose name contains one of nameParts fail.
func (f *fixture) failReads(nameParts ...string) {
	f.getFS().SetFault(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationRead && slices.ContainsFunc(nameParts, func(part string) bool { return strings.Contains(name, part) }) {
			return syscall.EIO
		}
		return nil
	})
}

func TestTransientReadErrorsLoseNothing(t *testing.T) {
	for _, nameParts := range [][]string{{".segment"}, {".segment", ".index"}, {".segment", ".index", "MANIFEST"}} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v, restart: %t", nameParts, restarts), func(t *testing.T) {
				h := newDiskHistory(t)
				h.options.ReplacesUnreadableManifest = true // The errors may outlast the server's timeout.
				h.failReads(nameParts...)
				h.sendRead(pki.RoleClient, h.writes[5].record)
				h.now += 2 * time.Hour // The scrub visits every value.
				h.runFor(5 * time.Second)
				if restarts {
					_ = h.Close()
					if restarted, err := Open(h.options); err == nil {
						h.Replica = restarted
					}
					h.runFor(5 * time.Second)
				}
				h.getFS().SetFault(nil)
				h.runFor(2 * time.Second)
				h.requireAllStates(wire.StateRecovering)
				requireEqual(t, "lost write count", h.requireNoSilentLoss("read errors", h.writes), 0)
			})
		}
	}
}

func TestEndOfReadErrorsDoesNotHideACorruptValue(t *testing.T) {
	for _, isCorruptionFirst := range []bool{false, true} {
		f, corrupt, unreadable := startFixture(t, newOptions(t)), newWrite(0, 1), newWrite(testPartitionCount, 1)
		f.storeAndCommit(unreadable)
		f.sealSegment(1)
		f.storeAndCommit(corrupt)
		f.sealSegment(2)
		f.corruptValue(corrupt)
		f.failReads(firstSegmentName)
		order := []write{unreadable, corrupt}
		if isCorruptionFirst {
			slices.Reverse(order)
		}
		for _, w := range order {
			f.sendRead(pki.RoleRepair, w.record)
		}
		f.runFor(5 * time.Second)
		f.getFS().SetFault(nil)
		f.runFor(5 * time.Second)
		f.requireRecord(unreadable.record, unreadable)
		requireEqual(t, "state", f.getStates()[0], wire.StateIncomplete)
	}
}

func TestOldRemovalIsNotCopiedBehindAnUnreadableValue(t *testing.T) {
	f, w, filler := startFixture(t, newOptions(t)), newWrite(0, 1), newWrite(3, 1)
	f.store(w)
	f.sealSegment(1)
	f.call(f.markVersion(w))
	f.storeAndCommit(filler)
	f.sealSegment(2)
	f.store(w)
	f.sealSegment(5)
	f.failReads("000000000003.segment")
	f.sendRead(pki.RoleClient, w.record)
	f.corruptValue(filler) // The segment with the removal is compacted.
	f.sendRead(pki.RoleClient, filler.record)
	f.runFor(2 * time.Second)
	f.getFS().SetFault(nil)
	f.reopen()
	f.requireRecord(w.record, write{}, w)
}

func TestUnreadableVersionDoesNotReturnAfterARecoveryWithoutIt(t *testing.T) {
	for _, nameParts := range [][]string{{firstSegmentName}, {firstSegmentName, "000000000001.index"}} {
		f, later := startFixture(t, newOptions(t)), newWrite(0, 1)
		f.storeAndCommit(newWrite(0, 4))
		f.store(newWrite(0, 5))
		f.sealSegment(1)
		f.failReads(nameParts...)
		f.sendRead(pki.RoleClient, later.record)
		f.runFor(5 * time.Second)
		f.activateAll()
		f.storeAndCommit(later)
		f.getFS().SetFault(nil)
		f.reopen()
		f.requireRecord(later.record, later)
		f.requireAllStates(wire.StateRecovering)
	}
}

func TestActivationGivesUpTheUnreadableEntriesOfItsPartitionOnly(t *testing.T) {
	f, kept, later := startFixture(t, newOptions(t)), newWrite(1, 1), newWrite(0, 1)
	f.storeAndCommit(newWrite(0, 4))
	f.storeAndCommit(kept)
	f.sealSegment(2)
	f.failReads("000000000001.")
	f.reopen()
	f.call(wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: []uint32{0}, BootID: f.getBootID()}})
	f.storeAndCommit(later)
	f.runFor(5 * time.Second)
	f.reopen()
	requireEqual(t, "states", f.getStates()[:2], []wire.State{wire.StateRecovering, wire.StateIncomplete})
	f.getFS().SetFault(nil)
	f.runFor(5 * time.Second)
	f.requireRecord(kept.record, kept)
	f.requireRecord(later.record, later)
	f.requireAllStates(wire.StateRecovering)
}

func requireCompleteAfterUnreadableManifests(t *testing.T, hasTimedOut bool) {
	h := newDiskHistory(t)
	requireNoError(t, h.Close())
	h.failReads("MANIFEST")
	h.options.ReplacesUnreadableManifest = hasTimedOut
	if started, err := Open(h.options); err == nil {
		requireNoError(t, started.Close())
	}
	h.getFS().SetFault(nil)
	h.reopen()
	h.requireAllStates(wire.StateRecovering)
}

func TestUnreadableManifestsAreNotReplaced(t *testing.T) {
	requireCompleteAfterUnreadableManifests(t, false)
}

func TestUnreadableManifestsAreNotReplacedAfterTheTimeout(t *testing.T) {
	knownbug.ExpectFailure(t, "storage2-5", `partition states is \[incomplete`, func(t *testing.T) { requireCompleteAfterUnreadableManifests(t, true) })
}

func TestActivationWithAnUndecidedRecordKeepsItsUnreadableVersion(t *testing.T) {
	for _, namePart := range []string{firstSegmentName, "000000000001."} {
		for _, test := range []struct{ hasCorruption, restarts bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
			f, unreadable, other := startFixture(t, newOptions(t)), newWrite(0, 1), newWrite(testPartitionCount, 1)
			f.storeAndCommit(unreadable)
			f.sealSegment(1)
			f.storeAndCommit(other)
			f.sealSegment(2)
			expectedState := wire.StateRecovering
			if test.hasCorruption {
				f.corruptValue(other)
				f.sendRead(pki.RoleRepair, other.record)
				expectedState = wire.StateIncomplete
			}
			f.failReads(namePart)
			f.reopen()
			f.sendRead(pki.RoleRepair, unreadable.record)
			f.activateAll(unreadable.record)
			f.runFor(2 * time.Second)
			requireEqual(t, "partition state", f.getStates()[0], wire.StateActive)
			requireEqual(t, "record state during the errors", f.sendRead(pki.RoleRepair, unreadable.record).State, wire.StateIncomplete)
			if test.restarts && namePart != firstSegmentName {
				f.reopen()
				requireEqual(t, "record state after a restart", f.sendRead(pki.RoleRepair, unreadable.record).State, wire.StateIncomplete)
			}
			listRequest := wire.Request{Kind: wire.KindList, Control: &wire.ControlRequest{Partitions: []uint32{0}, Limit: 1}}
			requireEqual(t, "HasReadErrors during the errors", f.call(listRequest).Control.HasReadErrors, true)
			f.getFS().SetFault(nil)
			f.runFor(5 * time.Second)
			requireEqual(t, "HasReadErrors", f.call(listRequest).Control.HasReadErrors, false)
			f.requireRecord(unreadable.record, unreadable)
			requireEqual(t, "record state", f.sendRead(pki.RoleRepair, unreadable.record).State, expectedState)
		}
	}
}

func TestUnreadableVersionDoesNotReturnOnceItsRecordIsDecided(t *testing.T) {
	for _, namePart := range []string{firstSegmentName, "000000000001."} {
		f, later := startFixture(t, newOptions(t)), newWrite(0, 1)
		f.storeAndCommit(newWrite(0, 4))
		f.sealSegment(1)
		f.failReads(namePart)
		f.sendRead(pki.RoleClient, later.record)
		f.runFor(5 * time.Second)
		f.activateAll(later.record)
		f.call(wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{BootID: f.getBootID(), Decided: []wire.RecordID{later.record}}})
		f.storeAndCommit(later)
		f.getFS().SetFault(nil)
		f.reopen()
		f.requireRecord(later.record, later)
		f.requireAllStates(wire.StateRecovering)
	}
}

// 0.6 repair-4: the partition stayed incomplete, although it lacked nothing.
func TestPartitionIsCompleteOnceItsUnreadableVersionsAreReplaced(t *testing.T) {
	h := newDiskHistory(t)
	first, second := h.writes[5], h.writes[5+testPartitionCount]
	partition := h.Map().GetPartition(first.record)
	h.failReads(".segment")
	for _, w := range []write{first, second} {
		h.send(pki.RoleRepair, wire.Request{Kind: wire.KindRead, Record: w.record, ValueChoice: wire.ValueCommitted})
	}
	for _, step := range []struct {
		replaced write
		expected wire.State
	}{{first, wire.StateIncomplete}, {second, wire.StateRecovering}} {
		w := step.replaced
		h.send(pki.RoleRepair, wire.Request{Kind: wire.KindInstall, Record: w.record, Version: w.version, Value: w.value})
		requireNoError(t, h.Sync(h.now))
		h.retryUnreadableValue()
		requireEqual(t, "state", h.getStates()[partition], step.expected)
	}
	h.getFS().SetFault(nil)
	requireEqual(t, "lost write count", h.openCopy(func(*memfs.FS) {}).requireNoSilentLoss("the replacement", h.writes), 0)
}

// 0.6 repair-7: the entries of the opening with read errors seemed to prove that the torn batch was synced.
func TestTornWriteBehindReadErrorsIsNoLoss(t *testing.T) {
	for _, isRotating := range []bool{false, true} {
		t.Run(fmt.Sprint("during a rotation: ", isRotating), func(t *testing.T) {
			options := newOptions(t)
			options.SegmentBytes = 4096
			f := startFixture(t, options)
			acknowledged, later := newWrite(0, 1), newWrite(1, 1)
			f.storeAndCommit(acknowledged)
			if isRotating {
				f.storeAndCommit(newWriteWithValue(2, 1, bytes.Repeat([]byte{1}, options.SegmentBytes)))
			}
			requireNoError(t, f.Sync(f.now))
			crashed := f.getFS().Clone()
			if isRotating { // The manifest lists the next segment, and the first is not sealed yet.
				disk, isListed := f.getFS(), false
				disk.SetFault(func(operation memfs.Operation, _ string) error {
					if isListed = isListed || operation == memfs.OperationRename; isListed && operation == memfs.OperationTruncate {
						return syscall.EIO
					}
					return nil
				})
				requireEqual(t, "the rotation fails", f.Maintain(f.now) != nil, true)
				disk.SetFault(nil)
				crashed = disk.Clone()
			}
			const head = "000000000001.segment"
			crashed.Kill()
			end := len(bytes.TrimRight(crashed.GetContents(head), "\x00"))
			file, err := crashed.Open(head)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{0, 0, 0, 0, 1}, int64(end))
			requireNoError(t, errors.Join(err, file.Sync(), file.Close()))

			options.FS = crashed
			(&fixture{options: options}).failReads(head)
			f = openFixture(t, options)
			f.send(pki.RoleRepair, wire.Request{Kind: wire.KindInstall, Record: later.record, Version: later.version, Value: later.value})
			requireNoError(t, f.Sync(f.now))
			crashed.SetFault(nil)
			for range 2 {
				f.reopenAfterFailure()
				f.requireAllStates(wire.StateRecovering)
				f.requireRecord(acknowledged.record, acknowledged)
			}
		})
	}
}
