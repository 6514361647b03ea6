package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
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

// ComputeChecksum returns the Checksum of a cluster into which only source was imported. It uses up source.
// It returns nil if the lists include Medications, which an import looks up in the cluster.
func ComputeChecksum(ctx context.Context, source *plan.Plan) (*Checksum, error) {
	if _, err := source.DecideChanges(ctx, plan.History{Export: merge.Export{Sequence: 1}}); err != nil {
		return nil, err
	}
	var checksum Checksum
	result := &checksum
	err := source.VisitLists(ctx, func(list plan.List) error {
		merged := merge.ApplyChanges(merge.Input{
			Source: merge.Source{Name: source.Options.Source}, Key: list.Key, Changes: list.Changes, Checks: list.Checks,
			FindMedication: func(fhir.Name) *fhir.Entry {
				result = nil
				return nil
			},
		})
		if merged.Record != nil && !plan.IsStateKey(list.Key) {
			checksum.addRecord(envelope.Plaintext{Key: list.Key, Value: merged.Record.Value})
		}
		return nil
	})
	return result, err
}

// BackupSummary describes the content of a backup. The records of import's own state count only in StateRecordCount.
type BackupSummary struct {
	backup.Header
	RecordCount      int64    `json:"records"` // includes the tombstones
	TombstoneCount   int64    `json:"tombstones"`
	ValueBytes       int64    `json:"valueBytes"`
	Checksum         Checksum `json:"checksum"`
	StateRecordCount int64    `json:"importStateRecords"`
	OmittedRecordIDs []string `json:"omittedRecordIds,omitempty"` // of the records that the export could not read
}

func (s *BackupSummary) addRecord(record backup.Record) {
	switch {
	case record.IsOmitted:
		s.OmittedRecordIDs = append(s.OmittedRecordIDs, record.Key)
	case record.IsKeyless:
	case plan.IsStateKey(record.Key):
		s.StateRecordCount++
	default:
		s.RecordCount++
		if record.Deleted {
			s.TombstoneCount++
		}
		s.ValueBytes += int64(len(record.Value))
		s.Checksum.addRecord(record.Plaintext)
	}
}
