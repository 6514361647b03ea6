package plan

import (
	"bytes"
	"encoding/binary"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

type itemKind uint8

// Items with equal sort keys are ordered by kind, and in a list the first one counts.
const (
	kindDecision    itemKind = iota // the outcome of a comparison with the ledgers
	kindResource                    // a line of the export
	kindDeparture                   // see Plan.AddDeparture
	kindLedgerRow                   // what earlier imports recorded for one list
	kindOpenState                   // a state of an earlier export whose order is an open conflict
	kindLegacyEntry                 // an entry that release 0.1.0 may have imported
	kindVisit                       // changes nothing, but makes VisitLists visit the list
	// See merge.Checks for the following.
	kindTakenMedication
	kindStaleMedication
)

type itemFlags uint8

const (
	flagLegacy               itemFlags = 1 << iota // see merge.Row
	flagListed                                     // a removal of this row's resource would remove an entry
	flagExcluded                                   // see fhir.Resource.IsExcluded
	flagIncomplete                                 // see fhir.Resource.IsIncomplete; a decision has it only in the resource's own lists
	flagMayHaveOtherPatients                       // see fhir.Resource.MayHaveOtherPatients
)

// item is the value of a sorter's entry. The entry's key has the resource's name.
type item struct {
	kind  itemKind
	order order.Order
	flags itemFlags
	state order.SourceState
	owner fhir.SourcePatient // of a line of the export, the hash of the source's ID of its first patient
	keys  []string           // in a list's item of a line, fhir.Resource.MappedPatients instead
	text  []byte             // with flagExcluded, only the identifiers, joined by identifierSeparator
}

const identifierSeparator = "\x00"

const itemHeaderBytes = 4 + 13*8 + 12 + 4 + 4

// encode orders the versions of a resource by time. It relies on keys and names having no whitespace.
func (i item) encode() []byte {
	names, state := strings.Join(i.keys, " ")+"\n", i.state
	encoded := make([]byte, 0, itemHeaderBytes+len(names)+len(i.text))
	encoded = append(encoded, byte(i.kind), byte(i.order), byte(state.Presence))
	for _, number := range [...]int64{
		state.UpdatedAt, int64(state.Patient), int64(state.SameAs), int64(i.owner),
		state.Export.Time, state.Export.MinTime, state.Export.ModifiedAt, state.Export.Sequence,
		state.Export.RivalModifiedAt, state.Export.RivalDate, state.Export.RivalSequence,
		state.Export.UndatedRivalModifiedAt, int64(state.VersionNumber),
	} {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(number))
	}
	encoded = append(append(encoded, state.Digest.Content[:]...), state.Digest.Meta[:]...)
	encoded = append(binary.BigEndian.AppendUint32(encoded, state.Digest.Notation), byte(i.flags))
	return append(append(encoded, names...), i.text...)
}

// decodeItem needs no validation, because the temporary files are authenticated.
func decodeItem(encoded []byte) (i item) {
	input := bytes.NewBuffer(encoded)
	readNumber := func() int64 { return int64(binary.BigEndian.Uint64(input.Next(8))) }
	prefix := input.Next(3)
	i.kind, i.order, i.state.Presence = itemKind(prefix[0]), order.Order(prefix[1]), order.Presence(prefix[2])
	i.state.UpdatedAt, i.state.Patient = readNumber(), fhir.SourcePatient(readNumber())
	i.state.SameAs = fhir.SourcePatient(readNumber())
	i.owner = fhir.SourcePatient(readNumber())
	i.state.Export = order.Export{
		Time: readNumber(), MinTime: readNumber(), ModifiedAt: readNumber(), Sequence: readNumber(),
		RivalModifiedAt: readNumber(), RivalDate: readNumber(), RivalSequence: readNumber(),
		UndatedRivalModifiedAt: readNumber(),
	}
	i.state.VersionNumber = uint64(readNumber())
	i.state.Digest = fhir.Digest{
		Content:  [12]byte(input.Next(12)),
		Meta:     [4]byte(input.Next(4)),
		Notation: binary.BigEndian.Uint32(input.Next(4)),
	}
	i.flags = itemFlags(input.Next(1)[0])
	keys, text, _ := bytes.Cut(input.Bytes(), []byte("\n"))
	i.keys, i.text = strings.Fields(string(keys)), text
	return i
}
