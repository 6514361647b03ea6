package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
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
// With reportsEarlyMembers, that Prepare sets EarlyMembers.
func (m *clockModel) checkWriteAfterPause(t *testing.T, early ClockReadings, roundDuration time.Duration, reportsEarlyMembers bool) {
	addedAt := m.now
	for id := range uint64(MinEntryCount + 1) {
		m.storeRequest(t, id+1, m.readCorrectClocks())
	}
	m.now += stampInterval + time.Second
	mixed := m.readCorrectClocks()
	mixed.RoundDuration = roundDuration
	for member := range earlyMemberCount {
		mixed.Members[member] = early.Members[member]
		if reportsEarlyMembers {
			mixed.EarlyMembers.Add(member)
		}
	}
	m.storeRequest(t, 100, mixed)
	table := m.storeRequest(t, 101, m.readCorrectClocks())
	if _, isFound := table.FindEntry(1); !isFound {
		t.Errorf("the table has lost a request after %v, expected it for %v", m.now-addedAt, Retention)
	}
}

func TestReadingsFromBeforeARestartExpireNoRequest(t *testing.T) {
	m := newClockModel(1)
	early := m.readCorrectClocks()
	for member := range earlyMemberCount {
		m.restartMember(member)
	}
	m.now += 3 * time.Second
	m.checkWriteAfterPause(t, early, 15*time.Second, true)
}

func TestReadingsFromBeforeASuspensionExpireNoRequest(t *testing.T) {
	m := newClockModel(1)
	early := m.readCorrectClocks()
	m.now += Retention + time.Minute
	m.checkWriteAfterPause(t, early, time.Second, true) // The writer's monotonic clock has stood still.
}

func TestReadingsFromBeforeAMeasuredPauseExpireNoRequest(t *testing.T) {
	for _, reportsEarlyMembers := range []bool{false, true} {
		m := newClockModel(1)
		early := m.readCorrectClocks()
		m.now += 10 * time.Minute
		m.checkWriteAfterPause(t, early, 11*time.Minute, reportsEarlyMembers)
	}
}

func TestOneSuspendedWriterExpiresNoRequest(t *testing.T) { checkSuspendedWriters(t, false) }

func TestNoScheduleOfSuspendedWritersAndRestartsExpiresARequest(t *testing.T) {
	knownbug.ExpectFailure(t, "s4core-2", "has lost request", func(t *testing.T) { checkSuspendedWriters(t, true) })
}

// checkSuspendedWriters interrupts one Prepare by a suspension, during which another writer may add requests.
// With hasFurtherFaults it interrupts each Prepare, and members restart.
func checkSuspendedWriters(t *testing.T, hasFurtherFaults bool) {
	for seed := range uint64(300) {
		m := newClockModel(seed)
		var addedAt []time.Duration // by ID-1
		addRequest := func(readings ClockReadings, startedAt time.Duration) {
			addedAt = append(addedAt, startedAt)
			table := m.storeRequest(t, uint64(len(addedAt)), readings)
			for index, requestTime := range addedAt {
				_, isEntry := table.FindEntry(uint64(index + 1))
				if age := m.now - requestTime; !isEntry && age < Retention {
					t.Fatalf("seed %d has lost request %d after %v, expected it for %v", seed, index+1, age, Retention)
				}
			}
		}
		for step := range 30 {
			early, startedAt, countBefore := m.readCorrectClocks(), m.now, len(addedAt)
			if m.random.IntN(3) == 0 && hasFurtherFaults {
				for _, member := range m.random.Perm(10)[m.random.IntN(10):] {
					m.restartMember(member)
				}
			}
			m.now += time.Duration(m.random.Int64N(int64([]time.Duration{time.Second, time.Minute, 20 * time.Minute}[m.random.IntN(3)])))
			for range m.random.IntN(2) * m.random.IntN(7) {
				addRequest(m.readCorrectClocks(), m.now)
			}
			mixed, members := m.readCorrectClocks(), m.random.Perm(10)
			mixed.Members[members[0]], mixed.Members[members[1]] = wire.Clocks{}, wire.Clocks{}
			earlyCount := 0
			if hasFurtherFaults || step == 10 {
				earlyCount = m.random.IntN(9)
			}
			for _, member := range members[2 : 2+earlyCount] {
				mixed.Members[member] = early.Members[member]
				if len(addedAt) > countBefore {
					mixed.EarlyMembers.Add(member)
				}
			}
			if earlyCount > 4 {
				mixed.VotedTime = early.VotedTime
			}
			addRequest(mixed, startedAt)
		}
	}
}

func TestRequestsExpireAlthoughNoTwoWallClocksAgree(t *testing.T) {
	for seed := range uint64(20) {
		m := newClockModel(seed)
		addedAt := m.now
		for id, hasFirstID := uint64(1), true; hasFirstID && m.now-addedAt < 2*Retention; id++ {
			readings := m.readClocks()
			for member := range readings.Members {
				readings.Members[member].UnixMicro = uint64(readings.VotedTime.Add(time.Duration(member-5) * time.Hour).UnixMicro())
			}
			table := m.storeRequest(t, id, readings)
			_, hasFirstID = table.FindEntry(1)
			m.now += time.Duration(m.random.Int64N(int64(8 * time.Second)))
		}
		if retention := m.now - addedAt; retention < Retention || retention > Retention+5*time.Minute {
			t.Errorf("seed %d retains a request for %v, expected 15 to 20 minutes", seed, retention)
		}
	}
}

func TestShortSuspensionsInEveryPrepareShortenNoRetention(t *testing.T) {
	m := newClockModel(1)
	addedAt := m.now
	for id, hasFirstID := uint64(1), true; hasFirstID && m.now-addedAt < 2*Retention; id++ {
		m.now += stampInterval
		early := m.readCorrectClocks()
		m.now += clockTolerance / 2
		mixed, first := m.readCorrectClocks(), int(id%2)*earlyMemberCount
		copy(mixed.Members[first:], early.Members[first:first+earlyMemberCount])
		table := m.storeRequest(t, id, mixed)
		_, hasFirstID = table.FindEntry(1)
	}
	if retention := m.now - addedAt; retention < Retention {
		t.Errorf("the table retains a request for %v, expected %v", retention, Retention)
	}
}

func TestTagsExpireAfterSeparateSuspensionsOfMembers(t *testing.T) {
	knownbug.ExpectFailure(t, "s4raise-4", "the table has a tag", func(t *testing.T) {
		m := newClockModel(1)
		readClocks := func() ClockReadings { return m.readOffsetClocks([10]time.Duration{}, 0, [2]int{8, 9}) }
		suspendMembers := func(first int) {
			m.now += time.Hour
			for member := first; member < first+earlyMemberCount; member++ {
				m.startedAt[member] += time.Hour // Its uptime stands still.
			}
		}
		m.storeRequest(t, 1, readClocks())
		suspendMembers(0)
		m.storeRequest(t, 2, readClocks())
		m.now += 24 * time.Hour
		table := m.storeRequest(t, 3, readClocks())
		suspendMembers(earlyMemberCount)
		readings := readClocks()
		if table.AlignTimes(readings); table.HasTag(0, readings.VotedTime) {
			t.Errorf("the table has a tag after an hour, expected it for %v", Retention)
		}
	})
}
