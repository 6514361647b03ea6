package archive

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
)

// setServerClocks makes the first b members lie, and the others differ from the host by offset.
func (g *testGroup) setServerClocks(offset time.Duration) {
	for index := range g.clockOffsets {
		g.clockOffsets[index].Store(int64(offset))
		if index < g.clusterMap.Faults {
			g.clockOffsets[index].Store(int64(1000 * day))
		}
	}
}

// 0.6 archive-16.
func TestArchiveWithASlowClockUsesTheServersTime(t *testing.T) {
	g := newTestGroup(t)
	g.setServerClocks(time.Hour)
	since := time.Now().Add(time.Hour)
	a := g.openArchive()
	a.queryRecord(testRecord)
	query := history.ActivityQuery{Subjects: []history.Subject{{Index: history.ReadsByClient, Name: "reader"}}, Since: since}
	activity, err := a.ListActivity(getExpiredContext(), query)
	g.check(err)
	if len(activity.Events) != 1 || activity.Events[0].Time.Sub(since).Abs() > 10*time.Minute {
		t.Errorf("the reads since %v are %v, expected one at that time", since, activity.Events)
	}
}

// 0.6 archive-16.
func TestVersionExpiresOnlyIfBothClocksSaySo(t *testing.T) {
	const age = 40 * day
	for name, offsets := range map[string][2]time.Duration{"host steps ahead": {-age, -age}, "servers step ahead": {0, age}} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t)
			g.setServerClocks(offsets[0])
			a := g.openArchive()
			first, second := g.writeValue(testRecord, 1), g.writeValue(testRecord, 2)
			a.readJournals(allMembers)
			g.setServerClocks(offsets[1])
			g.check(a.expireOldVersions(t.Context()))
			a.checkValues(testRecord, second, first)
		})
	}
}

func TestCoverageClaimsNothingAfterAClockThatWasSetBack(t *testing.T) {
	c := newCoverage(storedCoverage{}, newTestMap(t, 10), startTime)
	readAllJournals(c, startTime.Add(time.Second))
	readAllJournals(c, startTime.Add(10*time.Second))
	now := startTime.Add(8 * time.Second)
	c.forgetAfter(now)
	later := now.Add(time.Second)
	if covered := c.listCoveredPeriods(0, 0, later); len(covered) == 0 || endsAfter(covered, later) {
		t.Errorf("the covered periods are %v, expected that they end at %v", covered, now)
	}
}
