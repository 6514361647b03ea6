package requesttable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// fingerprintBytes gives a new ID a chance of 1 in 8 million to match one of MaxRetainedCount others.
	fingerprintBytes = 5
	omittedBitCount  = 64 - 8*fingerprintBytes
	// groupSeconds is the precision of a fingerprint's time. It is a power of two, so rounding commutes with the wrap.
	groupSeconds = 32
	// WildcardID stands for requests whose IDs are lost. Its fingerprint matches every ID.
	WildcardID = 0
)

// Fingerprints holds the first bytes of the IDs whose entries were evicted before they expired.
// A match does not show the request's outcome, and may be a coincidence.
type Fingerprints []fingerprintGroup

// fingerprintGroup holds the fingerprints that expire together.
type fingerprintGroup struct {
	unixSeconds uint32 // at or after the time of each request
	packed      []byte
}

// computeFingerprint returns zeros only for WildcardID.
func computeFingerprint(id uint64) [fingerprintBytes]byte {
	if id != WildcardID {
		id = max(id, 1<<omittedBitCount)
	}
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], id)
	return [fingerprintBytes]byte(encoded[:])
}

// AddRequest keeps the fingerprint of request until it expires.
func (f *Fingerprints) AddRequest(request Request) {
	unixSeconds := request.UnixSeconds | (groupSeconds - 1)
	index := slices.IndexFunc(*f, func(group fingerprintGroup) bool { return group.unixSeconds == unixSeconds })
	if index < 0 {
		index = len(*f)
		*f = append(*f, fingerprintGroup{unixSeconds: unixSeconds})
	}
	fingerprint := computeFingerprint(request.ID)
	(*f)[index].packed = append((*f)[index].packed, fingerprint[:]...)
}

// MatchesID reports whether id may be that of a request that has not expired at now.
func (f *Fingerprints) MatchesID(id uint64, now time.Time) bool {
	return slices.ContainsFunc(*f, func(group fingerprintGroup) bool {
		return !isExpired(group.unixSeconds, now) && (group.containsID(id) || group.containsID(WildcardID))
	})
}

func (g *fingerprintGroup) containsID(id uint64) bool {
	fingerprint := computeFingerprint(id)
	for remaining := g.packed; ; {
		offset := bytes.Index(remaining, fingerprint[:])
		if offset < 0 || offset%fingerprintBytes == 0 {
			return offset >= 0
		}
		remaining = remaining[offset-offset%fingerprintBytes+fingerprintBytes:]
	}
}

func (f *Fingerprints) countRequests(now time.Time) (count int) {
	for _, group := range *f {
		if !isExpired(group.unixSeconds, now) {
			count += len(group.packed) / fingerprintBytes
		}
	}
	return count
}

func (f *Fingerprints) removeExpired(now time.Time) {
	*f = slices.DeleteFunc(*f, func(group fingerprintGroup) bool { return isExpired(group.unixSeconds, now) })
}

// listRequests returns IDs whose omitted bits are zero.
func (f *Fingerprints) listRequests() (requests []Request) {
	for _, group := range *f {
		for fingerprint := range slices.Chunk(group.packed, fingerprintBytes) {
			var id [8]byte
			copy(id[:], fingerprint)
			requests = append(requests, Request{ID: binary.BigEndian.Uint64(id[:]), UnixSeconds: group.unixSeconds})
		}
	}
	return requests
}
