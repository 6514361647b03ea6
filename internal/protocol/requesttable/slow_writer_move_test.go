package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

const slowWriterLag = Retention + 5*time.Minute

// s3write-3: a client of release 0.6.0 dates its entry by its own clock, and adds no stamp.
func TestMoveRefusesACopyOfARequestFromASlowClock(t *testing.T) {
	table := Table{Entries: []Entry{NewEntry(2, startTime.Add(-slowWriterLag), Applied, wire.Version{})}}
	for name, requests := range map[string][]Request{
		"with a marker":    table.AppendMarker(table.ListRequests(), startTime),
		"without a marker": table.ListRequests(),
	} {
		if !isRefusedAfterMove(requests, startTime) {
			t.Errorf("%s: a copy would apply again if the first copy's writer is %v behind", name, slowWriterLag)
		}
	}
}

// newSlowEntryModel has an expired request with a stamp, and an entry that a slow client of release 0.6.0 has just added.
func newSlowEntryModel(t *testing.T) *clockModel {
	m := newClockModel(1)
	m.addRequest(t, 2)
	m.now += slowWriterLag
	if m.isRefusedAfterMove(t) {
		t.Fatal("a request is refused although the last write has a stamp and has expired")
	}
	m.encoded = addReleasedEntries(t, m.encoded, m.readClocks().OwnTime.Add(-slowWriterLag), MaxEntryCount, 3)
	return m
}

func (m *clockModel) isRefusedAfterMove(t *testing.T) bool {
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	now := m.readClocks().VotedTime
	return isRefusedAfterMove(table.AppendMarker(table.ListRequests(), now), now)
}

func TestMoveRefusesACopyOfARequestFromASlowClockAfterAStamp(t *testing.T) {
	if !newSlowEntryModel(t).isRefusedAfterMove(t) {
		t.Error("a copy would apply again")
	}
}

// What remains of s3write-3.
func TestMoveRefusesACopyOfARequestFromASlowClockBetweenStamps(t *testing.T) {
	knownbug.ExpectFailure(t, "s3write-3", "a copy would apply again", func(t *testing.T) {
		m := newSlowEntryModel(t)
		if m.editTable(t, 4, m.readClocks()); !m.isRefusedAfterMove(t) {
			t.Error("a copy would apply again")
		}
	})
}
