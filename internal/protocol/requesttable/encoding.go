package requesttable

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Servers store this encoding, so a change needs a new format number. The empty table has no bytes.
// Numbers without a size are unsigned varints, and the others are big-endian.
//
//	table     format(1) horizon last-conditional entry-count entry...
//	position  counter sequence
//	entry     ID(8) time(4) outcome form(1) [counter time(8) origin(8)] [sequence digest(8)]
const format = 1

// entryForm says which fields of an entry's ETag differ from those of the previous entry, and are therefore present.
type entryForm uint8

const (
	formSameETag  entryForm = iota // as in a batch or after a conflict
	formSameChain                  // sequence and digest
	formNewChain                   // all fields
)

const minEntryBytes = 8 + 4 + 1 + 1

// ErrMalformed marks bytes that Encode has not produced.
var ErrMalformed = errors.New("malformed request table")

// storedETag has the fields of an ETag that format 1 stores.
type storedETag struct {
	chain
	sequence, digestPrefix uint64
}

// chain has the fields that conditional writes keep.
type chain struct{ counter, unixNano, origin uint64 }

func newStoredETag(version wire.Version) storedETag {
	return storedETag{
		chain:        chain{version.Counter, uint64(version.UnixNano), version.GetOrigin()},
		sequence:     version.Sequence,
		digestPrefix: binary.BigEndian.Uint64(version.Digest[:]),
	}
}

func (e storedETag) toVersion() wire.Version {
	version := wire.Version{Counter: e.counter, UnixNano: int64(e.unixNano), Sequence: e.sequence}
	if e.sequence > 0 {
		version.Origin = e.origin
	}
	binary.BigEndian.PutUint64(version.Digest[:], e.digestPrefix)
	return version
}

// Encode returns the bytes that wire.ComputeTableDigest names. Up to MaxEntryCount entries fit in wire.MaxTableBytes.
func (t *Table) Encode() []byte {
	if t.IsEmpty() {
		return nil
	}
	data := append(make([]byte, 0, 64+2*minEntryBytes*len(t.Entries)), format)
	for _, position := range []Position{t.Horizon, t.LastConditional} {
		data = binary.AppendUvarint(data, position.Counter)
		data = binary.AppendUvarint(data, position.Sequence)
	}
	data = binary.AppendUvarint(data, uint64(len(t.Entries)))
	var previous storedETag
	for index := range t.Entries {
		entry := &t.Entries[index]
		data = binary.BigEndian.AppendUint64(data, uint64(entry.ID))
		data = binary.BigEndian.AppendUint32(data, entry.UnixSeconds)
		data = binary.AppendUvarint(data, uint64(entry.Outcome))
		etag := newStoredETag(entry.ETag)
		data = appendETag(data, etag, previous)
		previous = etag
	}
	return data
}

func appendETag(data []byte, etag, previous storedETag) []byte {
	switch {
	case etag == previous:
		return append(data, byte(formSameETag))
	case etag.chain == previous.chain:
		data = append(data, byte(formSameChain))
	default:
		data = append(data, byte(formNewChain))
		data = binary.AppendUvarint(data, etag.counter)
		data = binary.BigEndian.AppendUint64(data, etag.unixNano)
		data = binary.BigEndian.AppendUint64(data, etag.origin)
	}
	data = binary.AppendUvarint(data, etag.sequence)
	return binary.BigEndian.AppendUint64(data, etag.digestPrefix)
}

// Decode is the inverse of Encode. The result does not alias data.
func Decode(data []byte) (Table, error) {
	if len(data) == 0 {
		return Table{}, nil
	}
	if data[0] != format {
		return Table{}, fmt.Errorf("%w: format is %d, expected %d", ErrMalformed, data[0], format)
	}
	d := decoder{remaining: data[1:]}
	table := Table{Horizon: d.readPosition(), LastConditional: d.readPosition()}
	entryCount := d.readVarint()
	if limit := uint64(len(d.remaining) / minEntryBytes); entryCount > limit {
		return Table{}, fmt.Errorf("%w: entry count is %d, expected at most %d", ErrMalformed, entryCount, limit)
	}
	table.Entries = make([]Entry, entryCount)
	var etag storedETag
	for index := range table.Entries {
		entry := &table.Entries[index]
		entry.ID = ID(d.readUint64())
		entry.UnixSeconds = binary.BigEndian.Uint32(d.readBytes(4))
		entry.Outcome = Outcome(d.readVarint())
		etag = d.readETag(etag)
		entry.ETag = etag.toVersion()
	}
	if d.hasFailed || len(d.remaining) > 0 {
		return Table{}, fmt.Errorf("%w: %d bytes do not hold exactly %d entries", ErrMalformed, len(data), entryCount)
	}
	return table, nil
}

// decoder returns zeros once its input has ended.
type decoder struct {
	remaining []byte
	hasFailed bool
}

func (d *decoder) readBytes(byteCount int) []byte {
	if len(d.remaining) < byteCount {
		d.hasFailed = true
		return make([]byte, byteCount)
	}
	field := d.remaining[:byteCount]
	d.remaining = d.remaining[byteCount:]
	return field
}

func (d *decoder) readUint64() uint64 { return binary.BigEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readVarint() uint64 {
	value, byteCount := binary.Uvarint(d.remaining)
	if byteCount <= 0 {
		d.hasFailed = true
		return 0
	}
	d.remaining = d.remaining[byteCount:]
	return value
}

func (d *decoder) readPosition() Position { return Position{d.readVarint(), d.readVarint()} }

func (d *decoder) readETag(previous storedETag) storedETag {
	etag := previous
	switch entryForm(d.readBytes(1)[0]) {
	case formSameETag:
		return etag
	case formSameChain:
	case formNewChain:
		etag.chain = chain{d.readVarint(), d.readUint64(), d.readUint64()}
	default:
		d.hasFailed = true
	}
	etag.sequence = d.readVarint()
	etag.digestPrefix = d.readUint64()
	return etag
}
