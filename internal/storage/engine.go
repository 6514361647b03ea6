// Package storage persists a server's versions and values. The caller keeps the index in memory.
package storage

import (
	"errors"

	"pickett.example/maskstore/internal/wire"
)

// ErrCorrupt marks stored data that fails its checksum or is missing.
var ErrCorrupt = errors.New("stored data is corrupt")

// Kind is the type of an Entry.
type Kind uint8

// The entry kinds. Their numbers are part of the disk format.
const (
	KindValue          Kind = iota + 1 // a pending version and its value
	KindCommit                         // the version is committed; has no value
	KindCommittedValue                 // both at once; written by compaction
)

// Location addresses one entry. It is never reused while the engine is open.
type Location struct {
	Segment    uint32
	Offset     uint32
	ValueBytes uint32
}

// IsZero reports whether l addresses nothing.
func (l Location) IsZero() bool { return l == Location{} }

// Entry is one change to one record.
type Entry struct {
	Kind     Kind
	Epoch    uint64 // of the cluster map when the entry was appended
	Record   wire.RecordID
	Version  wire.Version
	Location Location // set by the engine
}

// Engine is a durable store of entries. Its caller calls Metadata, Replay and Start once,
// in that order. All other methods are safe for concurrent use.
//
// Entries become durable in the order of their Append calls. After any write has failed,
// Sync fails until the engine is reopened.
type Engine interface {
	// Metadata returns the bytes last passed to Start or SaveMetadata, or nil if there are none.
	Metadata() []byte
	// Replay passes every stored entry to apply. The result does not depend on their order.
	Replay(apply func(Entry)) (Damage, error)
	// Start makes metadata and everything that Replay reported durable, and permits writes.
	// The next Replay may not report the same Damage, so metadata must account for it.
	Start(metadata []byte) error
	// SaveMetadata replaces the metadata atomically and durably.
	SaveMetadata(metadata []byte) error

	// Append buffers entry and a copy of value until the next Sync.
	Append(entry Entry, value []byte) Location
	// Sync makes every entry appended before the call durable and readable.
	Sync() error
	// ReadValue returns the value of a synced entry. It uses *buffer, and may grow it.
	ReadValue(buffer *[]byte, record wire.RecordID, version wire.Version, location Location) ([]byte, error)
	// Release declares that a value from Replay or Append is no longer needed.
	Release(record wire.RecordID, version wire.Version, location Location)

	// Maintain does one bounded step of background work. It returns entries whose
	// values the caller must append again and then release, if it still needs them.
	Maintain() ([]Entry, error)
	// NeedsMaintenance reports whether Maintain has work to do.
	NeedsMaintenance() bool
	// Close releases the files. It does not sync.
	Close() error
}

// Damage is the corruption that Replay found.
type Damage struct {
	Values []Entry // replayed entries whose values fail their checksums
	Loss   error   // non-nil if entries of unknown records are lost
}
