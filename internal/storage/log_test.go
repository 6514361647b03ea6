package storage

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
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
	l, err := OpenLog(DirectoryFS(directory), Options{})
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
	entry.Location = l.Append(entry, Payload{Value: []byte("value")})
	requireNoError(t, errors.Join(l.Sync(), l.Close()))

	l, entries := startLog(t, directory)
	defer l.Close()
	value, err := l.ReadValue(new([]byte), entry.Location, entry.Version)
	requireNoError(t, err)
	if !slices.Equal(entries, []Entry{entry}) || string(value) != "value" {
		t.Fatalf("entries are %v with value %q, expected %v with \"value\"", entries, value, entry)
	}
}

func TestDirectoryIsLockedEvenWithoutLockFile(t *testing.T) {
	directory := t.TempDir()
	l, _ := startLog(t, directory)
	defer l.Close()
	_ = os.Remove(filepath.Join(directory, "LOCK")) // Windows refuses this.
	if _, err := OpenLog(DirectoryFS(directory), Options{}); err == nil || !strings.Contains(err.Error(), "locked") {
		t.Fatalf("error is %v, expected one about the lock", err)
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	directory, body := t.TempDir(), []byte{3, 0, 0, 0, 0, 0, 0, 0}
	requireNoError(t, os.WriteFile(filepath.Join(directory, manifestNames[0]), byteOrder.AppendUint32(body, computeChecksum(body)), 0o600))
	if _, err := OpenLog(DirectoryFS(directory), Options{}); err == nil || !strings.Contains(err.Error(), "format version is 3, expected 1 to 2") {
		t.Fatalf("error is %v, expected one that names both versions", err)
	}
}

func FuzzScanSegment(f *testing.F) {
	entry := Entry{Kind: KindValue, Location: Location{Segment: 1, Offset: batchHeaderBytes, ValueBytes: 1}}
	batch := finishBatch(append(appendEntryHeader(make([]byte, batchHeaderBytes), &entry, computeChecksum([]byte{9}), 0), 9), 1, 0)
	f.Add(batch, appendBatchToIndex(nil, batch, 0))
	f.Fuzz(func(t *testing.T, data, index []byte) {
		scan := scanner{segmentNumber: 1, data: slices.Clone(data)}
		scan.applyIndex(index, 1<<20)
		contents := scan.scanBatches()
		if !isIndexComplete(contents.index, 1, contents.length) || int(contents.length) > len(scan.data) {
			t.Fatalf("the batches end at %d, expected a complete index and at most %d bytes", contents.length, len(scan.data))
		}
	})
}

func TestCorrectValueRepairsOneBitAndNeverTwo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, valueBytes := range []int{1, 100, 2048, wire.MaxStoredBytes} {
		expected := make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		for _, bitIndex := range []int{0, random.IntN(8 * valueBytes), 8*valueBytes - 1} {
			value := slices.Clone(expected)
			value[bitIndex/8] ^= 1 << (bitIndex % 8)
			if !correctData(value, computeChecksum(expected), wire.Version{Digest: sha256.Sum256(expected)}.MatchesValue) || !slices.Equal(value, expected) {
				t.Errorf("bit %d of %d bytes is not corrected", bitIndex, valueBytes)
			}
		}
		// The checksum points at a bit whose correction gives another value than the digest names.
		other := slices.Clone(expected)
		other[0] ^= 1
		checksum := computeChecksum(other)
		if other[0] ^= 2; correctData(other, checksum, wire.Version{Digest: sha256.Sum256(expected)}.MatchesValue) {
			t.Errorf("a value of %d bytes with two flipped bits is accepted", valueBytes)
		}
	}
}

func TestCrashBetweenTheRenamesOfANewDirectoryIDIsNoLoss(t *testing.T) {
	for _, name := range manifestNames {
		directory := t.TempDir()
		l, _ := startLog(t, directory)
		earlier, err := os.ReadFile(filepath.Join(directory, name))
		requireNoError(t, errors.Join(err, l.ChangeDirectoryID(7), l.Close()))
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), earlier, 0o600))
		l, _ = startLog(t, directory)
		if id := l.GetPosition().DirectoryID; id != 7 {
			t.Errorf("with an earlier %s the directory ID is %d, expected 7", name, id)
		}
		requireNoError(t, l.Close())
	}
}
