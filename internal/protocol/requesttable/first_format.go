package requesttable

import (
	"math"
	"slices"
	"time"
)

// Releases up to 0.7.0 store the first format, and so does this one until the cluster requires release 0.8.0.
// That format has no chunks, and has a Unix time in seconds in the place of each serial.

const (
	// groupSeconds is the precision of an evicted request's time. It is a power of two.
	groupSeconds = 32
	// stampOutcome marks the group in which release 0.7.0 keeps the members' uptimes. That release
	// allows for writers that pass the group on unchanged, and the second format drops it.
	stampOutcome Outcome = 4
)

// convertTimesToSerials completes the decoding of the first format, whose times wrap at 2^32.
func (t *Table) convertTimesToSerials() {
	t.IsFirstFormat = true
	for index := range t.Entries {
		t.Entries[index].Serial &= math.MaxUint32
	}
	for index := range t.Evicted {
		t.Evicted[index].serial &= math.MaxUint32
	}
	t.Serial = t.findHighestSerial()
}

// selectNextTime never returns less than newest, so that the times are valid serials whatever the clocks do.
func selectNextTime(newest uint64, now time.Time) uint64 {
	nowSeconds := uint64(uint32(now.Unix()))
	if newest > nowSeconds+2*groupSeconds {
		return min(newest+1, math.MaxUint32) // With equal times, no request would expire.
	}
	return max(newest, nowSeconds)
}

// markExpiredEntries keeps the tags of the last entries expired, although the first format has no ExpiredSerial.
func (t *Table) markExpiredEntries() {
	for index := range t.Entries {
		entry := &t.Entries[index]
		entry.IsAnchored = !t.needsRetention(entry)
	}
}

func (t *Table) listGroupsWithStamp() EvictedRequests {
	if len(t.stamp.ids) == 0 || t.isExpired(t.stamp.serial) {
		return t.Evicted
	}
	return append(slices.Clip(t.Evicted), t.stamp)
}

// IsAbbreviated reports whether a client of release 0.7.0 has omitted a part of the encoded table from its Store.
func IsAbbreviated(encoded []byte) bool {
	const abbreviatedFormat = 0x80
	return len(encoded) > 0 && encoded[0] == abbreviatedFormat
}
