package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/storage"
)

// runLog opens the log at now, passes it and its last entry to use, and closes it. The segments then have now as their modification time.
func runLog(t *testing.T, directory string, now time.Time, use func(l *storage.Log, last storage.Location)) {
	t.Helper()
	runLogWithClock(t, directory, &now, use)
}

// runLogWithClock is runLog for a function that advances *now.
func runLogWithClock(t *testing.T, directory string, now *time.Time, use func(l *storage.Log, last storage.Location)) {
	t.Helper()
	l, err := storage.OpenLog(storage.DirectoryFS(directory), storage.Options{NewDirectoryID: 1, Now: func() time.Time { return *now }})
	if err != nil {
		t.Fatal(err)
	}
	var last storage.Location
	_, err = l.Replay(func(entry storage.Entry) {
		if entry.Kind.HasValue() {
			last = entry.Location
		}
	})
	if err := errors.Join(err, l.Start(nil)); err != nil {
		t.Fatal(err)
	}
	use(l, last)
	err = errors.Join(l.Sync(), l.Close())
	paths, globErr := filepath.Glob(filepath.Join(directory, "*.segment"))
	for _, path := range paths {
		err = errors.Join(err, os.Chtimes(path, *now, *now))
	}
	if err := errors.Join(err, globErr); err != nil {
		t.Fatal(err)
	}
}

// writeErasedValue returns a directory whose last entry is to be released.
func writeErasedValue(t *testing.T, now time.Time) (directory string) {
	directory = t.TempDir()
	runLog(t, directory, now, func(l *storage.Log, _ storage.Location) {
		l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: make([]byte, 10_000)})
		l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: []byte("erased")})
	})
	return directory
}

// 0.6 listed-12: the server appends, and restarts before it has compacted the segment.
func TestPurgeThatAnOutageHasMissedStaysDueAfterARestart(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"with its file":       func(string) error { return nil },
		"from release 0.6.0":  os.RemoveAll,
		"with a damaged file": func(path string) error { return os.WriteFile(path, []byte("0123456789abcdef"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
			directory := writeErasedValue(t, now)
			if err := changeFile(filepath.Join(directory, "PURGED")); err != nil {
				t.Fatal(err)
			}
			for startNumber := 1; startNumber <= 3; startNumber++ {
				runLog(t, directory, now.Add(storage.PurgeDeadline), func(l *storage.Log, erased storage.Location) {
					l.Release(erased)
					if !l.NeedsMaintenance() {
						t.Fatalf("no compaction is due after start %d, although the purge deadline has passed", startNumber)
					}
					l.Append(storage.Entry{Kind: storage.KindCommit}, storage.Payload{})
					if startNumber == 2 {
						if err := l.Maintain(0); err != nil { // It seals the segment, but does not compact it.
							t.Fatal(err)
						}
					}
				})
			}
		})
	}
}

func TestRestartRepeatsNoWindowThatFoundNothingToPurge(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	directory := writeErasedValue(t, now)
	now = now.Add(storage.PurgeDeadline)
	runLogWithClock(t, directory, &now, func(l *storage.Log, _ storage.Location) {
		now = now.Add(24 * time.Hour) // Until then, a repair may release the value.
		if err := errors.Join(l.Maintain(0), l.Maintain(0)); err != nil {
			t.Fatal(err)
		}
	})
	runLog(t, directory, now, func(l *storage.Log, erased storage.Location) {
		if l.Release(erased); l.NeedsMaintenance() {
			t.Error("a compaction is due before the segment's next window")
		}
	})
}
