package storage_test

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/storage"
)

// A server that was off during an erasure releases the value only in its catch-up, after the log's first check.
func TestValueThatTheCatchUpReleasesIsDueAfterAnOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "s2access-4", `no compaction is due`, func(t *testing.T) {
		fileSystem := storage.DirectoryFS(t.TempDir())
		for _, outage := range []time.Duration{0, 2 * storage.PurgeDeadline} {
			now := time.Now().Add(outage)
			l, err := storage.OpenLog(fileSystem, storage.Options{NewDirectoryID: 1, Now: func() time.Time { return now }})
			if err != nil {
				t.Fatal(err)
			}
			var erased storage.Location
			_, err = l.Replay(func(entry storage.Entry) { erased = entry.Location })
			err = errors.Join(err, l.Start(nil))
			if outage == 0 {
				l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: make([]byte, 10_000)})
				l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: []byte("erased")})
			} else {
				wasDue := l.NeedsMaintenance()
				if l.Release(erased); !wasDue && !l.NeedsMaintenance() {
					t.Errorf("no compaction is due after an outage of %v", outage)
				}
			}
			if err := errors.Join(err, l.Sync(), l.Close()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
