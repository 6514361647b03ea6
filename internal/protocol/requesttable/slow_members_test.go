package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

func TestEarlierReleaseKeepsARequestThatSlowMembersHaveDated(t *testing.T) {
	knownbug.ExpectFailure(t, "s2write-1", "the request has expired at once", func(t *testing.T) {
		const lag = Retention + time.Minute
		m := newClockModel(0)
		readings := m.readClocks()
		readings.OwnTime = readings.VotedTime.Add(lag)
		var table Table
		table.AlignTimes(readings)
		table.Entries = append(table.Entries, Entry{ID: 1, UnixSeconds: uint32(readings.VotedTime.Unix()), Outcome: Applied})
		encoded := addReleasedEntries(t, table.Encode(), readings.OwnTime, MaxEntryCount, 2, 3, 4, 5, 6)
		if !hasRequest(t, encoded, readings) {
			t.Errorf("the request has expired at once, because the members' clocks lag by %v", lag)
		}
	})
}
