package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The change log lists the IDs of the changed records in blocks:
//
//	changeTable | position (8) -> horizon (8) | record IDs
//
// A position is the time of the block in nanoseconds, raised if necessary so that positions ascend. It follows the end
// of each write in the block. The blocks up to this one have all covered writes from before its horizon.
// It also follows every time that the archive has had, which a cursor may have although the clocks were then set back.

const (
	// maxBlockRecordCount is also the number by which a page can exceed its limit.
	maxBlockRecordCount = 64
	// recentPeriod is the part of the coverage that the requests of one recentCoverageLifetime share.
	recentPeriod           = 10 * time.Minute
	recentCoverageLifetime = time.Second
)

// changeLogState is protected by Archive.logMutex.
type changeLogState struct {
	lastPosition int64
}

func encodeChangeKey(position int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{changeTable}, uint64(max(position, 0)))
}

func decodeChangeKey(key []byte) (position int64) { return int64(binary.BigEndian.Uint64(key[1:])) }

func (d database) loadChangeLogState() error {
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{changeTable}, UpperBound: []byte{changeTable + 1}})
	if err != nil {
		return err
	}
	if keys.Last() {
		d.changeLog.lastPosition = decodeChangeKey(keys.Key())
	}
	return keys.Close()
}

// resumeAfter raises the next position above the times of the process that has saved stored.
func (s *changeLogState) resumeAfter(stored storedCoverage) {
	for _, saved := range stored.Checkpoints { // A saved checkpoint is about resolutionTime old, and a crash loses flushInterval.
		s.lastPosition = max(s.lastPosition, saved.Time.Add(resolutionTime+2*flushInterval).UnixNano())
	}
}

// addChanges takes the horizon of the last block. The caller holds Archive.logMutex.
func (d database) addChanges(records []wire.RecordID, horizon, now time.Time) error {
	slices.SortFunc(records, wire.RecordID.Compare)
	records = slices.Compact(records)
	batch := d.NewBatch()
	defer batch.Close()
	remainingCount := len(records)
	d.changeLog.lastPosition = max(d.changeLog.lastPosition, now.UnixNano())
	for block := range slices.Chunk(records, maxBlockRecordCount) {
		var horizonUnixNano int64
		if remainingCount -= len(block); remainingCount == 0 && !horizon.IsZero() {
			horizonUnixNano = horizon.UnixNano()
		}
		value := binary.BigEndian.AppendUint64(nil, uint64(horizonUnixNano))
		for _, record := range block {
			value = append(value, record[:]...)
		}
		d.changeLog.lastPosition++
		_ = batch.Set(encodeChangeKey(d.changeLog.lastPosition), value, nil) // Only an indexed batch can fail.
	}
	return batch.Commit(pebble.NoSync)
}

// readChanges appends the blocks after page.LogPosition.Position to page. It sets page.Horizon only if blocks remain.
func (d database) readChanges(page *history.ChangePage, limit int) error {
	blocks, err := d.NewIter(&pebble.IterOptions{LowerBound: encodeChangeKey(page.LogPosition.Position + 1), UpperBound: []byte{changeTable + 1}})
	if err != nil {
		return err
	}
	var horizonUnixNano int64
	for blocks.First(); blocks.Valid(); blocks.Next() {
		if page.HasMore = len(page.RecordIDs) >= limit*len(wire.RecordID{}); page.HasMore {
			page.Horizon = time.Unix(0, horizonUnixNano).UTC()
			break
		}
		page.LogPosition.Position = decodeChangeKey(blocks.Key())
		horizonUnixNano = max(horizonUnixNano, int64(binary.BigEndian.Uint64(blocks.Value())))
		page.RecordIDs = append(page.RecordIDs, blocks.Value()[8:]...)
	}
	return blocks.Close()
}

// journalProgress says that the journals had been read until readUntil at observedAt.
type journalProgress struct{ observedAt, readUntil time.Time }

// advanceChangeHorizon returns the time until which the journals had been read ackSpread ago, or zero.
// Every earlier write has then reached shard.changes, even without a Commit. The caller holds logMutex.
func (a *Archive) advanceChangeHorizon(now time.Time) time.Time {
	if last := len(a.recentProgress) - 1; last < 0 || now.Sub(a.recentProgress[last].observedAt).Abs() >= pollInterval {
		readUntil := a.findJournalReadTime()
		a.recentProgress = append(a.recentProgress, journalProgress{a.getTime(), readUntil})
	}
	for len(a.recentProgress) > 1 && now.Sub(a.recentProgress[0].observedAt).Abs() >= ackSpread {
		a.changeHorizon = a.recentProgress[0].readUntil
		a.recentProgress = a.recentProgress[1:]
	}
	return a.changeHorizon
}

// recentCoverage caches the coverage of writes, which takes milliseconds to compute for all partitions.
type recentCoverage struct {
	mutex      sync.Mutex
	computedAt time.Time // on the host's clock
	since      time.Time
	ranges     []history.RangeCoverage
}

// listChangeCoverage returns the periods from about since on whose writes the change log has.
func (a *Archive) listChangeCoverage(since time.Time) ([]history.RangeCoverage, error) {
	computeCoverage := func(since time.Time) ([]history.RangeCoverage, error) {
		snapshot := a.takeSnapshot(since)
		err := a.writeLogs()
		a.logMutex.Lock()
		logged := []history.Interval{{From: a.changesSince, To: a.changeHorizon}}
		a.logMutex.Unlock()
		byRange := snapshot.listRangePeriods(listPeriodsCoveredForWrites)
		for index, covered := range byRange {
			byRange[index] = history.IntersectIntervals(covered, logged)
		}
		return history.GroupRanges(byRange, snapshot.now), err
	}
	recentSince := a.getTime().Add(-recentPeriod)
	if since.Before(recentSince) {
		return computeCoverage(since)
	}
	cache := &a.recentCoverage
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.computedAt) > recentCoverageLifetime || since.Before(cache.since) {
		ranges, err := computeCoverage(recentSince)
		if err != nil {
			return nil, err
		}
		cache.computedAt = time.Now()
		cache.since = recentSince
		cache.ranges = ranges
	}
	return cache.ranges, nil
}

// ListChanges answers at once with the changes that the archive has logged.
func (a *Archive) ListChanges(_ context.Context, query history.ChangeQuery) (history.ChangePage, error) {
	page := history.ChangePage{Time: a.getTime(), Retention: a.options.Retention, RecoveredEpoch: a.network.Map().Recovery.RecoveredEpoch}
	page.LogPosition.InstanceID = a.changeLogID
	a.logMutex.Lock()
	page.LogPosition.Position = a.database.changeLog.lastPosition
	a.logMutex.Unlock()
	switch {
	case query.Since.IsZero():
		return page, nil
	case query.LogPosition.InstanceID == a.changeLogID:
		page.LogPosition = query.LogPosition
	default: // Two archives' clocks can each be off by clockTolerance.
		page.LogPosition.Position = min(page.LogPosition.Position, query.Since.Add(-2*clockTolerance).UnixNano())
	}
	var err error
	page.Ranges, err = a.listChangeCoverage(query.Since.Add(-time.Second))
	err = errors.Join(err, a.database.readChanges(&page, min(max(query.Limit, 1), history.MaxChangeCount)))
	// An expiry moves the start of the coverage before it deletes blocks.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	page.OldestTime = a.coverage.since
	page.FollowedRanges = a.coverage.getFollowedRanges()
	return page, err
}
