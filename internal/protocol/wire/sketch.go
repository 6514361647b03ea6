package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// The sizes of a Sketch.
const (
	MinSketchCellCount = 4
	// FirstSketchCellCount suffices for about 20 differing records, which is more than a partition misses in a few seconds.
	// A server keeps a sketch of that size up to date, and computes any other on request.
	FirstSketchCellCount = 48
	MaxSketchCellCount   = 4096
	SketchCounterCount   = 128
)

// ShortID stands for the records of one partition that have it, which is nearly always only one.
type ShortID uint32

// GetShortID returns the XOR of the four words of r.
func (r RecordID) GetShortID() ShortID {
	folded := binary.BigEndian.Uint64(r[:]) ^ binary.BigEndian.Uint64(r[8:])
	return ShortID(folded>>32 ^ folded)
}

// Selection limits a List to the records with these short IDs, which ascend strictly. An empty one selects all records.
type Selection []ShortID

// ContainsRecord reports whether s selects record.
func (s Selection) ContainsRecord(record RecordID) bool {
	_, isFound := slices.BinarySearch(s, record.GetShortID())
	return isFound || len(s) == 0
}

// SketchRequest asks for the Sketch of one partition. Reply.State is that of the partition.
type SketchRequest struct {
	Partition uint32
	CellCount uint32
}

// Sketch describes the committed and durable pending versions of one partition, at one instant.
// Package sketch defines the content of Cells, Checksum and Counters.
type Sketch struct {
	RecordCount uint32
	// UndecidedIDs ascend strictly. A server that has over MaxListEntryCount of them sends neither those nor Cells.
	UndecidedIDs []ShortID

	Cells    []SketchCell
	Checksum uint64
	Counters [SketchCounterCount]int8
}

// String lets a trace show the sketch of a reply, and not its address.
func (s *Sketch) String() string {
	return fmt.Sprintf("%d records in %d cells with checksum %x", s.RecordCount, len(s.Cells), s.Checksum)
}

// SketchCell is one cell of a Sketch.
type SketchCell struct{ Sum, Moment uint64 }

func (c *codec) codeSketchRequest(r *SketchRequest) {
	c.codeUint32(&r.Partition)
	c.codeUint32(&r.CellCount)
}

func (c *codec) codeSketch(s *Sketch) {
	c.codeUint32(&s.RecordCount)
	c.codeShortIDs(&s.UndecidedIDs, MaxListEntryCount)
	codeLength(c, &s.Cells, 16, MaxSketchCellCount)
	for index := range s.Cells {
		c.codeUint64(&s.Cells[index].Sum)
		c.codeUint64(&s.Cells[index].Moment)
	}
	c.codeUint64(&s.Checksum)
	var counters [SketchCounterCount]byte
	for index, counter := range s.Counters {
		counters[index] = byte(counter)
	}
	c.codeArray(counters[:])
	if c.isDecoding {
		for index, counter := range counters {
			s.Counters[index] = int8(counter)
		}
	}
}

// codeSelection codes the last field of a List, which is absent if it is empty.
func (c *codec) codeSelection(selection *Selection) {
	if (c.isDecoding && len(c.buffer) == 0) || (!c.isDecoding && len(*selection) == 0) {
		return
	}
	c.codeShortIDs((*[]ShortID)(selection), MaxFrameBytes)
	if len(*selection) == 0 {
		c.fail("selection is present and empty")
	}
}

func (c *codec) codeShortIDs(ids *[]ShortID, maxCount int) {
	codeLength(c, ids, 4, maxCount)
	for index := range *ids {
		c.codeUint32((*uint32)(&(*ids)[index]))
		if c.isDecoding && index > 0 && (*ids)[index] <= (*ids)[index-1] {
			c.fail("short ID at index %d is not above its predecessor", index)
			return
		}
	}
}
