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

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// diskHistory is a directory with sealed segments and a head, and its state before each write.
type diskHistory struct {
	*fixture
	writes    []write // the newest version of each record
	snapshots []*memfs.FS
}

func newRandomWrite(random *rand.Rand, recordNumber int, counter uint64, valueBytes int) write {
	value := make([]byte, valueBytes)
	for index := range value {
		value[index] = byte(1 + random.IntN(255))
	}
	return newWriteWithValue(recordNumber, counter, value)
}

// newDiskHistory stores blind and conditional versions, committed and pending ones, and superseded ones.
func newDiskHistory(t *testing.T) *diskHistory {
	options, random := newOptions(t), rand.New(rand.NewPCG(1, 1))
	options.SegmentBytes, options.Random = 9000, random.Uint64
	h := &diskHistory{fixture: startFixture(t, options), writes: make([]write, 22)}
	for index := range 26 {
		h.maintainUntilIdle()
		h.snapshots = append(h.snapshots, h.getFS().Clone())
		w := newRandomWrite(random, index%len(h.writes), uint64(index+1), 16+random.IntN(1400))
		if index%3 == 0 {
			w.version.Origin, w.version.Sequence, w.version.Ballot = 1, 2, wire.Ballot{byte(index % 2)}
		}
		if h.store(w); index != 7 {
			h.commit(w)
		}
		h.writes[index%len(h.writes)] = w
	}
	requireNoError(t, h.Sync(h.now))
	return h
}

// openCopy opens the directory as the end of the process would leave it, after damage has changed it.
func (h *diskHistory) openCopy(damage func(*memfs.FS)) *fixture {
	h.getFS().WriteBack()
	return h.openCrashedCopy(damage)
}

// damageRunningCopy damages the directory of an active replica, and then lets it scrub, compact and, after a failure, reopen.
func (h *diskHistory) damageRunningCopy(damage func(*memfs.FS)) *fixture {
	f := h.openCopy(func(*memfs.FS) {})
	f.activateAll()
	f.maintainUntilIdle()
	damage(f.getFS())
	f.now += 2 * time.Hour
	for hasWork := true; hasWork; hasWork = f.NeedsMaintenance() {
		if f.Maintain(f.now) != nil {
			f.reopenAfterFailure()
		}
	}
	return f
}

func (f *fixture) reopenAfterFailure() {
	f.t.Helper()
	_ = f.Close()
	reopened, err := f.Reopen(f.options)
	requireNoError(f.t, err)
	f.Replica = reopened
}

// requireConfinedTo requires that a partition is incomplete only if one of its newest values lay in the given part of a file.
func (h *diskHistory) requireConfinedTo(damaged *fixture, description, name string, start, end int) {
	h.t.Helper()
	for partition, state := range damaged.getStates() {
		isAffected := slices.ContainsFunc(h.writes, func(w write) bool {
			offset := bytes.Index(h.getFS().GetContents(name), w.value)
			return int(h.Map().GetPartition(w.record)) == partition && offset >= 0 && offset < end && offset+len(w.value) > start
		})
		if state == wire.StateIncomplete && !isAffected {
			h.t.Fatalf("partition %d is incomplete after %s, expected only those with a value there", partition, description)
		}
	}
}

func (h *diskHistory) getHeadName() string {
	names := slices.DeleteFunc(h.listFiles(), func(name string) bool { return !strings.HasSuffix(name, ".segment") })
	return names[len(names)-1]
}

func getBlock(contents []byte, offset, blockBytes int) []byte {
	block := make([]byte, blockBytes)
	copy(block, contents[min(offset, len(contents)):])
	return block
}

