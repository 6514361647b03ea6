package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// alignAfterRestart stores the table that fillTable builds, and aligns it after a day that ends with a restart of all members.
func alignAfterRestart(t *testing.T, fillTable func(*Table, ClockReadings)) (aligned Table, now time.Time) {
	m := newClockModel(1)
	var table Table
	readings := m.readClocks()
	table.AlignTimes(readings)
	fillTable(&table, readings)
	m.now += 24 * time.Hour
	for member := range m.runIDs {
		m.restartMember(member)
	}
	m.now += time.Minute
	aligned, err := Decode(table.Encode())
	if err != nil {
		t.Fatal(err)
	}
	readings = m.readClocks()
	aligned.AlignTimes(readings)
	return aligned, readings.VotedTime
}

func TestRestartDoesNotRenewTheRefusalAfterAMove(t *testing.T) {
	knownbug.ExpectFailure(t, "s3write-1", "a new request is refused", func(t *testing.T) {
		table, now := alignAfterRestart(t, func(table *Table, readings ClockReadings) {
			requests := ConvertBackupRequests([]Request{{ID: 2, UnixSeconds: uint32(readings.VotedTime.Unix())}}, true)
			table.AddUnknownRequests(AlignRequests(requests, readings), wire.Version{}, readings.VotedTime)
		})
		if _, isFound := table.Evicted.FindOutcome(999, now); isFound {
			t.Errorf("a new request is refused a day after the move, expected that for %v", Retention)
		}
	})
}

func TestRestartDoesNotRenewAnExpiredTag(t *testing.T) {
	knownbug.ExpectFailure(t, "s3write-5", "an equal write is a repetition", func(t *testing.T) {
		const tag = 1 << 40
		table, now := alignAfterRestart(t, func(table *Table, readings ClockReadings) {
			table.Entries = append(table.Entries, NewEntry(AddTag(2, tag), readings.VotedTime, Applied, wire.Version{}))
		})
		if table.HasTag(tag, now) {
			t.Errorf("an equal write is a repetition after a day, expected that for %v", Retention)
		}
	})
}
