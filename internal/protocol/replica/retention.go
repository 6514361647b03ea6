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
	next      *retainedVersion // with the same hash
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
	// A map would allocate each key separately, because a retentionKey exceeds 128 bytes.
	versionsByHash map[uint64]*retainedVersion
	blocks         [][]retainedVersion // in order of arrival; none is empty
	usedBytes      int
	diskBytes      int64 // the cost of the locations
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
	if t.versionsByHash == nil {
		t.versionsByHash = map[uint64]*retainedVersion{}
	}
	t.dropVersion(&key)
	if len(t.blocks) == 0 || len(t.blocks[len(t.blocks)-1]) == cap(t.blocks[len(t.blocks)-1]) {
		t.blocks = append(t.blocks, make([]retainedVersion, 0, retentionBlockSize))
	}
	block, hash := &t.blocks[len(t.blocks)-1], key.getHash()
	retained := retainedValue{held.location, held.payload, held.holding, held.inspectionCount}
	*block = append(*block, retainedVersion{key, retained, now + t.duration, t.versionsByHash[hash]})
	t.versionsByHash[hash] = &(*block)[len(*block)-1]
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
	retained, _ := t.findEntry(&retentionKey{record, version})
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
	if retained, _ := t.findEntry(&key); retained != nil {
		retained.holding = acceptor.HoldingCommitted
	}
}

// removeVersion drops stored if it is retained at that location.
func (t *retention) removeVersion(record wire.RecordID, stored storedVersion) {
	key := retentionKey{record, stored.version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if retained, _ := t.findEntry(&key); retained != nil && retained.location == stored.location {
		t.dropVersion(&key)
	}
}

// expireVersions drops every version whose retention has ended. It unlocks after
// each one, so that a Commit never waits for more than that.
func (t *retention) expireVersions(now time.Duration) {
	for isExpired := true; isExpired; {
		t.mutex.Lock()
		if isExpired = len(t.blocks) > 0 && t.blocks[0][0].expiresAt <= now; isExpired {
			t.dropOldest()
		}
		t.mutex.Unlock()
	}
}

func (t *retention) dropOldest() {
	t.dropVersion(&t.blocks[0][0].key)
	t.usedBytes -= retainedOverheadBytes
	if t.blocks[0] = t.blocks[0][1:]; len(t.blocks[0]) == 0 {
		t.blocks[0] = nil
		t.blocks = t.blocks[1:]
	}
	if len(t.blocks) == 0 {
		t.versionsByHash, t.blocks = nil, nil // frees the memory of a burst
	}
}

// findEntry returns nil if key is not retained. previous precedes the result in its hash's chain, or is nil.
func (t *retention) findEntry(key *retentionKey) (retained, previous *retainedVersion) {
	retained = t.versionsByHash[key.getHash()]
	for retained != nil && retained.key != *key {
		retained, previous = retained.next, retained
	}
	return retained, previous
}

func (t *retention) dropVersion(key *retentionKey) {
	retained, previous := t.findEntry(key)
	switch {
	case retained == nil:
		return
	case previous != nil:
		previous.next = retained.next
	case retained.next != nil:
		t.versionsByHash[key.getHash()] = retained.next
	default:
		delete(t.versionsByHash, key.getHash())
	}
	t.usedBytes -= retained.getMemoryBytes()
	t.diskBytes -= retained.location.GetCost()
	t.log.Release(retained.location)
	retained.retainedValue = retainedValue{}
	retained.next = nil
}

func (t *retention) getDiskBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.diskBytes
}
