package backup

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
)

// Summary describes the content of a backup. The records of import's own state count only in StateRecordCount.
type Summary struct {
	archive.Header
	RecordCount      int64         `json:"records"` // includes the tombstones
	TombstoneCount   int64         `json:"tombstones"`
	ValueBytes       int64         `json:"valueBytes"`
	Checksum         bulk.Checksum `json:"checksum"`
	StateRecordCount int64         `json:"importStateRecords"`
	OmittedRecordIDs []string      `json:"omittedRecordIds,omitempty"` // of the records that the export could not read
	// OverlappedSources had an import or another bulk command during the export, so a restore opens their conflicts.
	OverlappedSources []string `json:"overlappedSources,omitempty"`
}

func (s *Summary) setOverlappedSources(sources, idleSources []string) {
	s.OverlappedSources = nil
	for _, source := range slices.Sorted(slices.Values(sources)) {
		if !slices.Contains(idleSources, source) {
			s.OverlappedSources = append(s.OverlappedSources, source)
		}
	}
}

func (s *Summary) addRecord(record bulk.Record) {
	switch {
	case record.IsOmitted:
		s.OmittedRecordIDs = append(s.OmittedRecordIDs, record.Key)
	case record.IsKeyless:
	case bulk.IsStateKey(record.Key):
		s.StateRecordCount++
	default:
		s.RecordCount++
		if record.Deleted {
			s.TombstoneCount++
		}
		s.ValueBytes += int64(len(record.Value))
		s.Checksum.AddRecord(record.Plaintext)
	}
}
