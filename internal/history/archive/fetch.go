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
	fetchTimeout        = 30 * time.Second
	// A late fetch asks the remaining members for a value that no write quorum has. It holds no worker.
	maxLateFetchCount = 1 << 10
)

// isFetchDueLocked reports whether c is the fact at which the archive fetches the value of its version.
func (a *Archive) isFetchDueLocked(c confirmation) bool {
	// A version that may have been sent before an erasure is stored only with its Commit.
	return c.kind == factStored || (c.kind == factCommitted && a.database.mayPrecedeErasure(c.notBefore.Time))
}

func (a *Archive) queueFetchLocked(stored confirmation) {
	if a.freeBytes < minFreeBytesForValues {
		a.deferFetch(stored)
		return
	}
	select {
	case a.fetches <- stored:
		a.fetchCount[stored.record]++
	default:
		a.deferFetch(stored)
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
	defer a.endFetch(stored.record)
	if isSettled := a.archiveValue(ctx, stored); !isSettled {
		a.deferFetch(stored)
	}
}

func (a *Archive) endFetch(record wire.RecordID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.valueAddedAt[record] = time.Now()
	a.fetchCount[record]--
	if a.fetchCount[record] == 0 {
		delete(a.fetchCount, record)
	}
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
		return a.storeValue(stored, value) || (value == nil && round.isGone())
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
	}
	return true
}

// storeValue does nothing with a nil value.
func (a *Archive) storeValue(stored confirmation, value []byte) (isStored bool) {
	if value == nil {
		return false
	}
	a.mutex.Lock()
	a.fetchCount[stored.record]++ // See flushValues.
	a.mutex.Unlock()
	defer a.endFetch(stored.record)
	err := a.database.addValue(stored.versionID, stored.notBefore.Time, value)
	if err != nil {
		a.health.recordError(fmt.Errorf("store a value of record %v: %w", stored.record, err))
	}
	return err == nil
}
