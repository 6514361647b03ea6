package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// maxQueryDelay is how long a query waits for the journals, and for the values of its record.
	maxQueryDelay      = 3 * time.Second
	queryCheckInterval = 10 * time.Millisecond
	maxPageEntryCount  = 1000
)

// Query answers once the archive has every write of the record that was acknowledged before the call, or after maxQueryDelay.
// It records the call as a read by callerID.
func (a *Archive) Query(ctx context.Context, callerID string, query history.Query) (history.Page, error) {
	calledAt := a.getTime()
	a.logRead(loggedRead{query.Record, callerID, calledAt.UnixNano()})
	if err := a.applyMissedErasure(ctx, query.Record); err != nil {
		return history.Page{}, err
	}
	var covered []history.Interval
	if !query.IsContinuation {
		covered = a.waitForRecord(ctx, query.Record, calledAt)
	}
	query.Limit = min(query.Limit, maxPageEntryCount)
	page, err := a.database.readPage(query)
	page.Covered = covered
	page.SharedSince = a.takeRecordSnapshot(query.Record).findSharedSince(query.Record.GetRange())
	page.IsCurrent = history.EndsAfter(covered, calledAt)
	// After a crash, the journals supply the facts again, but the servers may no longer have the values.
	return page, errors.Join(err, a.flushValues(query.Record))
}

func (a *Archive) takeSnapshot(since time.Time) *coverageSnapshot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.updateMapLocked()
	return a.coverage.takeSnapshot(allPartitions, since, a.getTime())
}

func (a *Archive) takeRecordSnapshot(record wire.RecordID) *coverageSnapshot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.coverage.takeSnapshot(a.updateMapLocked().GetPartition(record), time.Time{}, a.getTime())
}

// waitForRecord returns the record's covered periods once those reach calledAt and no value is due, or maxQueryDelay after calledAt.
func (a *Archive) waitForRecord(ctx context.Context, record wire.RecordID, calledAt time.Time) (covered []history.Interval) {
	ctx, cancel := context.WithTimeout(ctx, maxQueryDelay-a.getTime().Sub(calledAt))
	defer cancel()
	for {
		snapshot := a.takeRecordSnapshot(record)
		covered = snapshot.listRecordPeriods(record, listPeriodsCoveredForWrites)
		isCurrent := history.EndsAfter(covered, calledAt) || !snapshot.getFollowedRanges().Contains(record.GetRange())
		if (isCurrent && !a.isFetching(record)) || !clock.Sleep(ctx, queryCheckInterval) {
			return covered
		}
	}
}

// Erase returns once the values are durably deleted. The database removes their former files moments later.
func (a *Archive) Erase(ctx context.Context, erasures []history.Erasure) error {
	calledAt := a.getTime()
	for _, erasure := range erasures {
		commit, err := a.database.readKey(encodeFactKey(versionID{erasure.Record, erasure.Below}, factCommitted))
		if err != nil {
			return err
		}
		if commit == nil { // After the wait, the history shows the latest versions as erased, and not as missing.
			a.waitForRecord(ctx, erasure.Record, calledAt)
		}
	}
	return a.eraseValues(ctx, erasures)
}

func (a *Archive) eraseValues(ctx context.Context, erasures []history.Erasure) error {
	if err := a.database.beginErasure(a.getTime()); err != nil {
		return err
	}
	for _, erasure := range erasures {
		if err := a.database.deleteValues(erasure); err != nil {
			return err
		}
	}
	return a.database.compactValues(ctx, erasures)
}

// ExchangeErasureState answers a request at history.ErasureStatePath.
func (a *Archive) ExchangeErasureState(request history.ErasureState) (history.ErasureState, error) {
	if request.InstanceID != "" {
		if request.InstanceID != a.instanceID {
			return history.ErasureState{}, errors.New("the archive has restarted during the erasure")
		}
		if err := a.database.saveErasureDigest(request.Digest); err != nil {
			return history.ErasureState{}, err
		}
	}
	digest, err := a.database.readErasureDigest()
	return history.ErasureState{InstanceID: a.instanceID, Digest: digest}, err
}

// ScanValues returns one value of each record, from which the administrator can tell its key.
func (a *Archive) ScanValues(ctx context.Context, query history.ScanQuery) (history.ScanPage, error) {
	if !query.ReadSince.IsZero() {
		if query.Cursor == nil {
			a.waitForSubjects(ctx, []history.Subject{{Index: history.ReadsByClient}}, a.getTime())
		}
		if err := a.writeLogs(); err != nil {
			return history.ScanPage{}, err
		}
		return a.database.scanReadRecords(query, a.findFirstDay(query.ReadSince), a.getTime())
	}
	if query.BeginsErasure {
		// The waits let the scan find a write that has just failed, so that the erasure also excludes it on the servers.
		a.waitForSubjects(ctx, []history.Subject{{Index: history.WritesByClient}}, a.getTime())
		clock.Sleep(ctx, pollInterval)
		if err := a.database.beginErasure(a.getTime()); err != nil {
			return history.ScanPage{}, err
		}
	}
	return a.database.scanValues(query)
}

// ListActivity answers once the archive can have read the entries that precede the call.
func (a *Archive) ListActivity(ctx context.Context, query history.ActivityQuery) (history.Activity, error) {
	var ranges []history.RangeCoverage
	if query.Cursor == nil {
		ranges = a.waitForSubjects(ctx, query.Subjects, query.Since)
	}
	if err := a.writeLogs(); err != nil {
		return history.Activity{}, err
	}
	activity, err := a.database.readActivity(query, a.findFirstDay(query.Since), a.getTime())
	common := history.MergeCoverage(ranges, query.ListRanges())
	activity.Ranges = ranges
	activity.Covered = common.Covered
	activity.IsCurrent = common.IsCurrent
	activity.ListsAllAnnouncements = true
	return activity, err
}

func (a *Archive) findFirstDay(since time.Time) time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.MaxFunc([]time.Time{a.coverage.since, since}, time.Time.Compare)
}

// waitForSubjects returns the coverage of subjects from about since on, once that reaches the call in each range that
// the archive follows, or after maxQueryDelay.
func (a *Archive) waitForSubjects(ctx context.Context, subjects []history.Subject, since time.Time) (ranges []history.RangeCoverage) {
	calledAt := a.getTime()
	since = selectEarlier(since, calledAt).Add(-history.RepetitionPeriod)
	ctx, cancel := context.WithTimeout(ctx, maxQueryDelay)
	defer cancel()
	for isCurrent := false; !isCurrent && clock.Sleep(ctx, pollInterval); {
		snapshot := a.takeSnapshot(since)
		ranges = history.GroupRanges(snapshot.listSubjectPeriods(subjects), calledAt)
		isCurrent = !slices.ContainsFunc(ranges, func(group history.RangeCoverage) bool {
			return !group.IsCurrent && !group.Ranges.Intersect(snapshot.getFollowedRanges()).IsEmpty()
		})
	}
	return ranges
}
