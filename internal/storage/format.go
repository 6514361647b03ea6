package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The disk format. Integers are little-endian, and checksums are CRC-32C.
//
//	MANIFEST    format version(4) segment count(4) {segment(4) length(4)}... metadata checksum(4)
//	N.segment   batch... zeros
//	N.index     {offset(4) entry header}... segment length(4) checksum(4)
//
//	batch         marker(1) checksum(4) entry bytes(4) marker(1) {entry header, value}... marker(1)
//	entry header  checksum(4) value checksum(4) value bytes(4) kind(1) epoch(8) record(16) version(48) [extension]
//	extension     origin(8) sequence(8) ballot(16), present if kind has extensionFlag
//
// The checksum of a batch header or an entry header starts from its segment
// number and offset, so that a block at the wrong position fails it.
const (
	formatVersion = 2

	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.new"
	segmentSuffix         = ".segment"
	indexSuffix           = ".index"

	batchHeaderBytes = 10
	entryHeaderBytes = 85
	extensionBytes   = 32
	extensionFlag    = 0x80
	checksumBytes    = 4

	// marker has several bits set, so that a flipped bit cannot make it look unwritten.
	marker = 0xa5
	// unknownLength is the length in the manifest of a segment that may still grow.
	unknownLength = math.MaxUint32
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func computeChecksumAt(segmentNumber, offset uint32, data []byte) uint32 {
	return crc32.Update(segmentNumber*0x9e3779b1+offset, checksumTable, data)
}

// appendChecksum and stripChecksum protect a whole file.
func appendChecksum(data []byte) []byte { return byteOrder.AppendUint32(data, computeChecksum(data)) }

func stripChecksum(data []byte) (body []byte, ok bool) {
	if len(data) <= checksumBytes {
		return nil, false
	}
	body = data[:len(data)-checksumBytes]
	return body, byteOrder.Uint32(data[len(body):]) == computeChecksum(body)
}

func formatFileName(segmentNumber uint32, suffix string) string {
	return fmt.Sprintf("%010d%s", segmentNumber, suffix)
}

func parseFileName(name, suffix string) (segmentNumber uint32, ok bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	if !hasSuffix {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), err == nil && len(digits) == 10
}

// finishBatch fills in the header, for which batch has room, and appends the final marker.
func finishBatch(batch []byte, segmentNumber, offset uint32) []byte {
	batch[0], batch[9] = marker, marker
	byteOrder.PutUint32(batch[5:], uint32(len(batch)-batchHeaderBytes))
	byteOrder.PutUint32(batch[1:], computeChecksumAt(segmentNumber, offset, batch[5:batchHeaderBytes]))
	return append(batch, marker)
}

// decodeBatchHeader returns the size of the whole batch that starts data.
func decodeBatchHeader(data []byte, segmentNumber, offset uint32) (batchBytes int, ok bool) {
	if len(data) < batchHeaderBytes || data[0] != marker || data[9] != marker ||
		byteOrder.Uint32(data[1:]) != computeChecksumAt(segmentNumber, offset, data[5:batchHeaderBytes]) {
		return 0, false
	}
	return batchHeaderBytes + int(byteOrder.Uint32(data[5:])) + 1, true
}

func appendEntryHeader(data []byte, entry *Entry, valueChecksum uint32) []byte {
	start := len(data)
	data = byteOrder.AppendUint32(data, 0)
	data = byteOrder.AppendUint32(data, valueChecksum)
	data = byteOrder.AppendUint32(data, entry.Location.ValueBytes)
	data = append(data, byte(entry.Kind))
	data = byteOrder.AppendUint64(data, entry.Epoch)
	data = append(data, entry.Record[:]...)
	data = byteOrder.AppendUint64(data, entry.Version.Counter)
	data = byteOrder.AppendUint64(data, uint64(entry.Version.UnixNano))
	data = append(data, entry.Version.Digest[:]...)
	if v := &entry.Version; v.Origin != 0 || v.Sequence != 0 || v.Ballot != (wire.Ballot{}) {
		data[start+12] |= extensionFlag
		data = append(byteOrder.AppendUint64(byteOrder.AppendUint64(data, v.Origin), v.Sequence), v.Ballot[:]...)
	}
	byteOrder.PutUint32(data[start:], computeChecksumAt(entry.Location.Segment, entry.Location.Offset, data[start+checksumBytes:]))
	return data
}

func getEntryHeaderBytes(header []byte) int {
	if header[12]&extensionFlag != 0 {
		return entryHeaderBytes + extensionBytes
	}
	return entryHeaderBytes
}

func getEntryBytes(header []byte) int {
	return getEntryHeaderBytes(header) + int(byteOrder.Uint32(header[8:]))
}

func isEntryHeaderValid(data []byte, segmentNumber, offset uint32) bool {
	return len(data) >= entryHeaderBytes && len(data) >= getEntryHeaderBytes(data) &&
		byteOrder.Uint32(data) == computeChecksumAt(segmentNumber, offset, data[checksumBytes:getEntryHeaderBytes(data)])
}

// isValueValid checks the value of an encoded entry, which is all of data.
func isValueValid(data []byte) bool {
	return byteOrder.Uint32(data[4:]) == computeChecksum(data[getEntryHeaderBytes(data):])
}

func decodeEntryHeader(header []byte, segmentNumber, offset uint32) Entry {
	entry := Entry{
		Kind:     Kind(header[12] &^ extensionFlag),
		Epoch:    byteOrder.Uint64(header[13:]),
		Record:   wire.RecordID(header[21:]),
		Version:  wire.Version{Counter: byteOrder.Uint64(header[37:]), UnixNano: int64(byteOrder.Uint64(header[45:])), Digest: [32]byte(header[53:])},
		Location: Location{Segment: segmentNumber, Offset: offset, ValueBytes: byteOrder.Uint32(header[8:])},
	}
	if v := &entry.Version; header[12]&extensionFlag != 0 {
		v.Origin, v.Sequence, v.Ballot = byteOrder.Uint64(header[85:]), byteOrder.Uint64(header[93:]), wire.Ballot(header[101:])
	}
	return entry
}

func appendIndexEntry(index []byte, offset uint32, header []byte) []byte {
	return append(byteOrder.AppendUint32(index, offset), header[:getEntryHeaderBytes(header)]...)
}

// appendBatchToIndex indexes a batch that is known to be valid.
func appendBatchToIndex(index, batch []byte, batchOffset uint32) []byte {
	for start := uint32(batchHeaderBytes); int(start) < len(batch)-1; start += uint32(getEntryBytes(batch[start:])) {
		index = appendIndexEntry(index, batchOffset+start, batch[start:])
	}
	return index
}

func visitIndexEntries(index []byte, segmentNumber uint32, visit func(Entry)) {
	for ; len(index) > 0; index = index[4+getEntryHeaderBytes(index[4:]):] {
		visit(decodeEntryHeader(index[4:], segmentNumber, byteOrder.Uint32(index)))
	}
}

// manifest lists the segments, so that a missing or shortened one is detected.
type manifest struct {
	segments []manifestEntry // ascending
	metadata []byte
}

type manifestEntry struct{ number, length uint32 }

func encodeManifest(m manifest) []byte {
	data := make([]byte, 0, 12+8*len(m.segments)+len(m.metadata))
	data = byteOrder.AppendUint32(byteOrder.AppendUint32(data, formatVersion), uint32(len(m.segments)))
	for _, entry := range m.segments {
		data = byteOrder.AppendUint32(byteOrder.AppendUint32(data, entry.number), entry.length)
	}
	return appendChecksum(append(data, m.metadata...))
}

func decodeManifest(data []byte) (decoded manifest, err error) {
	body, ok := stripChecksum(data)
	if !ok || len(body) < 8 {
		return decoded, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, manifestName)
	}
	if version := byteOrder.Uint32(body); version < 1 || version > formatVersion {
		return decoded, fmt.Errorf("format version is %d, expected 1 to %d", version, formatVersion)
	}
	segmentCount, body := int(byteOrder.Uint32(body[4:])), body[8:]
	if segmentCount > len(body)/8 {
		return decoded, fmt.Errorf("%w: %s is too short for %d segments", ErrCorrupt, manifestName, segmentCount)
	}
	for range segmentCount {
		decoded.segments = append(decoded.segments, manifestEntry{byteOrder.Uint32(body), byteOrder.Uint32(body[4:])})
		body = body[8:]
	}
	decoded.metadata = body
	return decoded, nil
}
