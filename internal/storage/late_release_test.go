package storage_test

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// A server that was off during an erasure releases the value only in its catch-up, after the log's first check.
func TestValueThatTheCatchUpReleasesIsDueAfterAnOutage(t *testing.T) {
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
}

// checkLateRelease releases a value at delay after the end of an outage. Its segment is one that the log has begun since.
func checkLateRelease(t *testing.T, delay, timeout time.Duration, afterRelease ...func(*storage.Log)) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	directory := writeErasedValue(t, now)
	now = now.Add(2 * storage.PurgeDeadline)
	runLogWithClock(t, directory, &now, func(l *storage.Log, last storage.Location) {
		completeMaintenance := func() {
			for l.NeedsMaintenance() {
				err := l.Maintain(0)
				entries, drainErr := l.DrainSegment()
				if err := errors.Join(err, drainErr); err != nil {
					t.Fatal(err)
				}
				if len(entries) > 0 {
					l.Release(entries[0].Location)
				}
			}
		}
		l.Release(last)
		completeMaintenance()
		l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: make([]byte, 10_000)})
		copied := l.Append(storage.Entry{Kind: storage.KindValue}, storage.Payload{Value: []byte("erased")})
		now = now.Add(delay)
		completeMaintenance()
		l.Release(copied)
		for _, step := range afterRelease {
			step(l)
			completeMaintenance()
		}
		now = now.Add(timeout)
		if !l.NeedsMaintenance() {
			t.Errorf("no compaction is due %v after a release at %v", timeout, delay)
		}
	})
}

func TestValueThatCompactionHasCopiedBeforeTheCatchUpIsDue(t *testing.T) {
	checkLateRelease(t, time.Minute, 59*time.Minute)
	checkLateRelease(t, 2*time.Hour, 4*time.Hour)
	checkLateRelease(t, 23*time.Hour, time.Hour)
}

func TestRestartBeforeTheCatchUpKeepsTheMissedWindows(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	directory := writeErasedValue(t, now)
	now = now.Add(2 * storage.PurgeDeadline)
	runLogWithClock(t, directory, &now, func(l *storage.Log, _ storage.Location) {
		now = now.Add(2 * time.Hour)
		if err := errors.Join(l.Maintain(0), l.Maintain(0)); err != nil {
			t.Fatal(err)
		}
	})
	runLog(t, directory, now, func(l *storage.Log, erased storage.Location) {
		if l.Release(erased); !l.NeedsMaintenance() {
			t.Error("no compaction is due after the restart")
		}
	})
}

func TestValueThatRepairReleasesAfterOverADayIsDue(t *testing.T) {
	knownbug.ExpectFailure(t, "s2access-4", `no compaction is due`, func(t *testing.T) { checkLateRelease(t, 25*time.Hour, time.Hour) })
}

func TestRequestedPurgeIsDueAfterAnHour(t *testing.T) {
	checkLateRelease(t, 25*time.Hour, time.Hour, (*storage.Log).RequestPurge)
}
