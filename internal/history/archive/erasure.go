package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file destroys values, and keeps a late or repeated journal entry from storing them again.
//
// A version that took effect before an erasure is below its tombstone. A failed write can have any ETag, and a key
// that the erasure has not found. So a version that may have been sent before any erasure is stored only with a Commit.

// maxCompactedGapBytes is the size of the other values that a compaction includes, rather than rewrite a file twice.
const maxCompactedGapBytes = 64 << 20

// commitFactBytes is the size of the fact of a Commit that has its epoch.
const commitFactBytes = 16

type erasureState struct {
	// mutex is held exclusively by each step of an erasure, and shared by the additions of values.
	mutex          sync.RWMutex
	latestUnixNano atomic.Int64
	// records has those in erasureTable, so that the values of all others need no lookup.
	records map[wire.RecordID]bool
}

func (d database) loadErasures() error {
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{erasureTable}, UpperBound: []byte{erasureTable + 1}})
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid(); keys.Next() {
		d.erasures.records[wire.RecordID(keys.Key()[1:])] = true
	}
	encoded, err := d.readKey([]byte{erasureTimeTable})
	if encoded != nil {
		d.erasures.latestUnixNano.Store(int64(binary.BigEndian.Uint64(encoded)))
	}
	return errors.Join(err, keys.Close())
}

// beginErasure durably sets the time of the latest erasure.
func (d database) beginErasure(now time.Time) error {
	d.erasures.mutex.Lock()
	unixNano := max(now.UnixNano(), d.erasures.latestUnixNano.Load())
	d.erasures.latestUnixNano.Store(unixNano)
	err := d.Set([]byte{erasureTimeTable}, binary.BigEndian.AppendUint64(nil, uint64(unixNano)), pebble.NoSync)
	d.erasures.mutex.Unlock()
	return errors.Join(err, d.Flush())
}

func (d database) mayPrecedeErasure(notBefore time.Time) bool {
	return notBefore.UnixNano() <= d.erasures.latestUnixNano.Load()
}

// readErasure returns the ETag below which the values of record are erased, or the zero version.
// After a recovery, later writes can have lower ETags, so only a signed tombstone and the marks of deleteValues apply.
func (d database) readErasure(record wire.RecordID) (wire.Version, error) {
	encoded, err := d.readKey(encodeRecordKey(erasureTable, record))
	if encoded == nil {
		return wire.Version{}, err
	}
	erasedBelow := decodeETag(encoded)
	if !erasedBelow.IsErasure() && binary.BigEndian.Uint64(encoded[etagBytes:]) < d.getGeneration(record) {
		return wire.Version{}, nil
	}
	return erasedBelow, nil
}

// isExcludedByErasure reports whether the value of id, which was not sent before notBefore, may be erased data.
// The caller holds erasures.mutex.
func (d database) isExcludedByErasure(id versionID, notBefore time.Time) (bool, error) {
	if d.erasures.records[id.record] {
		erasedBelow, err := d.readErasure(id.record)
		if err != nil || id.etag.Less(erasedBelow) {
			return true, err
		}
		if mark, err := d.readKey(encodeFactKey(id, factErased)); mark != nil || err != nil {
			return true, err
		}
	}
	if !d.mayPrecedeErasure(notBefore) {
		return false, nil
	}
	commit, err := d.readKey(encodeFactKey(id, factCommitted))
	return commit == nil, err
}

// getBelowGeneration returns the generation of erasure.Below.
func (d database) getBelowGeneration(erasure history.Erasure) uint64 {
	if erasure.Generation != nil {
		return *erasure.Generation
	}
	return d.getGeneration(erasure.Record)
}

// isSpared reports whether erasure leaves the version with etag.
func (d database) isSpared(erasure history.Erasure, etag wire.Version) (bool, error) {
	order := bytes.Compare(appendETag(nil, etag), appendETag(nil, erasure.Below))
	generation := d.getGeneration(erasure.Record)
	if order != 0 && erasure.KeepsLaterVersions && d.getBelowGeneration(erasure) < generation {
		commit, err := d.readKey(encodeFactKey(versionID{erasure.Record, etag}, factCommitted))
		epoch := decodeFactEpoch(commit)
		return commit != nil && (epoch >= generation || (order > 0 && epoch >= *erasure.Generation)), err
	}
	if order <= 0 || !erasure.KeepsLaterVersions {
		return order == 0, nil
	}
	// The ETags that take effect within a generation never fall, so such a version has followed the tombstone.
	commit, err := d.readKey(encodeFactKey(versionID{erasure.Record, etag}, factCommitted))
	if commit == nil || err != nil {
		return false, err
	}
	if len(commit) >= commitFactBytes || generation == 0 {
		return decodeFactEpoch(commit) >= generation, nil
	}
	// The Commit is from release 0.6.0. If this archive has applied the tombstone, it has marked every earlier version.
	applied, err := d.readKey(encodeRecordKey(erasureTable, erasure.Record))
	if err != nil || !bytes.HasPrefix(applied, appendETag(nil, erasure.Below)) {
		return false, err
	}
	mark, err := d.readKey(encodeFactKey(versionID{erasure.Record, etag}, factErased))
	return mark == nil, err
}

