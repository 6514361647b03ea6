package bulk

import (
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// Record is one value or tombstone.
type Record struct {
	envelope.Plaintext
	// Slot is the record's version in the source cluster, with its Origin and without its Digest.
	// Before format version 3 it has only Counter and UnixNano.
	Slot wire.Version
	// Ballot is that of the version. It is zero before format version 5.
	Ballot wire.RecordBallot
	// IsOmitted means that the export could not read the record. Key is then its ID.
	IsOmitted bool
	// IsKeyless marks a tombstone that settle wrote without knowing the key. Key is then its ID.
	IsKeyless bool
	// Requests are those whose effects the value may contain. Backups have them from format version 4.
	Requests []requesttable.Request
}

// NewRecord returns record as a backup stores it.
func NewRecord(record records.Record) Record {
	return Record{Plaintext: GetPlaintext(record), Slot: GetSlot(record.Version), Ballot: record.Ballot, Requests: record.Requests}
}

// GetSlot returns version in the form of Record.Slot.
func GetSlot(version wire.Version) wire.Version {
	return wire.Version{Counter: version.Counter, UnixNano: version.UnixNano, Origin: version.GetOrigin(), Sequence: version.Sequence}
}

// GetPlaintext gives a value the provenance that its version implies.
func GetPlaintext(record records.Record) envelope.Plaintext {
	if !record.IsFirstFormat {
		return provenance.ClearStaleOrigin(record.Plaintext, record.Version)
	}
	return provenance.DeriveLegacy(record.Version.Counter, record.Version.UnixNano).AttachTo(record.Plaintext)
}
