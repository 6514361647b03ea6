package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// editTable is one write, which adds an anchored entry unless id is 0.
func (m *clockModel) editTable(t *testing.T, id uint64, readings ClockReadings) Table {
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	table.AlignTimes(readings)
	if id != 0 {
		entry := NewEntry(id, readings.VotedTime, Applied, wire.Version{})
		entry.IsAnchored = true
		table.Entries = append(table.Entries, entry)
	}
	table.EvictEntries(readings.VotedTime, 100)
	m.encoded = table.Encode()
	return table
}

// s3core-2
func TestStepOfTheMembersClocksExpiresNoAnchoredRequest(t *testing.T) {
	for stepID := uint64(2); stepID < 3*MinEntryCount; stepID++ {
		m := newClockModel(stepID)
		var table Table
		for id := uint64(1); id <= 3*MinEntryCount; id++ {
			if m.now += 20 * time.Second; id == stepID {
				m.wallOffset += time.Hour
			}
			table = m.editTable(t, id, m.readClocks())
		}
		if _, hasEntry := table.FindEntry(1); !hasEntry {
			t.Errorf("a step before request %d has expired request 1", stepID)
		}
		m.now += Retention + time.Minute
		if table = m.editTable(t, 99, m.readClocks()); len(table.Entries) != MinEntryCount || table.needsStamp() {
			t.Errorf("the table has %d entries after the retention, expected %d and no stamp", len(table.Entries), MinEntryCount)
		}
	}
}

// s3core-1: a member without a table sends no clocks in reply to a Query.
func TestWriteThatCannotStampTheTableLowersNoTime(t *testing.T) {
	m := newClockModel(1)
	m.addRequest(t, 1)
	m.now += 2 * stampInterval
	readings := m.readClocks()
	stored, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	slow := readings
	slow.Members = make([]wire.Clocks, len(readings.Members))
	for _, stamped := range stored.Stamp.readings[len(stored.Stamp.readings)-4:] {
		slow.Members[stamped.member].Uptime = wire.NewUptime(m.runIDs[stamped.member], m.now)
	}
	slow.VotedTime = readings.VotedTime.Add(-time.Hour)
	slow.OwnTime = slow.VotedTime
	table := m.editTable(t, 0, slow)
	if age := computeAge(table.Entries[0].UnixSeconds, readings.VotedTime); age > 2*stampInterval {
		t.Errorf("the request has the age %v, expected at most %v", age, 2*stampInterval)
	}
}

// s3core-1: the writer's own clock then decides the vote.
func TestWriteWithOneReadingExpiresNothing(t *testing.T) {
	m := newClockModel(1)
	for id := uint64(1); id <= 2*MinEntryCount; id++ {
		m.editTable(t, id, m.readClocks())
	}
	for range 2 { // The second write finds no stamp.
		m.wallOffset += time.Hour
		readings := m.readClocks()
		readings.Members = make([]wire.Clocks, len(readings.Members))
		readings.Members[9].Uptime = wire.NewUptime(m.runIDs[9], m.now)
		if table := m.editTable(t, 0, readings); len(table.Entries) != 2*MinEntryCount {
			t.Fatalf("the table has %d entries, expected %d", len(table.Entries), 2*MinEntryCount)
		}
	}
}
