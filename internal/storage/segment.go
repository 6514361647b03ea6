package storage

import (
	"bytes"
	"fmt"
	"sync/atomic"
)

// sectorBytes is the unit that a disk writes either completely or not at all.
const sectorBytes = 512

// segment is one file of the log.
type segment struct {
	number uint32
	file   File

	length    atomic.Uint32 // of the synced batches
	liveBytes atomic.Int64  // the cost of the values that are not released
	isDamaged atomic.Bool   // has a corrupt value, so it is compacted first

	// Log.manifestMutex guards these.
	isSealed  bool // its length is final
	isDrained bool // Maintain has returned its entries
}

// getLiveCost includes the header of the commit entry that usually follows a value.
func getLiveCost(location Location) int64 { return int64(location.ValueBytes) + 2*entryHeaderBytes }

// segmentContents is the result of reading a segment or its index file.
type segmentContents struct {
	index           []byte
	length          uint32  // of the batches that index covers
	lastBatchOffset uint32  // equals length if the index file was read
	damagedValues   []Entry // entries in index whose values are corrupt
	isTorn          bool    // an unfinished write follows length
	loss            error   // synced entries follow length, but are unreadable
}

// readContents prefers the index file, which is about 7% of a segment with values of 2 KB.
// expectedLength may be unknownLength. The result's index may alias *buffer.
func (s *segment) readContents(fileSystem FS, expectedLength uint32, buffer *[]byte) (contents segmentContents, wasScanned bool, err error) {
	fileBytes, err := s.file.Size()
	if err != nil {
		return contents, false, err
	}
	// The index file is only a cache: it is never synced, and a scan replaces it after any error.
	data, _ := readFile(fileSystem, formatFileName(s.number, indexSuffix), buffer)
	if body, ok := stripChecksum(data); ok && len(body) >= 4 {
		index := body[:len(body)-4]
		length := byteOrder.Uint32(body[len(index):])
		if expectedLength == unknownLength {
			expectedLength = length
		}
		if length == expectedLength && int64(length) <= fileBytes {
			return segmentContents{index: index, length: length, lastBatchOffset: length}, false, nil
		}
	}
	if data, err = readRange(s.file, buffer, 0, int(min(fileBytes, int64(expectedLength)))); err != nil {
		return contents, false, err
	}
	contents = scanSegment(data, s.number)
	if expectedLength != unknownLength && contents.length != expectedLength {
		contents.isTorn, contents.loss = false, newLossError(s.number, contents.length)
	}
	return contents, true, nil
}

// writeIndexFile may append to index. A failure only makes the next reader scan the segment.
func (s *segment) writeIndexFile(fileSystem FS, index []byte) {
	_ = writeFile(fileSystem, formatFileName(s.number, indexSuffix), appendChecksum(byteOrder.AppendUint32(index, s.length.Load())), false)
}

func newLossError(segmentNumber, offset uint32) error {
	return fmt.Errorf("%w: %s is unreadable from offset %d", ErrCorrupt, formatFileName(segmentNumber, segmentSuffix), offset)
}

// scanSegment verifies the batches in data.
//
// A batch is written only after the previous one is synced, and only over zeros. So a bad batch is a
// torn write only if it is the last one and part of it is still zero. Anything else is corruption.
func scanSegment(data []byte, segmentNumber uint32) (contents segmentContents) {
	for {
		offset := int(contents.length)
		if len(bytes.TrimLeft(data[offset:], "\x00")) == 0 {
			return contents
		}
		batchBytes, isValid := decodeBatchHeader(data[offset:], segmentNumber, contents.length)
		next := contents
		if isValid = isValid && offset+batchBytes <= len(data); isValid {
			next.lastBatchOffset, next.length = contents.length, uint32(offset+batchBytes)
			isValid = next.addEntries(data[:next.length-1], offset+batchHeaderBytes, segmentNumber)
		}
		if !isValid || len(next.damagedValues) > len(contents.damagedValues) {
			contents.isTorn = hasUnwrittenPart(data, offset, batchBytes) && !hasBatchAfter(data, offset, segmentNumber)
		}
		if contents.isTorn {
			return contents
		}
		if !isValid {
			contents.loss = newLossError(segmentNumber, contents.length)
			return contents
		}
		contents = next
	}
}

// addEntries adds the entries in data[offset:], and reports whether all their headers are valid.
func (c *segmentContents) addEntries(data []byte, offset int, segmentNumber uint32) bool {
	for offset < len(data) {
		if !isEntryHeaderValid(data[offset:], segmentNumber, uint32(offset)) {
			return false
		}
		entry := decodeEntryHeader(data[offset:], segmentNumber, uint32(offset))
		end := offset + getEntryBytes(data[offset:])
		if end > len(data) {
			return false
		}
		if !isValueValid(data[offset:end]) {
			c.damagedValues = append(c.damagedValues, entry)
		}
		c.index = appendIndexEntry(c.index, uint32(offset), data[offset:])
		offset = end
	}
	return true
}

// hasUnwrittenPart reports whether the batch at offset lacks a marker or has a sector of zeros.
// batchBytes is 0 if its header is invalid.
func hasUnwrittenPart(data []byte, offset, batchBytes int) bool {
	end := offset + max(batchBytes, batchHeaderBytes)
	if end > len(data) || data[offset] == 0 || data[end-1] == 0 {
		return true
	}
	var zeroSector [sectorBytes]byte
	for start := (offset/sectorBytes + 1) * sectorBytes; start+sectorBytes <= end; start += sectorBytes {
		if bytes.Equal(data[start:start+sectorBytes], zeroSector[:]) {
			return true
		}
	}
	return false
}

func hasBatchAfter(data []byte, offset int, segmentNumber uint32) bool {
	for {
		distance := bytes.IndexByte(data[offset+1:], marker)
		if distance < 0 {
			return false
		}
		offset += 1 + distance
		if _, ok := decodeBatchHeader(data[offset:], segmentNumber, uint32(offset)); ok {
			return true
		}
	}
}
