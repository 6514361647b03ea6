package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// This file reads the servers' journals, and passes their entries to the shards.

const (
	pollInterval = 250 * time.Millisecond
	// minPollInterval bounds the work that a liar causes with full pages.
	minPollInterval = 10 * time.Millisecond
)

func (a *Archive) followJournal(ctx context.Context, serverID string) {
	// The random start spreads the pages over the interval, so that few wait for a core and leave its cache.
	for delay := rand.N(pollInterval); clock.Sleep(ctx, delay); {
		delay = pollInterval
		if hasMore := a.readJournal(ctx, serverID); hasMore {
			delay = minPollInterval
		}
	}
}

// readJournal counts one page. A failure needs no handling, because the coverage names the period that it leaves unread.
func (a *Archive) readJournal(ctx context.Context, serverID string) (hasMore bool) {
	hasCapacity := a.countOpenReports(serverID) < maxOpenReportCount && a.freeBytes.Load() >= minFreeBytesForFacts
	if !hasCapacity {
		return false
	}
	if len(a.fetches) >= maxFetchBacklog {
		return true
	}
	a.mutex.Lock()
	clusterMap := a.updateMapLocked()
	index, isListed := clusterMap.FindServer(serverID)
	if !isListed {
		a.mutex.Unlock()
		return false
	}
	cursor := a.coverage.sources[serverID].cursor
	requestedAt := moment{a.getTime(), clusterMap.Epoch}
	follow := wire.FollowRequest{Ranges: a.coverage.getFollowedRanges(), Lag: requestedAt.Time.Sub(a.durableUntil)}
	a.mutex.Unlock()

	request := &wire.Request{Kind: wire.KindReadJournal, Map: clusterMap.ID(), Journal: &cursor}
	if clusterMap.RequiresRelease8() {
		request.Kind = wire.KindFollowJournal
		request.Follow = &follow
	}
	reply, err := a.network.Call(ctx, clusterMap.Servers[index], request)
	if err != nil || reply.Status != wire.StatusOK || reply.Journal == nil || follow.Ranges.IsEmpty() {
		return false
	}
	a.countPage(serverID, reply.Journal, requestedAt, follow.Ranges)
	return !reply.Journal.IsLast()
}

func (a *Archive) updateMapLocked() *cluster.Map {
	if clusterMap := a.network.Map(); clusterMap != a.coverage.clusterMap {
		a.coverage.installMap(clusterMap, a.getTime())
	}
	return a.coverage.clusterMap
}

// pageOrigin is what the reports of one page have in common.
type pageOrigin struct {
	clusterMap *cluster.Map
	serverID   string
	notBefore  moment // see report
	now        time.Time
	// agreesWithHost is the result of serverClock.agreesWithHost.
	agreesWithHost bool
	// hasAges means that clockError, by which the server's clock is ahead of the archive's time, applies to every entry.
	hasAges    bool
	clockError time.Duration
}

func (o *pageOrigin) isMemberFor(record wire.RecordID) bool {
	return isMember(o.clusterMap, record, o.serverID)
}

// shardEntry is an entry of a page. Its key is set for a read or an announcement.
type shardEntry struct {
	*wire.JournalEntry
	event wire.JournalEvent // spares most reads the access to the page
	key   accessKey
}

