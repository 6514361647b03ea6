package requesttable

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// addRequestWithLag is one write by a client whose clock is ahead of the members' by lag.
func (m *clockModel) addRequestWithLag(t *testing.T, id uint64, lag time.Duration) (table Table) {
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	readings := m.readClocks()
	readings.OwnTime = readings.VotedTime.Add(lag)
	table.AlignTimes(readings)
	table.LowerFutureTimes(readings.VotedTime)
	table.Entries = append(table.Entries, NewEntry(id, readings.VotedTime, Applied, wire.Version{}))
	table.EvictEntries(readings.VotedTime, MinEntryCount)
	m.encoded = table.Encode()
	return table
}

// s2write-1
func TestEarlierReleaseKeepsARequestThatSlowMembersHaveDated(t *testing.T) {
	const lag = Retention + time.Minute
	for name, laterLags := range map[string][]time.Duration{
		"directly afterwards":                           nil,
		"after writers that are as slow as the members": make([]time.Duration, 2*MinEntryCount),
	} {
		for _, maxCount := range []int{MaxEntryCount, MinEntryCount} {
			m := newClockModel(0)
			m.addRequestWithLag(t, 1, lag)
			for index, laterLag := range laterLags {
				m.now += stampInterval
				m.addRequestWithLag(t, 100+uint64(index), laterLag)
			}
			m.now += Retention - 2*time.Minute
			readings := m.readClocks()
			readings.OwnTime = readings.VotedTime.Add(lag)
			if !hasRequest(t, addReleasedEntries(t, m.encoded, readings.OwnTime, maxCount, 2, 3, 4, 5, 6), readings) {
				t.Errorf("%s, with at most %d entries: the request has expired early, because the members' clocks lag by %v", name, maxCount, lag)
			}
		}
	}
}

func TestOffsetOfTheEncodedTimesChangesNoAgeOrGroup(t *testing.T) {
	m := newClockModel(0)
	for id, start := uint64(1), m.now; m.now < start+Retention+3*time.Minute; id++ {
		m.now += 1300 * time.Millisecond
		table := m.addRequestWithLag(t, id, time.Duration(m.random.Int64N(int64(10000*time.Hour))))
		decoded, _ := Decode(m.encoded)
		if !slices.Equal(decoded.Entries, table.Entries) || !slices.Equal(decoded.Evicted.ListEntries(), table.Evicted.ListEntries()) {
			t.Fatalf("the table of request %d decodes to other times", id)
		}
		if limit := 2 * int(Retention/time.Second) / groupSeconds; len(table.Evicted) > limit {
			t.Fatalf("the table has %d groups, expected at most %d", len(table.Evicted), limit)
		}
	}
	if hasRequest(t, m.encoded, m.readClocks()) {
		t.Error("the first request has not expired")
	}
}
