package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// alignAfterRestart stores the table that fillTable builds, and aligns it after a day that ends with a restart of all members.
func alignAfterRestart(t *testing.T, fillTable func(*Table, ClockReadings)) (aligned Table, now time.Time) {
	m := newClockModel(1)
	var table Table
	readings := m.readClocks()
	table.AlignTimes(readings)
	fillTable(&table, readings)
	m.now += 24 * time.Hour
	m.restartAllMembers()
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
	table, now := alignAfterRestart(t, func(table *Table, readings ClockReadings) {
		requests := ConvertBackupRequests([]Request{{ID: 2, UnixSeconds: uint32(readings.VotedTime.Unix())}}, true, readings.VotedTime)
		table.AddUnknownRequests(AlignRequests(requests, readings), wire.Version{}, readings.VotedTime)
	})
	if _, isFound := table.Evicted.FindOutcome(999, now); isFound {
		t.Errorf("a new request is refused a day after the move, expected that for %v", Retention)
	}
}

func TestRestartDoesNotRenewAnExpiredTag(t *testing.T) {
	const tag = 1 << 40
	table, now := alignAfterRestart(t, func(table *Table, readings ClockReadings) {
		table.Entries = append(table.Entries, NewEntry(AddTag(2, tag), readings.VotedTime, Applied, wire.Version{}))
	})
	if table.HasTag(tag, now) {
		t.Errorf("an equal write is a repetition after a day, expected that for %v", Retention)
	}
}

// addTaggedRequest is one write, and reports whether the table had tag before it. The writer's clock is ahead of the members' by lag.
func (m *clockModel) addTaggedRequest(t *testing.T, tag uint64, lag time.Duration) (hadTag bool) {
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	readings := m.readClocks()
	readings.OwnTime = readings.VotedTime.Add(lag)
	table.AlignTimes(readings)
	hadTag = table.HasTag(tag, readings.VotedTime)
	table.Entries = append(table.Entries, NewEntry(AddTag(m.random.Uint64(), tag), readings.VotedTime, Applied, wire.Version{}))
	table.EvictEntries(readings.VotedTime, MaxEntryCount)
	m.encoded = table.Encode()
	return hadTag
}

func (m *clockModel) restartAllMembers() {
	for member := range m.runIDs {
		m.restartMember(member)
	}
	m.now += time.Second
}

// s3write-5
func TestTagStaysExpiredAfterOtherWritesAndRestarts(t *testing.T) {
	const oldTag, newTag = 1 << 40, 2 << 40
	for seed := range uint64(20) {
		m := newClockModel(seed)
		m.addTaggedRequest(t, oldTag, 0)
		m.now += Retention + time.Minute
		for index := range 3 {
			m.epoch += seed % 2
			m.restartAllMembers()
			for repetition := range 2 {
				if hadTag, expected := m.addTaggedRequest(t, newTag, 0), index+repetition > 0; hadTag != expected {
					t.Fatalf("seed %d, restart %d: the result for a recent tag is %t, expected %t", seed, index, hadTag, expected)
				}
			}
			m.now += time.Duration(m.random.IntN(30)) * time.Second
		}
		if m.addTaggedRequest(t, oldTag, 0) {
			t.Errorf("seed %d: the restarts have renewed the tag", seed)
		}
	}
}

func TestTagOutlastsAStepOfTheClocks(t *testing.T) {
	const tag, step = 1 << 40, time.Hour
	for name, test := range map[string]struct {
		firstLag, secondLag time.Duration
		restarts            bool
	}{
		"all clocks step":                     {},
		"the members restart with fast ones":  {secondLag: -step, restarts: true},
		"a restart corrects the members' lag": {firstLag: step, restarts: true},
	} {
		m := newClockModel(1)
		m.addTaggedRequest(t, tag, test.firstLag)
		if m.wallOffset += step; test.restarts {
			m.restartAllMembers()
		}
		if !m.addTaggedRequest(t, tag, test.secondLag) {
			t.Errorf("%s: the tag has expired", name)
		}
	}
}

// The cost of the fix of s3write-5.
func TestTagOutlastsARestartWithAStepOfAllClocks(t *testing.T) {
	knownbug.ExpectFailure(t, "restart-step", "the tag has expired", func(t *testing.T) {
		const tag = 1 << 40
		m := newClockModel(1)
		m.addTaggedRequest(t, tag, 0)
		m.wallOffset += time.Hour
		if m.restartAllMembers(); !m.addTaggedRequest(t, tag, 0) {
			t.Error("the tag has expired after 1 s")
		}
	})
}

// What remains of s3write-1.
func TestRestoreDoesNotRenewTheRefusalOfASecondMove(t *testing.T) {
	knownbug.ExpectFailure(t, "s3write-1", "a new request is refused", func(t *testing.T) {
		var table Table
		readings := newClockModel(1).readClocks()
		now := readings.VotedTime
		table.AlignTimes(readings)
		table.AddUnknownRequests(AlignRequests([]Request{{ID: 2, UnixSeconds: uint32(now.Add(-time.Hour).Unix())}}, readings), wire.Version{}, now)
		if isRefusedAfterMove(table.AppendMarker(table.ListRequests(), now), now) {
			t.Error("a new request is refused an hour after the last write")
		}
	})
}
