package archive

import (
	"context"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	fetchConcurrency = 256
	// While maxFetchBacklog values are due, no journal is read. The rest of the queue takes the pages that are under way.
	maxFetchBacklog     = 1 << 12
	maxQueuedFetchCount = 1 << 16
	// fetchHedgeDelay lets the archive pass b silent members within the 5 s for which servers keep a replaced value.
	fetchHedgeDelay = 500 * time.Millisecond
	fetchTimeout    = 30 * time.Second
)

// isFetchDueLocked reports whether c is the fact at which the archive fetches the value of its version.
func (a *Archive) isFetchDueLocked(c confirmation) bool {
	// A version that may have been sent before an erasure is stored only with its Commit.
	return c.kind == factStored || (c.kind == factCommitted && a.database.mayPrecedeErasure(c.notBefore.Time))
}

// queueFetchLocked drops the value if the queue or the disk is full. The history then shows it as missing.
func (a *Archive) queueFetchLocked(stored confirmation) {
	if a.freeBytes < minFreeBytesForValues {
		return
	}
	select {
	case a.fetches <- stored:
		a.fetchCount[stored.record]++
	default:
	}
}

func (a *Archive) runFetches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case stored := <-a.fetches:
			a.completeFetch(ctx, stored)
		}
	}
}

func (a *Archive) completeFetch(ctx context.Context, stored confirmation) {
	if err := a.archiveValue(ctx, stored); err != nil {
		a.health.recordError(fmt.Errorf("store a value of record %v: %w", stored.record, err))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.valueAddedAt[stored.record] = time.Now()
	a.fetchCount[stored.record]--
	if a.fetchCount[stored.record] == 0 {
		delete(a.fetchCount, stored.record)
	}
}

func (a *Archive) archiveValue(ctx context.Context, stored confirmation) error {
	if stored.notBefore.Time.Before(a.startedAt) { // A restarted archive reads the latest entries again.
		if hasValue, err := a.database.hasValue(stored.versionID); hasValue || err != nil {
			return err
		}
	}
	value := a.fetchValue(ctx, stored)
	if value == nil {
		return nil
	}
	return a.database.addValue(stored.versionID, stored.notBefore.Time, value)
}

// fetchValue asks the members that have reported the version, and then the others, until one sends bytes with its digest.
func (a *Archive) fetchValue(ctx context.Context, stored confirmation) []byte {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var serverIDs []string
	var versions []wire.Version // A liar may have reported a wrong ballot.
	for _, r := range stored.reports {
		serverIDs = append(serverIDs, r.serverID)
		versions = append(versions, r.Version)
	}
	clusterMap := a.network.Map()
	for _, index := range clusterMap.GetGroup(clusterMap.GetPartition(stored.record)) {
		serverIDs = append(serverIDs, clusterMap.Servers[index].ID)
	}
	values := make(chan []byte, len(serverIDs))
	for openCount := 0; len(serverIDs) > 0 || openCount > 0; {
		var hedge <-chan time.Time
		if len(serverIDs) > 0 {
			go func(serverID string) { values <- a.fetchFrom(ctx, serverID, stored.versionID, versions) }(serverIDs[0])
			serverIDs = serverIDs[1:]
			openCount++
			hedge = time.After(fetchHedgeDelay)
		}
		select {
		case value := <-values:
			if value != nil {
				return value
			}
			openCount--
		case <-hedge:
		}
	}
	return nil
}

func (a *Archive) fetchFrom(ctx context.Context, serverID string, id versionID, versions []wire.Version) []byte {
	clusterMap := a.network.Map()
	index, isListed := clusterMap.FindServer(serverID)
	if !isListed {
		return nil
	}
	reply, err := a.network.Call(ctx, clusterMap.Servers[index], &wire.Request{
		Kind: wire.KindFetch, Map: clusterMap.ID(), Record: id.record, Versions: versions, ValueChoice: wire.ValueHighest,
	})
	if err != nil || len(reply.Value) == 0 || !id.etag.MatchesValue(reply.Value) {
		return nil
	}
	return reply.Value
}
