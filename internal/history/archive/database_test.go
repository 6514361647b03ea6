package archive

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

type databaseFixture struct {
	*testing.T
	database
}

func (f *databaseFixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func getFirstGeneration(wire.RecordID) uint64 { return 0 }

func newDatabaseFixture(t *testing.T) *databaseFixture {
	db, _, err := openDatabase(t.TempDir(), "test", getFirstGeneration, newHealth(slog.Default()))
	f := &databaseFixture{t, db}
	f.check(err)
	t.Cleanup(func() { f.check(db.Close()) })
	return f
}

// addVersion returns the random value of a committed version.
func (f *databaseFixture) addVersion(record byte, counter uint64, committedAt time.Time) []byte {
	id, value := versionID{wire.RecordID{record}, wire.Version{Counter: counter}}, []byte(rand.Text()+rand.Text())
	f.check(f.addFacts([]confirmation{{versionID: id, fact: fact{kind: factStored}}, {versionID: id, fact: fact{kind: factCommitted}}}, committedAt))
	f.check(f.addValue(id, committedAt, value))
	return value
}

// listValues returns the counters of the record's versions that have a value, and the number of all its versions.
func (f *databaseFixture) listValues(record byte) (counters []uint64, versionCount int) {
	page, err := f.readPage(history.Query{Record: wire.RecordID{record}, Highest: wire.MaxETag, Limit: 100})
	f.check(err)
	for _, entry := range page.Entries {
		if entry.Stored != nil {
			counters = append(counters, entry.ETag.Counter)
		}
	}
	return counters, len(page.Entries)
}

func (f *databaseFixture) isInAnyFile(value []byte) bool {
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		contents, _ := os.ReadFile(path) // A compaction may have deleted the file.
		return bytes.Contains(contents, value[8:24])
	})
}

func TestErasureRemovesValuesFromEveryFileAndForGood(t *testing.T) {
	f := newDatabaseFixture(t)
	compacted, kept := f.addVersion(1, 1, startTime), f.addVersion(2, 1, startTime)
	f.check(f.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	flushed := f.addVersion(1, 2, startTime)
	f.check(f.Flush())
	inMemory := f.addVersion(1, 3, startTime)
	f.addVersion(1, 5, startTime)
	failed := f.addVersion(1, 6, startTime)
	if !f.isInAnyFile(compacted) || !f.isInAnyFile(flushed) {
		t.Fatal("the search finds no stored value")
	}

	erasure := history.Erasure{Record: wire.RecordID{1}, Below: wire.Version{Counter: 5}}
	f.check(f.deleteValues(erasure))
	f.check(f.compactValues(t.Context(), []history.Erasure{erasure}))
	repeated := f.addVersion(1, 6, startTime)
	f.addVersion(1, 7, startTime)
	late := f.addVersion(1, 4, startTime)
	f.check(f.Flush())
	for deadline := time.Now().Add(time.Minute); slices.ContainsFunc([][]byte{compacted, flushed, inMemory, late, failed, repeated}, f.isInAnyFile); {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("a file still has an erased value")
		}
	}
	if counters, versionCount := f.listValues(1); !slices.Equal(counters, []uint64{7, 5}) || versionCount != 7 || !f.isInAnyFile(kept) {
		t.Errorf("of %d versions, %v have values, expected the tombstone and the later one of 7, and the other record's value", versionCount, counters)
	}
}

func TestVersionExpiresOnlyAfterItsReplacement(t *testing.T) {
	f := newDatabaseFixture(t)
	f.addVersion(1, 1, startTime)
	f.addVersion(1, 2, startTime.Add(time.Hour))
	f.addVersion(1, 3, startTime.Add(3*time.Hour))
	f.addVersion(2, 1, startTime)
	f.check(f.deleteExpiredVersions(t.Context(), startTime.Add(2*time.Hour), nil))
	for record, expected := range map[byte][]uint64{1: {3, 2}, 2: {1}} {
		if counters, versionCount := f.listValues(record); !slices.Equal(counters, expected) || versionCount != len(expected) {
			t.Errorf("record %d has %d versions and the values %v, expected %v", record, versionCount, counters, expected)
		}
	}
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	directory := t.TempDir()
	db, _, err := openDatabase(directory, "first", getFirstGeneration, newHealth(slog.Default()))
	f := &databaseFixture{t, db}
	f.check(err)
	f.check(db.saveEncodedState([]byte(`{"format_version": 2, "cluster_id": "first"}`)))
	f.check(db.Flush())
	f.check(db.Close())
	if _, _, err := openDatabase(directory, "second", getFirstGeneration, newHealth(slog.Default())); err == nil || !strings.Contains(err.Error(), "belongs to cluster first") {
		t.Errorf("opening returned %v, expected a refusal", err)
	}
}

func TestEventsAreSelectedByTheTimeAtWhichTheyMayHaveHappened(t *testing.T) {
	f := newDatabaseFixture(t)
	since, confirmedAt := startTime.Add(time.Hour), startTime.Add(2*time.Hour)
	var events []history.Event
	for counter, writtenAt := range []time.Time{since.Add(-time.Second), since} {
		id := versionID{etag: wire.Version{Counter: uint64(counter + 1)}}
		f.check(f.addFacts([]confirmation{{versionID: id, fact: fact{kind: factTime, unixNano: uint64(writtenAt.UnixNano())}}}, confirmedAt))
		events = append(events, history.Event{Index: history.WritesByClient, Time: confirmedAt, ClientID: "ward", ETag: id.etag})
	}
	for _, age := range []time.Duration{2 * history.RepetitionPeriod, history.RepetitionPeriod / 2} {
		events = append(events, history.Event{Index: history.ReadsByClient, Time: since.Add(-age), ClientID: "ward"})
	}
	f.check(f.addEvents(events))
	subjects := []history.Subject{{Index: history.WritesByClient, Name: "ward"}, {Index: history.ReadsByClient, Name: "ward"}}
	activity, err := f.readActivity(history.ActivityQuery{Subjects: subjects, Since: since}, since, confirmedAt)
	f.check(err)
	events[1].Time = since
	if expected := []history.Event{events[1], events[3]}; !slices.Equal(activity.Events, expected) {
		t.Errorf("the events are %v, expected %v", activity.Events, expected)
	}
}
