package requesttable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Most groups of evicted requests are the same in many versions, so a message omits those that its receiver has.
// The receiver verifies the expanded table's digest. Nothing here affects a result.

// abbreviatedFormatNumber is the first byte of an abbreviated table. docs/wire-protocol.md has the layout.
const abbreviatedFormatNumber = 0x80

// ErrMissingGroup means that an abbreviated table omits a group that its receiver lacks.
var ErrMissingGroup = errors.New("an omitted group of the request table is unknown")

// groupSpan locates the IDs of one group in an encoded table.
type groupSpan struct {
	start, end int
	hash       uint64
	isStamp    bool
}

// listGroupSpans returns the groups that precede any malformed field, in order.
func listGroupSpans(encoded []byte) (spans []groupSpan) {
	if len(encoded) == 0 || encoded[0] != formatNumber {
		return nil
	}
	d := decoder{remaining: encoded[1:]}
	d.readPositions(&Table{})
	for range d.readUvarint() {
		group := d.readGroup()
		if d.hasFailed {
			break
		}
		end := len(encoded) - len(d.remaining)
		spans = append(spans, groupSpan{start: end - len(group.ids), end: end, hash: xxh3.Hash(group.ids), isStamp: group.outcome == stampOutcome})
	}
	return spans
}

// Reference is an encoded table whose groups other tables may omit. The zero Reference has no groups.
type Reference struct {
	// GroupHashes names the largest groups, up to wire.MaxKnownGroupCount. It omits the stamp, which changes with each write.
	// A client of release 0.6.0 keeps the stamp and omits it from its Store, so groups has it.
	GroupHashes []uint64
	groups      map[uint64][]byte
}

// NewReference returns a Reference that refers to encoded.
func NewReference(encoded []byte) Reference {
	spans := listGroupSpans(encoded)
	if len(spans) == 0 {
		return Reference{}
	}
	slices.SortStableFunc(spans, func(a, b groupSpan) int { return cmp.Compare(b.end-b.start, a.end-a.start) })
	r := Reference{groups: map[uint64][]byte{}}
	for _, span := range spans {
		r.groups[span.hash] = encoded[span.start:span.end]
		if !span.isStamp && len(r.GroupHashes) < wire.MaxKnownGroupCount {
			r.GroupHashes = append(r.GroupHashes, span.hash)
		}
	}
	return r
}

// AbbreviateTable omits the groups that knownHashes names. Without any such group it returns encoded.
func AbbreviateTable(encoded []byte, knownHashes []uint64) []byte {
	if len(knownHashes) == 0 {
		return encoded
	}
	omitted := slices.DeleteFunc(listGroupSpans(encoded), func(span groupSpan) bool { return !slices.Contains(knownHashes, span.hash) })
	if len(omitted) == 0 {
		return encoded
	}
	abbreviated := binary.AppendUvarint([]byte{abbreviatedFormatNumber}, uint64(len(omitted)))
	offset := 0
	for _, span := range omitted {
		abbreviated = binary.AppendUvarint(abbreviated, uint64(span.start-offset))
		abbreviated = append(abbreviated, encoded[offset:span.start]...)
		abbreviated = binary.BigEndian.AppendUint64(abbreviated, span.hash)
		offset = span.end
	}
	return append(abbreviated, encoded[offset:]...)
}

// IsAbbreviated reports whether table needs ExpandTable.
func IsAbbreviated(table []byte) bool { return len(table) > 0 && table[0] == abbreviatedFormatNumber }

// ExpandTable is the inverse of AbbreviateTable, for a table that IsAbbreviated. The result is newly allocated.
func (r Reference) ExpandTable(abbreviated []byte) ([]byte, error) {
	d := decoder{remaining: abbreviated[1:]}
	omittedCount := d.readUvarint()
	if d.hasFailed || omittedCount > wire.MaxKnownGroupCount {
		return nil, fmt.Errorf("%w: the count of omitted groups is invalid or above %d", ErrMalformed, wire.MaxKnownGroupCount)
	}
	var parts [][]byte
	byteCount := 0
	for index := range omittedCount {
		literal := d.readBytes(d.readUvarint())
		group, isKnown := r.groups[d.readUint64()]
		if d.hasFailed {
			return nil, fmt.Errorf("%w: omitted group %d is truncated", ErrMalformed, index)
		}
		if !isKnown {
			return nil, ErrMissingGroup
		}
		parts = append(parts, literal, group)
		byteCount += len(literal) + len(group)
	}
	if byteCount += len(d.remaining); byteCount > wire.MaxTableBytes {
		return nil, fmt.Errorf("%w: it expands to %d bytes, expected at most %d", ErrMalformed, byteCount, wire.MaxTableBytes)
	}
	return slices.Concat(append(parts, d.remaining)...), nil
}
