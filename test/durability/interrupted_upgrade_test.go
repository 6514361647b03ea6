package durability

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

// loadDirectory returns a file system that holds a durable copy of directory.
func loadDirectory(t *testing.T, directory string) *memfs.FS {
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	fileSystem := memfs.New()
	for _, entry := range entries {
		fileSystem.ReplaceFile(entry.Name(), readFile(t, filepath.Join(directory, entry.Name())), false)
	}
	return fileSystem
}

// requireNoPartialFirstFormat fails if fileSystem has a converted segment beside a manifest that release 0.1.0 accepts.
func requireNoPartialFirstFormat(t *testing.T, fileSystem *memfs.FS) {
	t.Helper()
	manifest, err := fileSystem.Open("MANIFEST")
	requireNoError(t, err)
	var formatVersion [4]byte
	_, err = manifest.ReadAt(formatVersion[:], 0)
	requireNoError(t, errors.Join(err, manifest.Close()))
	names, err := fileSystem.List()
	requireNoError(t, err)
	isConverted := func(name string) bool { return len(name) == len("000000000001.segment") }
	if binary.LittleEndian.Uint32(formatVersion[:]) == 1 && slices.ContainsFunc(names, isConverted) {
		t.Fatalf("MANIFEST has format 1 beside the files %q", names)
	}
}

// The first start converts the data directory. It is interrupted at each file operation, and so is the second.
func TestInterruptedConversionLosesNothing(t *testing.T) {
	f, _ := unpackRelease(t, firstRelease)
	random := rand.New(rand.NewPCG(1, 2))
	interruptions := map[string]func(*memfs.FS){
		"kill":                           (*memfs.FS).Kill,
		"power loss":                     func(fileSystem *memfs.FS) { fileSystem.Crash(nil) },
		"power loss with partial writes": func(fileSystem *memfs.FS) { fileSystem.Crash(random) },
	}
	for _, server := range f.Servers[:2] { // s1 has one segment, and s2 has several.
		configuration, err := config.LoadServer(server.ConfigPath)
		requireNoError(t, err)
		_, store, err := configuration.Open()
		requireNoError(t, err)
		released := loadDirectory(t, server.DataDirectory)
		// start fails every file operation after the first allowedCount.
		start := func(fileSystem *memfs.FS, allowedCount int) (status wire.ServerStatus, err error) {
			defer fileSystem.SetFault(nil)
			fileSystem.SetFault(func(memfs.Operation, string) error {
				if allowedCount == 0 {
					return errors.New("interrupted")
				}
				allowedCount--
				return nil
			})
			opened, err := replica.Open(replica.Options{
				ServerID: server.ID, FS: fileSystem, BootstrapMap: store.Map(), PublicKey: store.PublicKey(),
			})
			if err != nil {
				return status, err
			}
			return opened.Status(), opened.Close()
		}
		for _, name := range slices.Sorted(maps.Keys(interruptions)) {
			for allowedCount, isFinished := 0, false; !isFinished; allowedCount++ {
				fileSystem := released.Clone()
				_, err := start(fileSystem, allowedCount)
				isFinished = err == nil
				interruptions[name](fileSystem)
				requireNoPartialFirstFormat(t, fileSystem)
				_, _ = start(fileSystem, random.IntN(allowedCount+1))
				interruptions[name](fileSystem)
				status, err := start(fileSystem, math.MaxInt)
				if err != nil || status.IncompleteCount > 0 || int(status.RecordCount) != firstRelease.recordCount+1 {
					t.Fatalf("%s, %s after %d operations: status is %+v and error is %v", server.ID, name, allowedCount, status, err)
				}
			}
		}
	}
}

// The servers that are not started stand for those of 0.1.0, with which no new host can talk.
func TestUpgradeFinishesAfterEarlyRestartsAndAPowerLoss(t *testing.T) {
	f, _ := unpackRelease(t, firstRelease)
	requireNoError(t, f.RepairAgents[0].Start())
	for _, upgradedCount := range []int{3, 5} {
		for _, server := range f.Servers[:upgradedCount] {
			f.startServer(server)
		}
		output, err := f.newCommand("status", "--timeout", "1s").CombinedOutput()
		if err == nil || bytes.Contains(output, []byte("maskstore recover")) {
			t.Errorf("status returned %v, expected an error and no advice to recover:\n%s", err, output)
		}
		f.killServers()
	}
	requireNoError(t, f.Start(f.ctx))
	f.requireReleasedRecords(f.ClientConfigPath())
}
