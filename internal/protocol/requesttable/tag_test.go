package requesttable

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

const testTag = 0x0123456789abcdef

func TestTagExpiresAlthoughItsEntryStays(t *testing.T) {
	for _, needsFirstFormat := range []bool{false, true} {
		var table Table
		table.AdvanceSerial(Writer{Epoch: 1, NeedsFirstFormat: needsFirstFormat, Time: startTime})
		table.Entries = []Entry{NewEntry(AddTag(1<<63|5, testTag), table.Serial, Applied, wire.Version{})}
		if table.ExpireRequests(table.Serial - 1); !table.HasTag(testTag) || table.HasTag(testTag+1<<24) {
			t.Errorf("expected that only the tag %x matches the entry %+v", testTag, table.Entries[0])
		}
		table.ExpireRequests(wire.WholeTableHeld)
		if stored, _ := Decode(table.Encode()); table.HasTag(testTag) || stored.HasTag(testTag) {
			t.Errorf("the tag matches after its expiry; first format: %t", needsFirstFormat)
		}
	}
}

// s1write-3
func TestEvictedRequestKeepsItsTagUntilItExpires(t *testing.T) {
	table := Table{Serial: 2}
	for _, id := range []uint64{1, AddTag(5, testTag), 1 << 63} {
		table.Evicted.AddEntry(new(NewEntry(id, 1, Applied, wire.Version{})))
	}
	for tag, expected := range map[uint64]bool{testTag: true, testTag - 1<<24: false, testTag + 1<<24: false, 1<<64 - 1: false} {
		if table.HasTag(tag) != expected {
			t.Errorf("HasTag(%x) returned %t, expected %t", tag, !expected, expected)
		}
	}
	if table.ExpireRequests(1); table.HasTag(testTag) {
		t.Error("the tag matches after its expiry")
	}
	if table.Evicted.AddWildcard(2); !table.HasTag(testTag) {
		t.Error("a table that has lost IDs excludes a tag")
	}
}
