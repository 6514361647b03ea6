package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/envelope"
)

// Checksum identifies a set of keys with their values or tombstones, whatever their order,
// versions and writers. It is the XOR of their SHA-256 hashes, so it shows accidental
// differences between two data sets; it does not authenticate them.
type Checksum [sha256.Size]byte

// addRecord adds one record. No key may be added twice.
func (c *Checksum) addRecord(record envelope.Plaintext) {
	hash := sha256.New()
	prefix := binary.BigEndian.AppendUint32(nil, uint32(len(record.Key)))
	prefix = append(prefix, record.Key...)
	if record.Deleted {
		prefix = append(prefix, 1)
	} else {
		prefix = append(prefix, 0)
	}
	hash.Write(prefix)
	hash.Write(record.Value)
	for index, value := range hash.Sum(nil) {
		c[index] ^= value
	}
}

func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// MarshalText makes a Checksum a hexadecimal string in JSON.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// ComputeChecksum returns the Checksum of a cluster that holds only dataset.
func ComputeChecksum(ctx context.Context, dataset *fhir.Dataset) (Checksum, error) {
	var checksum Checksum
	err := dataset.VisitRecords(ctx, func(key string, value []byte) error {
		checksum.addRecord(envelope.Plaintext{Key: key, Value: value})
		return nil
	})
	return checksum, err
}

// BackupSummary describes the content of a backup.
type BackupSummary struct {
	backup.Header
	RecordCount    int64    `json:"records"` // includes the tombstones
	TombstoneCount int64    `json:"tombstones"`
	ValueBytes     int64    `json:"valueBytes"`
	Checksum       Checksum `json:"checksum"`
	// OmittedRecordIDs is set only by an export with OmitUndecryptable. The backup does not store it.
	OmittedRecordIDs []string `json:"omittedRecordIds,omitempty"`
}

func (s *BackupSummary) addRecord(record backup.Record) {
	s.RecordCount++
	if record.Deleted {
		s.TombstoneCount++
	}
	s.ValueBytes += int64(len(record.Value))
	s.Checksum.addRecord(record.Plaintext)
}
