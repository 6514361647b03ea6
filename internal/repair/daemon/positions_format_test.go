package daemon

import (
	"maps"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

func TestReleasedPositionsKeepEveryField(t *testing.T) {
	const released = `{"FormatVersion":1,"Servers":{"s1":{"OpeningID":1,` +
		`"AtOpening":{"DirectoryID":2,"Generation":3,"Segment":4,"Length":5},` +
		`"Current":{"DirectoryID":6,"Generation":7,"Segment":8,"Length":9},` +
		`"BeforeRepair":{"DirectoryID":10,"Generation":11,"Segment":12,"Length":13},"HasUnreadableData":true}}}`
	expected := map[string]positions.Entry{"s1": {DiskPosition: wire.DiskPosition{
		OpeningID:         1,
		AtOpening:         wire.LogPosition{DirectoryID: 2, Generation: 3, Segment: 4, Length: 5},
		Current:           wire.LogPosition{DirectoryID: 6, Generation: 7, Segment: 8, Length: 9},
		BeforeRepair:      wire.LogPosition{DirectoryID: 10, Generation: 11, Segment: 12, Length: 13},
		HasUnreadableData: true,
	}}}
	if entries, err := decodePositions([]byte(released)); err != nil || !maps.Equal(entries, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", entries, err, expected)
	}
	if encoded, err := encodePositions(expected); err != nil || string(encoded) != released {
		t.Errorf("encoded %s with error %v, expected %s", encoded, err, released)
	}
}
