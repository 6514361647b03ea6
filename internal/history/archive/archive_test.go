package archive

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/history/journal"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// expireCommits ends the retention of the Commits that the archive has confirmed before a time.
func (a testArchive) expireCommits(before time.Time) {
	a.group.check(a.expireVersions(a.group.Context(), before.Add(resolutionTime)))
}

// 0.6 archive-5.
func TestCommitThatARecoveryHasDroppedExpiresNoVersion(t *testing.T) {
	for _, isReadLate := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			g := newTestGroup(t)
			a := g.openArchive()
			restored, reverted, unchanged, suspended := wire.RecordID{1}, wire.RecordID{2}, wire.RecordID{3}, wire.RecordID{4}
			first, second := map[wire.RecordID]wire.Version{}, map[wire.RecordID]wire.Version{}
			for _, record := range []wire.RecordID{restored, reverted, unchanged, suspended} {
				first[record] = g.writeValue(record, 5)
				second[record] = g.writeValue(record, 6)
			}
			if !isReadLate {
				a.readJournals(allMembers)
			}
			g.beginGeneration()
			a.readJournals(allMembers)
			recoveredAt := time.Now()
			g.current[reverted] = first[reverted] // An old disk has it.
			delete(g.current, suspended)
			replaced, current := g.writeValue(restored, 1), g.writeValue(restored, 2)
			a.readJournals(allMembers)

			a.expireCommits(recoveredAt)
			a.checkValues(restored, second[restored], first[restored], current, replaced)
			a.checkValues(reverted, second[reverted], first[reverted])
			a.checkValues(unchanged, second[unchanged])
			a.checkValues(suspended, second[suspended], first[suspended])

			g.current[suspended] = second[suspended]
			a.expireCommits(time.Now())
			a.checkValues(restored, second[restored], first[restored], current)
			a.checkValues(suspended, second[suspended])
		})
	}
}

// 0.6 archive-12.
func TestKilledArchiveKeepsTheValuesThatItHasServed(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	first, second := g.writeValue(testRecord, 1), g.writeValue(testRecord, 2)
	a.readJournals(allMembers)
	a.checkValues(testRecord, second, first)
	delete(g.values, first.Digest) // Servers keep a replaced value for 5 s.
	a = a.restartAfterKill()
	a.readJournals(allMembers)
	a.checkValues(testRecord, second, first)
}

// overflowJournals makes the members drop every earlier entry.
func (g *testGroup) overflowJournals(members []int) {
	for range journal.Capacity {
		g.sendRequest(members, wire.Request{Kind: wire.KindRead, Record: wire.RecordID{0xff}})
	}
}

func isCovered(page history.Page, at time.Time) bool {
	return slices.ContainsFunc(page.Covered, func(period history.Interval) bool { return at.After(period.From) && at.Before(period.To) })
}

func TestOverflowOfTooManyJournalsIsAGapThatAnotherArchiveFills(t *testing.T) {
	slowtest.SkipIfShort(t)
	g := newTestGroup(t)
	late, tolerating := g.openArchive(), g.openArchive()
	time.Sleep(ackSpread) // The first read of a journal counts as an outage.
	late.readJournals(allMembers)
	beforeWriteAt := time.Now()
	late.readJournals(allMembers)
	tolerating.readJournals(allMembers)

	// Two of the write quorum omit the write, so only two of its reports outlast an overflow of four journals.
	version := g.storeValue(allMembers[:g.clusterMap.Thresholds().WriteQuorum-g.clusterMap.Faults], testRecord, 1)
	writtenAt := time.Now()
	tolerating.readJournals(allMembers[3:4])
	g.overflowJournals(allMembers[:4])
	late.readJournals(allMembers)
	tolerating.readJournals(allMembers)

	latePage := late.queryRecord(testRecord)
	if len(latePage.Entries) != 0 || isCovered(latePage, writtenAt) || !isCovered(latePage, beforeWriteAt) {
		t.Errorf("the archive that has lost four journals has %+v, expected no entry, and a gap that begins between %v and %v",
			latePage, beforeWriteAt, writtenAt)
	}
	merged := history.MergePages([]history.Page{latePage, tolerating.queryRecord(testRecord)})
	if len(merged.Entries) != 1 || merged.Entries[0].ETag != version || !slices.Equal(merged.Entries[0].SenderIDs, []string{"ward"}) {
		t.Errorf("both archives have %+v, expected the write with its sender", merged.Entries)
	}
}
