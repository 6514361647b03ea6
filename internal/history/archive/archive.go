// Package archive votes on the servers' journals, and keeps the encrypted values of earlier versions.
// It runs in a repair agent. No read or write waits for it. docs/history.md describes the design.
package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	pollInterval = 250 * time.Millisecond
	// minPollInterval bounds the work that a liar causes with full pages.
	minPollInterval = 10 * time.Millisecond
	flushInterval   = 5 * time.Second
	expiryInterval  = time.Minute

	// The archive stops storing values below the first limit, and reading journals below the second.
	minFreeBytesForValues = 1 << 30
	minFreeBytesForFacts  = 256 << 20
)

// Network is the part of a repair agent's coordinator that an archive uses.
type Network interface {
	Map() *cluster.Map
	Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error)
	Read(ctx context.Context, record wire.RecordID, options register.ReadOptions) (register.ReadResult, error)
}

// Options configure an Archive.
type Options struct {
	Directory string
	// Retention is how long a version is kept after its replacement.
	Retention time.Duration
	Logger    *slog.Logger
}

// Archive is safe for concurrent use.
type Archive struct {
	options    Options
	network    Network
	database   database
	health     *health
	clock      *serverClock
	fetches    chan confirmation
	startedAt  time.Time
	instanceID string // see history.ErasureState

	fetchDelays fetchDelays
	lateFetches errgroup.Group

	mutex      sync.Mutex
	tally      *tally
	coverage   *coverage
	freeBytes  uint64
	fetchCount map[wire.RecordID]int // queued or running
	// valueAddedAt has the end of each record's last fetch, until a flush has followed it.
	valueAddedAt map[wire.RecordID]time.Time

	flushMutex sync.Mutex
	flushedAt  time.Time // the start of the last successful flush
}

// Open waits for the servers' clocks, and creates the directory if it does not exist.
func Open(network Network, options Options) (*Archive, error) {
	return openArchive(context.Background(), network, options, newHealth(options.Logger))
}

func openArchive(ctx context.Context, network Network, options Options, health *health) (*Archive, error) {
	serverTime, measured, err := waitForClock(ctx, network)
	if err != nil {
		return nil, err
	}
	clusterMap := network.Map()
	getGeneration := func(record wire.RecordID) uint64 { return network.Map().Recovery.GetGeneration(record) }
	db, stored, err := openDatabase(options.Directory, clusterMap.ClusterID, getGeneration, health)
	if err != nil {
		return nil, fmt.Errorf("it does not open: %w", err)
	}
	now, _ := serverTime.getTime()
	a := &Archive{
		startedAt: now, instanceID: rand.Text(), health: health, clock: serverTime,
		options: options, network: network, database: db, fetches: make(chan confirmation, maxQueuedFetchCount),
		tally: newTally(), coverage: newCoverage(stored, clusterMap, now),
		fetchCount: map[wire.RecordID]int{}, valueAddedAt: map[wire.RecordID]time.Time{},
		fetchDelays: fetchDelays{delays: map[string]fetchDelay{}, openCounts: map[string]int{}},
	}
	a.coverage.recordMeasurement(measured, now)
	a.lateFetches.SetLimit(maxLateFetchCount)
	if err := a.saveProgress(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return a, nil
}

// Close must follow the return of Run and of every request.
func (a *Archive) Close() error {
	return errors.Join(a.lateFetches.Wait(), a.saveProgress(), a.database.Close())
}

// Run reads the journals until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	startTask := func(task func()) {
		tasks.Go(func() {
			defer a.health.recoverPanic()
			task()
		})
	}
	repeatTask := func(interval time.Duration, task func() error) {
		startTask(func() {
			for clock.Sleep(ctx, interval) {
				if err := task(); err != nil && ctx.Err() == nil {
					a.health.recordError(err)
				}
			}
		})
	}
	repeatTask(flushInterval, func() error {
		a.health.setFlushStart(time.Now())
		defer a.health.setFlushStart(time.Time{})
		return a.saveProgress()
	})
	repeatTask(deferredFetchInterval, func() error { return a.repeatDeferredFetches(ctx) })
	repeatTask(expiryInterval, func() error { return a.expireOldVersions(ctx) })
	repeatTask(pollInterval, func() error {
		if _, isCurrent := a.clock.getTime(); !isCurrent {
			a.synchronizeClock(ctx)
		}
		return nil
	})
	repeatTask(resolutionTime, func() error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.tally.expireVotes()
		return nil
	})
	for range fetchConcurrency {
		startTask(func() { a.runFetches(ctx) })
	}
	readers := map[string]bool{}
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, pollInterval) {
		for _, server := range a.network.Map().Servers {
			if !readers[server.ID] {
				readers[server.ID] = true
				startTask(func() { a.followJournal(ctx, server.ID) })
			}
		}
	}
	tasks.Wait()
}

func (a *Archive) followJournal(ctx context.Context, serverID string) {
	for delay := time.Duration(0); clock.Sleep(ctx, delay); {
		delay = pollInterval
		if hasMore := a.readJournal(ctx, serverID); hasMore {
			delay = minPollInterval
		}
	}
}

