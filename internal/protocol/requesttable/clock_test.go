package requesttable

import (
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// clockModel is a group of ten, whose first two members lie, and one record's stored table.
type clockModel struct {
	random     *rand.Rand
	now        time.Duration // the true time
	wallOffset time.Duration // of the members and the writer
	runIDs     [10]uint16
	startedAt  [10]time.Duration
	encoded    []byte
}

func newClockModel(seed uint64) *clockModel {
	m := &clockModel{random: rand.New(rand.NewPCG(seed, 1))}
	for member := range m.runIDs {
		m.restartMember(member)
	}
	m.now = time.Hour
	return m
}

func (m *clockModel) restartMember(member int) {
	m.runIDs[member]++
	m.startedAt[member] = m.now
}

// readClocks omits two members, and reads the others at random times of a round.
func (m *clockModel) readClocks() ClockReadings {
	const roundDuration = 300 * time.Millisecond
	wallTime := time.Unix(1e9, 0).Add(m.now + m.wallOffset)
	readings := ClockReadings{Members: make([]wire.Clocks, 10), RoundDuration: roundDuration, VotedTime: wallTime, OwnTime: wallTime, VouchCount: 3}
	for _, member := range m.random.Perm(10)[2:] {
		uptime := m.now - m.startedAt[member] - time.Duration(m.random.Int64N(int64(roundDuration)))
		if member < 2 {
			uptime = 1000 * m.now
		}
		readings.Members[member].Uptime = wire.NewUptime(m.runIDs[member], uptime)
	}
	return readings
}

// addRequest is one write, and reports whether the table then still has the ID 1.
func (m *clockModel) addRequest(t *testing.T, id uint64) (hasFirstID bool) {
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	readings := m.readClocks()
	table.AlignTimes(readings)
	table.LowerFutureTimes(readings.VotedTime)
	table.Entries = append(table.Entries, NewEntry(id, readings.VotedTime, Applied, wire.Version{}))
	table.EvictEntries(readings.VotedTime, MinEntryCount)
	m.encoded = table.Encode()
	_, isEntry := table.FindEntry(1)
	_, isEvicted := table.Evicted.FindOutcome(1, readings.VotedTime)
	return isEntry || isEvicted
}

// measureRetention returns the true time after which the table has lost its first request.
func (m *clockModel) measureRetention(t *testing.T, injectFault func()) time.Duration {
	addedAt := m.now
	for id := uint64(1); m.addRequest(t, id) && m.now-addedAt < 10*Retention; id++ {
		m.now += time.Duration(m.random.Int64N(int64(8 * time.Second)))
		injectFault()
	}
	return m.now - addedAt
}

// server-clocks
func TestRetentionFollowsTheUptimesWhateverTheWallClocksDo(t *testing.T) {
	for seed := range uint64(60) {
		m := newClockModel(seed)
		maxStep := []time.Duration{1, 3 * time.Second, time.Hour, 10000 * time.Hour}[seed%4]
		retention := m.measureRetention(t, func() {
			m.wallOffset = time.Duration(m.random.Int64N(int64(2*maxStep))) - maxStep
			if seed%3 == 0 {
				m.wallOffset = m.now / 5 // The clocks run fast.
			}
		})
		if retention < Retention || retention > Retention+3*time.Minute {
			t.Errorf("seed %d retains a request for %v, expected 15 to 18 minutes", seed, retention)
		}
	}
}

func TestRestartsWithWrongClocksShortenNoRetention(t *testing.T) {
	for seed := range uint64(60) {
		m := newClockModel(seed)
		retention := m.measureRetention(t, func() {
			if m.random.IntN(50) == 0 {
				m.wallOffset += time.Hour
				for _, member := range m.random.Perm(10)[m.random.IntN(5):] {
					m.restartMember(member)
				}
			}
		})
		if retention < Retention || retention > 2*Retention {
			t.Errorf("seed %d retains a request for %v, expected 15 to 30 minutes", seed, retention)
		}
	}
}

func TestRequestOfAnIdleRecordExpiresAfterARestart(t *testing.T) {
	m := newClockModel(0)
	for id := range uint64(2 * MinEntryCount) {
		m.addRequest(t, id+1)
	}
	for member := range m.runIDs {
		m.restartMember(member)
	}
	if m.now += Retention + time.Minute; m.addRequest(t, 100) {
		t.Error("the table has a request that preceded the members' uptimes of 16 minutes")
	}
}

func TestForgedStampDoesNotPreventExpiry(t *testing.T) {
	m := newClockModel(0)
	m.now += 1000 * time.Hour
	var table Table
	table.AlignTimes(m.readClocks())
	m.now -= 1000 * time.Hour
	now := m.readClocks().VotedTime
	table.Stamp.unixSeconds = uint32(now.Unix())
	table.Evicted.AddEntry(&Entry{ID: wildcardID, UnixSeconds: uint32(now.Unix()), Outcome: Unknown})
	if !table.AlignTimes(m.readClocks()) {
		t.Fatal("a table with uptimes from the future needs no storing")
	}
	m.now += Retention + time.Minute
	readings := m.readClocks()
	if needsStoring := table.AlignTimes(readings); needsStoring || table.CountRetainedRequests(readings.VotedTime) > 0 {
		t.Error("the stored table has not expired")
	}
}
