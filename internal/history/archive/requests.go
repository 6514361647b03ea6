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
	if err := a.database.addEvents(appendAccessEvents(nil, access{wire.EventRead, query.Record, callerID}, calledAt)); err != nil {
		return history.Page{}, err
	}
	var covered []history.Interval
	if !query.IsContinuation {
		covered = a.waitForRecord(ctx, query.Record, calledAt)
	}
	query.Limit = min(query.Limit, maxPageEntryCount)
	page, err := a.database.readPage(query)
	page.Covered = covered
	page.IsCurrent = endsAfter(covered, calledAt)
	// After a crash, the journals supply the facts again, but the servers may no longer have the values.
	return page, errors.Join(err, a.flushValues(query.Record))
}

// waitForRecord returns the record's covered periods once those reach calledAt and no value is due, or maxQueryDelay after calledAt.
func (a *Archive) waitForRecord(ctx context.Context, record wire.RecordID, calledAt time.Time) (covered []history.Interval) {
	ctx, cancel := context.WithTimeout(ctx, maxQueryDelay-a.getTime().Sub(calledAt))
	defer cancel()
	for {
		a.mutex.Lock()
		clusterMap := a.updateMapLocked()
		covered = a.coverage.listCoveredPeriods(clusterMap.GetPartition(record), countToleratedForWrites(clusterMap), a.getTime())
		isFetching := a.fetchCount[record] > 0
		a.mutex.Unlock()
		if (endsAfter(covered, calledAt) && !isFetching) || !clock.Sleep(ctx, queryCheckInterval) {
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
			a.waitForSubjects(ctx, []history.Subject{{Index: history.ReadsByClient}})
		}
		return a.database.scanReadRecords(query, a.findFirstDay(query.ReadSince), a.getTime())
	}
	if query.BeginsErasure {
		// The waits let the scan find a write that has just failed, so that the erasure also excludes it on the servers.
		a.waitForSubjects(ctx, []history.Subject{{Index: history.WritesByClient}})
		clock.Sleep(ctx, pollInterval)
		if err := a.database.beginErasure(a.getTime()); err != nil {
			return history.ScanPage{}, err
		}
	}
	return a.database.scanValues(query)
}

// ListActivity answers once the archive can have read the entries that precede the call.
func (a *Archive) ListActivity(ctx context.Context, query history.ActivityQuery) (history.Activity, error) {
	var covered []history.Interval
	var isCurrent bool
	if query.Cursor == nil {
		covered, isCurrent = a.waitForSubjects(ctx, query.Subjects)
	}
	activity, err := a.database.readActivity(query, a.findFirstDay(query.Since), a.getTime())
	activity.Covered = covered
	activity.IsCurrent = isCurrent
	activity.ListsAllAnnouncements = true
	return activity, err
}

func (a *Archive) findFirstDay(since time.Time) time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.MaxFunc([]time.Time{a.coverage.since, since}, time.Time.Compare)
}

// waitForSubjects returns the periods that are covered for subjects once those reach the call, or after maxQueryDelay.
func (a *Archive) waitForSubjects(ctx context.Context, subjects []history.Subject) (covered []history.Interval, isCurrent bool) {
	calledAt := a.getTime()
	ctx, cancel := context.WithTimeout(ctx, maxQueryDelay)
	defer cancel()
	for !isCurrent && clock.Sleep(ctx, pollInterval) {
		covered = a.listPeriodsCoveredFor(subjects)
		isCurrent = endsAfter(covered, calledAt)
	}
	return covered, isCurrent
}

func endsAfter(periods []history.Interval, at time.Time) bool {
	return len(periods) > 0 && !periods[len(periods)-1].To.Before(at)
}

// listPeriodsCoveredFor returns the periods that are covered in every partition in which subjects can have an event.
func (a *Archive) listPeriodsCoveredFor(subjects []history.Subject) []history.Interval {
	clusterMap := a.network.Map()
	toleratedCount := countToleratedForWrites(clusterMap)
	var partitions []uint32
	needsAllPartitions := false
	for _, subject := range subjects {
		if subject.Index == history.ReadsOfRecord || subject.Index == history.ReadsByClient {
			toleratedCount = 0 // A read may have reached only 2b+1 members.
		}
		var record wire.RecordID
		needsAllPartitions = needsAllPartitions || subject.Index != history.ReadsOfRecord || record.UnmarshalText([]byte(subject.Name)) != nil
		partitions = append(partitions, clusterMap.GetPartition(record))
	}
	now := a.getTime()
	covered := []history.Interval{{To: now}}
	for partition := range uint32(clusterMap.PartitionCount) {
		if needsAllPartitions || slices.Contains(partitions, partition) {
			a.mutex.Lock()
			periods := a.coverage.listCoveredPeriods(partition, toleratedCount, now)
			a.mutex.Unlock()
			covered = intersectPeriods(covered, periods)
		}
	}
	return covered
}

// intersectPeriods takes and returns ascending periods that do not overlap.
func intersectPeriods(a, b []history.Interval) (common []history.Interval) {
	for len(a) > 0 && len(b) > 0 {
		if b[0].To.Before(a[0].To) {
			a, b = b, a
		}
		if from := slices.MaxFunc([]time.Time{a[0].From, b[0].From}, time.Time.Compare); from.Before(a[0].To) {
			common = append(common, history.Interval{From: from, To: a[0].To})
		}
		a = a[1:]
	}
	return common
}
