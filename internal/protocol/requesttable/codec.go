package requesttable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The first byte of an encoded table is one of these. docs/conditional-writes.md has the layout.
const (
	firstFormat  = 1
	secondFormat = 2
)

// minEntryBytes is the size of an ID and two varints.
const minEntryBytes = 10

// ErrMalformed means that bytes are not an encoded table.
var ErrMalformed = errors.New("malformed request table")

// An entry's ETag is encoded relative to that of the previous entry, in one of these forms.
const (
	formSameETag  = 0 // no further field
	formSameChain = 1 // the difference of the sequences, and the digest prefix
	formNewChain  = 2 // counter, time, sequence, the origin unless the sequence is 0, and the digest prefix
	formMask      = 3
)

// An entry's code is the sum of its form, anchoredFlag if that applies, and its shifted outcome.
const (
	anchoredFlag = 4
	outcomeShift = 3
)

// Encode returns the stored form of t, which is empty for the zero Table.
func (t *Table) Encode() []byte {
	hasPositions := t.Horizon != wire.Position{} || t.LastConditional != wire.Position{}
	if len(t.Entries)+len(t.Evicted)+len(t.listChains()) == 0 && !hasPositions {
		return nil
	}
	encoded := make([]byte, 0, t.estimateEncodedBytes())
	previous := Entry{}
	if t.IsFirstFormat {
		encoded = t.appendPositions(append(encoded, firstFormat))
		encoded = appendEvicted(encoded, t.listGroupsWithStamp())
	} else {
		encoded = appendUvarints(append(encoded, secondFormat), t.Serial, t.Serial-t.ExpiredSerial)
		encoded = t.appendSealedChunk(t.appendChains(t.appendPositions(encoded)))
		encoded = appendEvicted(encoded, t.Evicted)
		previous.Serial = t.Serial
	}
	for index := range t.Entries {
		encoded = appendEntry(encoded, &previous, &t.Entries[index])
		previous = t.Entries[index]
	}
	return encoded
}

func appendUvarints(encoded []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return encoded
}

func (t *Table) appendPositions(encoded []byte) []byte {
	for _, position := range []wire.Position{t.Horizon, t.RefusalHorizon, t.LastConditional} {
		encoded = appendUvarints(encoded, position.Counter, position.Sequence)
	}
	return encoded
}

func (t *Table) appendChains(encoded []byte) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(t.Chains)))
	for index := range t.Chains {
		encoded = t.appendChain(encoded, &t.Chains[index])
	}
	return encoded
}

func (t *Table) appendChain(encoded []byte, chain *Chain) []byte {
	encoded = appendUvarints(encoded, uint64(chain.Slot), uint64(chain.ChunkCount), uint64(chain.RequestCount))
	encoded = appendUvarints(encoded, t.Serial-chain.FirstSerial, t.Serial-chain.LastSerial)
	encoded = appendUvarints(encoded, chain.Position.Counter, chain.Position.Sequence)
	return append(encoded, chain.Digest[:]...)
}

func (t *Table) appendSealedChunk(encoded []byte) []byte {
	if t.sealed == nil {
		return append(encoded, 0)
	}
	encoded = append(binary.AppendUvarint(encoded, uint64(len(t.sealed.value))), t.sealed.value...)
	return appendUvarints(t.appendChain(encoded, &t.sealed.chain), t.sealed.chosenAt.Counter, t.sealed.chosenAt.Sequence)
}

func appendEvicted(encoded []byte, evicted EvictedRequests) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(evicted)))
	for _, group := range evicted {
		encoded = appendUvarints(encoded, group.serial, uint64(group.outcome), uint64(group.countIDs()))
		encoded = append(encoded, group.ids...)
	}
	return encoded
}

// estimateEncodedBytes is at least the encoded size, unless most entries begin a chain.
func (t *Table) estimateEncodedBytes() int {
	const headerBytes, entryBytes, chainBytes = 64, 20, 40
	byteCount := headerBytes + entryBytes*len(t.Entries) + chainBytes*len(t.Chains) + len(t.stamp.ids)
	for _, group := range t.Evicted {
		byteCount += groupHeaderSlotCount*idBytes + len(group.ids)
	}
	return byteCount
}

