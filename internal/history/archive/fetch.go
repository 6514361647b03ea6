package archive

import (
	"context"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	fetchConcurrency = 512
	// While maxFetchBacklog values are due, no journal is read. The rest of the queue takes the pages that are under way.
	maxFetchBacklog     = 1 << 12
	maxQueuedFetchCount = 1 << 16
	fetchTimeout        = 30 * time.Second
	// A late fetch asks the remaining members for a value that no write quorum has. It holds no worker.
	maxLateFetchCount = 1 << 10
)

// isFetchDue reports whether c is the fact at which the archive fetches the value of its version.
func (a *Archive) isFetchDue(c confirmation) bool {
	if c.etag.IsErasure() { // It has no value.
		return false
	}
	// A version that may have been sent before an erasure is stored only with its Commit.
	return c.kind == factStored || (c.kind == factCommitted && a.database.mayPrecedeErasure(c.notBefore.Time))
}

func (a *Archive) queueFetch(stored confirmation) {
	if !a.hasCapacityForValues() {
		a.deferFetch(stored)
		return
	}
	a.beginFetch(stored)
	select {
	case a.fetches <- stored:
	default:
		a.deferFetch(stored)
		a.endFetch(stored)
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
	defer a.endFetch(stored)
	if isSettled := a.archiveValue(ctx, stored); !isSettled {
		a.deferFetch(stored)
	}
}

func (a *Archive) beginFetch(stored confirmation) {
	a.fetchMutex.Lock()
	defer a.fetchMutex.Unlock()
	a.fetchCount[stored.record]++
	a.openFetchCounts[stored.notBefore.Time]++
}

func (a *Archive) endFetch(stored confirmation) {
	a.fetchMutex.Lock()
	defer a.fetchMutex.Unlock()
	a.valueAddedAt[stored.record] = time.Now()
	decrementCount(a.fetchCount, stored.record)
	decrementCount(a.openFetchCounts, stored.notBefore.Time)
}

func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (a *Archive) isFetching(record wire.RecordID) bool {
	a.fetchMutex.Lock()
	defer a.fetchMutex.Unlock()
	return a.fetchCount[record] > 0
}

// archiveValue reports whether the archive has the value, or the members have said that it is gone.
func (a *Archive) archiveValue(ctx context.Context, stored confirmation) (isSettled bool) {
	if stored.notBefore.Time.Before(a.startedAt) { // A restarted archive reads the latest entries again.
		if hasValue, _ := a.database.hasValue(stored.versionID); hasValue { // A fetch replaces a damaged value.
			return true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	round := a.newFetchRound(stored)
	if value := round.waitForValue(ctx, round.isGone); value != nil || round.hasEnded() {
		cancel()
		if value == nil && !round.isGone() {
			return false
		}
		return a.storeValue(stored, value)
	}
	// A few members may still have the value of a write that has failed.
	isStarted := a.lateFetches.TryGo(func() error {
		defer a.health.recoverPanic()
		defer cancel()
		a.storeValue(stored, round.waitForValue(ctx, round.hasEnded))
		return nil
	})
	if !isStarted {
		cancel()
		a.lostValueCount.Add(1)
	}
	return true
}

// storeValue counts a nil value as lost.
func (a *Archive) storeValue(stored confirmation, value []byte) (isSettled bool) {
	if value == nil {
		a.lostValueCount.Add(1)
		return true
	}
	a.beginFetch(stored) // See flushValues.
	defer a.endFetch(stored)
	err := a.database.addValue(stored.versionID, stored.notBefore.Time, value)
	if err != nil {
		a.health.recordError(fmt.Errorf("store a value of record %v: %w", stored.record, err))
	}
	return err == nil
}
