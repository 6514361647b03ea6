package requesttable

import (
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Request is the part of an Entry that outlasts a backup. The entry's ETag names no version of a restored record.
type Request struct {
	ID uint64
	// UnixSeconds is the time of the backup. Only the marker's matters, because a request ages from its restore.
	UnixSeconds uint32
}

const (
	// markerID names the last Request of a backup's record. Release 0.6.0 writes none.
	markerID = 1
	// If all requests are anchored or have expired, the marker's time is this far before that of its predecessor.
	idleMarkerSeconds = 1 << 29
	// moveID names the entry of a record that was restored under other secrets. It is never evicted.
	moveID = math.MaxUint64
)

// HasMoved reports whether a request may have taken effect under another stored ID, and with an ETag of another cluster.
func (t *Table) HasMoved() bool {
	_, isFound := t.FindEntry(moveID)
	return isFound
}

// ListBackupChunks returns the IDs of the chunks that ListBackupRequests reads.
func (t *Table) ListBackupChunks(record wire.RecordID) (ids []wire.RecordID) {
	if t.fitsBackup() {
		for _, chain := range t.Chains {
			for index := range chain.ChunkCount {
				ids = append(ids, GetChunkID(record, wire.ChunkAddress{Slot: chain.Slot, Index: index}))
			}
		}
	}
	return ids
}

func (t *Table) fitsBackup() bool {
	count := t.countSlots()
	for _, chain := range t.Chains {
		count += chain.RequestCount
	}
	return count <= MaxRetainedCount || len(t.Chains) == 0
}

// ListBackupRequests returns the requests of t and of its chunks, and then the marker.
// The wildcard replaces the chunks if one is lost, or if they exceed MaxRetainedCount.
func (t *Table) ListBackupRequests(record wire.RecordID, chunks map[wire.RecordID][]byte, now time.Time) (requests []Request) {
	addEntries := func(entries []Entry) {
		for index := range entries {
			requests = append(requests, Request{ID: entries[index].ID, UnixSeconds: uint32(now.Unix())})
		}
	}
	readChunk := func(id wire.RecordID) ([]byte, error) { return chunks[id], nil }
	isComplete := t.fitsBackup()
	for index := 0; index < len(t.Chains) && isComplete; index++ {
		isComplete, _ = VisitChunks(record, t.Chains[index].ChunkChain, readChunk, func(chunk *Table) {
			addEntries(chunk.ListRequests())
		})
	}
	if !isComplete {
		addEntries([]Entry{{ID: wildcardID}})
	}
	held := t.ListRequests()
	isIdle := len(requests) == 0 && !slices.ContainsFunc(held, func(entry Entry) bool { return t.needsRetention(&entry) })
	addEntries(held)
	if len(requests) == 0 {
		return nil
	}
	marker := Request{ID: markerID, UnixSeconds: uint32(now.Unix())}
	if isIdle {
		marker.UnixSeconds -= idleMarkerSeconds
	}
	return append(requests, marker)
}

// ConvertBackupRequests returns the requests to restore, without the marker. Under other secrets a copy has another ID,
// so the result then has the wildcard, unless the marker shows that the record had no unanchored request.
func ConvertBackupRequests(requests []Request, hasOtherSecrets bool) []Request {
	isIdle := false
	if last := len(requests) - 1; last > 0 && requests[last].ID == markerID {
		isIdle = requests[last].UnixSeconds == requests[last-1].UnixSeconds-idleMarkerSeconds
		requests = requests[:last]
	}
	if !hasOtherSecrets || len(requests) == 0 {
		return requests
	}
	requests = append(slices.Clip(requests), Request{ID: moveID})
	if !isIdle {
		requests = append(requests, Request{ID: wildcardID})
	}
	return requests
}

// AddUnknownRequests gives each of requests that has no entry the outcome Unknown, at the restored version etag.
// The last maxEntryCount of them become entries. It follows AdvanceSerial, and reports whether t has changed.
func (t *Table) AddUnknownRequests(requests []Request, etag wire.Version, maxEntryCount int) (isAdded bool) {
	if len(requests) == 0 {
		return false
	}
	hasEntry := map[uint64]bool{}
	for index := range t.Entries {
		hasEntry[t.Entries[index].ID] = true
	}
	var added, evicted []Entry
	for index, request := range requests {
		entry := NewEntry(request.ID, t.Serial, Unknown, etag)
		isRecent := index >= len(requests)-maxEntryCount && request.ID != wildcardID
		switch {
		case hasEntry[request.ID]:
		case isRecent, request.ID == moveID:
			hasEntry[request.ID] = true
			added = append(added, entry)
		default:
			evicted = append(evicted, entry)
		}
	}
	// The record's own entries stay last, so that the restored ones do not displace them.
	t.Entries = append(added, t.Entries...)
	t.Evicted.MergeEntries(evicted, t.Serial)
	if len(evicted) > 0 && t.countSlots() > MaxRetainedCount { // The sealed chunk has taken the space.
		t.Evicted = nil
		t.Evicted.AddWildcard(t.Serial)
	}
	return len(added)+len(evicted) > 0
}
