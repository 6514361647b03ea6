// Package requesttable implements the table of recent requests that is stored with each version of an
// edited record (docs/conditional-writes.md, "The request table").
package requesttable

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// Retention is the age above which a writer evicts an entry.
	Retention = 15 * time.Minute
	// MinEntryCount entries are kept whatever their age.
	MinEntryCount = 4
	// MaxEntryCount is the most entries in a table.
	MaxEntryCount = 1024
	// digestPrefixBytes is the part of a digest that the text of an ETag shows.
	digestPrefixBytes = 8
)

// Outcome says what a request did. Servers can read it, so it holds no detail of the request.
// The values are stored, and must not change.
type Outcome uint32

const (
	// Applied means that the request changed the record.
	Applied Outcome = 0
	// Replaced means that an unconditional request took effect directly before another one, so no read returns its value.
	Replaced Outcome = 1
	// Conflict means that the request's condition was false.
	Conflict Outcome = 2
	// Unknown means that the request was in a disputed version, so the value that settle chose may contain its effect.
	Unknown Outcome = 3
	// firstRefusal is the outcome for the refusal code 0.
	firstRefusal Outcome = 8
)

// NewRefusal returns the outcome of a request that does not apply to the record's value, for a reason that code names.
func NewRefusal(code uint16) Outcome { return firstRefusal + Outcome(code) }

// RefusalCode returns the argument of NewRefusal.
func (o Outcome) RefusalCode() (code uint16, isRefusal bool) {
	if o < firstRefusal {
		return 0, false
	}
	return uint16(o - firstRefusal), true
}

// IsSuccess reports whether the request took effect.
func (o Outcome) IsSuccess() bool { return o == Applied || o == Replaced }

// Entry is the result of one request.
type Entry struct {
	ID uint64
	// UnixSeconds is the clock of the writer that added the entry. It affects only eviction.
	UnixSeconds uint32
	Outcome     Outcome
	// ETag is the record's after the request, with only the first 8 bytes of its digest.
	ETag wire.Version
}

// NewEntry returns the entry of a request that left the record at etag.
func NewEntry(id uint64, now time.Time, outcome Outcome, etag wire.Version) Entry {
	return Entry{ID: id, UnixSeconds: uint32(now.Unix()), Outcome: outcome, ETag: TruncateETag(etag)}
}

// TruncateETag returns the part of version that an entry keeps, and that the text of an ETag shows.
func TruncateETag(version wire.Version) wire.Version {
	etag := version.ETag()
	clear(etag.Digest[digestPrefixBytes:])
	return etag
}

// Table is a decoded request table. The zero Table is that of a record that was never edited.
type Table struct {
	// Entries are in order of insertion.
	Entries []Entry
	// Horizon is the position of the last evicted entry. The table has every entry with a higher position.
	Horizon wire.Position
	// RefusalHorizon is the position of the last evicted entry whose outcome is a refusal.
	RefusalHorizon wire.Position
	// LastConditional is the position of the last conditional write that changed the value.
	LastConditional wire.Position
}

// FindEntry returns the entry that has id.
func (t *Table) FindEntry(id uint64) (entry Entry, isFound bool) {
	index := slices.IndexFunc(t.Entries, func(entry Entry) bool { return entry.ID == id })
	if index < 0 {
		return Entry{}, false
	}
	return t.Entries[index], true
}

// EvictEntries removes the oldest entries while they exceed Retention or MaxEntryCount, and raises the horizon.
func (t *Table) EvictEntries(now time.Time) {
	for len(t.Entries) > MinEntryCount {
		oldest := t.Entries[0]
		// The signed difference is correct across the wrap of UnixSeconds, and for an entry from the future.
		age := time.Duration(int32(uint32(now.Unix())-oldest.UnixSeconds)) * time.Second
		if age <= Retention && len(t.Entries) <= MaxEntryCount {
			return
		}
		t.RaiseHorizon(oldest.ETag.Position())
		if _, isRefusal := oldest.Outcome.RefusalCode(); isRefusal {
			t.RefusalHorizon = oldest.ETag.Position()
		}
		t.Entries = t.Entries[1:]
	}
}

// RaiseHorizon sets the horizon to position, unless it is higher already.
func (t *Table) RaiseHorizon(position wire.Position) {
	if t.Horizon.Less(position) {
		t.Horizon = position
	}
}
