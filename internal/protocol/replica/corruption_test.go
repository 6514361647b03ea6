package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const firstSegmentName = "000000000001.segment"

func (f *fixture) getFS() *memfs.FS { return f.options.FS.(*memfs.FS) }

func (f *fixture) listFiles() []string {
	names, err := f.getFS().List()
	requireNoError(f.t, err)
	return names
}

// corruptValue flips two bits in every copy of the value of w, which is one more than the log corrects.
func (f *fixture) corruptValue(w write) {
	for _, name := range f.listFiles() {
		if offset := bytes.LastIndex(f.getFS().GetContents(name), w.value); offset >= 0 {
			f.getFS().FlipBit(name, 8*offset)
			f.getFS().FlipBit(name, 8*offset+1)
		}
	}
}

// openCrashedCopy opens the disk as a power loss would leave it, after damage has changed it.
func (f *fixture) openCrashedCopy(damage func(*memfs.FS)) *fixture {
	f.t.Helper()
	options, clone := f.options, f.getFS().Clone()
	clone.Crash(nil)
	damage(clone)
	options.FS = clone
	r, err := Open(options)
	requireNoError(f.t, err)
	return &fixture{Replica: r, t: f.t, options: options, now: f.now}
}

func (f *fixture) maintainUntilIdle() {
	f.t.Helper()
	for hasWork := true; hasWork; hasWork = f.NeedsMaintenance() {
		requireNoError(f.t, f.Maintain(f.now))
	}
}

// writeSegments fills sealed segments and the head with one version of each of 12 records.
func (f *fixture) writeSegments() (writes []write) {
	for recordNumber := range 12 {
		f.maintainUntilIdle()
		w := newWrite(recordNumber, 1)
		f.storeAndCommit(w)
		writes = append(writes, w)
	}
	last := newWrite(12, 1)
	f.store(last)
	return append(writes, last)
}

// requireNoSilentLoss requires that each write is served, or else that its partition is incomplete, also after another restart.
func (f *fixture) requireNoSilentLoss(description string, writes []write) (lostCount int) {
	f.t.Helper()
	for range 2 {
		for _, w := range writes {
			if reply := f.sendRead(pki.RoleRepair, w.record); !bytes.Equal(reply.Value, w.value) {
				lostCount++
				requireEqual(f.t, "state after "+description, f.getStates()[f.Map().GetPartition(w.record)], wire.StateIncomplete)
			}
		}
		f.reopen()
	}
	return lostCount
}

// requireRepair stores writes as a repair agent would, and requires that the damage is gone for good.
func (f *fixture) requireRepair(writes []write) {
	f.t.Helper()
	for _, w := range writes {
		f.storeAndCommit(w)
	}
	f.activateAll()
	for range 2 {
		f.reopen()
		for _, w := range writes {
			f.requireRecord(w.record, w)
		}
		f.requireAllStates(wire.StateRecovering)
		f.maintainUntilIdle()
	}
}

func TestFlippedBitAtEveryOffsetIsCorrected(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, newOptions(t))
	writes := f.writeSegments()
	for _, keepsIndexFiles := range []bool{true, false} {
		for _, name := range f.listFiles() {
			if isIndexFile(name) && !keepsIndexFiles {
				continue
			}
			for offset := range len(bytes.TrimRight(f.getFS().GetContents(name), "\x00")) {
				damaged := f.openCrashedCopy(func(fileSystem *memfs.FS) {
					for _, other := range f.listFiles() {
						if isIndexFile(other) && !keepsIndexFiles {
							fileSystem.ReplaceFile(other, nil, false)
						}
					}
					if offset < len(fileSystem.GetContents(name)) {
						fileSystem.FlipBit(name, 8*offset+offset%8)
					}
				})
				description := fmt.Sprintf("a flip in %s at offset %d", name, offset)
				requireEqual(t, "lost write count after "+description, damaged.requireNoSilentLoss(description, writes), 0)
				damaged.requireAllStates(wire.StateRecovering)
				damaged.requireRepair(writes)
			}
		}
	}
}

