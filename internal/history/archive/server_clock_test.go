package archive

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/history/journal"
	"pickett.example/maskstore/internal/protocol/wire"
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
	if covered := c.listCoveredPeriods(0, 0, later); len(covered) == 0 || history.EndsAfter(covered, later) {
		t.Errorf("the covered periods are %v, expected that they end at %v", covered, now)
	}
}

// partialGroup is a testGroup of which only the first runningCount members answer.
type partialGroup struct {
	*testGroup
	runningCount int
}

func (g partialGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	if index, _ := g.clusterMap.FindServer(server.ID); index >= g.runningCount {
		return nil, errors.New("the server is down")
	}
	return g.testGroup.Call(ctx, server, request)
}

// s1disk-3
func TestMinorityOfSlowClocksDoesNotSetTheArchivesTime(t *testing.T) {
	g := newTestGroup(t)
	for index := range 4 {
		g.clockOffsets[index].Store(int64(-time.Hour))
	}
	for runningCount := 6; runningCount <= 10; runningCount++ {
		measured, err := new(serverClock).measureOffset(t.Context(), partialGroup{g, runningCount})
		if measured.offset != 0 || (err != nil && runningCount >= 8) {
			t.Errorf("with %d servers, the archive's time is off by %v: %v", runningCount, measured.offset, err)
		}
	}
}

// s1disk-3
func TestGapContainsItsWritesByEveryClock(t *testing.T) {
	for name, offsets := range map[string][10]time.Duration{
		"all slow":   {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1},
		"three slow": {-1, -1, -1},
		"three fast": {1, 1, 1},
		"all fast":   {1, 1, 1, 1, 1, 1, 1, 1, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t)
			a := g.openArchive()
			a.coverage.since = a.coverage.since.Add(-day)
			g.check(a.saveProgress())
			writtenAt := time.Now()
			for index, offset := range offsets {
				g.journals[index] = journal.Journal{} // The server restarts.
				g.clockOffsets[index].Store(int64(offset * time.Hour))
			}
			a = a.restartAfterKill()
			a.readJournals(allMembers)
			// The archive then runs for three hours, and restarts with correct clocks.
			now := a.getTime()
			for range 3 * time.Hour / (10 * time.Second) {
				now = now.Add(10 * time.Second)
				for serverID, s := range a.coverage.sources {
					a.coverage.recordPage(serverID, &wire.JournalPage{Start: s.cursor}, moment{Time: now}, now)
				}
			}
			covered := newCoverage(a.coverage.getStoredForm(), g.clusterMap, now).listCoveredPeriods(0, 3, now)
			if len(covered) != 2 {
				t.Fatalf("the covered periods are %v, expected one gap", covered)
			}
			for _, at := range []time.Time{writtenAt, writtenAt.Add(offsets[0]*time.Hour + offsets[0]*-time.Second)} {
				if slices.ContainsFunc(covered, func(period history.Interval) bool { return period.From.Before(at) && at.Before(period.To) }) {
					t.Errorf("the covered periods %v contain the lost write at %v", covered, at)
				}
			}
		})
	}
}

func TestCorrectedHostClockLeavesNoWideGap(t *testing.T) {
	c := newCoverage(storedCoverage{}, newTestMap(t, 10), startTime)
	c.recordMeasurement(measurement{offset: -day, lowOffset: -day, highOffset: -day}, startTime)
	now := startTime.Add(10 * time.Second)
	readAllJournals(c, startTime.Add(time.Second))
	readAllJournals(c, now)
	if covered := c.listCoveredPeriods(0, 3, now); len(covered) > 0 {
		t.Errorf("the covered periods are %v, although the archive may have begun a day later", covered)
	}
	c.recordMeasurement(measurement{isHostStepped: true}, now)
	if covered := c.listCoveredPeriods(0, 3, now); !history.EndsAfter(covered, now) {
		t.Errorf("the covered periods are %v after the correction, expected that they end at %v", covered, now)
	}
}

func TestGapThatIsWidenedBeyondTheArchivesStartIsStillReported(t *testing.T) {
	c := newCoverage(storedCoverage{}, newTestMap(t, 10), startTime)
	c.recordMeasurement(measurement{offset: day, lowOffset: day, highOffset: day}, startTime)
	for _, second := range []time.Duration{1, 10, 50, 60} {
		readAllJournals(c, startTime.Add(second*time.Second))
	}
	page := history.Page{Covered: c.listCoveredPeriods(0, 3, startTime.Add(time.Minute)), IsCurrent: true}
	if _, gaps := page.FindGaps(); len(gaps) != 1 {
		t.Errorf("the covered periods are %v, expected one gap", page.Covered)
	}
}
