package archive

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file opens format 1, whose erasures have no generation and whose Commits have no epoch.

const firstFormatVersion = 1

// migrateErasures may be repeated. It marks the versions below each erasure, because the bound itself ends with any recovery, earlier ones too.
func (d database) migrateErasures() error {
	erasures, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{erasureTable}, UpperBound: []byte{erasureTable + 1}})
	if err != nil {
		return err
	}
	for erasures.First(); erasures.Valid() && err == nil; erasures.Next() {
		if len(erasures.Value()) == etagBytes {
			err = d.migrateErasure(versionID{wire.RecordID(erasures.Key()[1:]), decodeETag(erasures.Value())})
		}
	}
	return errors.Join(err, erasures.Close())
}

func (d database) migrateErasure(tombstone versionID) error {
	start, _ := getRecordRange(factTable, tombstone.record)
	facts, err := d.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: encodeVersionKey(factTable, tombstone)})
	if err != nil {
		return err
	}
	batch := d.NewBatch()
	defer batch.Close()
	for facts.First(); facts.Valid(); facts.Next() { // Only an indexed batch can fail.
		_ = batch.Set(encodeFactKey(decodeVersionKey(facts.Key()), factErased), []byte{1}, nil)
	}
	bound := binary.BigEndian.AppendUint64(appendETag(nil, tombstone.etag), 0)
	_ = batch.Set(encodeRecordKey(erasureTable, tombstone.record), bound, nil)
	return errors.Join(facts.Close(), batch.Commit(pebble.NoSync))
}

// decodeCommitEpoch returns 0 for an entry of format 1, which then counts as older than every recovery.
func decodeCommitEpoch(encoded []byte) uint64 {
	if len(encoded) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(encoded)
}