// listBlockFaults returns every way in which the tests damage one block.
func (h *diskHistory) listBlockFaults(name string, offset, blockBytes int) map[string]func(*memfs.FS) {
	faults := map[string]func(*memfs.FS){}
	if blockBytes == 4096 { // The page cache fails whole pages.
		faults["unreadable"] = func(disk *memfs.FS) { disk.SetUnreadableRange(name, offset, blockBytes) }
	}
	isListed := map[string]bool{string(getBlock(h.getFS().GetContents(name), offset, blockBytes)): true}
	addFault := func(kind string, block []byte) {
		if !isListed[string(block)] {
			isListed[string(block)], faults[kind] = true, func(disk *memfs.FS) { disk.OverwriteRange(name, offset, block) }
		}
	}
	addFault("zeroed", make([]byte, blockBytes))
	for index, snapshot := range h.snapshots {
		addFault(fmt.Sprintf("stale since write %d", index), getBlock(snapshot.GetContents(name), offset, blockBytes))
	}
	for _, source := range h.listFiles() {
		for _, sourceOffset := range []int{offset, offset + blockBytes} {
			addFault(fmt.Sprintf("misdirected from %s at %d", source, sourceOffset), getBlock(h.getFS().GetContents(source), sourceOffset, blockBytes))
		}
	}
	return faults
}

func TestEveryBlockFaultIsDetectedConfinedAndRepaired(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	h, caseCount, lostCount := newDiskHistory(t), 0, 0
	for _, blockBytes := range []int{512, 4096} {
		for _, name := range h.listFiles() {
			contents := h.getFS().GetContents(name)
			usedBytes := len(bytes.TrimRight(contents, "\x00"))
			for offset := 0; offset < len(contents); offset += blockBytes {
				for kind, fault := range h.listBlockFaults(name, offset, blockBytes) {
					description := fmt.Sprintf("the %d bytes of %s at %d are %s", blockBytes, name, offset, kind)
					// Anything but zeros after the last batch may have been another batch, of any partition.
					hidesEnd := name == h.getHeadName() && offset < usedBytes+10 && offset+blockBytes > usedBytes &&
						(kind == "unreadable" || strings.HasPrefix(kind, "misdirected"))
					for index, damaged := range []*fixture{h.damageRunningCopy(fault), h.openCopy(fault)} {
						lostCount += damaged.requireNoSilentLoss(description, h.writes)
						if index == 0 || !hidesEnd {
							// One read covers a value and its header, which has up to 117 bytes.
							h.requireConfinedTo(damaged, description, name, offset, offset+blockBytes+117)
						}
						damaged.requireRepair(h.writes)
						caseCount++
					}
				}
			}
		}
	}
	t.Logf("%d cases lost %d values", caseCount, lostCount/2)
	if lostCount == 0 {
		t.Fatal("no fault damaged a value")
	}
}

func TestZeroedEndOfLogIsNeverTakenForTornWrite(t *testing.T) {
	for name, stop := range map[string]func(*diskHistory){
		"kill":                         func(h *diskHistory) { h.getFS().WriteBack() },
		"close and power loss":         func(h *diskHistory) { requireNoError(t, h.Close()) },
		"power loss after maintenance": func(h *diskHistory) { requireNoError(t, h.Maintain(h.now)) },
	} {
		h := newDiskHistory(t)
		stop(h)
		head := h.getHeadName()
		contents := bytes.TrimRight(h.getFS().GetContents(head), "\x00")
		for offset := 0; offset < len(contents)-200; offset += 37 {
			damaged := h.openCrashedCopy(func(disk *memfs.FS) { disk.OverwriteRange(head, offset, make([]byte, len(contents))) })
			if description := fmt.Sprintf("%s, with zeros from offset %d", name, offset); damaged.requireNoSilentLoss(description, h.writes) == 0 {
				t.Fatalf("no value is lost after %s", description)
			}
		}
	}
}

func TestUnreadableFileDoesNotPreventOpening(t *testing.T) {
	h := newDiskHistory(t)
	for _, unreadable := range h.listFiles() {
		damaged := h.openCopy(func(disk *memfs.FS) {
			disk.SetFault(func(operation memfs.Operation, name string) error {
				if operation == memfs.OperationRead && name == unreadable {
					return syscall.EIO
				}
				return nil
			})
		})
		lostCount := damaged.requireNoSilentLoss("EIO in "+unreadable, h.writes)
		requireEqual(t, "EIO in "+unreadable+" loses values", lostCount > 0, strings.HasSuffix(unreadable, ".segment"))
		damaged.requireRepair(h.writes)
	}
}
