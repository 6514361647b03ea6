// Package requesttable defines the table of recent requests that is stored with a record's value, and its encoding.
// A writer that finds its request's ID in the table returns the recorded outcome, so each request takes effect once.
package requesttable

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The limits that Evict applies.
const (
	MaxEntryCount = 1024
	MinEntryCount = 4 // the newest entries stay even if they have expired
	Retention     = 15 * time.Minute
)

// ID identifies a request. It is random, or an HMAC of the request and the caller's ID for it.
type ID uint64

// Outcome is the result of a request. Servers can read it, so it never has details of a value or a patch.
// The numbers are stored. Writers may define further ones, which the encoding preserves.
type Outcome uint16

// The outcomes that every kind of write can have.
const (
	OutcomeApplied  Outcome = iota
	OutcomeConflict         // the condition was false
)

// Position is the counter and the sequence of an ETag. It never falls from one chosen version to the next.
type Position struct{ Counter, Sequence uint64 }

// GetPosition returns the position of version.
func GetPosition(version wire.Version) Position { return Position{version.Counter, version.Sequence} }

// Compare orders positions by Counter and Sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Counter, other.Counter), cmp.Compare(p.Sequence, other.Sequence))
}

// Less reports whether p is below other.
func (p Position) Less(other Position) bool { return p.Compare(other) < 0 }

// Entry records the outcome of one request.
type Entry struct {
	ID          ID
	UnixSeconds uint32 // on the clock of the writer that added the entry
	Outcome     Outcome
	// ETag is that of the first version whose table had the entry, whatever the outcome.
	// The table keeps only the first 8 bytes of its digest, which is all that its text shows.
	ETag wire.Version
}

// Table is the decoded request table of one version. The zero Table is empty.
// Its methods never modify the array behind Entries, so a copy of a Table is independent of the original.
type Table struct {
	Entries []Entry // in order of insertion
	// Horizon is the position of the last evicted entry. A request that is absent from
	// Entries may have taken effect at or below it, and has not taken effect above it.
	Horizon Position
	// LastConditional is the position of the last conditional write that changed the value. Writers maintain it.
	LastConditional Position
}

// IsEmpty reports whether t is the table of a record that was never edited, whose encoding has no bytes.
func (t *Table) IsEmpty() bool {
	return len(t.Entries) == 0 && t.Horizon == Position{} && t.LastConditional == Position{}
}

// FindEntry returns the entry of the request with the given ID.
func (t *Table) FindEntry(id ID) (entry Entry, isFound bool) {
	for index := range t.Entries {
		if t.Entries[index].ID == id {
			return t.Entries[index], true
		}
	}
	return Entry{}, false
}

// AddEntries appends entries, each with its ETag truncated as the encoding stores it. Call Evict before Encode.
func (t *Table) AddEntries(entries ...Entry) {
	firstIndex := len(t.Entries)
	t.Entries = slices.Concat(t.Entries, entries)
	for index := firstIndex; index < len(t.Entries); index++ {
		t.Entries[index].ETag = newStoredETag(t.Entries[index].ETag).toVersion()
	}
}

// Evict removes the oldest entries while there are over MaxEntryCount, or over MinEntryCount
// and the oldest is more than Retention older than now. It raises Horizon to their positions.
func (t *Table) Evict(now time.Time) {
	keptCount := min(len(t.Entries), MaxEntryCount)
	cutoff := now.Add(-Retention).Unix()
	for keptCount > MinEntryCount && int64(t.Entries[len(t.Entries)-keptCount].UnixSeconds) < cutoff {
		keptCount--
	}
	t.KeepNewest(keptCount)
}

// KeepNewest evicts all but the newest keptCount entries, and raises Horizon to the positions of the others.
func (t *Table) KeepNewest(keptCount int) {
	for len(t.Entries) > keptCount {
		t.RaiseHorizon(GetPosition(t.Entries[0].ETag))
		t.Entries = t.Entries[1:]
	}
}

// RaiseHorizon sets Horizon to position, unless it is higher already.
func (t *Table) RaiseHorizon(position Position) {
	if t.Horizon.Less(position) {
		t.Horizon = position
	}
}