func appendEntry(encoded []byte, previous, entry *Entry) []byte {
	etag := &entry.ETag
	form := selectForm(&previous.ETag, etag)
	encoded = binary.BigEndian.AppendUint64(encoded, entry.ID)
	encoded = binary.AppendVarint(encoded, int64(entry.Serial-previous.Serial))
	code := uint64(entry.Outcome)<<outcomeShift | form
	if entry.IsAnchored {
		code |= anchoredFlag
	}
	encoded = binary.AppendUvarint(encoded, code)
	switch form {
	case formSameETag:
		return encoded
	case formSameChain:
		encoded = binary.AppendUvarint(encoded, etag.Sequence-previous.ETag.Sequence)
	case formNewChain:
		encoded = binary.AppendUvarint(encoded, etag.Counter)
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(etag.UnixNano))
		encoded = binary.AppendUvarint(encoded, etag.Sequence)
		if etag.Sequence > 0 {
			encoded = binary.BigEndian.AppendUint64(encoded, etag.Origin)
		}
	}
	return append(encoded, etag.Digest[:digestPrefixBytes]...)
}

func selectForm(previous, etag *wire.Version) uint64 {
	isSameChain := etag.Counter == previous.Counter && etag.UnixNano == previous.UnixNano &&
		etag.Origin == previous.GetOrigin()
	switch {
	case *etag == *previous:
		return formSameETag
	case isSameChain && etag.Sequence > previous.Sequence:
		return formSameChain
	}
	return formNewChain
}

// MayContainID is false only if the encoded table has no entry with id. It costs far less than Decode.
func MayContainID(encoded []byte, id uint64) bool {
	return bytes.Contains(encoded, binary.BigEndian.AppendUint64(nil, id))
}

// Decode is the inverse of Encode. The result refers to encoded, but never modifies it.
func Decode(encoded []byte) (Table, error) { return decodeTable(encoded, true) }

func decodeTable(encoded []byte, mayHaveSealedChunk bool) (Table, error) {
	var table Table
	if len(encoded) == 0 {
		return table, nil
	}
	d := decoder{remaining: encoded[1:]}
	switch encoded[0] {
	case firstFormat:
		d.readPositions(&table)
	case secondFormat:
		d.readSecondHeader(&table)
		d.readSealedChunk(&table, mayHaveSealedChunk)
	default:
		return Table{}, fmt.Errorf("%w: format number is %d, expected at most %d", ErrMalformed, encoded[0], secondFormat)
	}
	d.readGroups(&table)
	table.Entries = slices.Grow(table.Entries, min(len(d.remaining)/minEntryBytes, MaxEntryCount))
	entry := Entry{Serial: table.Serial}
	for len(d.remaining) > 0 && len(table.Entries) < MaxEntryCount {
		entry = d.readEntry(entry)
		table.Entries = append(table.Entries, entry)
	}
	if d.hasFailed {
		return Table{}, fmt.Errorf("%w: a field of entry %d is truncated or invalid", ErrMalformed, len(table.Entries))
	}
	if len(d.remaining) > 0 {
		return Table{}, fmt.Errorf("%w: it has more than %d entries", ErrMalformed, MaxEntryCount)
	}
	if encoded[0] == firstFormat {
		table.convertTimesToSerials()
	}
	return table, nil
}

// decodeChains is Decode without the requests, for the second format.
func decodeChains(encoded []byte) (table Table, isValid bool) {
	if len(encoded) == 0 || encoded[0] != secondFormat {
		return Table{}, false
	}
	d := decoder{remaining: encoded[1:]}
	d.readSecondHeader(&table)
	return table, !d.hasFailed
}

// decoder returns zeros after its first failure.
type decoder struct {
	remaining []byte
	hasFailed bool
}

func (d *decoder) readPositions(table *Table) {
	for _, position := range []*wire.Position{&table.Horizon, &table.RefusalHorizon, &table.LastConditional} {
		position.Counter = d.readUvarint()
		position.Sequence = d.readUvarint()
	}
}

func (d *decoder) readSecondHeader(table *Table) {
	table.Serial = d.readUvarint()
	table.ExpiredSerial = table.Serial - d.readUvarint()
	d.readPositions(table)
	for range d.readNumber(wire.MaxChainCount) {
		table.Chains = append(table.Chains, d.readChain(table.Serial))
	}
}

