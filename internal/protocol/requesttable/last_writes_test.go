package requesttable

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 core-9
func TestRefusalsDoNotEvictTheLastWrites(t *testing.T) {
	var table Table
	const writeCount = MinEntryCount + 1
	for id := range uint64(writeCount + 2*MaxEntryCount) {
		outcome := Applied
		if id >= writeCount {
			outcome = NewRefusal(1)
		}
		if id == writeCount {
			table.ExpireRequests(wire.WholeTableHeld)
		}
		table.Serial++
		table.Entries = append(table.Entries, NewEntry(id+1, table.Serial, outcome, wire.Version{Counter: 1 + min(id, writeCount-1)}))
		table.EvictEntries(MaxEntryCount)
	}
	for id := range uint64(writeCount) {
		if _, isFound := table.FindEntry(id + 1); isFound != (id > 0) {
			t.Errorf("FindEntry(%d) returned %t, expected only the last %d writes", id+1, isFound, MinEntryCount)
		}
	}
	if len(table.Entries) != MaxEntryCount {
		t.Errorf("the table has %d entries, expected %d", len(table.Entries), MaxEntryCount)
	}
}
