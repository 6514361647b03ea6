package replica

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// retainedOverheadBytes is the memory that one retained version takes besides its value.
const retainedOverheadBytes = 448

// maxUnarchivedDiskBytes bounds the superseded values that stay on the disk only because an archive may lack them.
const maxUnarchivedDiskBytes = 256 << 20

// heldVersion is a version whose value is on disk or, if its location is zero, in payload.
type heldVersion struct {
	storedVersion
	payload         storage.Payload // immutable
	holding         acceptor.Holding
	inspectionCount uint64 // see pendingVersion
}

func (h *heldVersion) getValueBytes() int {
	return max(int(h.location.ValueBytes), len(h.payload.Value))
}

func (h *heldVersion) getTableBytes() int {
	return max(int(h.location.TableBytes), len(h.payload.Table))
}

type retentionKey struct {
	record  wire.RecordID
	version wire.Version
}

// getHash covers every field in which two versions of one record normally differ.
func (k *retentionKey) getHash() uint64 {
	entry := storage.Entry{Record: k.record, Version: k.version}
	return entry.GetFingerprint() ^ bits.RotateLeft64(k.version.Sequence, 32) ^ binary.LittleEndian.Uint64(k.version.TableDigest[:])
}

// retainedVersion stays in its block until it expires, even if it is dropped earlier.
type retainedVersion struct {
	key retentionKey
	retainedValue
	expiresAt time.Duration
	isDropped bool
	previous  uint64 // the sequence number of the preceding version in its bucket
}

// retentionBlockSize is the number of versions that are allocated together.
const retentionBlockSize = 64

// retention holds superseded versions for Fetch. Over its byte limit it drops the oldest.
// It owns the locations that it holds, and releases them.
type retention struct {
	log      *storage.Log
	duration time.Duration
	maxBytes int

	mutex sync.Mutex
	// buckets is a hash table of chains, each from its newest version's sequence number on. A chain ends at a number
	// below firstSequence, so expiry touches no bucket.
	buckets []uint64
	blocks  [][]retainedVersion // in order of arrival; none is empty
	// firstSequence is that of blocks[0][0]. Every block began at a positive multiple of retentionBlockSize.
	firstSequence, nextSequence uint64
	usedBytes                   int
	diskBytes                   int64 // the cost of the locations
}

type retainedValue struct {
	location        storage.Location
	payload         storage.Payload
	holding         acceptor.Holding
	inspectionCount uint64
}

func (v *retainedValue) getMemoryBytes() int { return len(v.payload.Value) + len(v.payload.Table) }

