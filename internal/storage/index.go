package storage

import "iter"

// An index file has a copy of every header in its segment:
//
//	N.index  {offset(4) batch header {offset(4) entry header}...}...
//
// The records of a batch are appended after its sync and before its acknowledgement. So a record proves that its batch
// was synced, which separates lost data from a torn write, and it says which record a lost block belonged to.
// The file is synced in the background, so that a write needs only one fsync.
const offsetBytes = 4

// indexRecord is a batch header or an entry header, and its offset in the segment.
type indexRecord struct {
	offset uint32
	header []byte
}

func (r indexRecord) isBatch() bool { return len(r.header) == batchHeaderBytes }

// getEnd returns the offset after the batch or the entry.
func (r indexRecord) getEnd() int {
	if r.isBatch() {
		return int(r.offset) + getBatchBytes(r.header)
	}
	return int(r.offset) + getEntryBytes(r.header)
}

// appendBatchToIndex indexes a batch whose headers are valid.
func appendBatchToIndex(index, batch []byte, batchOffset uint32) []byte {
	index = append(byteOrder.AppendUint32(index, batchOffset), batch[:batchHeaderBytes]...)
	for start := batchHeaderBytes; start < len(batch)-1; start += getEntryBytes(batch[start:]) {
		index = byteOrder.AppendUint32(index, batchOffset+uint32(start))
		index = append(index, batch[start:start+getEntryHeaderBytes(batch[start:])]...)
	}
	return index
}

// parseIndex iterates over the records that have a valid checksum. After damage it searches for the next one.
func parseIndex(index []byte, segmentNumber uint32) iter.Seq[indexRecord] {
	return func(yield func(indexRecord) bool) {
		for data := index; len(data) > offsetBytes; {
			record := indexRecord{offset: byteOrder.Uint32(data)}
			if rest := data[offsetBytes:]; isBatchHeaderValid(rest, segmentNumber, record.offset) {
				record.header = rest[:batchHeaderBytes]
			} else if isEntryHeaderValid(rest, segmentNumber, record.offset) {
				record.header = rest[:getEntryHeaderBytes(rest)]
			} else {
				data = data[1:]
				continue
			}
			if data = data[offsetBytes+len(record.header):]; !yield(record) {
				return
			}
		}
	}
}

// isIndexComplete reports whether index has exactly the headers of a segment with that length.
func isIndexComplete(index []byte, segmentNumber, length uint32) bool {
	nextOffset, batchEnd := 0, 0
	for record := range parseIndex(index, segmentNumber) {
		if int(record.offset) != nextOffset {
			return false
		}
		if nextOffset = record.getEnd(); record.isBatch() {
			nextOffset, batchEnd = int(record.offset)+batchHeaderBytes, record.getEnd()
		}
		if nextOffset == batchEnd-1 {
			nextOffset = batchEnd
		}
	}
	return nextOffset == int(length)
}

// decodeEntries iterates over the entries of index.
func decodeEntries(index []byte, segmentNumber uint32) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for record := range parseIndex(index, segmentNumber) {
			if !record.isBatch() && !yield(decodeEntryHeader(record.header, segmentNumber, record.offset)) {
				return
			}
		}
	}
}
