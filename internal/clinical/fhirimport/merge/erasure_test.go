package merge

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestErasureOutlivesTheImportOfAnotherSource(t *testing.T) {
	erased := envelope.Plaintext{Deleted: true, Provenance: []byte(envelope.ErasedProvenance)}
	other := ApplyChanges(Input{Source: Source{Name: "second"}, Version: wire.Version{Counter: 1, Sequence: 2}, Record: erased, Ledger: Ledger{LastWriteID: 1}})
	m := newMerger(Input{Source: Source{Name: "first"}, Version: wire.Version{Counter: 1, Sequence: 9}, Record: *other.Record})
	for sequence, expected := range map[uint64]bool{1: true, 2: false, 4: false} {
		if actual := m.mayHaveLostMark(Intent{Slot: Slot{Counter: 1, Sequence: sequence}}); actual != expected {
			t.Errorf("mayHaveLostMark is %t for an intent with sequence %d, expected %t", actual, sequence, expected)
		}
	}
}
