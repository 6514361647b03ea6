package archive

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file defines the stored form of an archive. Each key starts with one of these bytes.
const (
	stateTable         = 'a' // -> storedState
	erasureTimeTable   = 'b' // -> the time of the latest erasure
	erasureDigestTable = 'd' // -> history.ErasureState.Digest
	erasureTable       = 'e' // record -> the ETag below which its values are erased, and its generation at that time
	factTable          = 'f' // record, ETag, factKind, client ID -> time, and for a Commit the epoch of commitTable, unless the key is older
	changeTable        = 'c' // see change_log.go
	clientTable        = 'n' // number (4) -> client ID
	clientReadTable    = 'q' // see read_log.go
	recordReadTable    = 'r'
	deferredFetchTable = 'p' // record, ETag -> deferredFetch
	commitTable        = 't' // time, record, ETag -> an epoch that had begun before the Commit; see also readCommitBytes
	valueTable         = 'v' // record, ETag -> envelope
	activityTable      = 'x' // see activity_index.go

	formatVersion = 3

	etagBytes       = 4*8 + 32
	versionKeyBytes = 1 + len(wire.RecordID{}) + etagBytes

	memTableBytes = 64 << 20
	// maxMemTableCount lets the vote go on while the disk stalls for several seconds.
	maxMemTableCount = 4

	// maxPageBytes ends a page once its values have this size.
	maxPageBytes = 1 << 20
)

type storedState struct {
	FormatVersion int            `json:"format_version"`
	ClusterID     string         `json:"cluster_id"`
	Coverage      storedCoverage `json:"coverage"`
}

// database has no write-ahead log, whose recycled files would keep erased values. A crash loses
// what followed the last flush, including the later checkpoints, so the journals supply it again.
type database struct {
	*pebble.DB
	root      *os.Root // see pinnedDirectory
	directory string
	erasures  *erasureState
	clients   *clientNumbers
	changeLog *changeLogState
	// getGeneration returns the last epoch in which a recovery may have dropped versions of a record.
	getGeneration func(wire.RecordID) uint64
}

func openDatabase(
	directory, clusterID string, getGeneration func(wire.RecordID) uint64, health *health,
) (database, storedCoverage, error) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6, // Pebble raises the format of an earlier directory.
		DisableWAL:         true, Logger: pebbleLogger{health}, EventListener: health.newEventListener(),
		MemTableSize: memTableBytes, MemTableStopWritesThreshold: maxMemTableCount,
		CacheSize: (maxMemTableCount + 1) * memTableBytes, // The memtables count as part of the cache.
	}
	// Writes far outnumber reads, and neither ciphertext nor hashes compress.
	options.L0CompactionThreshold = 16
	options.L0StopWritesThreshold = 48
	options.LBaseMaxBytes = 8 * memTableBytes
	options.TargetFileSizes[0] = 8 << 20
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, max(runtime.GOMAXPROCS(0)/2, 1) }
	options.Levels[0].BlockSize = 32 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	pinned, err := openPinnedDirectory(directory, health)
	if err != nil {
		return database{}, storedCoverage{}, err
	}
	options.FS = pinned
	var db *pebble.DB
	if err = checkManifest(directory); err == nil {
		db, err = pebble.Open(directory, options)
	}
	if err != nil {
		return database{}, storedCoverage{}, errors.Join(err, pinned.root.Close())
	}
	d := database{
		DB: db, root: pinned.root, directory: directory, getGeneration: getGeneration,
		erasures: &erasureState{records: map[wire.RecordID]bool{}},
		clients:  &clientNumbers{numbers: map[string]uint64{}}, changeLog: &changeLogState{},
	}
	state := storedState{FormatVersion: formatVersion, ClusterID: clusterID}
	encoded, err := d.readKey([]byte{stateTable})
	if encoded != nil {
		err = json.Unmarshal(encoded, &state)
	}
	isSupported := state.FormatVersion >= firstFormatVersion && state.FormatVersion <= formatVersion
	if err == nil && (!isSupported || state.ClusterID != clusterID) {
		err = fmt.Errorf("it has format %d and belongs to cluster %s, expected format %d and cluster %s",
			state.FormatVersion, state.ClusterID, formatVersion, clusterID)
	}
	if err == nil && state.FormatVersion == firstFormatVersion {
		err = d.migrateErasures()
	}
	if err == nil {
		err = errors.Join(d.loadErasures(), d.loadClientNumbers(), d.loadChangeLogState())
	}
	if err != nil {
		return database{}, storedCoverage{}, errors.Join(err, d.Close())
	}
	return d, state.Coverage, nil
}

func (d database) Close() error {
	return errors.Join(d.DB.Close(), d.root.Close())
}