// countPage takes the reply to a request for ranges. If it ignores the page, the next request gets the same entries.
func (a *Archive) countPage(serverID string, page *wire.JournalPage, requestedAt moment, ranges wire.RecordRanges) {
	a.mutex.Lock()
	origin := pageOrigin{clusterMap: a.updateMapLocked(), serverID: serverID, agreesWithHost: a.clock.agreesWithHost()}
	source := a.coverage.sources[serverID]
	now, isClockCurrent := a.clock.getTime()
	if source == nil || !isClockCurrent || ranges != a.coverage.getFollowedRanges() {
		a.mutex.Unlock()
		return
	}
	origin.now = now
	origin.measureClockError(page, requestedAt.Time)
	origin.notBefore = source.getLastCheckpoint().moment
	hasBeenRead := source.hasBeenRead()
	a.mutex.Unlock()

	// The entries of the first pages may precede an erasure from before the archive's first start.
	if hasBeenRead {
		if err := a.countEntries(&origin, page.Entries, ranges); err != nil {
			a.health.stopArchive(err) // The tally never repeats a fact, so no later checkpoint may be saved.
			return
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.coverage.sources[serverID] != source { // A map has removed the server meanwhile.
		return
	}
	if hasBeenRead && page.Start.JournalID == source.cursor.JournalID && page.Start.Offset > source.cursor.Offset {
		a.journalOverflowCount.Add(1)
	}
	a.coverage.recordPage(serverID, page, requestedAt, a.getTime())
}

// countEntries locks each shard once, in an order that differs among concurrent calls.
func (a *Archive) countEntries(origin *pageOrigin, entries []wire.JournalEntry, ranges wire.RecordRanges) error {
	a.countingSlots <- struct{}{}
	defer func() { <-a.countingSlots }()
	var entriesByShard [shardCount][]shardEntry
	for index := range entries {
		if entry := &entries[index]; ranges.Contains(entry.Record.GetRange()) {
			selected := &entriesByShard[getShardIndex(entry.Record)]
			if *selected == nil {
				*selected = make([]shardEntry, 0, 2*len(entries)/shardCount)
			}
			next := shardEntry{JournalEntry: entry, event: entry.Event}
			if entry.Event == wire.EventRead || entry.Event == wire.EventAnnouncement {
				next.key = newAccessKey(entry)
			}
			*selected = append(*selected, next)
		}
	}
	firstIndex := rand.IntN(shardCount)
	for offset := range shardCount {
		if index := (firstIndex + offset) % shardCount; len(entriesByShard[index]) > 0 {
			if err := a.countInShard(&a.shards[index], origin, entriesByShard[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// countInShard stores the confirmed facts before it unlocks, because another server's page may then advance the coverage.
func (a *Archive) countInShard(s *shard, origin *pageOrigin, entries []shardEntry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var confirmed []confirmation
	var events []history.Event
	for _, entry := range entries {
		s.tally.accesses.table.prefetchSlot(entry.key)
	}
	for _, entry := range entries {
		switch entry.event {
		case wire.EventRead:
			if s.tally.addAccessReport(origin, entry.key, entry.JournalEntry) {
				s.reads = append(s.reads, loggedRead{entry.Record, entry.ClientID, origin.now.UnixNano()})
			}
		case wire.EventAnnouncement:
			if s.tally.addAccessReport(origin, entry.key, entry.JournalEntry) {
				events = append(events, history.Event{
					Index: history.AnnouncementsByClient, Time: origin.now, ClientID: entry.ClientID, Record: entry.Record,
				})
			}
		default:
			r := report{serverID: origin.serverID, JournalEntry: *entry.JournalEntry, notBefore: origin.notBefore}
			a.boundReportTime(&r, origin)
			facts := s.tally.addReport(origin.clusterMap, r)
			confirmed = append(confirmed, facts...)
			events = appendWriteEvent(events, facts, origin.now)
		}
	}
	if len(confirmed)+len(events) == 0 {
		return nil
	}
	confirmed = slices.DeleteFunc(confirmed, a.isTimeStored)
	if err := errors.Join(a.database.addFacts(confirmed, origin.now), a.database.addEvents(events)); err != nil {
		return err
	}
	for _, c := range confirmed {
		s.recordChange(c, origin.now)
		if a.isFetchDue(c) {
			a.queueFetch(c)
		}
	}
	return nil
}

// appendWriteEvent indexes the version of facts under its sender, or as unverified if it is stored without one.
func appendWriteEvent(events []history.Event, facts []confirmation, now time.Time) []history.Event {
	for _, kind := range []factKind{factSender, factStored} {
		if index := slices.IndexFunc(facts, func(c confirmation) bool { return c.kind == kind }); index >= 0 {
			c := facts[index]
			return append(events, history.Event{
				Index: history.WritesByClient, Time: now, ClientID: c.clientID, Record: c.record, ETag: c.etag,
			})
		}
	}
	return events
}
