// Package requesttable implements the table of recent requests that is stored with each version of an
// edited record (docs/conditional-writes.md, "The request table").
package requesttable

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// Retention is the time for which b+1 members must have held a request before it expires.
	Retention = 15 * time.Minute
	// MinEntryCount entries, and as many writes, are kept whatever their age.
	MinEntryCount = 4
	// MaxEntryCount is the most entries in a table.
	MaxEntryCount = 1024
	// MaxRetainedCount is the most unanchored requests in a table, without those in its chunks.
	MaxRetainedCount = 1 << 17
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
	// Serial is that of the first table that has had the entry. It affects only expiry.
	Serial  uint64
	Outcome Outcome
	// ETag is the record's after the request, with only the first 8 bytes of its digest.
	ETag wire.Version
	// IsAnchored means that the horizon stops every copy of the request once the entry is evicted.
	// Any other entry moves to a chunk, or to Table.Evicted.
	IsAnchored bool
}

// NewEntry returns the entry of a request that left the record at etag.
func NewEntry(id, serial uint64, outcome Outcome, etag wire.Version) Entry {
	return Entry{ID: id, Serial: serial, Outcome: outcome, ETag: TruncateETag(etag)}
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
	// Evicted has every evicted request that is neither anchored nor expired.
	Evicted EvictedRequests
	// Horizon is the position of the last evicted entry. The table has every entry with a higher position.
	Horizon wire.Position
	// RefusalHorizon is the position of the last anchored refusal that was evicted before it expired.
	RefusalHorizon wire.Position
	// LastConditional is the position of the last conditional write that changed the value.
	LastConditional wire.Position
	// Serial rises with each version that adds requests. Those up to ExpiredSerial have expired.
	Serial, ExpiredSerial uint64
	// Chains have the unanchored requests that have moved to chunks, from the oldest to the newest.
	Chains []Chain
	// IsFirstFormat means that programs of release 0.7.0 can read the table (first_format.go).
	IsFirstFormat bool

	sealed       *sealedChunk               // or nil
	stamp        requestGroup               // see stampOutcome
	chunkResults map[wire.ChunkQuery]*Entry // nil for a query that no chunk matches
}

// FindEntry returns the entry that has id.
func (t *Table) FindEntry(id uint64) (entry Entry, isFound bool) {
	index := slices.IndexFunc(t.Entries, func(entry Entry) bool { return entry.ID == id })
	if index < 0 {
		return Entry{}, false
	}
	return t.Entries[index], true
}

// Capacity bounds a table. Only tests and the simulator use less than DefaultCapacity.
type Capacity struct {
	EntryCount, RetainedCount int
	// ChunkRequestCount unanchored entries fill a chunk, and ChainRequestCount fill a chain.
	ChunkRequestCount, ChainRequestCount int
}

// DefaultCapacity is that of the stored format.
var DefaultCapacity = Capacity{
	EntryCount: MaxEntryCount, RetainedCount: MaxRetainedCount, ChunkRequestCount: 128, ChainRequestCount: 1 << 15,
}

func (t *Table) needsRetention(entry *Entry) bool {
	return !entry.IsAnchored && !t.isExpired(entry.Serial)
}

// CountFreeRequests returns the number of further unanchored requests that t can retain.
func (t *Table) CountFreeRequests(capacity Capacity) int {
	if _, hasSpace := t.selectChain(capacity); !hasSpace {
		return 0
	}
	count := t.countSlots()
	for index := range t.Entries {
		if t.needsRetention(&t.Entries[index]) {
			count++
		}
	}
	return capacity.RetainedCount - count
}

// EvictEntries removes the oldest entries while they have expired or exceed maxCount, and raises the horizon.
func (t *Table) EvictEntries(maxCount int) {
	var keptWrites []Entry
	firstKeptWrite := t.findLastWrites(min(MinEntryCount, maxCount/2))
	for index := 0; len(t.Entries) > min(MinEntryCount, maxCount-len(keptWrites)); index++ {
		oldest := t.Entries[0]
		if !t.isExpired(oldest.Serial) && len(keptWrites)+len(t.Entries) <= maxCount {
			break
		}
		t.Entries = t.Entries[1:]
		if oldest.ID == moveID || (index >= firstKeptWrite && oldest.mayBeWrite()) {
			keptWrites = append(keptWrites, oldest)
		} else {
			t.recordEviction(oldest)
		}
	}
	t.Entries = slices.Insert(t.Entries, 0, keptWrites...)
}

func (e *Entry) mayBeWrite() bool { return e.Outcome.IsSuccess() || e.Outcome == Unknown }

// findLastWrites returns the index from which t.Entries has at most count writes.
func (t *Table) findLastWrites(count int) (index int) {
	for index = len(t.Entries); index > 0 && count > 0; index-- {
		if entry := &t.Entries[index-1]; entry.mayBeWrite() && entry.ID != moveID {
			count--
		}
	}
	return index
}

func (t *Table) recordEviction(oldest Entry) {
	if t.needsRetention(&oldest) {
		if t.IsFirstFormat {
			oldest.Serial |= groupSeconds - 1
		}
		t.Evicted.AddEntry(&oldest)
	}
	t.RaiseHorizon(oldest.ETag.Position())
	isDroppedEarly := oldest.IsAnchored && !t.isExpired(oldest.Serial)
	if _, isRefusal := oldest.Outcome.RefusalCode(); isRefusal && isDroppedEarly {
		t.RefusalHorizon = oldest.ETag.Position()
	}
}

// RaiseHorizon sets the horizon to position, unless it is higher already.
func (t *Table) RaiseHorizon(position wire.Position) {
	if t.Horizon.Less(position) {
		t.Horizon = position
	}
}
