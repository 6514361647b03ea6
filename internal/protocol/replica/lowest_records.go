package replica

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// histogramBits divides the range of the IDs finely enough that a page of a large partition sorts few others.
const histogramBits = 10

// sortLowestRecords returns the count lowest of records, and possibly some more, in ascending order. It reorders records.
// A partition has no ordered index, and sorting all its records for each page would take most of a List's time.
func sortLowestRecords(records []wire.RecordID, count int) []wire.RecordID {
	if len(records) > 2*count {
		records = removeHighRecords(records, count)
	}
	slices.SortFunc(records, wire.RecordID.Compare)
	return records
}

// removeHighRecords keeps the buckets of a histogram that the count lowest records fall into.
func removeHighRecords(records []wire.RecordID, count int) []wire.RecordID {
	getPrefix := func(index int) uint64 { return binary.BigEndian.Uint64(records[index][:]) }
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for index := range records {
		lowest = min(lowest, getPrefix(index))
		highest = max(highest, getPrefix(index))
	}
	shift := max(0, bits.Len64(highest-lowest)-histogramBits)
	var histogram [1 << histogramBits]int
	for index := range records {
		histogram[(getPrefix(index)-lowest)>>shift]++
	}
	var endBucket uint64
	for keptCount := 0; keptCount < count; endBucket++ {
		keptCount += histogram[endBucket]
	}
	kept := records[:0]
	for index := range records {
		if (getPrefix(index)-lowest)>>shift < endBucket {
			kept = append(kept, records[index])
		}
	}
	return kept
}
