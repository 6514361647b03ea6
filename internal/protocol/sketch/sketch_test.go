package sketch

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// newSketches returns those of two servers with 2,000 records, and the ascending records in which they differ.
func newSketches(seed uint64, cellCount, differingCount int) (current, stale Sketch, differing []wire.RecordID) {
	random := rand.New(rand.NewPCG(seed, 0))
	current = make(Sketch, cellCount)
	stale = make(Sketch, cellCount)
	for index := range 2000 {
		var record wire.RecordID
		binary.BigEndian.PutUint64(record[4:], random.Uint64())
		current.Toggle(record, 1)
		if index >= differingCount {
			stale.Toggle(record, 1)
			continue
		}
		differing = append(differing, record)
		if index > 0 { // The first one is absent.
			stale.Toggle(record, 2)
		}
	}
	slices.SortFunc(differing, wire.RecordID.Compare)
	return current, stale, differing
}

func TestDifferencesAreExactOrIncomplete(t *testing.T) {
	for differingCount, minCompleteCount := range map[int]int{0: 100, 1: 100, 125: 95, 1000: 0} {
		completeCount := 0
		for seed := range uint64(100) {
			current, stale, expected := newSketches(seed, 500, differingCount)
			records, isComplete := stale.FindDifferences(current)
			if isComplete && !slices.Equal(records, expected) {
				t.Fatalf("seed %d: found %v, expected %v", seed, records, expected)
			}
			if isComplete {
				completeCount++
			}
		}
		if completeCount < minCompleteCount {
			t.Errorf("%d differences: %d results were complete, expected %d", differingCount, completeCount, minCompleteCount)
		}
	}
}

func TestForgedSketchesAreIncomplete(t *testing.T) {
	// Extracting an element that is in only some of its cells puts it into the others, without end.
	cyclic := make(Sketch, SectionCount)
	cyclic.Toggle(wire.RecordID{1}, 1)
	cyclic[0] = wire.SketchCell{}
	for _, forged := range []Sketch{cyclic, nil, make(Sketch, SectionCount+1)} {
		if records, isComplete := make(Sketch, SectionCount).FindDifferences(forged); isComplete {
			t.Errorf("sketch %x gave the complete result %v", forged, records)
		}
	}
}
