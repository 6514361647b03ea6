package archive

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/history"
)

const (
	// maxQueryDelay is how long a query waits for the journals, and for the values of its record.
	maxQueryDelay      = 3 * time.Second
	queryCheckInterval = 10 * time.Millisecond
	maxPageEntryCount  = 1000
)

// Query answers once the archive has every write of the record that was acknowledged before the call, or after maxQueryDelay.
func (a *Archive) Query(ctx context.Context, query history.Query) (history.Page, error) {
	calledAt := getWallTime()
	ctx, cancel := context.WithTimeout(ctx, maxQueryDelay)
	defer cancel()
	var covered []history.Interval
	var isCurrent, isFetching bool
	for isWaiting := true; isWaiting; isWaiting = (!isCurrent || isFetching) && clock.Sleep(ctx, queryCheckInterval) {
		a.mutex.Lock()
		covered = a.coverage.listCoveredPeriods(a.updateMapLocked().GetPartition(query.Record), getWallTime())
		isFetching = a.fetchCount[query.Record] > 0
		a.mutex.Unlock()
		isCurrent = len(covered) > 0 && !covered[len(covered)-1].To.Before(calledAt)
	}
	query.Limit = min(query.Limit, maxPageEntryCount)
	page, err := a.database.readPage(query)
	page.Covered = covered
	page.IsCurrent = isCurrent
	return page, err
}

// Erase returns once the values are durably deleted. The database removes their former files moments later.
func (a *Archive) Erase(ctx context.Context, erasures []history.Erasure) error {
	for _, erasure := range erasures {
		a.erasureMutex.Lock()
		err := a.database.deleteValues(erasure)
		a.erasureMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return a.database.compactValues(ctx, erasures)
}
