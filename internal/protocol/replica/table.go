package replica

import (
	"encoding/binary"
	"math/bits"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// recordTable maps a record to its committed version, by open addressing with linear probing. A lookup
// has one dependent cache miss where a Go map has three or more; see journal/storage-engine.md.
// The zero value is empty.
type recordTable struct {
	slots []tableSlot // at most four fifths are used
	count int
	// auxiliaryCount counts the committed versions with a ballot, which conditional writes store beside their records.
	auxiliaryCount int
	// proposals has the accepted registers whose committed version is a proposal.
	proposals map[wire.RecordID]struct{}
	// extensions has one element for each record that has ever had a conditional version.
	extensions []versionExtension
}

// tableSlot has the fields of a blind version. The others are zero for most records, and would add 40% to the index.
type tableSlot struct {
	record   wire.RecordID
	tag      uint32 // tagFree, tagBlind, or tagFirstExtension plus an index in recordTable.extensions
	location storage.Location
	counter  uint64
	unixNano int64
	digest   [32]byte
}

const (
	tagFree = iota
	tagBlind
	tagFirstExtension
)

type versionExtension struct {
	origin, sequence uint64
	ballot           wire.Ballot
}

func (t *recordTable) decodeSlot(slot *tableSlot) storedVersion {
	stored := storedVersion{wire.Version{Counter: slot.counter, UnixNano: slot.unixNano, Digest: slot.digest}, slot.location}
	if v := &stored.version; slot.tag >= tagFirstExtension {
		extension := &t.extensions[slot.tag-tagFirstExtension]
		v.Origin, v.Sequence, v.Ballot = extension.origin, extension.sequence, extension.ballot
	}
	return stored
}

// findSlot returns the slot of record, or the free slot where it belongs. The table must have slots.
func (t *recordTable) findSlot(record wire.RecordID) *tableSlot {
	// The records of a partition share their leading bits, and the product depends on all the others.
	hash := (binary.BigEndian.Uint64(record[:]) ^ binary.BigEndian.Uint64(record[8:])) * 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	for t.slots[index].tag != tagFree && t.slots[index].record != record {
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
	return t.decodeSlot(t.findSlot(record))
}

func (t *recordTable) setVersion(record wire.RecordID, committed storedVersion) {
	if t.count == 0 || t.findSlot(record).tag == tagFree {
		if 5*(t.count+1) > 4*len(t.slots) {
			t.rebuildSlots(len(t.slots)*3/2 + 4)
		}
		t.count++
	}
	slot, v := t.findSlot(record), &committed.version
	if slot.tag >= tagFirstExtension && t.extensions[slot.tag-tagFirstExtension].ballot != (wire.Ballot{}) {
		t.auxiliaryCount--
	}
	if v.Ballot != (wire.Ballot{}) {
		t.auxiliaryCount++
	}
	t.trackProposal(record, *v)
	*slot = tableSlot{record, max(slot.tag, tagBlind), committed.location, v.Counter, v.UnixNano, v.Digest}
	if extension := (versionExtension{v.Origin, v.Sequence, v.Ballot}); slot.tag >= tagFirstExtension {
		t.extensions[slot.tag-tagFirstExtension] = extension
	} else if extension != (versionExtension{}) {
		slot.tag, t.extensions = tagFirstExtension+uint32(len(t.extensions)), append(t.extensions, extension)
	}
}

// removeRecord takes linear time. Only corruption and the removal of an abandoned first write need it.
func (t *recordTable) removeRecord(record wire.RecordID) {
	if t.count > 0 {
		t.setVersion(record, storedVersion{}) // clears its extension
		*t.findSlot(record) = tableSlot{}
		t.rebuildSlots(len(t.slots))
	}
}

func (t *recordTable) rebuildSlots(slotCount int) {
	previous := t.slots
	t.slots, t.count = make([]tableSlot, slotCount), 0
	for _, slot := range previous {
		if slot.tag != tagFree {
			*t.findSlot(slot.record) = slot
			t.count++
		}
	}
}

// all iterates over the records and their committed versions.
func (t *recordTable) all(yield func(wire.RecordID, storedVersion) bool) {
	for index := range t.slots {
		if slot := &t.slots[index]; slot.tag != tagFree && !yield(slot.record, t.decodeSlot(slot)) {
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
