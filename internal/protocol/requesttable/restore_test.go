package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func (t *Table) findAnyOutcome(id uint64) (Outcome, bool) {
	if entry, isFound := t.FindEntry(id); isFound {
		return entry.Outcome, true
	}
	return t.Evicted.FindOutcome(id)
}

func (t *Table) restoreRequests(requests []Request, hasOtherSecrets bool) {
	t.AdvanceSerial(Writer{Epoch: 1})
	t.AddUnknownRequests(ConvertBackupRequests(requests, hasOtherSecrets), wire.Version{Counter: 1}, MaxEntryCount)
	t.EvictEntries(MaxEntryCount)
}

func TestRepeatedRestoreKeepsEveryRequest(t *testing.T) {
	const requestCount = 3 * MaxEntryCount
	exported, restored := makeTable(requestCount), Table{}
	exported.EvictEntries(MaxEntryCount)
	var freeCounts []int
	for range 2 {
		restored.restoreRequests(exported.ListBackupRequests(wire.RecordID{}, nil, startTime), false)
		freeCounts = append(freeCounts, restored.CountFreeRequests(DefaultCapacity))
	}
	restored.ExpireRequests(restored.Serial - 2)
	for index := range uint64(requestCount) {
		if outcome, isFound := restored.findAnyOutcome(index + 1); !isFound || outcome != Unknown {
			t.Fatalf("request %d has the outcome %d, expected %d; found: %t", index+1, outcome, Unknown, isFound)
		}
	}
	if freeCounts[0] != freeCounts[1] {
		t.Errorf("the free counts are %v, expected that the second restore takes no space", freeCounts)
	}
}

func TestOversizedMergeMakesEveryOutcomeUnknownForOneRetention(t *testing.T) {
	merged, restored := Table{Serial: 5}, Table{}
	merged.Evicted.MergeEntries(makeTable(MaxRetainedCount).Entries, merged.Serial)
	restored.restoreRequests(merged.ListBackupRequests(wire.RecordID{}, nil, startTime), false)
	for _, table := range []Table{merged, restored} {
		for _, heldSerial := range []uint64{table.Serial - 1, table.Serial} {
			table.ExpireRequests(heldSerial)
			if outcome, isFound := table.Evicted.FindOutcome(1 << 63); isFound != (heldSerial < table.Serial) || outcome != Unknown {
				t.Errorf("FindOutcome returned %d and %t after the expiry of %d, of %d", outcome, isFound, heldSerial, table.Serial)
			}
		}
	}
}

// listed-3, s3write-3: the times of a backup are from any clock.
func TestMoveRefusesUnanchoredRequestsForOneRetention(t *testing.T) {
	const year = 365 * 24 * time.Hour
	unanchored, anchored, expired := makeTable(2), makeTable(1), makeTable(2)
	anchored.Entries[0].IsAnchored = true
	expired.ExpireRequests(wire.WholeTableHeld)
	listRequests := func(table Table, offset time.Duration) []Request {
		return table.ListBackupRequests(wire.RecordID{}, nil, startTime.Add(offset))
	}
	for name, test := range map[string]struct {
		requests  []Request
		isRefused bool
	}{
		"slow clock":       {listRequests(unanchored, -year), true},
		"fast clock":       {listRequests(unanchored, year), true},
		"without a marker": {[]Request{{ID: 2}}, true},
		"only anchored":    {listRequests(anchored, 0), false},
		"expired":          {listRequests(expired, 0), false},
		"none":             {nil, false},
	} {
		var restored Table
		restored.restoreRequests(test.requests, true)
		if restored.ExpireRequests(restored.Serial - 1); (restored.FindRetainedRequest(999) != nil) != test.isRefused {
			t.Errorf("%s: isRefused is %t, expected %t", name, !test.isRefused, test.isRefused)
		}
		if restored.ExpireRequests(restored.Serial); restored.FindRetainedRequest(999) != nil {
			t.Errorf("%s: a request is refused after the retention", name)
		}
	}
}

// s3write-2
func TestMoveOutlastsEvictions(t *testing.T) {
	for _, hasOtherSecrets := range []bool{false, true} {
		var table Table
		table.restoreRequests([]Request{{ID: 2}}, hasOtherSecrets)
		for index := range 2 * MaxEntryCount {
			if index == MaxEntryCount+10 {
				table.ExpireRequests(wire.WholeTableHeld)
			}
			table.Serial++
			table.Entries = append(table.Entries, NewEntry(uint64(10+index), table.Serial, Applied, wire.Version{}))
			if table.EvictEntries(MaxEntryCount); table.HasMoved() != hasOtherSecrets || len(table.Entries) > MaxEntryCount {
				t.Fatalf("after write %d, HasMoved is %t with %d entries, expected %t", index, table.HasMoved(), len(table.Entries), hasOtherSecrets)
			}
		}
	}
}

// s4raise-1
func TestMarkOfAMoveDisplacesNoneOfTheLastWrites(t *testing.T) {
	table := makeTable(MinEntryCount)
	table.AddUnknownRequests([]Request{{ID: moveID}}, wire.Version{}, 0)
	table.ExpireRequests(wire.WholeTableHeld)
	table.EvictEntries(MaxEntryCount)
	if _, isFound := table.FindEntry(1); !isFound || !table.HasMoved() {
		t.Errorf("the entries are %+v, expected the mark and all %d writes", table.Entries, MinEntryCount)
	}
}
