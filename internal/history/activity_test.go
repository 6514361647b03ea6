package history

import (
	"encoding/json"
	"testing"
	"time"
)

// 0.6 archive-11. Each event stands for the reads of the following ArchiveMergePeriod.
func TestListedReadStandsOnlyForTheReadsOfOneMinute(t *testing.T) {
	start := time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
	for delay, expectedCount := range map[time.Duration]int{time.Second: 1, 30 * time.Second: 1, 52 * time.Second: 2} {
		events := []Event{{Index: ReadsByClient, Time: start}, {Index: ReadsByClient, Time: start.Add(delay)}}
		if count := len(removeRepetitions(events)); count != expectedCount {
			t.Errorf("two events that are %v apart are listed as %d, expected %d", delay, count, expectedCount)
		}
	}
}

// 0.6 archive-16.
func TestCoverageOnAnotherClockCountsForNothing(t *testing.T) {
	now := time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
	for offset, expected := range map[time.Duration]bool{-3 * time.Minute: false, -time.Second: true, time.Second: true, time.Hour: false} {
		activity := RangeCoverage{Covered: []Interval{{To: now.Add(offset)}}, IsCurrent: true}
		if agrees := activity.agreesWithClock(now, now); agrees != expected {
			t.Errorf("agreesWithClock is %t at an offset of %v, expected %t", agrees, offset, expected)
		}
	}
}

// 0.6 listed-8
func TestAnswerOfTheFirstReleaseProvesNoAbsenceOfAnnouncements(t *testing.T) {
	var activity Activity
	if err := json.Unmarshal([]byte(`{"events":null,"covered":null,"is_current":true}`), &activity); err != nil {
		t.Fatal(err)
	}
	for index, expected := range map[Index]bool{WritesByClient: true, AnnouncementsOfAllClients: false} {
		if isSupported := activity.supportsQuery(ActivityQuery{Subjects: []Subject{{Index: index}}}); isSupported != expected {
			t.Errorf("supportsQuery is %t for the index %c, expected %t", isSupported, index, expected)
		}
	}
}
