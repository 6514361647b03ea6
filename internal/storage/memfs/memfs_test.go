package memfs

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/storage"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func requireContents(t *testing.T, fileSystem *FS, name, expected string) {
	t.Helper()
	if actual := string(fileSystem.GetContents(name)); actual != expected {
		t.Fatalf("%s holds %q, expected %q", name, actual, expected)
	}
}

func writeText(file storage.File, text string, offset int64) error {
	_, err := file.WriteAt([]byte(text), offset)
	return err
}

// createSyncedFile returns a directory whose file "a" durably holds "old".
func createSyncedFile(t *testing.T) (*FS, storage.File) {
	fileSystem := New()
	file, err := fileSystem.Create("a")
	requireNoError(t, err)
	requireNoError(t, writeText(file, "old", 0), file.Sync(), fileSystem.SyncDirectory())
	return fileSystem, file
}

func TestCrashDropsUnsyncedChanges(t *testing.T) {
	fileSystem, file := createSyncedFile(t)
	requireNoError(t, writeText(file, "newer", 0), fileSystem.Rename("a", "b"))
	snapshot := fileSystem.Clone()
	fileSystem.Crash(nil)
	requireContents(t, fileSystem, "a", "old")
	requireContents(t, fileSystem, "b", "")
	requireContents(t, snapshot, "b", "newer")
	if writeText(file, "late", 0) == nil {
		t.Fatal("a write to a file from before the crash succeeded")
	}
}

func TestCrashTearsOnlyUnsyncedData(t *testing.T) {
	fileSystem, file := createSyncedFile(t)
	requireNoError(t, writeText(file, strings.Repeat("x", 2000), 3))
	hasGap := false
	for seed := range uint64(50) {
		clone := fileSystem.Clone()
		clone.Crash(rand.New(rand.NewPCG(seed, 0)))
		contents := string(clone.GetContents("a"))
		if !strings.HasPrefix(contents, "old") {
			t.Fatalf("seed %d: the synced prefix is lost", seed)
		}
		hasGap = hasGap || strings.Contains(contents, "\x00x")
	}
	if !hasGap {
		t.Fatal("no crash kept a later sector without an earlier one")
	}
}

func TestFailedSyncLosesDataThatTheCacheStillShows(t *testing.T) {
	fileSystem, file := createSyncedFile(t)
	requireNoError(t, writeText(file, "new", 0))
	fileSystem.SetFault(func(Operation, string) error { return syscall.EIO })
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	fileSystem.SetFault(nil)
	requireNoError(t, file.Sync())
	requireContents(t, fileSystem, "a", "new")
	fileSystem.EvictCache()
	requireContents(t, fileSystem, "a", "old")
}
