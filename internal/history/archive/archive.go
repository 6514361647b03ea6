// Package archive votes on the servers' journals, and keeps the encrypted values of earlier versions.
// It runs in a repair agent. No read or write waits for it. docs/history.md describes the design.
package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	flushInterval  = 5 * time.Second
	expiryInterval = time.Minute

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
	// Name must be that of the certificate with which the archive reads the journals.
	Name   wire.ArchiveName
	Logger *slog.Logger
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

	shards      [shardCount]shard
	openReports openReports
	// countingSlots has an element for each page that is being counted. More pages than cores would only contend.
	countingSlots chan struct{}

	freeBytes            atomic.Uint64
	lostValueCount       atomic.Int64
	journalOverflowCount atomic.Int64

	// mutex is never held during I/O.
	mutex    sync.Mutex
	coverage *coverage
	// durableUntil is a time before which the disk has the values of all writes.
	durableUntil     time.Time
	oldestDeferredAt time.Time // at the last flush, or zero

	fetchMutex sync.Mutex
	fetchCount map[wire.RecordID]int // queued or running
	// openFetchCounts counts the queued and running fetches by the earliest time of their writes.
	openFetchCounts map[time.Time]int
	// valueAddedAt has the end of each record's last fetch, until a flush has followed it.
	valueAddedAt map[wire.RecordID]time.Time

	changeLogID    uint64    // see history.LogPosition
	changesSince   time.Time // the start of the change log
	recentCoverage recentCoverage

	logMutex       sync.Mutex // held by writeLogs
	recentProgress []journalProgress
	changeHorizon  time.Time

	saveMutex sync.Mutex // held by saveProgress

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
		coverage: newCoverage(stored, clusterMap, now), changeLogID: mathrand.Uint64() | 1,
		openFetchCounts: map[time.Time]int{}, countingSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
		fetchCount: map[wire.RecordID]int{}, valueAddedAt: map[wire.RecordID]time.Time{},
		fetchDelays: fetchDelays{delays: map[string]fetchDelay{}, openCounts: map[string]int{}},
	}
	for index := range a.shards {
		a.shards[index].tally = newTally(&a.openReports)
	}
	a.coverage.recordMeasurement(measured, now)
	a.changesSince = a.coverage.changesSince
	db.changeLog.resumeAfter(stored)
	if stored.Since.IsZero() { // A new archive has nothing to hand over.
		if assigned, isKnown := discoverRanges(ctx, network, options.Name); isKnown {
			a.coverage.releaseRanges(assigned.Invert(), now)
		}
	}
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
	repeatTask(pollInterval, a.writeLogs)
	repeatTask(resolutionTime, func() error {
		a.visitShards(func(s *shard) { s.tally.expireVotes(a.getTime()) })
		return nil
	})
	repeatTask(discoveryInterval, func() error {
		a.updateRanges(ctx)
		return nil
	})
	var statistics Statistics
	repeatTask(flushInterval, func() error {
		statistics = a.logWarnings(statistics)
		return nil
	})
	startTask(func() { a.checkReleasedRangesDaily(ctx) })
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
