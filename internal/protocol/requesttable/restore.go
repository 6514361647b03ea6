package requesttable

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Request is the part of an Entry that outlasts a backup. The entry's ETag names no version of a restored record.
type Request struct {
	ID          uint64
	UnixSeconds uint32
}

// isFingerprint reports whether the ID may have been restored from a fingerprint.
func (r Request) isFingerprint() bool { return r.ID%(1<<omittedBitCount) == 0 }

// ListRequests returns the request of each fingerprint and of each entry, in order.
func (t *Table) ListRequests() []Request {
	requests := t.Fingerprints.listRequests()
	for _, entry := range t.Entries {
		requests = append(requests, Request{ID: entry.ID, UnixSeconds: entry.UnixSeconds})
	}
	return requests
}

// AddUnknownRequests gives each of requests that has no entry the outcome Unknown, at the restored version etag.
// It inserts them by their times, so that older requests do not displace newer ones.
func (t *Table) AddUnknownRequests(requests []Request, etag wire.Version, now time.Time) {
	var evicted []Request
	for _, request := range requests {
		if request.isFingerprint() {
			evicted = append(evicted, request)
			continue
		}
		if _, isFound := t.FindEntry(request.ID); isFound {
			continue
		}
		index := len(t.Entries)
		for index > 0 && int32(t.Entries[index-1].UnixSeconds-request.UnixSeconds) > 0 {
			index--
		}
		entry := Entry{ID: request.ID, UnixSeconds: request.UnixSeconds, Outcome: Unknown, ETag: TruncateETag(etag)}
		t.Entries = slices.Insert(t.Entries, index, entry)
	}
	t.MergeFingerprints(evicted, now)
}

// MergeFingerprints adds the fingerprints of those requests that have not expired at now. If they exceed
// MaxRetainedCount, WildcardID replaces them all until the last one expires.
func (t *Table) MergeFingerprints(requests []Request, now time.Time) {
	if len(requests) == 0 {
		return
	}
	var merged []Request
	indexes := map[[fingerprintBytes]byte]int{}
	wildcard := Request{ID: WildcardID, UnixSeconds: uint32(now.Add(-Retention).Unix())}
	for _, request := range slices.Concat(t.Fingerprints.listRequests(), requests) {
		if isExpired(request.UnixSeconds, now) {
			continue
		}
		if computeAge(request.UnixSeconds, now) < 0 { // A forged time must not block the record for longer than Retention.
			request.UnixSeconds = uint32(now.Unix())
		}
		wildcard.raiseTime(request.UnixSeconds)
		fingerprint := computeFingerprint(request.ID)
		if index, isListed := indexes[fingerprint]; isListed {
			merged[index].raiseTime(request.UnixSeconds)
		} else {
			indexes[fingerprint] = len(merged)
			merged = append(merged, request)
		}
	}
	if len(merged) > MaxRetainedCount {
		merged = []Request{wildcard}
	}
	t.Fingerprints = nil
	for _, request := range merged {
		t.Fingerprints.AddRequest(request)
	}
}

func (r *Request) raiseTime(unixSeconds uint32) {
	if int32(unixSeconds-r.UnixSeconds) > 0 {
		r.UnixSeconds = unixSeconds
	}
}
