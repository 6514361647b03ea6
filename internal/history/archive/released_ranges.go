package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// This file lets versions expire whose replacement the archive has not seen, because other archives had their range.
// It keeps them until then, since those archives have only the versions that were written after the handover.

const (
	releasedRangeCheckInterval = day
	// releasedRangeConcurrency allows about 500 reads a second, or a quarter of the national target's records in a day.
	releasedRangeConcurrency = 16
	// readCommitBytes is the size of a value of commitTable that a read has caused, and no vote on the journals.
	readCommitBytes = 8 + 1
)

func (a *Archive) checkReleasedRangesDaily(ctx context.Context) {
	for delay := time.Hour; clock.Sleep(ctx, delay); delay = releasedRangeCheckInterval {
		if err := a.checkReleasedRanges(ctx); err != nil && ctx.Err() == nil {
			a.health.recordError(err)
		}
	}
}

// checkReleasedRanges reads each record that the archive has in a range which it has recently not followed.
func (a *Archive) checkReleasedRanges(ctx context.Context) error {
	snapshot, unaffected := a.takeSnapshot(a.getTime()), wire.AllRecordRanges
	for _, e := range snapshot.exclusions {
		if e.To.IsZero() || snapshot.now.Sub(e.To) < 2*releasedRangeCheckInterval {
			unaffected = unaffected.Subtract(e.Ranges)
		}
	}
	var checks errgroup.Group
	checks.SetLimit(releasedRangeConcurrency)
	var err error
	for _, rangeIndex := range unaffected.Invert().ListIndexes() {
		start := []byte{factTable, byte(rangeIndex)}
		for err == nil && ctx.Err() == nil {
			var lowest versionID
			var isFound bool
			if lowest, isFound, err = a.database.findFirstVersion(start); !isFound || lowest.record.GetRange() != rangeIndex {
				break
			}
			_, start = getRecordRange(factTable, lowest.record)
			checks.Go(func() error { return a.scheduleExpiry(ctx, lowest) })
		}
	}
	return errors.Join(err, checks.Wait())
}

// findFirstVersion has an iterator of its own, because one that lasts for hours would keep erased values in old files.
func (d database) findFirstVersion(start []byte) (id versionID, isFound bool, err error) {
	facts, err := d.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: []byte{factTable + 1}})
	if err != nil {
		return id, false, err
	}
	if isFound = facts.First(); isFound {
		id = decodeVersionKey(facts.Key())
	}
	return id, isFound, facts.Close()
}

// scheduleExpiry begins the retention of the versions below the record's current one, if lowest is among them.
func (a *Archive) scheduleExpiry(ctx context.Context, lowest versionID) error {
	defer a.health.recoverPanic()
	epoch := a.network.Map().Epoch
	current, err := a.readCurrentETag(ctx, lowest.record)
	if err != nil || !lowest.etag.Less(current) {
		return nil // The next check tries again.
	}
	key := appendETag(append(encodeCommitTime(a.getTime()), lowest.record[:]...), current)
	return a.database.Set(key, append(binary.BigEndian.AppendUint64(nil, epoch), 1), pebble.NoSync)
}
