package ledger

import (
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// FirstSource is a Source in format 1.
type FirstSource struct {
	RunID       int64
	LastTime    int64
	Shards      [512]byte
	PastExports []struct {
		Fingerprint uint64
		ModifiedAt  int64
		Time        int64
	}
	LastComplete map[string]struct{ Time, MinTime int64 }
}

// Upgrade returns the state in the current format. The time that ordered an export becomes its Sequence.
func (f FirstSource) Upgrade() Source {
	source := Source{RunID: f.RunID, Shards: f.Shards, LastSequence: f.LastTime, LastComplete: map[string]Export{}}
	for _, past := range f.PastExports {
		export := Export{ModifiedAt: past.ModifiedAt, Sequence: past.Time}
		source.PastExports = append(source.PastExports, PastExport{Fingerprint: past.Fingerprint, Export: export})
	}
	for resourceType, export := range f.LastComplete {
		source.LastComplete[resourceType] = Export{MinTime: export.MinTime, Sequence: export.Time}
	}
	return source
}

// FirstShard is a Shard in format 1.
type FirstShard struct {
	RunID   int64
	Ledgers map[string]FirstList
}

// FirstList is a List in format 1, which had neither the source's digests nor the conflicts.
type FirstList struct {
	Rows        map[string]firstRow
	LastWriteID int64
	Intents     []intent
}

type firstRow struct {
	State struct {
		Presence   uint8
		UpdatedAt  int64
		ExportedAt int64
	}
	History []revision
}

// DecodeFirstList converts a list of format 1. The time that ordered an export becomes its Sequence.
func DecodeFirstList(list FirstList) merge.Ledger {
	decoded := merge.Ledger{
		Rows:        map[fhir.Name]merge.Row{},
		LastWriteID: list.LastWriteID,
		Intents:     ConvertSlice(list.Intents, decodeIntent),
	}
	for name, row := range list.Rows {
		state := order.SourceState{
			Presence: order.Presence(row.State.Presence),
			Export:   order.Export{MinTime: row.State.ExportedAt, Sequence: row.State.ExportedAt},
		}
		if state.Presence >= order.Moved {
			state.UpdatedAt = row.State.UpdatedAt
		}
		decoded.Rows[fhir.Name(name)] = merge.Row{
			Statement: merge.Statement{State: state},
			History:   ConvertSlice(row.History, decodeRevision),
		}
	}
	decoded.DeriveSourceDigests()
	return decoded
}
