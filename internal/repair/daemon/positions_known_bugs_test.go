package daemon

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/repair/positions"
)

func TestReleasedFileWithAReplacedDirectoryOutranksAnOlderFile(t *testing.T) {
	knownbug.ExpectFailure(t, "s1disk-2", "the current disk counts as old", func(t *testing.T) {
		const first = `{"OpeningID":1,"AtOpening":{"DirectoryID":1},"Current":{"DirectoryID":1,"Length":5}}`
		const second = `{"OpeningID":2,"AtOpening":{"DirectoryID":2},"Current":{"DirectoryID":2,"Length":5}}`
		stale, staleErr := decodePositions([]byte(`{"FormatVersion":1,"Servers":{"s1":` + first + `}}`))
		current, currentErr := decodePositions([]byte(`{"FormatVersion":1,"Servers":{"s1":` + second + `,"s1/1":` + first + `}}`))
		if staleErr != nil || currentErr != nil {
			t.Fatal(staleErr, currentErr)
		}
		restarted := current["s1"].DiskPosition
		restarted.OpeningID++
		restarted.AtOpening = restarted.Current
		if positions.Merge(stale["s1"], current["s1"]).IsAheadOf(restarted) {
			t.Error("the current disk counts as old")
		}
	})
}