// readKey returns nil for an absent key.
func (d database) readKey(key []byte) ([]byte, error) {
	value, closer, err := d.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (d database) getFreeBytes() (uint64, error) {
	usage, err := vfs.Default.GetDiskUsage(d.directory)
	return usage.AvailBytes, err
}

// appendETag keeps the order of wire.Version.Compare.
func appendETag(key []byte, etag wire.Version) []byte {
	for _, field := range []uint64{etag.Counter, uint64(etag.UnixNano), etag.GetOrigin(), etag.Sequence} {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return append(key, etag.Digest[:]...)
}

func decodeETag(encoded []byte) wire.Version {
	getField := func(index int) uint64 { return binary.BigEndian.Uint64(encoded[8*index:]) }
	etag := wire.Version{Counter: getField(0), UnixNano: int64(getField(1)), Sequence: getField(3), Digest: [32]byte(encoded[32:])}
	if etag.Sequence > 0 {
		etag.Origin = getField(2)
	}
	return etag
}

func encodeRecordKey(table byte, record wire.RecordID) []byte {
	return append([]byte{table}, record[:]...)
}

func encodeVersionKey(table byte, id versionID) []byte {
	return appendETag(encodeRecordKey(table, id.record), id.etag)
}

func (d database) saveEncodedState(encoded []byte) error {
	return d.Set([]byte{stateTable}, encoded, pebble.NoSync)
}

func (d database) addFacts(confirmed []confirmation, now time.Time) error {
	batch := d.NewBatch()
	defer batch.Close()
	for _, c := range confirmed {
		key := append(encodeFactKey(c.versionID, c.kind), c.clientID...)
		value := binary.BigEndian.AppendUint64(nil, c.unixNano)
		if c.kind == factCommitted {
			value = binary.BigEndian.AppendUint64(value, c.notBefore.Epoch)
			_ = batch.Set(appendETag(append(encodeCommitTime(now), c.record[:]...), c.etag), binary.BigEndian.AppendUint64(nil, c.notBefore.Epoch), nil)
		}
		_ = batch.Set(key, value, nil) // Only an indexed batch can fail.
	}
	return batch.Commit(pebble.NoSync)
}

func encodeCommitTime(at time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{commitTable}, uint64(at.UnixNano()))
}

// getRecordRange returns the bounds of a record's keys in table.
func getRecordRange(table byte, record wire.RecordID) (start, end []byte) {
	return encodeRecordKey(table, record), append(encodeVersionKey(table, versionID{record, wire.MaxETag}), 0xff)
}

func encodeFactKey(id versionID, kind factKind) []byte {
	return append(encodeVersionKey(factTable, id), byte(kind))
}

// decodeVersionKey takes a key of factTable or valueTable.
func decodeVersionKey(key []byte) versionID {
	return versionID{wire.RecordID(key[1:]), decodeETag(key[versionKeyBytes-etagBytes:])}
}

func (d database) hasValue(id versionID) (bool, error) {
	stored, err := d.readKey(encodeVersionKey(valueTable, id))
	return stored != nil, err
}

// addValue stores nothing that may be erased data. The version was not sent before notBefore.
func (d database) addValue(id versionID, notBefore time.Time, stored []byte) error {
	d.erasures.mutex.RLock()
	defer d.erasures.mutex.RUnlock()
	if isExcluded, err := d.isExcludedByErasure(id, notBefore); isExcluded || err != nil {
		return err
	}
	return d.Set(encodeVersionKey(valueTable, id), stored, pebble.NoSync)
}

// deleteKeys deletes each key by itself. Millions of range deletions would slow every read.
func (d database) deleteKeys(start, end []byte) error {
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid() && err == nil; keys.Next() {
		err = d.Delete(keys.Key(), pebble.NoSync)
	}
	return errors.Join(err, keys.Close())
}

// readPage fills in the entries of the answer to query.
func (d database) readPage(query history.Query) (page history.Page, err error) {
	if page.ErasureDigest, err = d.readErasureDigest(); err != nil {
		return page, err
	}
	erasedBelow, err := d.readErasure(query.Record)
	if err != nil {
		return page, err
	}
	facts, err := d.NewIter(&pebble.IterOptions{
		LowerBound: encodeRecordKey(factTable, query.Record),
		UpperBound: append(encodeVersionKey(factTable, versionID{query.Record, query.Highest}), 0xff),
	})
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, facts.Close()) }()
	valueBytes := 0
	for facts.Last(); facts.Valid(); facts.Prev() {
		etag := decodeVersionKey(facts.Key()).etag
		if len(page.Entries) == 0 || page.Entries[len(page.Entries)-1].ETag != etag {
			page.Entries = dropUnsentEntry(page.Entries)
			if page.HasMore = len(page.Entries) >= max(query.Limit, 1) || valueBytes >= maxPageBytes; page.HasMore {
				break
			}
			stored, err := d.readKey(encodeVersionKey(valueTable, versionID{query.Record, etag}))
			if err != nil {
				return page, err
			}
			valueBytes += len(stored)
			page.Entries = append(page.Entries, history.Entry{ETag: etag, Stored: stored, IsErased: etag.Less(erasedBelow)})
		}
		applyFact(&page.Entries[len(page.Entries)-1], facts.Key()[versionKeyBytes:], facts.Value())
	}
	page.Entries = dropUnsentEntry(page.Entries)
	return page, nil
}

// dropUnsentEntry removes the last entry unless a client has sent its version. Any client can send a Commit of any version.
func dropUnsentEntry(entries []history.Entry) []history.Entry {
	if last := len(entries) - 1; last >= 0 && !entries[last].WasStored && !entries[last].IsReplaced && len(entries[last].SenderIDs) == 0 {
		return entries[:last]
	}
	return entries
}

func applyFact(entry *history.Entry, kindAndClientID, encodedTime []byte) {
	switch factKind(kindAndClientID[0]) {
	case factStored:
		entry.WasStored = true
	case factCommitted:
		entry.IsCommitted = true
		entry.CommitEpoch = decodeFactEpoch(encodedTime)
	case factErased:
		entry.IsErased = true
	case factReplaced:
		entry.IsReplaced = true
	case factSender:
		entry.SenderIDs = append(entry.SenderIDs, string(kindAndClientID[1:]))
	case factTime:
		entry.Time = time.Unix(0, int64(binary.BigEndian.Uint64(encodedTime))).UTC()
	}
}
