// Package backup reads and writes the backup file format.
//
// A backup is an age v1 file (https://age-encryption.org/v1), whose chunked authenticated
// encryption detects any change, truncation or appended data. Its one recipient stanza is
//
//	-> maskstore-backup <format version>
//
// with the file key, sealed in a record envelope, as the body. The plaintext is a zstd stream:
//
//	start time int64 | cluster ID length uint16 | cluster ID
//	entryHeader | provenance length uint16 | key | writer | provenance | value   once per entry, in any order
//	entryHeader                                                                  with kindEnd and the entry count in Counter
//
// Integers are big-endian. Version 1 has neither the provenance, nor its length, nor kindOmitted.
package backup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/age"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	stanzaType         = "maskstore-backup"
	formatVersion      = "2"
	firstFormatVersion = "1"
	// fileKeyName is the record key under which the file key is sealed. It is not valid
	// UTF-8, so no stored record can serve as a stanza with a known file key.
	fileKeyName = "\xffbackup file key"
)

// Header describes a backup.
type Header struct {
	ClusterID string    `json:"clusterId"`
	StartedAt time.Time `json:"startedAt"` // the backup has every write acknowledged before this time
}

// Record is one value or tombstone, with the counter and time of its version in the source cluster.
type Record struct {
	envelope.Plaintext
	Counter  uint64
	UnixNano int64
	// IsOmitted means that the export could not read the record. Key is then its ID.
	IsOmitted bool
}

type fileHeader struct {
	StartedAtUnixNano int64
	ClusterIDBytes    uint16
}

type entryKind uint8

const (
	kindEnd entryKind = iota
	kindValue
	kindTombstone
	kindOmitted
)

type entryHeader struct {
	Kind        entryKind
	Counter     uint64
	UnixNano    int64
	KeyBytes    uint16
	WriterBytes uint16
	ValueBytes  uint32
}

// keyringRecipient is an age.Recipient and age.Identity that protects the file key with a cluster's secrets.
type keyringRecipient struct {
	keyring       *envelope.Keyring
	isFirstFormat bool // set by Unwrap
}

func (r *keyringRecipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	_, sealed := r.keyring.Seal(r.keyring.GetRecordID(fileKeyName), 0, 0, envelope.Plaintext{Key: fileKeyName, Value: fileKey})
	return []*age.Stanza{{Type: stanzaType, Args: []string{formatVersion}, Body: sealed}}, nil
}

// ErrWrongSecrets means that the keyring does not open the backup's file key.
var ErrWrongSecrets = errors.New("the secrets do not decrypt this backup, or its header is damaged")

func (r *keyringRecipient) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType {
		return nil, fmt.Errorf("the header has no %s stanza", stanzaType)
	}
	stanza := stanzas[0]
	r.isFirstFormat = slices.Equal(stanza.Args, []string{firstFormatVersion})
	if !r.isFirstFormat && !slices.Equal(stanza.Args, []string{formatVersion}) {
		return nil, fmt.Errorf("the format version is %q, expected %q or %q", stanza.Args, firstFormatVersion, formatVersion)
	}
	sealed, err := r.keyring.Open(r.keyring.GetRecordID(fileKeyName), wire.Version{}, stanza.Body)
	if err != nil {
		return nil, ErrWrongSecrets
	}
	return sealed.Value, nil
}