// The pairs include both copies of the manifest, and both copies of each header.
func TestOneFlippedBitInEveryFileAtOnceIsCorrected(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f, random := startFixture(t, newOptions(t)), rand.New(rand.NewPCG(1, 2))
	writes := f.writeSegments()
	manifestBytes := len(f.getFS().GetContents("MANIFEST"))
	for offset := range manifestBytes {
		damaged := f.openCrashedCopy(func(fileSystem *memfs.FS) {
			for _, name := range f.listFiles() {
				if len(fileSystem.GetContents(name)) == 0 {
					continue
				}
				bitIndex := 8*offset + offset%8
				if name != "MANIFEST" && (name != "MANIFEST.copy" || offset%4 != 0) {
					bitIndex = random.IntN(8 * len(bytes.TrimRight(fileSystem.GetContents(name), "\x00")))
				}
				fileSystem.FlipBit(name, bitIndex)
			}
			if offset%4 == 1 {
				fileSystem.ReplaceFile("MANIFEST.copy", nil, false)
			}
		})
		damaged.requireAllStates(wire.StateRecovering)
		description := fmt.Sprintf("a flip in every file, and in MANIFEST at offset %d", offset)
		requireEqual(t, "lost write count after "+description, damaged.requireNoSilentLoss(description, writes), 0)
		damaged.requireRepair(writes)
		requireEqual(t, "the copies are equal", damaged.getFS().GetContents("MANIFEST"), damaged.getFS().GetContents("MANIFEST.copy"))
	}
}

func TestTwoFlippedBitsInEachManifestAreNeverAccepted(t *testing.T) {
	f, random := startFixture(t, newOptions(t)), rand.New(rand.NewPCG(1, 2))
	f.writeSegments()
	for range 100 {
		f.openCrashedCopy(func(fileSystem *memfs.FS) {
			for _, name := range []string{"MANIFEST", "MANIFEST.copy"} {
				for _, bitIndex := range random.Perm(8 * len(fileSystem.GetContents(name)))[:2] {
					fileSystem.FlipBit(name, bitIndex)
				}
			}
		}).requireAllStates(wire.StateIncomplete)
	}
}

func isIndexFile(name string) bool { return strings.HasSuffix(name, ".index") }

func TestTailTornAtEveryOffsetRecovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	options := newOptions(t)
	options.SegmentBytes = 1 << 14
	f, synced, next := startFixture(t, options), newWrite(0, 1), newWrite(0, 3)
	f.store(synced)
	getLog := func() []byte { return bytes.TrimRight(f.getFS().GetContents(firstSegmentName), "\x00") }
	syncedLength := len(getLog())
	f.commit(synced)
	f.store(newWriteWithValue(0, 2, bytes.Repeat([]byte("torn"), 300)))
	log := getLog()
	for length := syncedLength; length < len(log)-1; length++ { // the last byte is a marker
		for _, zeroCount := range []int{0, 2000} {
			torn := f.openCrashedCopy(func(fileSystem *memfs.FS) {
				fileSystem.ReplaceFile(firstSegmentName, append(slices.Clone(log[:length]), make([]byte, zeroCount)...), true)
			})
			requireEqual(t, "length after recovery", len(torn.getFS().GetContents(firstSegmentName)), syncedLength)
			torn.store(next)
			torn.reopen()
			torn.requireAllStates(wire.StateRecovering)
			torn.requireRecord(synced.record, write{}, synced, next)
		}
	}
}

func TestZeroedSectorInLastBatchOfIdleLogIsReported(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWriteWithValue(0, 1, bytes.Repeat([]byte("data"), 220))
	f.store(w)
	f.maintainUntilIdle()
	f.maintainUntilIdle()
	damaged := f.openCrashedCopy(func(fileSystem *memfs.FS) { fileSystem.OverwriteRange(firstSegmentName, 0, make([]byte, 512)) })
	requireEqual(t, "states", damaged.getStates(), []wire.State{wire.StateIncomplete, wire.StateRecovering, wire.StateRecovering, wire.StateRecovering})
}

