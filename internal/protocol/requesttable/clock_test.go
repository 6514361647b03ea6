package requesttable

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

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
	epoch      uint64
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
	readings := ClockReadings{Members: make([]wire.Clocks, 10), RoundDuration: roundDuration, VotedTime: wallTime, OwnTime: wallTime, VouchCount: 3, Epoch: m.epoch}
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

// hasRequest is a write that adds no entry, and reports whether the table then has the first request.
func hasRequest(t *testing.T, encoded []byte, readings ClockReadings) bool {
	table, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	table.AlignTimes(readings)
	entry, isEntry := table.FindEntry(1)
	_, isEvicted := table.Evicted.FindOutcome(1, readings.VotedTime)
	return isEvicted || (isEntry && entry.needsRetention(readings.VotedTime))
}

// s2disk-2: the replacement of one member changes the indexes of the others.
func TestMembershipChangeLetsNoClockExpireARequest(t *testing.T) {
	for name, test := range map[string]struct {
		writerLead  time.Duration // at the stamp; the next writer agrees with the members
		replacesAll bool
		liarCount   int
	}{
		"the writers' clocks are right":      {writerLead: time.Hour, liarCount: 2},
		"and every member has been replaced": {writerLead: time.Hour, liarCount: 2, replacesAll: true},
		"the writer's clock steps in unison": {},
		"and every member is new or lies":    {liarCount: 2, replacesAll: true}, // server-clocks
	} {
		m := newClockModel(0)
		readAll := func() (readings ClockReadings) {
			readings = m.readClocks()
			for member := range readings.Members {
				readings.Members[member].Uptime = wire.NewUptime(m.runIDs[member], m.now)
			}
			return readings
		}
		m.runIDs = [10]uint16{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
		var table Table
		readings := readAll()
		readings.OwnTime = readings.OwnTime.Add(test.writerLead)
		table.AlignTimes(readings)
		table.Entries = append(table.Entries, NewEntry(1, readings.VotedTime, Applied, wire.Version{}))
		m.epoch++
		m.runIDs = [10]uint16{2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
		if test.replacesAll {
			m.runIDs = [10]uint16{11, 12, 13, 14, 15, 16, 17, 18, 19, 20}
		}
		for member := range test.liarCount {
			m.runIDs[member] = 100
		}
		m.wallOffset = time.Hour
		if m.now += time.Minute; !hasRequest(t, table.Encode(), readAll()) {
			t.Errorf("%s: the request has expired after a minute", name)
		}
		table.AlignTimes(readAll())
		if m.now += Retention + time.Minute; hasRequest(t, table.Encode(), readAll()) {
			t.Errorf("%s: the request has not expired one retention after the next write", name)
		}
	}
}

// addReleasedEntries changes encoded as a client of release 0.6.0 does, which keeps the stamp's bytes.
func addReleasedEntries(t *testing.T, encoded []byte, now time.Time, maxCount int, ids ...uint64) []byte {
	table, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	table = table.addOffset()
	table.Evicted = table.listEncodedGroups()
	table.Stamp = Stamp{}
	for _, id := range ids {
		table.Entries = append(table.Entries, NewEntry(id, now, Applied, wire.Version{}))
	}
	table.EvictEntries(now, maxCount)
	return table.Encode()
}

// s2disk-3
func TestFastMembersExpireNoRequestOfAnEarlierRelease(t *testing.T) {
	const lead = time.Hour
	for _, maxCount := range []int{MaxEntryCount, 2} {
		m := newClockModel(0)
		m.wallOffset = lead
		m.addRequest(t, 100)
		readClocks := func() ClockReadings {
			readings := m.readClocks()
			readings.OwnTime = readings.VotedTime.Add(-lead)
			return readings
		}
		m.now += 2 * Retention
		encoded := addReleasedEntries(t, m.encoded, readClocks().OwnTime, maxCount, 1, 2, 3, 4)
		if m.now += Retention - time.Minute; !hasRequest(t, encoded, readClocks()) {
			t.Errorf("with at most %d entries, the request expires early", maxCount)
		}
		if m.now += 3 * time.Minute; hasRequest(t, encoded, readClocks()) {
			t.Errorf("with at most %d entries, the request does not expire", maxCount)
		}
	}
}

func TestRequestsExpireWhileClientsOfBothReleasesTakeTurns(t *testing.T) {
	m := newClockModel(0)
	m.addRequest(t, 1)
	for id, start := uint64(2), m.now; m.now < start+Retention+3*time.Minute; id++ {
		m.now += 10 * time.Second
		readings := m.readClocks()
		readings.OwnTime = readings.VotedTime.Add(-time.Minute)
		table, _ := Decode(addReleasedEntries(t, m.encoded, readings.OwnTime, MaxEntryCount, id))
		table.AlignTimes(readings)
		m.encoded = table.Encode()
	}
	if hasRequest(t, m.encoded, m.readClocks()) {
		t.Error("the first request has not expired")
	}
}

// s2disk-4: a client of release 0.6.0 omits the stamp from its Store like any other group.
func TestTableThatOmitsItsStampExpands(t *testing.T) {
	m := newClockModel(0)
	m.addRequest(t, 1)
	table, _ := Decode(m.encoded)
	stamp := table.listEncodedGroups()[0].ids
	before, after, _ := bytes.Cut(m.encoded, stamp)
	hash := binary.BigEndian.AppendUint64(nil, xxh3.Hash(stamp))
	abbreviated := slices.Concat([]byte{abbreviatedFormatNumber, 1, byte(len(before))}, before, hash, after)
	reference := NewReference(m.encoded)
	if expanded, err := reference.ExpandTable(abbreviated); err != nil || !bytes.Equal(expanded, m.encoded) {
		t.Errorf("ExpandTable returned %x and %v, expected %x", expanded, err, m.encoded)
	}
	if len(reference.GroupHashes) > 0 {
		t.Error("the reference names the stamp, which changes with each write")
	}
}

func TestCorrectionOfFastMembersExpiresNoRequestOfAnEarlierRelease(t *testing.T) {
	m := newClockModel(0)
	m.wallOffset = time.Hour
	m.addRequest(t, 100)
	m.wallOffset = 0
	m.now += time.Minute
	if !hasRequest(t, addReleasedEntries(t, m.encoded, m.readClocks().OwnTime, MaxEntryCount, 1), m.readClocks()) {
		t.Error("the request has expired at once")
	}
}

// s2disk-7
func TestBackupOfSlowMembersHasTheWritersTimes(t *testing.T) {
	m := newClockModel(0)
	readings := m.readClocks()
	readings.VotedTime = readings.OwnTime.Add(-time.Hour)
	var table Table
	table.AlignTimes(readings)
	table.Entries = append(table.Entries, NewEntry(1, readings.VotedTime, Applied, wire.Version{}))
	table.Evicted.AddEntry(new(NewEntry(2, readings.VotedTime, Applied, wire.Version{})))
	exported, _ := Decode(table.Encode())
	m.now += time.Minute
	var restored Table
	restored.AddUnknownRequests(AlignRequests(exported.ListRequests(), m.readClocks()), wire.Version{}, m.readClocks().VotedTime)
	if count := restored.CountRetainedRequests(m.readClocks().VotedTime); count != 2 {
		t.Errorf("the restored table retains %d requests, expected 2", count)
	}
}

// server-clocks
func TestRequestOfABackupOutlastsAStepOfAllClocks(t *testing.T) {
	m := newClockModel(0)
	m.addRequest(t, 1)
	exported, _ := Decode(m.encoded)
	m.wallOffset = time.Hour
	readings := m.readClocks()
	var restored Table
	if !restored.RetainUnknownRequests(AlignRequests(exported.ListRequests(), readings), wire.Version{}, readings.VotedTime) {
		t.Error("the backup's request has expired at once")
	}
}

// server-clocks
func TestForgedTimeOfASettledTableShortensNoRetention(t *testing.T) {
	m := newClockModel(0)
	now := m.readClocks().VotedTime
	table := Table{Entries: []Entry{NewEntry(1, now, Unknown, wire.Version{}), NewEntry(2, now.Add(time.Hour), Unknown, wire.Version{})}}
	table.RaiseTimesToLatest(now)
	if m.wallOffset = time.Hour; !hasRequest(t, table.Encode(), m.readClocks()) {
		t.Error("the request has expired at once")
	}
}
