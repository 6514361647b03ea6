package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// readOffsetClocks returns the readings of all members but two, whose wall clocks have offsets. The writer's clock is correct.
func (m *clockModel) readOffsetClocks(offsets [10]time.Duration, votedOffset time.Duration, silentMembers [2]int) ClockReadings {
	readings := m.readCorrectClocks()
	readings.VotedTime = readings.OwnTime.Add(votedOffset)
	for member, offset := range offsets {
		readings.Members[member].UnixMicro = uint64(readings.OwnTime.Add(offset).UnixMicro())
	}
	for _, member := range silentMembers {
		readings.Members[member] = wire.Clocks{}
	}
	return readings
}

// storeRequestsWithOtherQuorums stores the IDs 1, 2 and 3 at intervals of a minute. Two other members are silent for each.
func (m *clockModel) storeRequestsWithOtherQuorums(t *testing.T, offsets [10]time.Duration, votedOffset time.Duration) (table Table) {
	for index := range 3 {
		m.now += time.Minute
		table = m.storeRequest(t, uint64(index+1), m.readOffsetClocks(offsets, votedOffset, [2]int{2 * index, 2*index + 1}))
	}
	return table
}

func (m *clockModel) checkAllTagsExpire(t *testing.T) {
	m.now += 6 * time.Hour
	table, err := Decode(m.encoded)
	if err != nil {
		t.Fatal(err)
	}
	readings := m.readCorrectClocks()
	table.AlignTimes(readings)
	if table.HasTag(0, readings.VotedTime) { // The IDs are small, so each has the tag 0.
		t.Errorf("the table has a tag after 6 hours, expected it for %v", Retention)
	}
}

func TestTagsExpireAlthoughThreeWallClocksAreAhead(t *testing.T) {
	m := newClockModel(1)
	m.storeRequestsWithOtherQuorums(t, [10]time.Duration{7: 5 * time.Second, 5 * time.Second, 5 * time.Second}, 0)
	m.checkAllTagsExpire(t)
}

func TestTagsExpireAfterAWriterHasPausedBetweenTwoReplies(t *testing.T) {
	const pause = 4 * time.Second
	m := newClockModel(1)
	early := m.readCorrectClocks()
	m.now += pause
	mixed := m.readOffsetClocks([10]time.Duration{}, 0, [2]int{8, 9})
	mixed.RoundDuration = pause
	copy(mixed.Members, early.Members[:earlyMemberCount])
	m.storeRequest(t, 1, mixed)
	m.now += time.Minute
	m.storeRequest(t, 2, m.readOffsetClocks([10]time.Duration{}, 0, [2]int{8, 9}))
	m.checkAllTagsExpire(t)
}

func TestEncodedTimesHaveTheOffsetAlthoughOnlySevenMembersAreSlow(t *testing.T) {
	const lag = -Retention - time.Minute
	m := newClockModel(1)
	table := m.storeRequestsWithOtherQuorums(t, [10]time.Duration{lag, lag, lag, lag, lag, lag, lag}, lag)
	encoded := table.addOffset()
	if entry, _ := encoded.FindEntry(3); isExpired(entry.UnixSeconds, m.readCorrectClocks().OwnTime) {
		t.Errorf("the encoded time of a new request has expired by a correct clock, expected it to last for %v", Retention)
	}
}

func TestRequestKeepsItsAgeAlthoughTheVotedTimeAlternates(t *testing.T) {
	const lag = -10 * time.Minute
	m, offsets := newClockModel(1), [10]time.Duration{lag, lag, lag, lag, lag}
	m.storeRequest(t, 1, m.readOffsetClocks(offsets, 0, [2]int{0, 1}))
	m.now += time.Minute
	m.storeRequest(t, 2, m.readOffsetClocks(offsets, lag, [2]int{8, 9}))
	readings := m.readOffsetClocks(offsets, 0, [2]int{0, 1})
	table := m.storeRequest(t, 3, readings)
	entry, _ := table.FindEntry(2)
	if age := computeAge(entry.UnixSeconds, readings.VotedTime); age > expiryMargin {
		t.Errorf("a new request has the age %v, expected at most %v", age, expiryMargin)
	}
}
