package merge

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// HasResources reports whether the source has a resource for the list, including one that the list could not take.
func (l Ledger) HasResources() bool {
	for _, row := range l.Rows {
		if row.State.Presence == order.Present || slices.ContainsFunc(row.ListStatements(), Statement.isIncomplete) {
			return true
		}
	}
	return false
}

// AddListTypes returns the successor of record, a Patient with version, that also names types.
// That write is no edit and changes no base, so it needs no Intent.
func AddListTypes(types envelope.ListTypes, version wire.Version, record envelope.Plaintext) envelope.Plaintext {
	m := newMerger(Input{Version: version, Record: record})
	m.provenance.AddListTypes(types)
	return m.provenance.AttachToSuccessor(record, version)
}
