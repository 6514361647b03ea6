package wire

import (
	"slices"
	"testing"
)

func TestPeekReturnsTheFieldsOfCompleteFramesUpToTheCapacity(t *testing.T) {
	records := []RecordID{{1, 2, 15: 3}, {4, 15: 5}, {6}}
	var requests, replies []byte
	for index, kind := range []Kind{KindRead, KindStore, KindCommit} {
		requests = AppendRequest(requests, &Request{Kind: kind, ID: 7, Record: records[index], IsRoutine: kind == KindRead})
		replies = AppendReply(replies, &Reply{Kind: KindStore, ID: uint64(index + 1)})
	}
	shortFrame := []byte{0, 0, 0, 1, 0xf0}
	requests = append(slices.Clone(shortFrame), requests...)
	for _, c := range []struct{ capacity, missingBytes, expectedCount int }{{8, 0, 3}, {8, 1, 2}, {1, 0, 1}} {
		actual := PeekRecords(make([]RecordID, 0, c.capacity), requests[:len(requests)-c.missingBytes])
		if expected := records[:c.expectedCount]; !slices.Equal(actual, expected) {
			t.Errorf("%+v: the records are %v, expected %v", c, actual, expected)
		}
		ids := PeekIDs(make([]uint64, 0, c.capacity), replies[:len(replies)-c.missingBytes])
		if expected := []uint64{1, 2, 3}[:c.expectedCount]; !slices.Equal(ids, expected) {
			t.Errorf("%+v: the IDs are %v, expected %v", c, ids, expected)
		}
	}
}
