package durability

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/util/clock"
)

func (f *fixture) putRecords(prefix string, recordCount int) {
	f.t.Helper()
	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	requireNoError(f.t, client.WaitUntilConnected(f.ctx))
	for index := range recordCount {
		key := fmt.Sprintf("%s/%d", prefix, index)
		f.expected[key] = bytes.Repeat([]byte(key), 1000)[:1000]
		_, err := client.Put(f.ctx, key, f.expected[key])
		requireNoError(f.t, err)
	}
}

// findRecord returns the first position of the record's ID in the server's files with that suffix, or an empty path.
func (f *fixture) findRecord(server *devcluster.Process, key, suffix string) (path string, offset int) {
	files, err := config.LoadClient(f.ClientConfigPath())
	requireNoError(f.t, err)
	keyring, err := files.LoadKeyring(f.Map())
	requireNoError(f.t, err)
	id := keyring.GetRecordID(key)
	paths, _ := filepath.Glob(filepath.Join(server.DataDirectory, "*"+suffix))
	for _, path := range paths {
		contents, _ := os.ReadFile(path) // A running server may have deleted it.
		if offset := bytes.Index(contents, id[:]); offset >= 0 {
			return path, offset
		}
	}
	return "", 0
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	for !isDone() {
		if !clock.Sleep(f.ctx, 50*time.Millisecond) {
			f.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (f *fixture) waitUntilStored(key string, servers []*devcluster.Process) {
	f.t.Helper()
	for _, server := range servers {
		f.waitUntil(server.ID+" stores "+key, func() bool {
			path, _ := f.findRecord(server, key, ".index")
			return path != ""
		})
	}
}

// The flips of one round hit the same record on all five servers, so four intact copies remain where a restart needs six sources.
func TestOneFlippedBitOnFiveOfNineServersAndFullRestart(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, devcluster.Options{GroupSize: 9}), rand.New(rand.NewPCG(1, 2))
	requireNoError(t, f.Start(f.ctx))
	for _, target := range []string{"value", "header", "header without an index file", "index", "MANIFEST"} {
		t.Log("flipping a bit in:", target)
		f.putRecords(target, 40)
		key, damaged := target+"/20", f.Servers[:5]
		f.waitUntilStored(key, damaged)
		f.killServers()
		for _, server := range damaged {
			path, offset := f.findRecord(server, key, ".segment")
			switch target {
			case "value":
				offset += 100 + random.IntN(900)
			case "header without an index file":
				requireNoError(t, os.Remove(strings.TrimSuffix(path, ".segment")+".index"))
			case "index":
				path, offset = f.findRecord(server, key, ".index")
			case "MANIFEST":
				path, offset = filepath.Join(server.DataDirectory, target), random.IntN(1000)
			}
			contents := readFile(t, path)
			contents[offset+random.IntN(64)] ^= 1 << random.IntN(8)
			requireNoError(t, os.WriteFile(path, contents, 0o600))
		}
		requireNoError(t, f.Start(f.ctx))
		f.requireExpectedValues(f.ClientConfigPath())
	}
}

func TestFilesRemovedUnderRunningServersAreRefilled(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not remove an open file")
	}
	t.Parallel()
	f := newFixture(t, devcluster.Options{GroupSize: 9})
	requireNoError(t, f.Start(f.ctx))
	f.putRecords("before", 40)
	f.waitUntilStored("before/39", f.Servers)
	// The first two servers lose data. The others lose only what they can write again, so a write quorum stays in service.
	for index, pattern := range []string{"", "*.segment", "MANIFEST*", "MANIFEST*", "MANIFEST*", "MANIFEST*", "*.index", "LOCK"} {
		paths, err := filepath.Glob(filepath.Join(f.Servers[index].DataDirectory, pattern))
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.Rename(path, filepath.Join(t.TempDir(), "removed")))
		}
	}
	f.putRecords("after", 40)
	f.waitUntilStored("before/0", f.Servers)
	for _, server := range f.Servers {
		f.waitUntil(server.ID+" has a manifest", func() bool {
			_, err := os.Stat(filepath.Join(server.DataDirectory, "MANIFEST"))
			return err == nil
		})
	}
	requireNoError(t, f.WaitUntilActive(f.ctx))
	f.killServers()
	requireNoError(t, f.Start(f.ctx))
	f.requireExpectedValues(f.ClientConfigPath())
}
