package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestCommitOfTheFirstFormatExpiresEarlierVersions(t *testing.T) {
	f := newDatabaseFixture(t)
	f.addVersion(1, 1, startTime.Add(3*time.Hour))
	f.addVersion(1, 2, startTime.Add(3*time.Hour))
	record := wire.RecordID{1}
	f.check(f.Set(appendETag(append(encodeCommitTime(startTime), record[:]...), wire.Version{Counter: 2}), nil, pebble.NoSync))
	f.check(f.deleteExpiredVersions(t.Context(), startTime.Add(time.Hour), nil))
	if counters, _ := f.listValues(1); !slices.Equal(counters, []uint64{2}) {
		t.Errorf("the versions %v have values, expected only 2", counters)
	}
}

func TestErasureOfTheFirstFormatOutlastsARecovery(t *testing.T) {
	f := newDatabaseFixture(t)
	record := wire.RecordID{1}
	f.addVersion(1, 1, startTime)
	f.check(f.Set(encodeRecordKey(erasureTable, record), appendETag(nil, wire.Version{Counter: 2}), pebble.NoSync))
	f.check(f.migrateErasures())
	f.check(f.migrateErasures())
	f.getGeneration = func(wire.RecordID) uint64 { return 5 }
	page, err := f.readPage(history.Query{Record: record, Highest: wire.MaxETag, Limit: 10})
	if err != nil || len(page.Entries) != 1 || !page.Entries[0].IsErased {
		t.Errorf("the entries are %+v with error %v, expected one erased version", page.Entries, err)
	}
}

// s1access-3
func TestErasureOfTheFirstFormatSparesTheWritesAfterAnEarlierRecovery(t *testing.T) {
	f := newDatabaseFixture(t)
	f.getGeneration = func(wire.RecordID) uint64 { return 5 }
	f.check(f.Set(encodeRecordKey(erasureTable, wire.RecordID{1}), appendETag(nil, wire.Version{Counter: 9}), pebble.NoSync))
	f.check(f.migrateErasures())
	f.check(f.loadErasures())
	f.addVersion(1, 1, startTime)
	if counters, _ := f.listValues(1); !slices.Equal(counters, []uint64{1}) {
		t.Errorf("the versions %v have values, expected 1", counters)
	}
}
