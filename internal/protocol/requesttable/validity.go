package requesttable

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps a table from blocking its record. A breached client can store any bytes as a table.

// maxSlotCount exceeds what correct writers store, and leaves space in wire.MaxTableBytes for any further write.
const maxSlotCount = MaxRetainedCount + 3*MaxEntryCount

// DecodeValidTable is Decode for the table of a version at position that was read in epoch.
// It reports whether a correct writer can have stored that table. If not, the result has only its horizons at position.
func DecodeValidTable(encoded []byte, position wire.Position, epoch uint64) (table Table, isValid bool) {
	table, err := Decode(encoded)
	if err != nil || table.Evicted.countSlots() > maxSlotCount || table.exceedsPosition(position) || table.exceedsEpoch(epoch) {
		return Table{Horizon: position, RefusalHorizon: position, LastConditional: position}, false
	}
	return table, true
}

// exceedsPosition reports whether t has a horizon above position, or would get one by an eviction.
func (t *Table) exceedsPosition(position wire.Position) bool {
	for index := range t.Entries {
		if position.Less(t.Entries[index].ETag.Position()) {
			return true
		}
	}
	hasHigherChain := slices.ContainsFunc(t.listChains(), func(chain Chain) bool { return position.Less(chain.Position) })
	return hasHigherChain || position.Less(t.Horizon) || position.Less(t.RefusalHorizon)
}

// exceedsEpoch reports whether t has a serial that would never expire, or whose successors could overflow.
func (t *Table) exceedsEpoch(epoch uint64) bool {
	return t.Serial>>epochShift > epoch+1 || max(t.findHighestSerial(), t.ExpiredSerial) > t.Serial
}
