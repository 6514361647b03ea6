package storage

import (
	"errors"
	"math/bits"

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
	TableBytes uint32
}

// GetPayloadBytes returns the size of the value and the request table.
func (l Location) GetPayloadBytes() int64 { return int64(l.ValueBytes) + int64(l.TableBytes) }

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
	return l.GetPayloadBytes() + 2*(2*entryHeaderBytes+offsetBytes)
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
	v, ballot := &e.Version, e.Version.RecordBallot
	etagPart := byteOrder.Uint64(v.Digest[:]) ^ uint64(v.UnixNano) ^ v.Counter
	ballotPart := ballot.Term ^ bits.RotateLeft64(ballot.Round, 16) ^ ballot.Nonce
	return byteOrder.Uint64(e.Record[:]) ^ etagPart ^ ballotPart
}

// Damage is the corruption that Replay found.
type Damage struct {
	Values []Entry // replayed entries whose values fail their checksums
	Loss   error   // non-nil if entries of unknown records are lost
	// UnreadableTails are where read errors hide the rest of a segment. The log keeps those entries until DiscardUnreadableTails.
	UnreadableTails []Location
}
