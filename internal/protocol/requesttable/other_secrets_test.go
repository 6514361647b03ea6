package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// isRefusedAfterMove restores requests under other secrets, and reports whether any new ID then has an outcome.
func isRefusedAfterMove(requests []Request, now time.Time) bool {
	var restored Table
	restored.AddUnknownRequests(AlignRequests(ConvertBackupRequests(requests, true, startTime), ClockReadings{VotedTime: now, OwnTime: now}), wire.Version{}, now)
	_, isFound := restored.Evicted.FindOutcome(999, now)
	return isFound
}

// 0.6 listed-3
func TestMoveRefusesRequestsOnlyWhileACopyCanArrive(t *testing.T) {
	anchored := NewEntry(3, startTime.Add(Retention), Applied, wire.Version{})
	anchored.IsAnchored = true
	mixed := Table{Entries: []Entry{NewEntry(2, startTime, Applied, wire.Version{}), anchored}}
	onlyAnchored := Table{Entries: []Entry{anchored}}
	for name, test := range map[string]struct {
		requests  []Request
		elapsed   time.Duration
		isRefused bool
	}{
		"recent":                    {mixed.AppendMarker(mixed.ListRequests(), startTime), Retention, true},
		"expired":                   {mixed.AppendMarker(mixed.ListRequests(), startTime), Retention + time.Minute, false},
		"only anchored":             {onlyAnchored.AppendMarker(onlyAnchored.ListRequests(), startTime), Retention, false},
		"recent, without a marker":  {mixed.ListRequests(), Retention + time.Minute, true},
		"expired, without a marker": {mixed.ListRequests(), 2*Retention + time.Minute, false},
		"none":                      {nil, 0, false},
	} {
		if isRefused := isRefusedAfterMove(test.requests, startTime.Add(test.elapsed)); isRefused != test.isRefused {
			t.Errorf("%s: isRefused is %t, expected %t", name, isRefused, test.isRefused)
		}
	}
}

func TestMoveToAClusterWithFastClocksRefusesACopy(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-3", "a copy would apply again", func(t *testing.T) {
		table := Table{Entries: []Entry{NewEntry(2, startTime, Applied, wire.Version{})}}
		const lead = Retention + time.Minute
		if !isRefusedAfterMove(table.AppendMarker(table.ListRequests(), startTime), startTime.Add(lead)) {
			t.Errorf("a copy would apply again if the new servers and the restoring host are %v ahead", lead)
		}
	})
}

// s3write-2
func TestMoveOutlastsEvictions(t *testing.T) {
	for _, hasOtherSecrets := range []bool{false, true} {
		var table Table
		requests := ConvertBackupRequests([]Request{{ID: 2, UnixSeconds: uint32(startTime.Unix())}}, hasOtherSecrets, startTime)
		table.AddUnknownRequests(requests, wire.Version{}, startTime)
		for index := range 2 * MaxEntryCount {
			now := startTime.Add(time.Duration(index/(MaxEntryCount+10)) * time.Hour)
			table.Entries = append(table.Entries, NewEntry(uint64(10+index), now, Applied, wire.Version{}))
			if table.EvictEntries(now, MaxEntryCount); table.HasMoved() != hasOtherSecrets || len(table.Entries) > MaxEntryCount {
				t.Fatalf("after write %d, HasMoved is %t with %d entries, expected %t", index, table.HasMoved(), len(table.Entries), hasOtherSecrets)
			}
		}
	}
}

// s4raise-1
func TestMarkOfAMoveDisplacesNoneOfTheLastWrites(t *testing.T) {
	var table Table
	for id := range uint64(MinEntryCount) {
		table.Entries = append(table.Entries, NewEntry(10+id, startTime, Applied, wire.Version{}))
	}
	table.RetainUnknownRequests([]Request{{ID: moveID, UnixSeconds: uint32(startTime.Unix())}}, wire.Version{}, startTime)
	table.EvictEntries(startTime.Add(2*Retention), MaxEntryCount)
	if _, isFound := table.FindEntry(10); !isFound || !table.HasMoved() {
		t.Errorf("the entries are %+v, expected the mark and all %d writes", table.Entries, MinEntryCount)
	}
}
