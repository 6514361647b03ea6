// Package sketch finds the records in which two servers differ, from messages whose size depends only on the
// number of those records. A Sketch is an invertible Bloom filter: the XOR of two sketches cancels their common
// elements, and the others can be extracted one by one from the cells that hold a single element.
package sketch

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// SectionCount is the number of equal sections of a Sketch. An element is in one cell of each.
	SectionCount = 4

	// A cell has a record ID, a hash of the version, and a checksum of both.
	versionOffset  = len(wire.RecordID{})
	checksumOffset = versionOffset + 4
)

// Sketch summarizes a set of versions. It has at least SectionCount cells. A new one is all zero.
type Sketch []wire.SketchCell

// Toggle adds the version of record that has versionHash, or removes it if it is present.
func (s Sketch) Toggle(record wire.RecordID, versionHash uint32) {
	var element wire.SketchCell
	copy(element[:], record[:])
	binary.BigEndian.PutUint32(element[versionOffset:], versionHash)
	binary.BigEndian.PutUint32(element[checksumOffset:], computeChecksum(element))
	s.toggleElement(element)
}

// toggleElement returns the indexes of the cells that it has changed.
func (s Sketch) toggleElement(element wire.SketchCell) (indexes [SectionCount]int) {
	hash := xxh3.Hash128(element[:]).Bytes()
	sectionSize := len(s) / SectionCount
	for section := range indexes {
		index := section*sectionSize + int(binary.BigEndian.Uint32(hash[4*section:])%uint32(sectionSize))
		subtle.XORBytes(s[index][:], s[index][:], element[:])
		indexes[section] = index
	}
	return indexes
}

func computeChecksum(cell wire.SketchCell) uint32 { return uint32(xxh3.Hash(cell[:checksumOffset])) }

// FindDifferences returns, in ascending order, the records of which only one of s and other has some version.
// isComplete is false if the sketches have different sizes, or too few cells. They need about three for each record.
// The work is bounded by the size of s, whatever the cells contain.
func (s Sketch) FindDifferences(other Sketch) (records []wire.RecordID, isComplete bool) {
	if len(s) != len(other) || len(s) < SectionCount {
		return nil, false
	}
	remainder := make(Sketch, len(s))
	unchecked := make([]int, len(s))
	for index := range s {
		subtle.XORBytes(remainder[index][:], s[index][:], other[index][:])
		unchecked[index] = index
	}
	for len(unchecked) > 0 && len(records) < len(s) {
		cell := remainder[unchecked[0]]
		unchecked = unchecked[1:]
		if binary.BigEndian.Uint32(cell[checksumOffset:]) == computeChecksum(cell) {
			records = append(records, wire.RecordID(cell[:versionOffset]))
			changed := remainder.toggleElement(cell)
			unchecked = append(unchecked, changed[:]...)
		}
	}
	slices.SortFunc(records, wire.RecordID.Compare)
	isUsed := func(cell wire.SketchCell) bool { return cell != wire.SketchCell{} }
	return slices.Compact(records), !slices.ContainsFunc(remainder, isUsed)
}
