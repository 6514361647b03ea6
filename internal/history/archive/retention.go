package archive

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file deletes the versions whose retention has passed.
//
// A Commit of a stored version replaces every lower one, unless a recovery drops it. Lower versions can then be current again,
// or be written later. So a Commit from before the record's generation deletes nothing, unless its version is still
// current. The versions that it leaves expire with a later Commit.

const (
	expiryConcurrency = 64
	expiryReadTimeout = 10 * time.Second
)

// versionReader returns the current ETag of a record.
type versionReader func(context.Context, wire.RecordID) (wire.Version, error)

func (a *Archive) expireVersions(ctx context.Context, cutoff time.Time) error {
	a.mutex.Lock()
	a.coverage.forgetBefore(cutoff)
	a.mutex.Unlock()
	// No flush may save a deletion without the later start of the coverage.
	if err := a.saveProgress(); err != nil {
		return err
	}
	return errors.Join(
		a.database.deleteExpiredEvents(cutoff),
		a.database.deleteExpiredVersions(ctx, cutoff.Add(-resolutionTime), a.readCurrentETag))
}

func (a *Archive) readCurrentETag(ctx context.Context, record wire.RecordID) (wire.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, expiryReadTimeout)
	defer cancel()
	current, err := a.network.Read(ctx, record, register.ReadOptions{IsRegular: true, OmitsValue: true})
	return current.Version.ETag(), err
}

// deleteExpiredVersions deletes each version that a Commit before cutoff has replaced.
func (d database) deleteExpiredVersions(ctx context.Context, cutoff time.Time, readCurrent versionReader) error {
	end := encodeCommitTime(cutoff)
	commits, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{commitTable}, UpperBound: end})
	if err != nil {
		return err
	}
	var expiries errgroup.Group
	expiries.SetLimit(expiryConcurrency)
	for commits.First(); commits.Valid() && ctx.Err() == nil; commits.Next() {
		key := bytes.Clone(commits.Key())
		id := decodeVersionKey(key[len(end)-1:])
		mayBeDropped := decodeCommitEpoch(commits.Value()) < d.getGeneration(id.record)
		isFromRead := len(commits.Value()) == readCommitBytes
		expiries.Go(func() error {
			if stored, err := d.readKey(encodeFactKey(id, factStored)); err != nil {
				return err
			} else if stored == nil && !isFromRead { // Any client can send a Commit of any version.
				return errors.Join(d.Delete(encodeFactKey(id, factCommitted), pebble.NoSync), d.Delete(key, pebble.NoSync))
			}
			if mayBeDropped {
				current, err := readCurrent(ctx, id.record)
				if err != nil {
					return nil //nolint:nilerr // The record may await a restore. The next call tries again.
				}
				if !bytes.Equal(appendETag(nil, current), appendETag(nil, id.etag)) {
					return d.Delete(key, pebble.NoSync)
				}
			}
			for _, table := range []byte{valueTable, factTable} {
				if err := d.deleteKeys(encodeRecordKey(table, id.record), encodeVersionKey(table, id)); err != nil {
					return err
				}
			}
			return d.Delete(key, pebble.NoSync)
		})
	}
	return errors.Join(expiries.Wait(), commits.Close(), ctx.Err())
}
