package replica

import (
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

type retentionDeadline struct {
	key       retentionKey
	expiresAt time.Duration
}

// retention holds superseded versions for Fetch. Over its byte limit it drops the oldest.
// It owns the locations that it holds, and releases them.
type retention struct {
	log      *storage.Log
	duration time.Duration
	maxBytes int

	mutex     sync.Mutex
	versions  map[retentionKey]retainedValue
	deadlines []retentionDeadline // in order of arrival
	usedBytes int
	diskBytes int64 // the cost of the locations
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
	if t.versions == nil {
		t.versions = map[retentionKey]retainedValue{}
	}
	t.dropVersion(key)
	retained := retainedValue{held.location, held.payload, held.holding, held.inspectionCount}
	t.versions[key] = retained
	t.deadlines = append(t.deadlines, retentionDeadline{key, now + t.duration})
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
	retained, found := t.versions[retentionKey{record, version}]
	if !found {
		return heldVersion{}
	}
	return heldVersion{storedVersion{version, retained.location}, retained.payload, retained.holding, retained.inspectionCount}
}

// markCommitted records a Commit of version, if that is retained.
func (t *retention) markCommitted(record wire.RecordID, version wire.Version) {
	key := retentionKey{record, version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if retained, found := t.versions[key]; found {
		retained.holding = acceptor.HoldingCommitted
		t.versions[key] = retained
	}
}

// removeVersion drops stored if it is retained at that location.
func (t *retention) removeVersion(record wire.RecordID, stored storedVersion) {
	key := retentionKey{record, stored.version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.versions[key].location == stored.location {
		t.dropVersion(key)
	}
}

// expireVersions drops every version whose retention has ended. It unlocks after
// each one, so that a Commit never waits for more than that.
func (t *retention) expireVersions(now time.Duration) {
	for isExpired := true; isExpired; {
		t.mutex.Lock()
		if isExpired = len(t.deadlines) > 0 && t.deadlines[0].expiresAt <= now; isExpired {
			t.dropOldest()
		}
		t.mutex.Unlock()
	}
}

func (t *retention) dropOldest() {
	t.dropVersion(t.deadlines[0].key)
	t.deadlines = t.deadlines[1:]
	t.usedBytes -= retainedOverheadBytes
	if len(t.deadlines) == 0 {
		t.versions, t.deadlines = nil, nil // frees the memory of a burst
	}
}

func (t *retention) dropVersion(key retentionKey) {
	retained, found := t.versions[key]
	if !found {
		return
	}
	delete(t.versions, key)
	t.usedBytes -= retained.getMemoryBytes()
	t.diskBytes -= retained.location.GetCost()
	t.log.Release(retained.location)
}

func (t *retention) getDiskBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.diskBytes
}
