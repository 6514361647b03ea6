package storage_test

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/storage/memfs"
)

func TestSegmentIsDeletedOnlyAfterBufferedEntriesAreSynced(t *testing.T) {
	fileSystem, commitCount := memfs.New(), 0
	startLog := func() *storage.Log {
		l, err := storage.OpenLog(fileSystem, storage.Options{SegmentBytes: 1024})
		if err != nil {
			t.Fatal(err)
		}
		_, err = l.Replay(func(entry storage.Entry) {
			if entry.Kind == storage.KindCommit {
				commitCount++
			}
		})
		if err := errors.Join(err, l.Start(nil)); err != nil {
			t.Fatal(err)
		}
		return l
	}
	l := startLog()
	maintainUntilIdle := func() {
		for hasWork := true; hasWork; hasWork = l.NeedsMaintenance() {
			if err := l.Maintain(0); err != nil {
				t.Fatal(err)
			}
			if _, err := l.DrainSegment(); err != nil {
				t.Fatal(err)
			}
		}
	}
	superseded := l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: make([]byte, 2000)})
	if err := l.Sync(); err != nil {
		t.Fatal(err)
	}
	for range 4 { // seals the value's segment and leaves the log idle
		maintainUntilIdle()
	}
	l.Append(storage.Entry{Kind: storage.KindCommit}, storage.Payload{})
	l.Release(superseded)
	maintainUntilIdle()
	fileSystem.Crash(nil)
	startLog()
	if remainingBytes := len(fileSystem.GetContents("000000000001.segment")); commitCount != 1 {
		t.Fatalf("%d commits survived and the first segment has %d bytes, expected the commit", commitCount, remainingBytes)
	}
}
