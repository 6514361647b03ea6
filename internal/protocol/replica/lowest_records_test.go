package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// drawRecords returns IDs that differ only in their lowest variableBitCount bits of each half.
func drawRecords(random *rand.Rand, count, variableBitCount int) []wire.RecordID {
	records := make([]wire.RecordID, count)
	for index := range records {
		binary.BigEndian.PutUint64(records[index][:], ^(random.Uint64() >> (64 - variableBitCount)))
		binary.BigEndian.PutUint64(records[index][8:], random.Uint64()>>(64-variableBitCount))
	}
	return records
}

func TestSortLowestRecordsReturnsAPrefixOfTheSortedRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		records, count := drawRecords(random, random.IntN(300), random.IntN(65)), 1+random.IntN(50)
		expected := slices.SortedFunc(slices.Values(records), func(a, b wire.RecordID) int { return slices.Compare(a[:], b[:]) })
		actual := sortLowestRecords(records, count)
		if len(actual) < min(count, len(expected)) || !slices.Equal(actual, expected[:len(actual)]) {
			t.Fatalf("the %d lowest of %v are %v", count, expected, actual)
		}
	}
}

func BenchmarkSortLowestRecords(b *testing.B) {
	records := drawRecords(rand.New(rand.NewPCG(1, 2)), 4900, 50)
	scratch := make([]wire.RecordID, len(records))
	for b.Loop() {
		copy(scratch, records)
		sortLowestRecords(scratch, 257)
	}
}

func TestPagesListEveryRecordOfALargePartition(t *testing.T) {
	f := startFixture(t, newOptions(t))
	var expected []wire.RecordID
	for number := range 40 {
		w := newWrite(0, 1)
		w.record[4] = byte(number)
		f.storeAndCommit(w)
		expected = append(expected, w.record)
	}
	requireListing := func() {
		var listed []wire.RecordID
		control := &wire.ControlRequest{Partitions: []uint32{f.Map().GetPartition(expected[0])}, Limit: 3}
		for cursor, hasMore := (wire.RecordID{}), true; hasMore; {
			page := f.call(wire.Request{Kind: wire.KindList, Record: cursor, Control: control}).Control
			for _, entry := range page.Entries {
				listed, cursor = append(listed, entry.Record), entry.Record
			}
			cursor[5]++
			hasMore = page.More
		}
		requireEqual(t, "listed records", listed, expected)
	}
	requireListing()
	f.reopen()
	f.activateAll(expected[:3]...)
	requireListing()
}
