package sketch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

const recordCount = 3000

// newSketches returns those of two servers, and the ascending IDs in which they differ.
// The stale server lacks absentCount records, and has an earlier version of changedCount others.
func newSketches(seed uint64, cellCount, absentCount, changedCount int) (current, stale *wire.Sketch, differing []wire.ShortID) {
	random := rand.New(rand.NewPCG(seed, 0))
	current, stale = New(cellCount), New(cellCount)
	current.RecordCount, stale.RecordCount = recordCount, uint32(recordCount-absentCount)
	for index := range recordCount {
		id, versionHash := wire.ShortID(random.Uint32()), random.Uint64()
		AddVersion(current, id, versionHash)
		switch {
		case index >= absentCount+changedCount:
			AddVersion(stale, id, versionHash)
			continue
		case index >= absentCount:
			AddVersion(stale, id, random.Uint64())
		}
		differing = append(differing, id)
	}
	slices.Sort(differing)
	return current, stale, differing
}

func TestDifferencesAreExactOrIncomplete(t *testing.T) {
	for _, cellCount := range []int{wire.MinSketchCellCount, 48, 201} {
		for seed := range uint64(300) {
			current, stale, expected := newSketches(seed, cellCount, int(seed)%3, int(seed)%cellCount)
			ids, isComplete := FindDifferences(stale, current)
			if isComplete && !slices.Equal(ids, expected) {
				t.Fatalf("seed %d with %d cells: found %v, expected %v", seed, cellCount, ids, expected)
			}
		}
	}
}

func TestEstimatedSizeNearlyAlwaysSuffices(t *testing.T) {
	const seedCount, minCompleteCount = 200, 190
	for _, counts := range [][2]int{{0, 0}, {0, 1}, {0, 30}, {0, 135}, {135, 0}, {500, 500}} {
		completeCount, totalCellCount := 0, 0
		for seed := range uint64(seedCount) {
			current, stale, _ := newSketches(seed, wire.MinSketchCellCount, counts[0], counts[1])
			cellCount := ComputeCellCount(EstimateDifferenceCount(stale, current))
			totalCellCount += cellCount
			current, stale, _ = newSketches(seed, cellCount, counts[0], counts[1])
			if _, isComplete := FindDifferences(stale, current); isComplete {
				completeCount++
			}
		}
		if completeCount < minCompleteCount {
			t.Errorf("%v differences: %d sketches decoded, expected at least %d", counts, completeCount, minCompleteCount)
		}
		if mean, limit := totalCellCount/seedCount, 40+2*(counts[0]+counts[1]); mean > limit {
			t.Errorf("%v differences: the mean size is %d cells, expected at most %d", counts, mean, limit)
		}
	}
}

// Two elements with equal weights look like one at their mean, in cells that both share.
func TestCellsThatOnlyLookSingleAreRejected(t *testing.T) {
	pair := New(wire.MinSketchCellCount)
	AddVersion(pair, 10, 1)
	AddVersion(pair, 20, 1)
	if ids, isComplete := FindDifferences(pair, New(wire.MinSketchCellCount)); isComplete {
		t.Errorf("the result is %v, expected none", ids)
	}
}

func TestForgedSketchesAreIncomplete(t *testing.T) {
	// Extracting an element that is in only some of its cells puts it into the others, without end.
	cyclic := New(wire.MinSketchCellCount)
	AddVersion(cyclic, 1, 1)
	cyclic.Cells[0] = wire.SketchCell{}
	for _, forged := range []*wire.Sketch{cyclic, {}, New(wire.MinSketchCellCount + 1)} {
		if ids, isComplete := FindDifferences(New(wire.MinSketchCellCount), forged); isComplete {
			t.Errorf("the cells %x gave the complete result %v", forged.Cells, ids)
		}
	}
}

// Servers of different releases must compute equal sketches.
func TestFormatIsFrozen(t *testing.T) {
	s := New(8)
	AddVersion(s, wire.RecordID{1, 2, 3, 4, 5, 15: 6}.GetShortID(), 1<<63+7)
	cell := wire.SketchCell{Sum: 1<<63 + 7, Moment: 7 * 0x04020302}
	expectedCells := []wire.SketchCell{0: cell, 2: cell, 4: cell, 7: cell}
	if !slices.Equal(s.Cells, expectedCells) || s.Checksum != 0xed6453a891a8ac2f || s.Counters[62] != 1 {
		t.Errorf("the sketch is %#v", s)
	}
}
