package requesttable

import (
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Request is the part of an Entry that outlasts a backup. The entry's ETag names no version of a restored record.
type Request struct {
	ID          uint64
	UnixSeconds uint32
}

// markerID names the last Request of a backup's record. It has the time of the newest request that is not anchored.
// Release 0.6.0 writes none, and restores it like any other.
const markerID = 1

// moveID names the entry of a record that was restored under other secrets. No writer of this release evicts it.
const moveID = math.MaxUint64

// HasMoved reports whether a request may have taken effect under another stored ID, and with an ETag of another cluster.
func (t *Table) HasMoved() bool {
	_, isFound := t.FindEntry(moveID)
	return isFound
}

// AppendMarker takes the result of t.ListRequests. A request that no stamp covers counts as made at now,
// because a client of release 0.6.0 has dated it by a clock that may be slow.
func (t *Table) AppendMarker(requests []Request, now time.Time) []Request {
	if len(requests) == 0 {
		return nil
	}
	marker := Request{ID: markerID, UnixSeconds: requests[len(requests)-1].UnixSeconds - maxLeadSeconds}
	evictedCount := len(requests) - len(t.Entries)
	coveredCount, isKnown := t.countCoveredEntries()
	for index, request := range requests {
		if index >= evictedCount && t.Entries[index-evictedCount].IsAnchored {
			continue
		}
		marker.raiseTime(request)
		if len(t.Stamp.readings) == 0 || !isKnown || index >= evictedCount+coveredCount {
			marker.raiseTime(Request{UnixSeconds: uint32(now.Unix())})
		}
	}
	return append(requests, marker)
}

func (r *Request) raiseTime(other Request) {
	if isAfter(other.UnixSeconds, r.UnixSeconds) {
		r.UnixSeconds = other.UnixSeconds
	}
}

// ConvertBackupRequests returns the requests to restore, without the marker. Under other secrets a copy has another ID,
// so every unanchored request then has the outcome Unknown until those of the backup have expired.
// Without a marker, they count as made no earlier than exportedAt.
func ConvertBackupRequests(requests []Request, hasOtherSecrets bool, exportedAt time.Time) []Request {
	if len(requests) == 0 {
		return nil
	}
	last := requests[len(requests)-1]
	wildcard := Request{ID: wildcardID, UnixSeconds: last.UnixSeconds}
	if last.ID == markerID {
		requests = requests[:len(requests)-1]
	} else {
		wildcard.raiseTime(Request{UnixSeconds: uint32(exportedAt.Unix())})
		for _, request := range requests {
			wildcard.raiseTime(request)
		}
	}
	if hasOtherSecrets && len(requests) > 0 {
		move := Request{ID: moveID, UnixSeconds: requests[len(requests)-1].UnixSeconds}
		return append(slices.Clip(requests), move, wildcard)
	}
	return requests
}

// ListRequests returns the evicted requests, and then the request of each entry, in order. Their times need no stamp.
func (t *Table) ListRequests() (requests []Request) {
	unstamped := *t
	unstamped.RemoveStamp()
	for _, entry := range append(unstamped.Evicted.ListEntries(), unstamped.Entries...) {
		requests = append(requests, Request{ID: entry.ID, UnixSeconds: entry.UnixSeconds})
	}
	return requests
}

// AddUnknownRequests gives each of requests that has no entry the outcome Unknown, at the restored version etag.
// It inserts them by their times, so that older requests do not displace newer ones.
func (t *Table) AddUnknownRequests(requests []Request, etag wire.Version, now time.Time) {
	var evicted []Entry
	for requestIndex, request := range requests {
		entry := Entry{ID: request.ID, UnixSeconds: request.UnixSeconds, Outcome: Unknown, ETag: TruncateETag(etag)}
		if requestIndex < len(requests)-MaxEntryCount || request.ID == wildcardID {
			evicted = append(evicted, entry)
			continue
		}
		if _, isFound := t.FindEntry(request.ID); isFound {
			continue
		}
		index := len(t.Entries)
		for index > 0 && isAfter(t.Entries[index-1].UnixSeconds, request.UnixSeconds) {
			index--
		}
		t.Entries = slices.Insert(t.Entries, index, entry)
	}
	t.Evicted.MergeEntries(evicted, now)
}

// RetainUnknownRequests adds the unexpired requests that t lacks to t.Evicted, with the outcome Unknown.
// The mark of a move becomes an entry at etag, the record's current version. It reports whether t has changed.
func (t *Table) RetainUnknownRequests(requests []Request, etag wire.Version, now time.Time) (isAdded bool) {
	var missing []Entry
	for _, request := range requests {
		if request.ID == moveID && !t.HasMoved() {
			t.AddUnknownRequests([]Request{request}, etag, now)
			t.EvictEntries(now, MaxEntryCount)
			isAdded = true
		}
		_, isEvicted := t.Evicted.FindOutcome(request.ID, now)
		if isEvicted || isExpired(request.UnixSeconds, now) {
			continue
		}
		if _, isEntry := t.FindEntry(request.ID); !isEntry {
			missing = append(missing, Entry{ID: request.ID, UnixSeconds: request.UnixSeconds, Outcome: Unknown})
		}
	}
	t.Evicted.MergeEntries(missing, now)
	return isAdded || len(missing) > 0
}
