package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file makes the archive's progress durable, and reports how far that lags.

// lagWarningThreshold is the lag above which the archive logs a warning at each flush.
const lagWarningThreshold = 30 * time.Second

// Statistics describes a running archive. Its counts begin at the start of the process.
type Statistics struct {
	// Lag is the age of the oldest write that the archive may still have to confirm or fetch.
	Lag time.Duration
	// Share is the fraction of the records that the archive follows.
	Share float64
	// LostValueCount is the number of values that no server had any more.
	LostValueCount int64
	// JournalOverflowCount is the number of times that a journal had dropped unread entries.
	JournalOverflowCount int64
}

// GetStatistics never waits for the disk.
func (a *Archive) GetStatistics() Statistics {
	archivedUntil := a.findArchivedTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.oldestDeferredAt.IsZero() {
		archivedUntil = selectEarlier(archivedUntil, a.oldestDeferredAt)
	}
	return Statistics{
		Lag: max(a.getTime().Sub(archivedUntil), 0), Share: computeShare(a.coverage.getFollowedRanges()),
		LostValueCount: a.lostValueCount.Load(), JournalOverflowCount: a.journalOverflowCount.Load(),
	}
}

// findJournalReadTime returns the time until which the archive has read the journals of every group.
func (a *Archive) findJournalReadTime() time.Time {
	a.mutex.Lock()
	clusterMap, readTimes := a.coverage.clusterMap, a.coverage.listReadTimes()
	a.mutex.Unlock()
	return findReadTime(clusterMap, readTimes)
}

// findArchivedTime returns a time before which the database has the value of each write, or its deferred fetch.
func (a *Archive) findArchivedTime() time.Time {
	archivedUntil := a.findJournalReadTime()
	a.fetchMutex.Lock()
	defer a.fetchMutex.Unlock()
	for notBefore := range a.openFetchCounts {
		archivedUntil = selectEarlier(archivedUntil, notBefore)
	}
	return archivedUntil
}

// saveProgress makes the checkpoints durable, together with everything that precedes them.
func (a *Archive) saveProgress() error {
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	freeBytes, err := a.database.getFreeBytes()
	a.freeBytes.Store(freeBytes)
	if err == nil && freeBytes < minFreeBytesForValues {
		a.health.recordError(fmt.Errorf("its disk has only %d free bytes, so it stores no further values", freeBytes))
	}
	archivedUntil := a.findArchivedTime()
	oldestDeferredAt, deferredErr := a.findOldestDeferredFetch()
	if err = errors.Join(err, a.health.stopped.Err()); err == nil {
		err = a.saveState()
	}
	if err = errors.Join(err, deferredErr, a.flushChangesBefore(time.Now())); err != nil {
		return err
	}
	if !oldestDeferredAt.IsZero() {
		archivedUntil = selectEarlier(archivedUntil, oldestDeferredAt)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.oldestDeferredAt = oldestDeferredAt
	a.durableUntil = archivedUntil
	return nil
}

// saveState takes the checkpoints before it writes the logs, so that the database has the results of all earlier entries.
func (a *Archive) saveState() error {
	a.mutex.Lock()
	checkpoints := a.coverage.getStoredForm().Checkpoints
	a.mutex.Unlock()
	if err := errors.Join(a.writeLogs(), a.health.stopped.Err()); err != nil {
		return err
	}
	a.mutex.Lock()
	state := storedState{formatVersion, a.coverage.clusterMap.ClusterID, a.coverage.getStoredForm()}
	for serverID := range state.Coverage.Checkpoints {
		if earlier, isKnown := checkpoints[serverID]; isKnown {
			state.Coverage.Checkpoints[serverID] = earlier
		}
	}
	encoded, err := json.Marshal(state)
	a.mutex.Unlock()
	if err != nil {
		return err
	}
	return a.database.saveEncodedState(encoded)
}

// logWarnings names the losses since the previous statistics, and returns the current ones.
func (a *Archive) logWarnings(previous Statistics) Statistics {
	current, logger := a.GetStatistics(), a.options.Logger
	if current.Lag > lagWarningThreshold {
		logger.Warn("the archive lags behind the servers", "lag", current.Lag.Round(time.Second))
	}
	if count := current.LostValueCount - previous.LostValueCount; count > 0 {
		logger.Warn("the servers have dropped replaced values before the archive fetched them", "count", count)
	}
	if count := current.JournalOverflowCount - previous.JournalOverflowCount; count > 0 {
		logger.Warn("journals have dropped entries before the archive read them", "journal_count", count)
	}
	return current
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
	a.fetchMutex.Lock()
	defer a.fetchMutex.Unlock()
	maps.DeleteFunc(a.valueAddedAt, func(_ wire.RecordID, addedAt time.Time) bool { return addedAt.Before(startedAt) })
	return nil
}

// flushValues makes the values durable that the database has of record.
func (a *Archive) flushValues(record wire.RecordID) error {
	a.fetchMutex.Lock()
	addedAt, isUnflushed := a.valueAddedAt[record]
	if a.fetchCount[record] > 0 {
		addedAt = time.Now()
		isUnflushed = true
	}
	a.fetchMutex.Unlock()
	if !isUnflushed {
		return nil
	}
	return a.flushChangesBefore(addedAt)
}
