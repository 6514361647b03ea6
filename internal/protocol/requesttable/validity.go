package requesttable

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps a table from blocking its record. A breached client can store any bytes as a table.

// maxSlotCount exceeds what correct writers store, and leaves space in wire.MaxTableBytes for any further write.
const maxSlotCount = MaxRetainedCount + 3*MaxEntryCount

// DecodeOrReplace is Decode for the table of a version at position. If no correct writer of this release can have stored
// it, the result is a table by which the outcome of every earlier request is unknown.
func DecodeOrReplace(encoded []byte, position wire.Position, now time.Time) (table Table, isReplaced bool) {
	table, err := Decode(encoded)
	slotCount := 0
	for _, group := range table.Evicted {
		slotCount += groupHeaderSlotCount + group.countIDs()
	}
	if err == nil && slotCount <= maxSlotCount && !table.exceedsPosition(position) {
		return table, false
	}
	table = Table{Horizon: position, RefusalHorizon: position, LastConditional: position}
	table.Evicted.AddEntry(&Entry{ID: wildcardID, UnixSeconds: uint32(now.Unix()), Outcome: Unknown})
	return table, true
}

// exceedsPosition reports whether t has a horizon above position, or would get one by an eviction.
func (t *Table) exceedsPosition(position wire.Position) bool {
	for index := range t.Entries {
		if position.Less(t.Entries[index].ETag.Position()) {
			return true
		}
	}
	return position.Less(t.Horizon) || position.Less(t.RefusalHorizon)
}

// LowerFutureTimes replaces each time that is more than Retention ahead by now, and reports whether there was one.
// Such a request would otherwise occupy the table until that time.
func (t *Table) LowerFutureTimes(now time.Time) (isLowered bool) {
	lowerTime := func(unixSeconds *uint32, lowered uint32) {
		if computeAge(*unixSeconds, now) < -Retention {
			*unixSeconds = lowered
			isLowered = true
		}
	}
	for index := range t.Entries {
		lowerTime(&t.Entries[index].UnixSeconds, uint32(now.Unix()))
	}
	for index := range t.Evicted {
		lowerTime(&t.Evicted[index].unixSeconds, uint32(now.Unix())|(groupSeconds-1))
	}
	return isLowered
}
