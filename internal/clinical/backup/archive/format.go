// Package archive reads and writes the backup file format.
//
// A backup is an age v1 file (https://age-encryption.org/v1), whose chunked authenticated
// encryption detects any change, truncation or appended data. Its one recipient stanza is
//
//	-> maskstore-backup <format version>
//
// with the file key, sealed in a record envelope, as the body. The plaintext is a zstd stream:
//
//	start time int64 | cluster ID length uint16 | cluster ID | epoch uint64
//	entryHeader | entryExtension | key | writer | provenance | value | requests | ballot   once per entry, in any order
//	entryHeader                                                                            with kindEnd and the entry count in Counter
//
// The requests are a uint32 count and that many storedRequest. Integers are big-endian.
// Version 4 has no ballot, and version 3 no requests either. Version 2 also has no epoch and no kind after
// kindOmitted, and of entryExtension only ProvenanceBytes. Version 1 lacks that too, and kindOmitted.
package archive

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"filippo.io/age"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

const (
	stanzaType = "maskstore-backup"
	// FormatVersion is the version that Writer writes.
	FormatVersion = 5
	// fileKeyName is the record key under which the file key is sealed. It is not valid
	// UTF-8, so no stored record can serve as a stanza with a known file key.
	fileKeyName = "\xffbackup file key"
)

// Header describes a backup.
type Header struct {
	ClusterID string    `json:"clusterId"`
	StartedAt time.Time `json:"startedAt"`       // the backup has every write acknowledged before this time
	Epoch     uint64    `json:"epoch,omitempty"` // of the cluster map at that time; 0 before version 3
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
	kindIdleSource       // the key is the name of a source that no import changed during the export
	kindKeylessTombstone // the key is the record's ID
)

type entryHeader struct {
	Kind        entryKind
	Counter     uint64
	UnixNano    int64
	KeyBytes    uint16
	WriterBytes uint16
	ValueBytes  uint32
}

type entryExtension struct {
	ProvenanceBytes  uint16
	Origin, Sequence uint64
}

type storedRequest struct {
	ID          uint64
	UnixSeconds uint32
}

// keyringRecipient is an age.Recipient and age.Identity that protects the file key with a cluster's secrets.
type keyringRecipient struct {
	keyring       *envelope.Keyring
	valueKeyID    []byte // for Wrap; see envelope.Keyring.SealVersion
	formatVersion int    // set by Unwrap
}

func (r *keyringRecipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	plaintext := envelope.Plaintext{Key: fileKeyName, Value: fileKey}
	_, sealed, err := r.keyring.SealVersion(r.valueKeyID, r.keyring.GetRecordID(fileKeyName), wire.Version{}, plaintext)
	if err != nil {
		return nil, fmt.Errorf("cannot encrypt under the cluster's active key: %w", err)
	}
	return []*age.Stanza{{Type: stanzaType, Args: []string{strconv.Itoa(FormatVersion)}, Body: sealed}}, nil
}

// ErrWrongSecrets means that the keyring does not open the backup's file key.
var ErrWrongSecrets = errors.New("the secrets do not decrypt this backup, or its header is damaged")

func (r *keyringRecipient) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType {
		return nil, fmt.Errorf("the header has no %s stanza", stanzaType)
	}
	stanza := stanzas[0]
	for version := 1; version <= FormatVersion; version++ {
		if slices.Equal(stanza.Args, []string{strconv.Itoa(version)}) {
			r.formatVersion = version
		}
	}
	if r.formatVersion == 0 {
		return nil, fmt.Errorf("the format version is %q, expected 1 to %d", stanza.Args, FormatVersion)
	}
	sealed, err := r.keyring.Open(r.keyring.GetRecordID(fileKeyName), wire.Version{}, stanza.Body)
	if err != nil {
		return nil, ErrWrongSecrets
	}
	return sealed.Value, nil
}
