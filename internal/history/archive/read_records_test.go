package archive

import (
	"maps"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 user-14. Each value fills a page.
func TestScanListsEachRecordThatWasReadSinceATime(t *testing.T) {
	f := newDatabaseFixture(t)
	since := startTime.Add(12 * time.Hour)
	for record, delays := range map[byte][]time.Duration{1: {-time.Hour}, 2: {-time.Hour, 0, time.Hour}, 3: {2 * day}, 4: {time.Hour}} {
		for _, delay := range delays {
			f.check(f.addReads([]loggedRead{{wire.RecordID{record}, "ward", since.Add(delay).UnixNano()}}))
		}
		if record != 4 {
			f.check(f.addValue(versionID{record: wire.RecordID{record}}, startTime, make([]byte, maxPageBytes)))
		}
	}
	valueBytes := map[byte]int{}
	for query := (history.ScanQuery{ReadSince: since}); ; {
		page, err := f.scanReadRecords(query, since, since.Add(3*day))
		f.check(err)
		for _, value := range page.Values {
			valueBytes[value.Record[0]] += len(value.Stored)
		}
		if query.Cursor = page.Next; query.Cursor == nil {
			break
		}
	}
	if expected := map[byte]int{2: maxPageBytes, 3: maxPageBytes, 4: 0}; !maps.Equal(valueBytes, expected) {
		t.Errorf("the scan has returned the bytes %v, expected %v", valueBytes, expected)
	}
}
