package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The crash and corruption tests are in package replica, which interprets the entries.

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startLog(t *testing.T, directory string) (l *Log, entries []Entry) {
	t.Helper()
	l, err := OpenLog(DirectoryFS(directory), 0)
	requireNoError(t, err)
	damage, err := l.Replay(func(entry Entry) { entries = append(entries, entry) })
	requireNoError(t, errors.Join(err, damage.Loss))
	requireNoError(t, l.Start([]byte("metadata")))
	return l, entries
}

func TestEntriesSurviveReopening(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "data")
	l, _ := startLog(t, directory)
	entry := Entry{Kind: KindValue, Epoch: 7, Record: wire.RecordID{1}, Version: wire.Version{Counter: 2, UnixNano: -3, Origin: 5, Sequence: 6, Ballot: wire.Ballot{7}, Digest: [32]byte{4}}}
	entry.Location = l.Append(entry, []byte("value"))
	requireNoError(t, errors.Join(l.Sync(), l.Close()))

	l, entries := startLog(t, directory)
	defer l.Close()
	value, err := l.ReadValue(new([]byte), entry.Location)
	requireNoError(t, err)
	if !slices.Equal(entries, []Entry{entry}) || string(value) != "value" {
		t.Fatalf("entries are %v with value %q, expected %v with \"value\"", entries, value, entry)
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	directory := t.TempDir()
	l, _ := startLog(t, directory)
	defer l.Close()
	if _, err := OpenLog(DirectoryFS(directory), 0); err == nil || !strings.Contains(err.Error(), "locked") {
		t.Fatalf("error is %v, expected one about the lock", err)
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, manifestName), appendChecksum([]byte{3, 0, 0, 0, 0, 0, 0, 0}), 0o600))
	if _, err := OpenLog(DirectoryFS(directory), 0); err == nil || !strings.Contains(err.Error(), "format version is 3, expected 1 to 2") {
		t.Fatalf("error is %v, expected one that names both versions", err)
	}
}

func FuzzScanSegment(f *testing.F) {
	entry := Entry{Kind: KindValue, Location: Location{Segment: 1, Offset: batchHeaderBytes, ValueBytes: 1}}
	f.Add(finishBatch(append(appendEntryHeader(make([]byte, batchHeaderBytes), &entry, computeChecksum([]byte{9})), 9), 1, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents := scanSegment(data, 1)
		visitIndexEntries(contents.index, 1, func(entry Entry) {
			if end := entry.Location.Offset + entryHeaderBytes + entry.Location.ValueBytes; end > contents.length || int(contents.length) > len(data) {
				t.Fatalf("an entry ends at %d and the batches at %d, expected both within %d bytes", end, contents.length, len(data))
			}
		})
	})
}
