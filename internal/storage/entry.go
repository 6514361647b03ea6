// Package storage is a log-structured store for a server's versions and values. Its
// caller keeps the index in memory. docs/storage.md describes the format and the recovery.
package storage

import (
	"errors"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrCorrupt marks stored data that fails its checksum or is missing.
var ErrCorrupt = errors.New("stored data is corrupt")

// ErrUnreadable marks stored data that returns a read error, and may be intact.
var ErrUnreadable = errors.New("stored data is unreadable")

// ErrReadableAgain is the failure that asks for a reopening, which restores data that was unreadable.
var ErrReadableAgain = errors.New("stored data that was unreadable can be read again")

// Kind is the type of an Entry.
type Kind uint8

// The entry kinds. Their numbers are part of the disk format.
const (
	KindValue          Kind = iota + 1 // a pending version and its value
	KindCommit                         // the version is committed; has no value
	KindCommittedValue                 // both at once; written by compaction
	KindRemoval                        // the version's earlier value entries are void; has no value
)

// HasValue reports whether an entry of this kind has a value, which its owner must release.
func (k Kind) HasValue() bool { return k == KindValue || k == KindCommittedValue }

// Location addresses one entry. It is never reused while the log is open.
type Location struct {
	Segment    uint32
	Offset     uint32
	ValueBytes uint32
}

// IsZero reports whether l addresses nothing.
func (l Location) IsZero() bool { return l == Location{} }

// IsBefore reports whether l precedes other in the log.
func (l Location) IsBefore(other Location) bool {
	return l.Segment < other.Segment || l.Segment == other.Segment && l.Offset < other.Offset
}

// GetCost returns the disk space of the value, with its header and that of its commit entry, in the segment and in the index file.
func (l Location) GetCost() int64 {
	if l.IsZero() {
		return 0
	}
	return int64(l.ValueBytes) + 2*(2*entryHeaderBytes+offsetBytes)
}

// Entry is one change to one record.
type Entry struct {
	Kind     Kind
	Epoch    uint64 // of the cluster map when the entry was appended
	Record   wire.RecordID
	Version  wire.Version
	Location Location // set by the log
}

// GetFingerprint identifies the version of an entry that has a value. Manifests store sums of it, so it is part of the disk format.
func (e *Entry) GetFingerprint() uint64 {
	return byteOrder.Uint64(e.Version.Digest[:]) ^ byteOrder.Uint64(e.Record[:]) ^ uint64(e.Version.UnixNano) ^ e.Version.Counter
}

// Damage is the corruption that Replay found.
type Damage struct {
	Values []Entry // replayed entries whose values fail their checksums
	Loss   error   // non-nil if entries of unknown records are lost
	// UnreadableTails are where read errors hide the rest of a segment. The log keeps those entries until DiscardUnreadableTails.
	UnreadableTails []Location
}
