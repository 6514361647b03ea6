package replica

import (
	"encoding/binary"
	"math/bits"

	"pickett.example/maskstore/internal/protocol/wire"
)

// recordTable maps a record to its committed version, by open addressing with linear probing. A lookup
// has one dependent cache miss where a Go map has three or more; see journal/storage-engine.md.
// The zero value is empty.
type recordTable struct {
	slots []tableSlot // at most four fifths are used
	count int
}

type tableSlot struct {
	record    wire.RecordID
	isUsed    bool
	committed storedVersion
}

// findSlot returns the slot of record, or the free slot where it belongs. The table must have slots.
func (t *recordTable) findSlot(record wire.RecordID) *tableSlot {
	// The records of a partition share their leading bits, and the product depends on all the others.
	hash := (binary.BigEndian.Uint64(record[:]) ^ binary.BigEndian.Uint64(record[8:])) * 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	for t.slots[index].isUsed && t.slots[index].record != record {
		if index++; index == uint64(len(t.slots)) {
			index = 0
		}
	}
	return &t.slots[index]
}

// getVersion returns the zero storedVersion if record is absent.
func (t *recordTable) getVersion(record wire.RecordID) storedVersion {
	if t.count == 0 {
		return storedVersion{}
	}
	return t.findSlot(record).committed
}

func (t *recordTable) setVersion(record wire.RecordID, committed storedVersion) {
	if t.count == 0 || !t.findSlot(record).isUsed {
		if 5*(t.count+1) > 4*len(t.slots) {
			t.rebuildSlots(len(t.slots)*3/2 + 4)
		}
		t.count++
	}
	*t.findSlot(record) = tableSlot{record, true, committed}
}

// removeRecord takes linear time. Only corruption removes a record.
func (t *recordTable) removeRecord(record wire.RecordID) {
	if t.count > 0 {
		*t.findSlot(record) = tableSlot{}
		t.rebuildSlots(len(t.slots))
	}
}

func (t *recordTable) rebuildSlots(slotCount int) {
	previous := *t
	*t = recordTable{slots: make([]tableSlot, slotCount)}
	for record, committed := range previous.all {
		*t.findSlot(record) = tableSlot{record, true, committed}
		t.count++
	}
}

// all iterates over the records and their committed versions.
func (t *recordTable) all(yield func(wire.RecordID, storedVersion) bool) {
	for index := range t.slots {
		if slot := &t.slots[index]; slot.isUsed && !yield(slot.record, slot.committed) {
			return
		}
	}
}

func (t *recordTable) listRecords() []wire.RecordID {
	records := make([]wire.RecordID, 0, t.count)
	for record := range t.all {
		records = append(records, record)
	}
	return records
}
