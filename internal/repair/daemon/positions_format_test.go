package daemon

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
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
	if entries, _, err := decodePositions([]byte(released)); err != nil || !maps.Equal(entries, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", entries, err, expected)
	}
	if encoded, err := encodePositions(expected, nil); err != nil || string(encoded) != released {
		t.Errorf("encoded %s with error %v, expected %s", encoded, err, released)
	}
}

// s1disk-2
func TestSaveKeepsTheReplacedDirectoriesOfAReleasedFile(t *testing.T) {
	const released = `{"FormatVersion":1,"Servers":{"s1":{"OpeningID":2,"Current":{"DirectoryID":2}},` +
		`"s1/1f":{"OpeningID":1,"Current":{"DirectoryID":31}}}}`
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, positionFileName), []byte(released), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, term := range []wire.PartitionTerm{{}, {Partition: 3, Term: 4}} {
		file, err := openPositionFile(t.Context(), directory, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		entry := file.GetEntry("s1")
		if !entry.IsUnnumbered() || entry.Term != term || !file.ListsAsReplaced("s1", 31) || file.ListsAsReplaced("s1", 2) {
			t.Errorf("loaded %+v and %v, expected no number, term %v and only directory 31 as replaced", entry, file.replaced, term)
		}
		entry.Term = wire.PartitionTerm{Partition: 3, Term: 4}
		if err := file.savePositions(map[string]positions.Entry{"s1": entry}); err != nil {
			t.Fatal(err)
		}
	}
}
