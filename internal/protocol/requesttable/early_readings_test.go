package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// earlyMemberCount is b+1. These members answer a Prepare before its writer pauses, and the others afterwards.
const earlyMemberCount = 3

// readCorrectClocks returns the present readings of ten correct members.
func (m *clockModel) readCorrectClocks() ClockReadings {
	now := time.Unix(1e9, 0).Add(m.now)
	readings := ClockReadings{VotedTime: now, OwnTime: now, VouchCount: earlyMemberCount}
	for member, runID := range m.runIDs {
		uptime := wire.NewUptime(runID, m.now-m.startedAt[member])
		readings.Members = append(readings.Members, wire.Clocks{UnixMicro: uint64(now.UnixMicro()), Uptime: uptime})
	}
	return readings
}

// storeRequest is one write with readings, and returns the stored table.
func (m *clockModel) storeRequest(t *testing.T, id uint64, readings ClockReadings) Table {
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	table.AlignTimes(readings)
	table.Entries = append(table.Entries, NewEntry(id, readings.VotedTime, Applied, wire.Version{}))
	table.EvictEntries(readings.VotedTime, MaxEntryCount)
	m.encoded = table.Encode()
	return table
}

// checkWriteAfterPause stores five requests, then one whose Prepare has early readings and has measured roundDuration, and then another.
func (m *clockModel) checkWriteAfterPause(t *testing.T, early ClockReadings, roundDuration time.Duration) {
	addedAt := m.now
	for id := range uint64(MinEntryCount + 1) {
		m.storeRequest(t, id+1, m.readCorrectClocks())
	}
	m.now += stampInterval + time.Second
	mixed := m.readCorrectClocks()
	mixed.RoundDuration = roundDuration
	copy(mixed.Members, early.Members[:earlyMemberCount])
	m.storeRequest(t, 100, mixed)
	table := m.storeRequest(t, 101, m.readCorrectClocks())
	if _, isFound := table.FindEntry(1); !isFound {
		t.Errorf("the table has lost a request after %v, expected it for %v", m.now-addedAt, Retention)
	}
}

func TestReadingsFromBeforeARestartExpireNoRequest(t *testing.T) {
	knownbug.ExpectFailure(t, "s4core-1", "has lost a request after 11s", func(t *testing.T) {
		m := newClockModel(1)
		early := m.readCorrectClocks()
		for member := range earlyMemberCount {
			m.restartMember(member)
		}
		m.now += 3 * time.Second
		m.checkWriteAfterPause(t, early, 15*time.Second)
	})
}

func TestReadingsFromBeforeASuspensionExpireNoRequest(t *testing.T) {
	knownbug.ExpectFailure(t, "s4core-2", "has lost a request after 11s", func(t *testing.T) {
		m := newClockModel(1)
		early := m.readCorrectClocks()
		m.now += Retention + time.Minute
		m.checkWriteAfterPause(t, early, time.Second) // The writer's monotonic clock has stood still.
	})
}

func TestReadingsFromBeforeAMeasuredPauseExpireNoRequest(t *testing.T) {
	m := newClockModel(1)
	early := m.readCorrectClocks()
	m.now += 10 * time.Minute
	m.checkWriteAfterPause(t, early, 11*time.Minute)
}
