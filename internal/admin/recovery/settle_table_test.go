package recovery

import (
	"math"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestSettledTableKeepsProvenOutcomesBesideAFullForgedTable(t *testing.T) {
	now, settled := time.Unix(1e9, 0), wire.Version{Counter: firstSettledNumber, UnixNano: 1}
	const evictedOffset = 1 << 20
	encodeTable := func(firstID, count, counter uint64) []byte {
		var table requesttable.Table
		for index := range count {
			etag := wire.Version{Counter: counter, Sequence: index + 1}
			table.Entries = append(table.Entries, requesttable.NewEntry(firstID+index, now, requesttable.Applied, etag))
		}
		table.Evicted.AddEntry(new(requesttable.NewEntry(evictedOffset+firstID, now, requesttable.Conflict, settled)))
		return table.Encode()
	}
	built := buildSettledTable([]StoredCandidate{
		{table: []byte("malformed")},
		{table: encodeTable(1000, requesttable.MaxEntryCount, math.MaxUint64)},
		{table: encodeTable(1, 101, 1)},
		{table: encodeTable(1, 100, 1), isStable: true},
	}, settled, now)

	table, err := requesttable.Decode(built.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for id, expected := range map[uint64]requesttable.Outcome{
		1: requesttable.Applied, 100: requesttable.Applied, 101: requesttable.Unknown, 2000: requesttable.Unknown,
	} {
		if entry, isFound := table.FindEntry(id); !isFound || entry.Outcome != expected {
			t.Errorf("request %d has the entry %+v, expected the outcome %d", id, entry, expected)
		}
	}
	// Request 1000 exceeds the entries, and the others were evicted before.
	for id, expected := range map[uint64]requesttable.Outcome{
		1000: requesttable.Unknown, evictedOffset + 1: requesttable.Conflict, evictedOffset + 1000: requesttable.Unknown,
	} {
		if outcome, isFound := table.Evicted.FindOutcome(id, now); !isFound || outcome != expected {
			t.Errorf("FindOutcome(%d) returned %d and %t, expected the outcome %d", id, outcome, isFound, expected)
		}
	}
	table.EvictEntries(now.Add(2*requesttable.Retention), requesttable.MaxEntryCount)
	if table.Horizon != settled.Position() {
		t.Errorf("the horizon is %v after the eviction of forged entries, expected %v", table.Horizon, settled.Position())
	}
}

// 0.6 core-1
func TestSettledTableIgnoresTheAdministratorsClock(t *testing.T) {
	now, settled := time.Unix(1e9, 0), wire.Version{Counter: firstSettledNumber, UnixNano: 1}
	var stable, unstable requesttable.Table
	stable.Evicted.AddEntry(new(requesttable.NewEntry(1, now, requesttable.Applied, wire.Version{})))
	stable.Entries = append(stable.Entries, requesttable.NewEntry(2, now, requesttable.Applied, wire.Version{}))
	later := now.Add(time.Minute)
	unstable.Entries = append(unstable.Entries, requesttable.NewEntry(3, later, requesttable.Applied, wire.Version{}))
	candidates := []StoredCandidate{{table: unstable.Encode()}, {table: stable.Encode(), isStable: true}}
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		table := buildSettledTable(candidates, settled, now.Add(offset))
		_, isRetained := table.Evicted.FindOutcome(1, later)
		if entry, _ := table.FindEntry(3); !isRetained || int64(entry.UnixSeconds) < later.Unix() {
			t.Errorf("with an offset of %v the table is %+v, expected every request for its whole retention", offset, table)
		}
	}
}

// s2core-4: the oldest of the disputed candidate's requests are evicted, by its writers or by the merge.
func TestSettledTableRetainsEveryRequestOfABusyRecordThatWasIdle(t *testing.T) {
	const requestCount = requesttable.MaxEntryCount + 100
	earlier := time.Unix(1e9, 0)
	now := earlier.Add(requesttable.Retention + time.Minute)
	var stable, unstable requesttable.Table
	stable.Entries = append(stable.Entries, requesttable.NewEntry(requestCount+1, earlier, requesttable.Applied, wire.Version{}))
	for index := range uint64(requestCount) {
		if entry := requesttable.NewEntry(index+1, now, requesttable.Applied, wire.Version{}); index < requestCount-requesttable.MaxEntryCount {
			unstable.Evicted.AddEntry(&entry)
		} else {
			unstable.Entries = append(unstable.Entries, entry)
		}
	}
	candidates := []StoredCandidate{{table: unstable.Encode()}, {table: stable.Encode(), isStable: true}}
	table := buildSettledTable(candidates, wire.Version{Counter: firstSettledNumber, UnixNano: 1}, now)
	for id := uint64(1); id <= requestCount; id++ {
		isRecent := func(entry requesttable.Entry) bool { return entry.ID == id && int64(entry.UnixSeconds) >= now.Unix() }
		if _, isRetained := table.Evicted.FindOutcome(id, now.Add(requesttable.Retention)); !isRetained && !slices.ContainsFunc(table.Entries, isRecent) {
			t.Fatalf("request %d expires early", id)
		}
	}
}

func TestSettledTableRetainsEvictedRequestsThatAreNewerThanTheStableOnes(t *testing.T) {
	earlier := time.Unix(1e9, 0)
	now := earlier.Add(24 * time.Hour)
	var stable, unstable requesttable.Table
	stable.Entries = append(stable.Entries, requesttable.NewEntry(1, earlier, requesttable.Applied, wire.Version{}))
	unstable.Evicted.AddEntry(new(requesttable.NewEntry(2, now, requesttable.Applied, wire.Version{})))
	candidates := []StoredCandidate{{table: unstable.Encode()}, {table: stable.Encode(), isStable: true}}
	table := buildSettledTable(candidates, wire.Version{Counter: firstSettledNumber, UnixNano: 1}, now)
	if _, isRetained := table.Evicted.FindOutcome(2, now.Add(requesttable.Retention)); !isRetained {
		t.Errorf("the table is %+v, expected the request 2 for its whole retention", table)
	}
}

func TestSettledTableRetainsRequestsBesideWrongTimes(t *testing.T) {
	now := time.Unix(1e9, 0)
	newTable := func(entryID, evictedID uint64, at time.Time) []byte {
		table := requesttable.Table{Entries: []requesttable.Entry{requesttable.NewEntry(entryID, at, requesttable.Applied, wire.Version{})}}
		table.Evicted.AddEntry(new(requesttable.NewEntry(evictedID, at, requesttable.Applied, wire.Version{})))
		return table.Encode()
	}
	disputed, earlier := StoredCandidate{table: newTable(1, 2, now)}, now.Add(-time.Hour)
	for name, test := range map[string]struct {
		others    []StoredCandidate
		adminTime time.Time
	}{
		"a fast administrator": {adminTime: now.Add(time.Hour)},
		"a forged copy of the IDs": {
			others: []StoredCandidate{{table: newTable(1, 2, earlier)}, {table: newTable(3, 4, earlier), isStable: true}}, adminTime: now,
		},
		"a forged time at the end of the range": {
			others: []StoredCandidate{{table: newTable(3, 4, now.Add((math.MaxInt32-40)*time.Second))}}, adminTime: now,
		},
	} {
		candidates := append([]StoredCandidate{disputed}, test.others...)
		table := buildSettledTable(candidates, wire.Version{Counter: firstSettledNumber, UnixNano: 1}, test.adminTime)
		nextTime := now.Add(-time.Minute) // The members' clocks may be slower.
		table.LowerFutureTimes(nextTime)
		_, isEvicted := table.Evicted.FindOutcome(2, nextTime)
		if entry, _ := table.FindEntry(1); !isEvicted || int64(entry.UnixSeconds) < nextTime.Unix() {
			t.Errorf("%s: the table is %+v, expected the recent requests 1 and 2", name, table)
		}
	}
}
