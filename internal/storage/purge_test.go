package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/storage/memfs"
)

func TestReleasedValueLeavesTheFilesByTheDeadline(t *testing.T) {
	for directoryID := range uint64(20) {
		fileSystem, now := memfs.New(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		l, err := storage.OpenLog(fileSystem, storage.Options{NewDirectoryID: directoryID + 1, Now: func() time.Time { return now }})
		if err != nil {
			t.Fatal(err)
		}
		_, err = l.Replay(func(storage.Entry) {})
		err = errors.Join(err, l.Start(nil))
		kept := storage.Payload{Value: bytes.Repeat([]byte("kept"), 10_000)}
		keptLocation := l.Append(storage.Entry{Kind: storage.KindValue}, kept)
		l.Release(l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: []byte("erased")}))
		copyCount := 0
		for deadline := now.Add(storage.PurgeDeadline); err == nil && now.Before(deadline); now = now.Add(time.Hour) {
			for hasWork := true; err == nil && hasWork; hasWork = l.NeedsMaintenance() {
				err = errors.Join(l.Sync(), l.Maintain(0))
				entries, drainErr := l.DrainSegment()
				if slices.ContainsFunc(entries, func(entry storage.Entry) bool { return entry.Location == keptLocation }) {
					original := keptLocation
					keptLocation = l.Append(storage.Entry{Kind: storage.KindValue}, kept)
					err = errors.Join(err, l.Sync())
					l.Release(original)
					copyCount++
				}
				err = errors.Join(err, drainErr)
			}
		}
		var contents []byte
		for number := range 10 {
			contents = append(contents, fileSystem.GetContents(fmt.Sprintf("%012d.segment", number))...)
		}
		if err != nil || bytes.Contains(contents, []byte("erased")) || !bytes.Contains(contents, kept.Value) || copyCount != 1 {
			t.Fatalf("directory %d: %d copies, error %v; expected files with only the kept value, after one copy", directoryID, copyCount, err)
		}
	}
}

// 0.6 listed-12. Each outage lasts one purge period, so most of these directories restart outside the window.
func TestPurgeThatAnOutageHasMissedIsDueAtTheStart(t *testing.T) {
	for directoryID := range uint64(4) {
		fileSystem := storage.DirectoryFS(t.TempDir())
		for _, outage := range []time.Duration{0, storage.PurgeDeadline} {
			now := time.Now().Add(outage)
			l, err := storage.OpenLog(fileSystem, storage.Options{NewDirectoryID: directoryID + 1, Now: func() time.Time { return now }})
			if err != nil {
				t.Fatal(err)
			}
			var erased storage.Location
			_, err = l.Replay(func(entry storage.Entry) { erased = entry.Location })
			err = errors.Join(err, l.Start(nil))
			if outage == 0 {
				l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: make([]byte, 10_000)})
				l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: []byte("erased")})
			} else if l.Release(erased); !l.NeedsMaintenance() {
				t.Errorf("directory %d has no compaction due after an outage of %v", directoryID, outage)
			}
			if err := errors.Join(err, l.Sync(), l.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}