// readJournal counts one page. A failure needs no handling, because the coverage names the period that it leaves unread.
func (a *Archive) readJournal(ctx context.Context, serverID string) (hasMore bool) {
	a.mutex.Lock()
	clusterMap := a.updateMapLocked()
	index, isListed := clusterMap.FindServer(serverID)
	hasRoom := a.tally.hasRoomFor(serverID) && len(a.fetches) < maxFetchBacklog
	if !isListed || !hasRoom || a.freeBytes < minFreeBytesForFacts {
		a.mutex.Unlock()
		return false
	}
	cursor := a.coverage.sources[serverID].cursor
	a.mutex.Unlock()

	requestedAt := moment{a.getTime(), clusterMap.Epoch}
	request := &wire.Request{Kind: wire.KindReadJournal, Map: clusterMap.ID(), Journal: &cursor}
	reply, err := a.network.Call(ctx, clusterMap.Servers[index], request)
	if err != nil || reply.Status != wire.StatusOK || reply.Journal == nil {
		return false
	}
	a.countPage(serverID, reply.Journal, requestedAt)
	return !reply.Journal.IsLast()
}

func (a *Archive) updateMapLocked() *cluster.Map {
	if clusterMap := a.network.Map(); clusterMap != a.coverage.clusterMap {
		a.coverage.installMap(clusterMap, a.getTime())
	}
	return a.coverage.clusterMap
}

func (a *Archive) countPage(serverID string, page *wire.JournalPage, requestedAt moment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clusterMap := a.updateMapLocked()
	source := a.coverage.sources[serverID]
	now, isClockCurrent := a.clock.getTime()
	if source == nil || !isClockCurrent { // The next request gets the same entries.
		return
	}
	if !source.hasBeenRead() { // The entries may precede an erasure from before the archive's first start.
		a.coverage.recordPage(serverID, page, requestedAt, now)
		return
	}
	var confirmed []confirmation
	var events []history.Event
	for index := range page.Entries {
		entry := &page.Entries[index]
		if entry.Event != wire.EventRead && entry.Event != wire.EventAnnouncement {
			r := report{serverID: serverID, JournalEntry: *entry, notBefore: source.getLastCheckpoint().moment}
			a.boundReportTime(&r, now)
			facts := a.tally.addReport(clusterMap, r)
			confirmed = append(confirmed, facts...)
			events = appendWriteEvent(events, facts, now)
		} else if a.tally.addAccessReport(clusterMap, serverID, entry, now) {
			events = appendAccessEvents(events, access{entry.Event, entry.Record, entry.ClientID}, now)
		}
	}
	confirmed = slices.DeleteFunc(confirmed, a.isTimeStored)
	if err := errors.Join(a.database.addFacts(confirmed, now), a.database.addEvents(events)); err != nil {
		a.health.stopArchive(err) // The tally never repeats a fact, so no later checkpoint may be saved.
		return
	}
	for _, c := range confirmed {
		if a.isFetchDueLocked(c) {
			a.queueFetchLocked(c)
		}
	}
	a.coverage.recordPage(serverID, page, requestedAt, now)
}

// appendWriteEvent indexes the version of facts under its sender, or as unverified if it is stored without one.
func appendWriteEvent(events []history.Event, facts []confirmation, now time.Time) []history.Event {
	for _, kind := range []factKind{factSender, factStored} {
		if index := slices.IndexFunc(facts, func(c confirmation) bool { return c.kind == kind }); index >= 0 {
			c := facts[index]
			return append(events, history.Event{Index: history.WritesByClient, Time: now, ClientID: c.clientID, Record: c.record, ETag: c.etag})
		}
	}
	return events
}

func appendAccessEvents(events []history.Event, a access, now time.Time) []history.Event {
	indexes := []history.Index{history.ReadsByClient, history.ReadsOfRecord}
	if a.event == wire.EventAnnouncement {
		indexes = []history.Index{history.AnnouncementsByClient}
	}
	for _, index := range indexes {
		events = append(events, history.Event{Index: index, Time: now, ClientID: a.clientID, Record: a.record})
	}
	return events
}

// saveProgress makes the checkpoints durable, together with everything that precedes them.
func (a *Archive) saveProgress() error {
	freeBytes, err := a.database.getFreeBytes()
	a.mutex.Lock()
	a.freeBytes = freeBytes
	if err = errors.Join(err, a.health.stopped.Err()); err == nil {
		err = a.database.saveState(a.coverage.clusterMap.ClusterID, a.coverage.getStoredForm())
	}
	a.mutex.Unlock()
	if err == nil && freeBytes < minFreeBytesForValues {
		a.health.recordError(fmt.Errorf("its disk has only %d free bytes, so it stores no further values", freeBytes))
	}
	return errors.Join(err, a.flushChangesBefore(time.Now()))
}

// flushChangesBefore makes the changes durable that precede a time. Concurrent calls share a flush.
func (a *Archive) flushChangesBefore(changedAt time.Time) error {
	a.flushMutex.Lock()
	defer a.flushMutex.Unlock()
	if a.flushedAt.After(changedAt) {
		return nil
	}
	startedAt := time.Now()
	if err := a.database.Flush(); err != nil {
		return err
	}
	a.flushedAt = startedAt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.valueAddedAt, func(_ wire.RecordID, addedAt time.Time) bool { return addedAt.Before(startedAt) })
	return nil
}

// flushValues makes the values durable that the database has of record.
func (a *Archive) flushValues(record wire.RecordID) error {
	a.mutex.Lock()
	addedAt, isUnflushed := a.valueAddedAt[record]
	if a.fetchCount[record] > 0 {
		addedAt = time.Now()
		isUnflushed = true
	}
	a.mutex.Unlock()
	if !isUnflushed {
		return nil
	}
	return a.flushChangesBefore(addedAt)
}
