package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/storage"
)

// runLog opens the log at now, passes it and its last entry to use, and closes it. The segments then have now as their modification time.
func runLog(t *testing.T, directory string, now time.Time, use func(l *storage.Log, last storage.Location)) {
	t.Helper()
	l, err := storage.OpenLog(storage.DirectoryFS(directory), storage.Options{NewDirectoryID: 1, Now: func() time.Time { return now }})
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
		err = errors.Join(err, os.Chtimes(path, now, now))
	}
	if err := errors.Join(err, globErr); err != nil {
		t.Fatal(err)
	}
}

// What remains of 0.6 listed-12: the server appends, and restarts before it has compacted the segment.
func TestPurgeThatAnOutageHasMissedStaysDueAfterARestart(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-12", "no compaction is due after start 2", func(t *testing.T) {
		directory, now := t.TempDir(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		runLog(t, directory, now, func(l *storage.Log, _ storage.Location) {
			l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: make([]byte, 10_000)})
			l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: []byte("erased")})
		})
		for startNumber := 1; startNumber <= 2; startNumber++ {
			runLog(t, directory, now.Add(storage.PurgeDeadline), func(l *storage.Log, erased storage.Location) {
				l.Release(erased)
				if !l.NeedsMaintenance() {
					t.Fatalf("no compaction is due after start %d, although the purge deadline has passed", startNumber)
				}
				l.Append(storage.Entry{Kind: storage.KindCommit}, storage.Payload{})
			})
		}
	})
}