func (t *retention) addVersion(now time.Duration, record wire.RecordID, held heldVersion) {
	key := retentionKey{record, held.version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropVersion(t.findEntry(&key))
	if len(t.blocks) == 0 {
		t.firstSequence = retentionBlockSize
		t.nextSequence = retentionBlockSize
	}
	if t.nextSequence%retentionBlockSize == 0 {
		t.blocks = append(t.blocks, make([]retainedVersion, 0, retentionBlockSize))
	}
	if 2*(t.nextSequence-t.firstSequence) >= uint64(len(t.buckets)) {
		t.growBuckets()
	}
	block, bucket := &t.blocks[len(t.blocks)-1], t.getBucket(&key)
	retained := retainedValue{held.location, held.payload, held.holding, held.inspectionCount}
	*block = append(*block, retainedVersion{key: key, retainedValue: retained, expiresAt: now + t.duration, previous: *bucket})
	*bucket = t.nextSequence
	t.nextSequence++
	t.usedBytes += retainedOverheadBytes + retained.getMemoryBytes()
	t.diskBytes += held.location.GetCost()
	for t.usedBytes > t.maxBytes {
		t.dropOldest()
	}
}

// findVersion returns the zero heldVersion if version is not retained.
func (t *retention) findVersion(record wire.RecordID, version wire.Version) heldVersion {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	retained := t.findEntry(&retentionKey{record, version})
	if retained == nil {
		return heldVersion{}
	}
	return heldVersion{storedVersion{version, retained.location}, retained.payload, retained.holding, retained.inspectionCount}
}

// markCommitted records a Commit of version, if that is retained.
func (t *retention) markCommitted(record wire.RecordID, version wire.Version) {
	key := retentionKey{record, version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if retained := t.findEntry(&key); retained != nil {
		retained.holding = acceptor.HoldingCommitted
	}
}

// removeVersion drops stored if it is retained at that location.
func (t *retention) removeVersion(record wire.RecordID, stored storedVersion) {
	key := retentionKey{record, stored.version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if retained := t.findEntry(&key); retained != nil && retained.location == stored.location {
		t.dropVersion(retained)
	}
}

// expireVersions drops every version whose retention has ended.
func (t *retention) expireVersions(now time.Duration) { t.expireArchivedVersions(now, nil) }

// expireArchivedVersions is expireVersions, but keeps the versions that an archive may lack. getArchiveLag may be nil.
// It unlocks after each version, so that a Commit never waits for more than that.
func (t *retention) expireArchivedVersions(now time.Duration, getArchiveLag func(now time.Duration) time.Duration) {
	archivedUntil := now
	if getArchiveLag != nil {
		archivedUntil -= getArchiveLag(now)
	}
	for isExpired := true; isExpired; {
		t.mutex.Lock()
		limit := archivedUntil
		if t.diskBytes > maxUnarchivedDiskBytes {
			limit = now
		}
		if isExpired = len(t.blocks) > 0 && t.blocks[0][0].expiresAt <= limit; isExpired {
			t.dropOldest()
		}
		t.mutex.Unlock()
	}
}

func (t *retention) dropOldest() {
	t.dropVersion(&t.blocks[0][0])
	t.firstSequence++
	t.usedBytes -= retainedOverheadBytes
	if t.blocks[0] = t.blocks[0][1:]; len(t.blocks[0]) == 0 {
		t.blocks[0] = nil
		t.blocks = t.blocks[1:]
	}
	if len(t.blocks) == 0 {
		t.buckets, t.blocks = nil, nil // frees the memory of a burst
	}
}

func (t *retention) getBucket(key *retentionKey) *uint64 {
	index, _ := bits.Mul64(key.getHash()*0x9e3779b97f4a7c15, uint64(len(t.buckets)))
	return &t.buckets[index]
}

func (t *retention) growBuckets() {
	t.buckets = make([]uint64, max(2*len(t.buckets), 2*retentionBlockSize))
	for sequence := t.firstSequence; sequence < t.nextSequence; sequence++ {
		retained := t.getEntry(sequence)
		bucket := t.getBucket(&retained.key)
		retained.previous = *bucket
		*bucket = sequence
	}
}

// getEntry requires that sequence has not expired.
func (t *retention) getEntry(sequence uint64) *retainedVersion {
	if blockIndex := sequence/retentionBlockSize - t.firstSequence/retentionBlockSize; blockIndex > 0 {
		return &t.blocks[blockIndex][sequence%retentionBlockSize]
	}
	return &t.blocks[0][sequence-t.firstSequence]
}

// findEntry returns nil if key is not retained.
func (t *retention) findEntry(key *retentionKey) *retainedVersion {
	if len(t.blocks) == 0 {
		return nil
	}
	for sequence := *t.getBucket(key); sequence >= t.firstSequence; {
		retained := t.getEntry(sequence)
		if retained.key == *key {
			if retained.isDropped { // Adding it has dropped every earlier entry of key.
				return nil
			}
			return retained
		}
		sequence = retained.previous
	}
	return nil
}

// dropVersion ignores nil.
func (t *retention) dropVersion(retained *retainedVersion) {
	if retained == nil || retained.isDropped {
		return
	}
	t.usedBytes -= retained.getMemoryBytes()
	t.diskBytes -= retained.location.GetCost()
	t.log.Release(retained.location)
	retained.retainedValue = retainedValue{}
	retained.isDropped = true
}

func (t *retention) getDiskBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.diskBytes
}
