package envelope

import (
	"bytes"
	"encoding/binary"
)

// ListTypes is a set of indexes into chart.ResourceTypes. The provenance of a chart's Patient has the types of the
// lists that import has written, so that a reader can tell a lost list from one that never had a resource.
type ListTypes [2]uint64

// ListTypesTags begin the marks that have the words of a ListTypes. Each mark is its tag and a big-endian word.
var ListTypesTags = [len(ListTypes{})]string{"\xfelisted0", "\xfelisted1"}

const wordBits = 64

// Add returns the union of t and the type with index.
func (t ListTypes) Add(index int) ListTypes {
	t[index/wordBits] |= 1 << (index % wordBits)
	return t
}

// Has reports whether t has the type with index.
func (t ListTypes) Has(index int) bool { return t.Add(index) == t }

// Merge returns the union of t and other.
func (t ListTypes) Merge(other ListTypes) ListTypes {
	for index, word := range other {
		t[index] |= word
	}
	return t
}

// FindListTypes returns the types that provenance names.
func FindListTypes(provenance []byte) (types ListTypes) {
	for index, tag := range ListTypesTags {
		if _, word, isFound := bytes.Cut(provenance, []byte(tag)); isFound && len(word) >= wordBits/8 {
			types[index] = binary.BigEndian.Uint64(word)
		}
	}
	return types
}

// AppendMarks returns provenance, which must name no types, with the marks of t.
func (t ListTypes) AppendMarks(provenance []byte) []byte {
	for index, word := range t {
		if word != 0 {
			provenance = binary.BigEndian.AppendUint64(append(provenance, ListTypesTags[index]...), word)
		}
	}
	return provenance
}
