package provenance

import (
	"encoding/binary"
	"slices"

	"pickett.example/maskstore/internal/records/envelope"
)

// A Patient's envelope.ListTypes are encoded as marks, which the imports of every release preserve.

// listTypeMarks returns the marks of p.ListTypes.
func (p Provenance) listTypeMarks() []mark { return decodeMarks(p.ListTypes.AppendMarks(nil)) }

// removeListTypeMarks returns marks without those of an envelope.ListTypes.
func removeListTypeMarks(marks []mark) []mark {
	return slices.DeleteFunc(marks, func(m mark) bool {
		return slices.Contains(envelope.ListTypesTags[:], string(binary.BigEndian.AppendUint64(nil, m.SourceHash)))
	})
}

// AddListTypes adds types to p.ListTypes.
func (p *Provenance) AddListTypes(types envelope.ListTypes) {
	p.ListTypes = p.ListTypes.Merge(types)
	p.limitMarks()
}
