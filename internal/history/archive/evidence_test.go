package archive

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 access-5.
func TestCommitOfAVersionThatNobodyHasStoredCountsForNothing(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	first := g.writeValue(testRecord, 2)
	for _, counter := range []uint64{1, 1000} {
		g.sendRequest(allMembers[:3], wire.Request{Kind: wire.KindCommit, Record: testRecord, Version: wire.Version{Counter: counter}})
	}
	a.readJournals(allMembers)
	inventedAt := time.Now()
	second := g.writeValue(testRecord, 3)
	a.readJournals(allMembers)
	if entries := a.queryRecord(testRecord).Entries; len(entries) != 2 {
		t.Errorf("the history is %+v, expected only the two stored versions", entries)
	}
	a.expireCommits(inventedAt)
	a.checkValues(testRecord, second, first)
}

// readAllJournals records an empty page of each server.
func readAllJournals(c *coverage, now time.Time) {
	for serverID := range c.sources {
		page := &wire.JournalPage{Start: wire.JournalCursor{JournalID: 1}}
		c.recordPage(serverID, page, moment{now, c.clusterMap.Epoch}, now)
	}
}

// 0.6 archive-1. Servers return their journals whatever the archive's map is.
func TestMembershipChangeDuringAnInterruptionIsAGapFromItsStart(t *testing.T) {
	for name, duration := range map[string]time.Duration{"stop": time.Hour, "pause": maxReadDelay / 2} {
		t.Run(name, func(t *testing.T) {
			oldMap, newMap := newTestMap(t, 10), newTestMap(t, 30)
			c, now := newCoverage(storedCoverage{}, oldMap, startTime), startTime
			for range 100 {
				now = now.Add(time.Second)
				readAllJournals(c, now)
			}
			writtenAt := now.Add(time.Second)
			now = now.Add(duration)
			if name == "stop" {
				c = newCoverage(c.getStoredForm(), oldMap, now)
			}
			readAllJournals(c, now)
			c.installMap(newMap, now.Add(time.Second))
			readAllJournals(c, now.Add(2*time.Second))
			for partition := range uint32(newMap.PartitionCount) {
				newCount := 0
				for _, index := range newMap.GetGroup(partition) {
					if _, isOld := oldMap.FindServer(newMap.Servers[index].ID); !isOld {
						newCount++
					}
				}
				toleratedCount := countToleratedForWrites(newMap)
				page := history.Page{Covered: c.listCoveredPeriods(partition, toleratedCount, now.Add(2*time.Second))}
				if newCount > toleratedCount && isCovered(page, writtenAt) {
					t.Errorf("partition %d has %d new members, and covers %v with %v", partition, newCount, writtenAt, page.Covered)
				}
			}
		})
	}
}

// 0.6 archive-11. No call of expireVotes happens, as in an archive that was paused.
func TestReadIsMergedOnlyIntoARecentEvent(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	readAt := []time.Duration{0, 10 * time.Second, 26 * time.Second, 63 * time.Second}
	var listedAt []time.Duration
	for _, elapsed := range readAt {
		for _, server := range g.clusterMap.Servers {
			entry := wire.JournalEntry{Event: wire.EventRead, Record: testRecord, ClientID: "ward"}
			origin := pageOrigin{clusterMap: g.clusterMap, serverID: server.ID, now: startTime.Add(elapsed)}
			if a.shards[0].tally.addAccessReport(&origin, newAccessKey(&entry), &entry) {
				listedAt = append(listedAt, elapsed)
			}
		}
	}
	if len(listedAt) != 3 || listedAt[1] != readAt[2] {
		t.Errorf("the reads at %v are listed at %v, expected all but the second", readAt, listedAt)
	}
}

// 0.6 listed-8
func TestAnnouncementsOfAllClientsAreListed(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	g.sendRequest(allMembers, wire.Request{Kind: wire.KindTicket, Record: testRecord, Ticket: &wire.TicketRequest{Announcement: []byte{1}}})
	a.readJournals(allMembers)
	query := history.ActivityQuery{Subjects: []history.Subject{{Index: history.AnnouncementsOfAllClients}}}
	activity, err := a.ListActivity(getExpiredContext(), query)
	g.check(err)
	if events := activity.Events; len(events) != 1 || events[0].ClientID != "ward" || events[0].Record != testRecord {
		t.Errorf("the announcements are %+v, expected one of ward", events)
	}
}

// 0.6 listed-8
func TestAnnouncementsThatTheFirstReleaseHasStoredAreListedForAllClients(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	var expected []history.Event
	for index := range maxActivityEventCount + 1 {
		clientID := []string{"ward", "pharmacy"}[index*2/(maxActivityEventCount+1)]
		event := history.Event{Index: history.AnnouncementsByClient, Time: a.getTime(), ClientID: clientID}
		event.Record = wire.RecordID{byte(index >> 8), byte(index)}
		g.check(a.database.addEvents([]history.Event{event}))
		event.Index = history.AnnouncementsOfAllClients
		expected = append(expected, event)
	}
	var events []history.Event
	for query := (&history.ActivityQuery{Subjects: []history.Subject{{Index: history.AnnouncementsOfAllClients}}}); query != nil; {
		activity, err := a.ListActivity(getExpiredContext(), *query)
		g.check(err)
		events = append(events, activity.Events...)
		query = activity.Next
	}
	slices.SortFunc(events, func(a, b history.Event) int { return a.Record.Compare(b.Record) })
	if !slices.Equal(events, expected) {
		t.Errorf("%d announcements are listed, expected exactly the %d stored ones", len(events), len(expected))
	}
}
