package requesttable

import (
	"bytes"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// makeReleasedTable returns a table as release 0.7.0 stores it: the evicted request 9, a stamp, and the entries 1 and 2.
func makeReleasedTable(t *testing.T) (table Table, stampIDs []byte) {
	table, seconds := makeTable(2), uint64(startTime.Unix())
	table.IsFirstFormat = true
	table.Evicted.AddEntry(&Entry{ID: 9, Serial: seconds - 1, Outcome: Conflict})
	table.stamp = requestGroup{seconds, stampOutcome, bytes.Repeat([]byte{0xfd}, 4*idBytes)}
	table.Entries[0].Serial = seconds
	table.Entries[1].Serial = seconds + 100
	decoded, isValid := DecodeValidTable(table.Encode(), table.Entries[1].ETag.Position(), 1)
	if !isValid {
		t.Fatal("the table of release 0.7.0 is invalid")
	}
	return decoded, table.stamp.ids
}

func TestStoredTableKeepsItsRequestsThroughTheUpgrade(t *testing.T) {
	table, stampIDs := makeReleasedTable(t)
	for _, needsFirstFormat := range []bool{true, false} {
		table.AdvanceSerial(Writer{Epoch: 1, NeedsFirstFormat: needsFirstFormat, Time: startTime.Add(24 * time.Hour)})
		table.EvictEntries(MaxEntryCount)
		encoded := table.Encode()
		if isFirstFormat := encoded[0] == firstFormat; isFirstFormat != needsFirstFormat || bytes.Contains(encoded, stampIDs) != isFirstFormat {
			t.Errorf("the table is %x, expected the first format and the stamp: %t", encoded, needsFirstFormat)
		}
		table, _ = Decode(encoded)
		for id, expected := range map[uint64]Outcome{1: Applied, 2: Applied, 9: Conflict} {
			if outcome, isFound := table.findAnyOutcome(id); !isFound || outcome != expected {
				t.Errorf("request %d has the outcome %d, expected %d; found: %t", id, outcome, expected, isFound)
			}
		}
	}
}

func TestReportOnTheFirstFormatExpiresNoLaterRequest(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 70 * time.Second, 100 * time.Second, time.Hour} {
		table, _ := makeReleasedTable(t)
		heldSerial := ReadSerial(table.Encode())
		table.AdvanceSerial(Writer{Epoch: 1, NeedsFirstFormat: true, Time: startTime.Add(offset)})
		table.Entries = append(table.Entries, NewEntry(testTag, table.Serial, Applied, wire.Version{}))
		if table.ExpireRequests(heldSerial); !table.HasTag(testTag) || len(table.Evicted) > 0 {
			t.Errorf("with an offset of %v the table is %+v, expected the new request and no evicted one", offset, table)
		}
	}
}