// decodeFactEpoch returns 0 for the fact of a Commit that release 0.6.0 has stored.
func decodeFactEpoch(fact []byte) uint64 {
	if len(fact) < commitFactBytes {
		return 0
	}
	return binary.BigEndian.Uint64(fact[8:])
}

// visitErasedVersions calls visit for each key of table, which is factTable or valueTable, that erasure does not spare.
func (d database) visitErasedVersions(table byte, erasure history.Erasure, visit func(versionID) error) error {
	start, end := getRecordRange(table, erasure.Record)
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid() && err == nil; keys.Next() {
		id := decodeVersionKey(keys.Key())
		var isSpared bool
		if isSpared, err = d.isSpared(erasure, id.etag); err == nil && !isSpared {
			err = visit(id)
		}
	}
	return errors.Join(err, keys.Close())
}

// deleteValues marks each version that erasure does not spare. The marks outlast a later erasure
// with a lower tombstone, which follows a recovery from lost disks.
func (d database) deleteValues(erasure history.Erasure) error {
	d.erasures.mutex.Lock()
	defer d.erasures.mutex.Unlock()
	if applied, err := d.readErasure(erasure.Record); err != nil || applied.IsErasure() {
		return err
	}
	d.erasures.records[erasure.Record] = true
	erasedBelow := binary.BigEndian.AppendUint64(appendETag(nil, erasure.Below), d.getBelowGeneration(erasure))
	return errors.Join(
		d.visitErasedVersions(factTable, erasure, func(id versionID) error {
			return d.Set(encodeFactKey(id, factErased), []byte{1}, pebble.NoSync)
		}),
		d.Set(encodeRecordKey(erasureTable, erasure.Record), erasedBelow, pebble.NoSync),
		d.visitErasedVersions(valueTable, erasure, func(id versionID) error {
			return d.Delete(encodeVersionKey(valueTable, id), pebble.NoSync)
		}))
}

func (d database) readErasureDigest() (digest wire.RecordID, err error) {
	encoded, err := d.readKey([]byte{erasureDigestTable})
	copy(digest[:], encoded)
	return digest, err
}

func (d database) saveErasureDigest(digest wire.RecordID) error {
	return errors.Join(d.Set([]byte{erasureDigestTable}, digest[:], pebble.NoSync), d.Flush())
}

// compactValues makes deleteValues durable, and rewrites the files that have held those values.
// It is fastest if erasures ascend.
func (d database) compactValues(ctx context.Context, erasures []history.Erasure) error {
	if err := d.Flush(); err != nil {
		return err
	}
	for len(erasures) > 0 {
		start, end := getRecordRange(valueTable, erasures[0].Record)
		for erasures = erasures[1:]; len(erasures) > 0; erasures = erasures[1:] {
			nextStart, nextEnd := getRecordRange(valueTable, erasures[0].Record)
			gapBytes, err := d.EstimateDiskUsage(end, nextStart) // It fails for a descending range.
			if err != nil || gapBytes > maxCompactedGapBytes {
				break
			}
			end = nextEnd
		}
		if err := d.Compact(ctx, start, end, false); err != nil {
			return err
		}
	}
	return nil
}

func (d database) scanValues(query history.ScanQuery) (page history.ScanPage, err error) {
	values, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{valueTable}, UpperBound: []byte{valueTable + 1}})
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, values.Close()) }()
	cursor := query.Cursor
	if cursor == nil {
		cursor = []byte{valueTable + 1}
	}
	for pageBytes := 0; values.SeekLT(cursor); {
		if pageBytes >= maxPageBytes || (query.IsSingle && pageBytes > 0) {
			page.Next = cursor
			break
		}
		id := decodeVersionKey(values.Key())
		scanned := history.ScannedValue{Record: id.record, ETag: id.etag, Stored: bytes.Clone(values.Value())}
		cursor = encodeRecordKey(valueTable, id.record)
		if values.Prev() && bytes.HasPrefix(values.Key(), cursor) {
			scanned.Lower = encodeVersionKey(valueTable, id)
		}
		if err := values.Error(); err != nil {
			return page, err // The next seek would clear it.
		}
		page.Values = append(page.Values, scanned)
		pageBytes += versionKeyBytes + len(scanned.Stored)
	}
	return page, nil
}
