package provenance

import (
	"encoding/binary"
	"slices"

	"pickett.example/maskstore/internal/records/envelope"
)

// notationEditMark stands for Provenance.HasNotationEdit. Every release preserves it, like the mark of an unknown source.
var notationEditMark = mark{SourceHash: binary.BigEndian.Uint64([]byte("\xfenumbers"))}

// AddNotationEdit returns encoded with HasNotationEdit, and without any other change. It returns encoded itself if
// import keeps no marks in that, as after a blind write, or if it has no space left.
func AddNotationEdit(encoded []byte) []byte {
	trimmed := TrimSourceVersion(encoded)
	hasMarks := len(trimmed) > 0 && (trimmed[0] == provenanceFormat || trimmed[0] == firstProvenanceFormat)
	p := Decode(envelope.Plaintext{Provenance: encoded})
	if !hasMarks || p.HasNotationEdit || len(encoded)+markBytes > envelope.MaxProvenanceBytes {
		return encoded
	}
	extended, _ := binary.Append(slices.Clone(trimmed), binary.BigEndian, notationEditMark) // it has a fixed size
	return append(extended, encoded[len(trimmed):]...)
}

// extractNotationEdit is the inverse of listNotationEditMarks.
func (p *Provenance) extractNotationEdit() {
	p.HasNotationEdit = slices.Contains(p.marks, notationEditMark)
	p.marks = slices.DeleteFunc(p.marks, func(m mark) bool { return m == notationEditMark })
}

func (p Provenance) listNotationEditMarks() []mark {
	if !p.HasNotationEdit {
		return nil
	}
	return []mark{notationEditMark}
}
