package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A client of release 0.6.0 dates its entry by its own clock, and adds no stamp.
func TestMoveRefusesACopyOfARequestFromASlowClock(t *testing.T) {
	knownbug.ExpectFailure(t, "s3write-3", "a copy would apply again", func(t *testing.T) {
		const lag = Retention + 5*time.Minute
		table := Table{Entries: []Entry{NewEntry(2, startTime.Add(-lag), Applied, wire.Version{})}}
		if !isRefusedAfterMove(table.AppendMarker(table.ListRequests()), startTime) {
			t.Errorf("a copy would apply again if the first copy's writer is %v behind", lag)
		}
	})
}
