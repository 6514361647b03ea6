package maskstore

import (
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/util/sentinel"
)

// Size limits, in bytes.
const (
	MaxKeyBytes   = wire.MaxKeyBytes
	MaxValueBytes = wire.MaxValueBytes
)

// Test for these errors with errors.Is. An error matches only the outcome of its own call, whatever a
// context's cause, a Dialer or a socket wraps. Its text never contains a key or a value.
var (
	// ErrNotFound means that the vote says that the record is absent or deleted.
	// An outage or a wrong secret never causes it.
	ErrNotFound = records.ErrNotFound
	// ErrIncomplete means that the record is a list that no export covers, or whose resources an import could not store,
	// that ListChart could not read some keys, or that a History or the change feed has a gap.
	// A program may show the result only together with a warning.
	ErrIncomplete = records.ErrIncomplete
	// ErrUnavailable means that no decision was reached in time, and that a write had no effect.
	// The error names the servers that failed, and why.
	ErrUnavailable = register.ErrUnavailable
	// ErrOutcomeUnknown means that a write was not acknowledged but may take effect, also later.
	ErrOutcomeUnknown = register.ErrOutcomeUnknown
	// ErrConflict means that the record was not at the expected version, or that a patch does not apply.
	// The write had no effect, and never will.
	ErrConflict = records.ErrConflict
	// ErrErased means that a write names a record that the administrator has erased. No write changes it again.
	// If the write overlapped the erasure, the error may also match ErrOutcomeUnknown.
	ErrErased = register.ErrErased
	// ErrClosed means that the record belongs to a chart that the administrator has closed, because it may have the
	// data of two persons. It is never served or written again.
	ErrClosed = records.ErrClosed
	// ErrPersonChange means that a write would change the name, birth date, gender or identifiers of a chart's
	// Patient, and lacks WriteRequest.IsCorrection. It had no effect.
	ErrPersonChange = chart.ErrPersonChange
	// ErrVersionLost means that a watched record's version is below one that the watch has seen. Either
	// that version is of another record or cluster, or a recovery from lost disks has lost it.
	ErrVersionLost = records.ErrVersionLost
	// ErrVersionNotKept means that no archive has the value of a version. It may have expired, or been erased.
	ErrVersionNotKept = records.ErrVersionNotKept
	// ErrNoArchive means that none of Config.RepairAgents keeps the records' history.
	ErrNoArchive = history.ErrNoArchive
	// ErrCursorExpired means that a cursor of the change feed is older than the archives' retention.
	ErrCursorExpired = history.ErrCursorExpired
	// ErrInvalidCursor means that a text is not a cursor of this cluster's change feed.
	ErrInvalidCursor = history.ErrInvalidCursor
	// ErrInvalidActor means that WriteRequest.Actor is too long or not printable.
	ErrInvalidActor = records.ErrInvalidActor
	// ErrInvalidVersion means that a text is not the result of Version.String.
	ErrInvalidVersion = sentinel.New("invalid version")
	// ErrInvalidPatch means that a patch is not a JSON Patch within the limits, or changes an array element that it has not tested.
	ErrInvalidPatch = jsonpatch.ErrInvalid
	// ErrInvalidKey means that a key is not 1 to MaxKeyBytes bytes of UTF-8, or that a write names one of
	// the reserved keys, which begin with "maskstore/import/" or "maskstore/hosts/".
	ErrInvalidKey = records.ErrInvalidKey
	// ErrValueTooLarge means that a value is longer than MaxValueBytes.
	ErrValueTooLarge = records.ErrValueTooLarge
	// ErrUndecryptable means that the record exists, but that this client's secrets do not decrypt it.
	ErrUndecryptable = records.ErrUndecryptable
)

// ValidateKey returns an error that wraps ErrInvalidKey unless key is valid.
func ValidateKey(key string) error { return records.ValidateKey(key) }