func TestCorruptValueMakesOnlyItsPartitionIncomplete(t *testing.T) {
	for name, detect := range map[string]func(f *fixture, w write){
		"read": func(f *fixture, w write) {
			requireEqual(t, "Read status", f.sendRead(pki.RoleClient, w.record).Status, wire.StatusStorageError)
		},
		"scrub": func(f *fixture, _ write) { requireNoError(t, f.Maintain(f.now+2*time.Hour)) },
		"read error": func(f *fixture, w write) {
			f.getFS().SetFault(failOperation(memfs.OperationRead, syscall.EIO))
			requireEqual(t, "Read status", f.sendRead(pki.RoleClient, w.record).Status, wire.StatusStorageError)
			f.getFS().SetFault(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			writes := f.writeSegments()
			f.commit(writes[12])
			summaries, bootID := f.getSummaries(), f.getBootID()
			f.corruptValue(writes[1])
			detect(f, writes[1])
			requireEqual(t, "states", f.getStates(), []wire.State{wire.StateActive, wire.StateIncomplete, wire.StateActive, wire.StateActive})
			requireEqual(t, "summary is unchanged", f.getSummaries()[1].Hash == summaries[1].Hash, false)

			inFlight := wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: allPartitions, BootID: bootID}}
			requireEqual(t, "status of the Activate in flight", f.send(pki.RoleRepair, inFlight).reply.Status, wire.StatusStaleBootID)
			restarted := f.openCrashedCopy(func(*memfs.FS) {})
			requireEqual(t, "state after a restart", restarted.getStates()[1], wire.StateIncomplete)
			restarted.requireRecord(writes[1].record, write{})

			f.maintainUntilIdle()
			requireEqual(t, "the damaged segment exists", slices.Contains(f.listFiles(), firstSegmentName), false)
			f.requireRepair(writes)
			f.activateAll()
			requireEqual(t, "summaries after the repair", f.getSummaries(), summaries)
		})
	}
}

func TestCorruptSupersededValueIsOnlyDropped(t *testing.T) {
	f, superseded := startFixture(t, newOptions(t)), newWrite(0, 1)
	f.storeAndCommit(superseded)
	f.storeAndCommit(newWrite(0, 2))
	f.corruptValue(superseded)
	requireEqual(t, "fetched version count", len(f.fetch(superseded).Versions), 0)
	f.requireAllStates(wire.StateActive)
}

func failOperation(failing memfs.Operation, err error) memfs.Fault {
	return func(operation memfs.Operation, _ string) error {
		if operation == failing {
			return err
		}
		return nil
	}
}

func TestFailedSyncStopsAcknowledgementsUntilReopen(t *testing.T) {
	f, first, second := startFixture(t, newOptions(t)), newWrite(0, 1), newWrite(0, 2)
	f.store(first)
	f.getFS().SetFault(failOperation(memfs.OperationSync, syscall.EIO))
	recorder := f.sendStore(pki.RoleClient, second)
	if f.Sync(f.now) == nil {
		t.Fatal("Sync succeeded, expected EIO")
	}
	f.getFS().SetFault(nil)
	for _, reply := range []*wire.Reply{recorder.reply, f.sendStore(pki.RoleClient, first).reply, f.sendStore(pki.RoleClient, second).reply} {
		requireEqual(t, "Store status", reply.Status, wire.StatusStorageError)
	}
	// The page cache still has the second version, so the reopened replica shows it and must make it durable.
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
	f.requireRecord(first.record, write{}, first, second)
	f.openCrashedCopy(func(*memfs.FS) {}).requireRecord(first.record, write{}, first, second)
}

func TestMapIsNotConfirmedUnlessDurable(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.getFS().SetFault(failOperation(memfs.OperationSyncDirectory, syscall.EIO))
	request := wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: signMap(t, 2, withServer, nil).Signed()}}
	requireEqual(t, "Exchange status", f.send(pki.RoleAdmin, request).reply.Status, wire.StatusStorageError)
	requireEqual(t, "epoch", f.call(wire.Request{Kind: wire.KindStatus}).Map.Epoch, 1)
	// The reopened replica finds the renamed manifest and shows its map, so it must make that durable.
	f.getFS().SetFault(nil)
	f.reopen()
	requireEqual(t, "epoch after reopening", f.Map().Epoch, 2)
	requireEqual(t, "epoch after a power loss", f.openCrashedCopy(func(*memfs.FS) {}).Map().Epoch, 2)
}
