package replica

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// listFileFaults returns every way in which the tests remove or replace the named files together.
func (h *diskHistory) listFileFaults(names ...string) map[string]func(*memfs.FS) {
	faults := map[string]func(*memfs.FS){}
	addFault := func(kind string, getContents func(name string) []byte) {
		for _, isInPlace := range []bool{false, true} {
			faults[fmt.Sprintf("%v: %s, in place: %t", names, kind, isInPlace)] = func(disk *memfs.FS) {
				for _, name := range names {
					disk.ReplaceFile(name, getContents(name), isInPlace)
				}
			}
		}
	}
	getCurrent := h.getFS().GetContents
	addFault("removed", func(string) []byte { return nil })
	addFault("emptied", func(string) []byte { return []byte{} })
	addFault("zeroed", func(name string) []byte { return make([]byte, len(getCurrent(name))) })
	addFault("copied", getCurrent)
	if len(names) == 1 {
		addFault("halved", func(name string) []byte { return getCurrent(name)[:len(getCurrent(name))/2] })
		for index, snapshot := range h.snapshots {
			addFault(fmt.Sprintf("as before write %d", index), snapshot.GetContents)
		}
	}
	return faults
}

func TestEveryFileCanBeRemovedOrReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	h := newDiskHistory(t)
	for _, name := range h.listFiles() {
		for description, fault := range h.listFileFaults(name) {
			running, restarted := h.damageRunningCopy(fault), h.openCopy(fault)
			isSegment, isHead := strings.HasSuffix(name, ".segment"), name == h.getHeadName()
			if isStillOpen := !isHead && strings.HasSuffix(description, "false"); !isSegment || isStillOpen {
				running.requireAllStates(wire.StateActive)
				requireEqual(t, "lost write count after "+description, running.requireNoSilentLoss(description, h.writes), 0)
			}
			for _, damaged := range []*fixture{running, restarted} {
				requireEqual(t, "MANIFEST.copy after "+description, damaged.getFS().GetContents("MANIFEST.copy"), damaged.getFS().GetContents("MANIFEST"))
				damaged.requireNoSilentLoss(description, h.writes)
				if !isHead {
					h.requireConfinedTo(damaged, description, name, 0, 1<<30)
				}
				damaged.requireRepair(h.writes)
			}
		}
	}
}

func TestLossOfAnyTwoFilesOrOfAllIsReported(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	h := newDiskHistory(t)
	names := h.listFiles()
	groups := [][]string{names}
	for index, first := range names {
		for _, second := range names[:index] {
			groups = append(groups, []string{first, second})
		}
	}
	for _, group := range groups {
		for description, fault := range h.listFileFaults(group...) {
			for _, damaged := range []*fixture{h.damageRunningCopy(fault), h.openCopy(fault)} {
				damaged.requireNoSilentLoss(description, h.writes)
				damaged.requireRepair(h.writes)
			}
		}
	}
}

func copyFiles(source, destination *memfs.FS, isInPlace bool, names ...string) {
	for _, name := range names {
		destination.ReplaceFile(name, source.GetContents(name), isInPlace)
	}
}

func TestStaleManifestsLoseNoSegment(t *testing.T) {
	h := newDiskHistory(t)
	damaged := h.openCopy(func(disk *memfs.FS) { copyFiles(h.snapshots[0], disk, true, "MANIFEST", "MANIFEST.copy") })
	damaged.requireAllStates(wire.StateIncomplete)
	requireEqual(t, "lost write count", damaged.requireNoSilentLoss("stale manifests", h.writes), 0)
}

func TestManifestFromBeforeWipeIsNotTrusted(t *testing.T) {
	old := startFixture(t, newOptions(t))
	old.store(newWrite(0, 1))
	for range 3 { // gives it the higher generation
		old.reopen()
		old.activateAll(wire.RecordID{1})
		old.reopen()
		old.activateAll()
	}
	wiped := openFixture(t, newOptions(t))
	wiped.openCrashedCopy(func(disk *memfs.FS) { copyFiles(old.getFS(), disk, true, "MANIFEST") }).requireAllStates(wire.StateIncomplete)
}

func TestFileFromAnotherLogIsReported(t *testing.T) {
	f, other, writes := startFixture(t, newOptions(t)), startFixture(t, newOptions(t)), []write{newWrite(0, 1)}
	f.store(writes[0])
	for counter := range uint64(3) {
		other.store(newWrite(1, counter+1))
	}
	f.getFS().WriteBack()
	for _, name := range f.listFiles() {
		damaged := f.openCrashedCopy(func(disk *memfs.FS) { copyFiles(other.getFS(), disk, true, name) })
		damaged.requireNoSilentLoss("another log's "+name, writes)
		damaged.requireRepair(writes)
	}
}

func TestStoreIsNotAcknowledgedIntoRemovedSegment(t *testing.T) {
	h := newDiskHistory(t)
	h.getFS().ReplaceFile(h.getHeadName(), nil, false)
	recorder := h.sendStore(pki.RoleClient, newWrite(100, 1))
	_ = h.Sync(h.now)
	requireEqual(t, "Store status", recorder.reply.Status, wire.StatusStorageError)
	h.reopenAfterFailure()
	h.requireAllStates(wire.StateIncomplete)
}

func TestDirectoryRolledBackUnderRunningReplicaIsIncomplete(t *testing.T) {
	h := newDiskHistory(t)
	for _, snapshot := range h.snapshots {
		damaged := h.damageRunningCopy(func(disk *memfs.FS) { copyFiles(snapshot, disk, false, h.listFiles()...) })
		damaged.requireAllStates(wire.StateIncomplete)
		damaged = h.damageRunningCopy(func(disk *memfs.FS) { copyFiles(snapshot, disk, true, h.listFiles()...) })
		damaged.requireNoSilentLoss("a rollback in place", h.writes)
		damaged.requireRepair(h.writes)
	}
}
