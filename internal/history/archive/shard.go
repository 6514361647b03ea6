package archive

import (
	"errors"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// shardCount bounds the number of cores that vote at once.
const shardCount = 16

// shard has the votes on a part of the records, and the results that writeLogs has not taken yet.
type shard struct {
	mutex   sync.Mutex
	tally   *tally
	reads   []loggedRead
	changes []wire.RecordID
	// storedVersions are those that were confirmed within the last ackSpread, the oldest first.
	storedVersions []timedVersionID
}

type timedVersionID struct {
	versionID
	confirmedAt time.Time
}

// getShardIndex is independent of the record's range, so that any set of ranges uses all shards.
func getShardIndex(record wire.RecordID) int { return int(record[len(record)-1]) % shardCount }

// visitShards calls visit with each shard's mutex held.
func (a *Archive) visitShards(visit func(*shard)) {
	for index := range a.shards {
		s := &a.shards[index]
		s.mutex.Lock()
		visit(s)
		s.mutex.Unlock()
	}
}

func (a *Archive) countOpenReports(serverID string) (count int) {
	return int(a.openReports.getCounter(serverID).Load())
}

// logRead records a read that needs no vote.
func (a *Archive) logRead(read loggedRead) {
	s := &a.shards[getShardIndex(read.record)]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reads = append(s.reads, read)
}

// recordChange adds a record to the change log only once the write has ended, because a consumer then reads that record.
func (s *shard) recordChange(c confirmation, now time.Time) {
	switch c.kind {
	case factCommitted:
		s.changes = append(s.changes, c.record)
	case factStored:
		s.storedVersions = append(s.storedVersions, timedVersionID{c.versionID, now})
	}
}

// recordUncommittedChanges adds the writes that may have been acknowledged, although their Commits are lost.
func (s *shard) recordUncommittedChanges(now time.Time) {
	endedCount := 0
	for _, stored := range s.storedVersions {
		if now.Sub(stored.confirmedAt).Abs() < ackSpread {
			break
		}
		if !s.tally.isCommitted(stored.versionID) {
			s.changes = append(s.changes, stored.record)
		}
		endedCount++
	}
	s.storedVersions = slices.Delete(s.storedVersions, 0, endedCount)
}

// writeLogs moves the shards' reads and changes to the database. Sorted batches cost a fraction of single insertions.
func (a *Archive) writeLogs() error {
	a.logMutex.Lock()
	defer a.logMutex.Unlock()
	now := a.getTime()
	unconfirmed := a.newUnconfirmedReads(now)
	completeUntil := a.advanceChangeHorizon(now)
	var reads []loggedRead
	var changes []wire.RecordID
	a.visitShards(func(s *shard) {
		s.recordUncommittedChanges(now)
		unconfirmed.collectFrom(s.tally)
		reads = append(reads, s.reads...)
		changes = append(changes, s.changes...)
		s.reads = s.reads[:0]
		s.changes = s.changes[:0]
	})
	a.recordOmittedReads(unconfirmed)
	err := errors.Join(
		a.database.addReads(reads), a.database.addEvents(unconfirmed.events), a.database.addChanges(changes, completeUntil, now))
	if err != nil {
		a.health.stopArchive(err) // No later checkpoint may be saved.
	}
	return err
}