func (d *decoder) readChain(tableSerial uint64) (chain Chain) {
	chain.Slot = uint8(d.readNumber(wire.MaxChainCount - 1))
	chain.ChunkCount = uint16(d.readNumber(wire.MaxChainChunkCount))
	chain.RequestCount = d.readNumber(math.MaxInt32)
	chain.FirstSerial = tableSerial - d.readUvarint()
	chain.LastSerial = tableSerial - d.readUvarint()
	chain.Position.Counter = d.readUvarint()
	chain.Position.Sequence = d.readUvarint()
	copy(chain.Digest[:], d.readBytes(uint64(len(chain.Digest))))
	return chain
}

func (d *decoder) readSealedChunk(table *Table, isAllowed bool) {
	valueBytes := d.readUvarint()
	if valueBytes == 0 {
		return
	}
	sealed := &sealedChunk{value: d.readBytes(valueBytes)}
	sealed.chain = d.readChain(table.Serial)
	sealed.chosenAt.Counter = d.readUvarint()
	sealed.chosenAt.Sequence = d.readUvarint()
	isValid := isAllowed && sealed.chain.ChunkCount > 0
	if isValid {
		sealed.content, _, isValid = decodeChunk(sealed.value)
	}
	if !isValid {
		d.recordFailure()
	}
	table.sealed = sealed
}

// readNumber fails if the number exceeds maxNumber.
func (d *decoder) readNumber(maxNumber uint64) int {
	number := d.readUvarint()
	if number > maxNumber {
		d.recordFailure()
		return 0
	}
	return int(number)
}

func (d *decoder) readGroups(table *Table) {
	for count := d.readUvarint(); count > 0 && !d.hasFailed; count-- {
		if group := d.readGroup(); group.outcome == stampOutcome {
			table.stamp = group
		} else {
			table.Evicted = append(table.Evicted, group)
		}
	}
}

func (d *decoder) readGroup() requestGroup {
	group := requestGroup{serial: d.readUvarint()}
	group.outcome = Outcome(d.readUvarint())
	group.ids = d.readBytes(min(d.readUvarint(), wire.MaxTableBytes) * idBytes)
	return group
}

// readBytes fails if byteCount is 0. The result has no spare capacity, so an insertion copies it.
func (d *decoder) readBytes(byteCount uint64) []byte {
	if byteCount > uint64(len(d.remaining)) {
		d.recordFailure()
		return nil
	}
	field := slices.Clip(d.remaining[:byteCount])
	d.skipBytes(len(field))
	return field
}

func (d *decoder) readEntry(previous Entry) Entry {
	entry := Entry{ID: d.readUint64(), ETag: previous.ETag}
	entry.Serial = previous.Serial + uint64(d.readVarint())
	code := d.readUvarint()
	entry.Outcome = Outcome(code >> outcomeShift)
	entry.IsAnchored = code&anchoredFlag != 0
	etag := &entry.ETag
	switch code & formMask {
	case formSameETag:
		return entry
	case formSameChain:
		etag.Origin = previous.ETag.GetOrigin()
		etag.Sequence += d.readUvarint()
	case formNewChain:
		*etag = wire.Version{Counter: d.readUvarint()}
		etag.UnixNano = int64(d.readUint64())
		etag.Sequence = d.readUvarint()
		if etag.Sequence > 0 {
			etag.Origin = d.readUint64()
		}
	default:
		d.recordFailure()
	}
	binary.BigEndian.PutUint64(etag.Digest[:], d.readUint64())
	return entry
}

func (d *decoder) readUint64() uint64 {
	const fieldBytes = 8
	if len(d.remaining) < fieldBytes {
		d.recordFailure()
		return 0
	}
	value := binary.BigEndian.Uint64(d.remaining)
	d.skipBytes(fieldBytes)
	return value
}

func (d *decoder) readUvarint() uint64 {
	value, byteCount := binary.Uvarint(d.remaining)
	d.skipBytes(byteCount)
	return value
}

func (d *decoder) readVarint() int64 {
	value, byteCount := binary.Varint(d.remaining)
	d.skipBytes(byteCount)
	return value
}

// skipBytes fails unless byteCount is positive, which is how package binary reports an invalid varint.
func (d *decoder) skipBytes(byteCount int) {
	if byteCount <= 0 {
		d.recordFailure()
		return
	}
	d.remaining = d.remaining[byteCount:]
}

func (d *decoder) recordFailure() {
	d.hasFailed = true
	d.remaining = nil
}
