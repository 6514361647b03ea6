package plan

import (
	"bytes"
	"encoding/binary"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
)

type itemKind uint8

// Items with equal sort keys are ordered by kind.
const (
	kindDecision  itemKind = iota // overrides the resources that follow it in one list
	kindResource                  // a line of the export
	kindLedgerRow                 // what earlier imports recorded for one list
)

// item is the value of a sorter's entry. The entry's key has the resource's name.
type item struct {
	itemHeader
	medication fhir.Name
	keys       []string
	text       []byte
}

type itemHeader struct {
	Kind        itemKind
	Order       merge.Order
	State       merge.SourceState
	Digest      fhir.Digest
	HasDrugName bool
}

// encode relies on keys and names having no whitespace.
func (i item) encode() []byte {
	names := string(i.medication) + "\n" + strings.Join(i.keys, " ") + "\n"
	encoded := make([]byte, 0, itemHeaderBytes+len(names)+len(i.text))
	encoded, _ = binary.Append(encoded, binary.BigEndian, &i.itemHeader) // the header has a fixed size
	return append(append(encoded, names...), i.text...)
}

var itemHeaderBytes = binary.Size(itemHeader{})

func decodeItem(encoded []byte) (i item) {
	_, _ = binary.Decode(encoded, binary.BigEndian, &i.itemHeader) // the temporary files are authenticated
	medication, rest, _ := bytes.Cut(encoded[itemHeaderBytes:], []byte("\n"))
	keys, text, _ := bytes.Cut(rest, []byte("\n"))
	i.medication, i.keys, i.text = fhir.Name(medication), strings.Fields(string(keys)), text
	return i
}
