// Package sketch finds the records in which two servers differ, from messages whose size depends only on the
// number of those records. docs/recovery.md describes its use, and journal/catch-up-sketches.md the alternatives.
//
// A sketch is an invertible Bloom filter with one element for each short ID. The element's weight is the sum of the
// hashes of its versions. Each of its cells adds the weight to Sum, and the weight times the ID to Moment, modulo 2^64.
// In the difference of two sketches, equal records cancel. A cell with a single element then reveals its ID
// as Moment divided by Sum, and subtracting that element from its other cells reveals further ones.
package sketch

import (
	"math/bits"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// sectionCount is the number of equal sections of the cells. An element is in one cell of each.
const sectionCount = 4

// New returns an empty sketch. cellCount must be at least wire.MinSketchCellCount.
func New(cellCount int) *wire.Sketch {
	return &wire.Sketch{Cells: make([]wire.SketchCell, cellCount)}
}

// AddVersion adds one version of the record with id. versionHash is uniformly distributed.
func AddVersion(s *wire.Sketch, id wire.ShortID, versionHash uint64) {
	addElement(s, id, versionHash)
	s.Counters[getCounterIndex(id)] += getSign(versionHash)
}

// RemoveVersion reverts AddVersion.
func RemoveVersion(s *wire.Sketch, id wire.ShortID, versionHash uint64) {
	addElement(s, id, -versionHash)
	s.Counters[getCounterIndex(id)] -= getSign(versionHash)
}

func getCounterIndex(id wire.ShortID) uint32 {
	return uint32(id) * 0x9e3779b1 >> 16 % wire.SketchCounterCount
}

func getSign(versionHash uint64) int8 { return int8(versionHash>>63)*2 - 1 }

func addElement(s *wire.Sketch, id wire.ShortID, weight uint64) (cellIndexes [sectionCount]int) {
	hash := mixBits(uint64(id))
	s.Checksum += weight * (mixBits(hash) | 1)
	sectionSize := len(s.Cells) / sectionCount
	for section := range cellIndexes {
		offset := int(uint16(hash>>(16*section))) * sectionSize >> 16
		cellIndexes[section] = section*sectionSize + offset
		cell := &s.Cells[cellIndexes[section]]
		cell.Sum += weight
		cell.Moment += weight * uint64(id)
	}
	return cellIndexes
}

// mixBits is a step of SplitMix64. It is part of the wire format.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// FindDifferences returns, in ascending order, every ID whose versions differ between a and b.
// isComplete is false if the sketches have too few cells for that, or different sizes.
// The work is proportional to the size of a, whatever b contains.
func FindDifferences(a, b *wire.Sketch) (ids []wire.ShortID, isComplete bool) {
	if len(a.Cells) != len(b.Cells) || len(a.Cells) < wire.MinSketchCellCount {
		return nil, false
	}
	remainder := New(len(a.Cells))
	remainder.Checksum = a.Checksum - b.Checksum
	unchecked := make([]int, len(a.Cells))
	for index, cell := range a.Cells {
		remainder.Cells[index] = wire.SketchCell{Sum: cell.Sum - b.Cells[index].Sum, Moment: cell.Moment - b.Cells[index].Moment}
		unchecked[index] = index
	}
	// A forged sketch can make the extraction cycle. A true one frees a cell with each element.
	for len(unchecked) > 0 && len(ids) < len(a.Cells) {
		cell := remainder.Cells[unchecked[0]]
		unchecked = unchecked[1:]
		if id, isSingle := findSingleElement(cell); isSingle {
			ids = append(ids, id)
			changed := addElement(remainder, id, -cell.Sum)
			unchecked = append(unchecked, changed[:]...)
		}
	}
	isUsed := func(cell wire.SketchCell) bool { return cell != wire.SketchCell{} }
	if remainder.Checksum != 0 || slices.ContainsFunc(remainder.Cells, isUsed) {
		return nil, false
	}
	slices.Sort(ids)
	return slices.Compact(ids), true
}

// findSingleElement accepts about one in 2^28 cells that have several elements. The checksum then rejects the result.
func findSingleElement(cell wire.SketchCell) (id wire.ShortID, isSingle bool) {
	if cell.Sum == 0 {
		return 0, false
	}
	// Only an odd number has an inverse. Newton's method doubles its 3 correct bits in each step.
	shift := bits.TrailingZeros64(cell.Sum)
	divisor := cell.Sum >> shift
	inverse := divisor
	for range 4 {
		inverse *= 2 - divisor*inverse
	}
	id = wire.ShortID(cell.Moment >> shift * inverse)
	return id, cell.Sum*uint64(id) == cell.Moment
}

// EstimateDifferenceCount returns about the number of records in which a and b differ, whatever their sizes.
// The standard deviation is an eighth of that number.
func EstimateDifferenceCount(a, b *wire.Sketch) int {
	// Each version that only one side has adds 1 or -1 to a counter, so the expected square is their number.
	versionCount := 0
	for index := range a.Counters {
		difference := int(a.Counters[index] - b.Counters[index])
		versionCount += difference * difference
	}
	// A changed record has two such versions, and an absent one has one.
	absentCount := int(max(a.RecordCount, b.RecordCount) - min(a.RecordCount, b.RecordCount))
	return max(absentCount, (versionCount+absentCount)/2)
}

// ComputeCellCount returns a size that suffices for nearly all sketches with an estimate of differenceCount.
func ComputeCellCount(differenceCount int) int {
	const spareCellCount = 32 // Few elements need more cells each.
	return spareCellCount + differenceCount*7/4
}
