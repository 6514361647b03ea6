package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

const (
	// preallocationBytes of zeros are written ahead of the log. An fdatasync that only overwrites
	// blocks takes half the time of one that allocates them; fallocate does not achieve that.
	preallocationBytes = 256 << 10
	// A batch above maxPreallocatingBatchBytes would use up the zeros too soon to pay for them.
	maxPreallocatingBatchBytes = preallocationBytes / 16
	// maxSpareBufferBytes limits the batch buffer that is kept for reuse.
	maxSpareBufferBytes = 6 << 20
	// maxSegmentLength keeps offsets within 32 bits. A segment reaches it only if Maintain is not called.
	maxSegmentLength = 1 << 31
)

var zeros [preallocationBytes]byte

// Log appends entries to segment files. It has no goroutine. After OpenLog, the caller calls Replay
// and Start once. The other methods are then safe for concurrent use, except Maintain with itself.
//
// Entries become durable in the order of their Append calls. After any
// write has failed, every later one fails until the log is reopened.
//
// Lock order: manifestMutex, syncMutex, appendMutex.
type Log struct {
	fileSystem        FS
	lock              io.Closer
	fixedSegmentBytes int // zero: see getSegmentBytes
	failure           atomic.Pointer[error]
	recovery          *recovery // nil after Start

	manifestMutex      sync.Mutex
	metadata           []byte
	previousIndexBytes int
	segments           atomic.Pointer[[]*segment] // ascending; the last is the head. Copied on write.

	syncMutex     sync.Mutex
	spareBatch    []byte
	headIndex     []byte // the head's future index file
	allocatedEnd  uint32 // the size of the head's file
	isTailGuarded bool   // the last batch has no entry; see guardTail
	isIdle        bool   // no batch since the last guardTail

	appendMutex sync.Mutex
	head        *segment // changing it also requires syncMutex
	batch       []byte   // the next batch, or empty
	batchOffset uint32
}

// Append buffers entry and a copy of value until the next Sync.
func (l *Log) Append(entry Entry, value []byte) Location {
	valueChecksum := computeChecksum(value)
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.beginBatch()
	entry.Location = Location{Segment: l.head.number, Offset: l.batchOffset + uint32(len(l.batch)), ValueBytes: uint32(len(value))}
	l.batch = append(appendEntryHeader(l.batch, &entry, valueChecksum), value...)
	if entry.Kind != KindCommit {
		l.head.liveBytes.Add(getLiveCost(entry.Location))
	}
	return entry.Location
}

// beginBatch reserves the batch header. The caller holds appendMutex.
func (l *Log) beginBatch() {
	if len(l.batch) == 0 {
		l.batch = append(l.batch, zeros[:batchHeaderBytes]...)
	}
}

// Sync makes every entry appended before the call durable and readable.
// Append and ReadValue proceed while it waits for the disk.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.appendMutex.Lock()
	batch := l.takeBatch()
	l.appendMutex.Unlock()
	return l.writeBatch(l.head, batch)
}

// takeBatch finishes the buffered batch and starts the next. The caller holds syncMutex and appendMutex.
func (l *Log) takeBatch() []byte {
	if len(l.batch) == 0 {
		return nil
	}
	batch := finishBatch(l.batch, l.head.number, l.batchOffset)
	l.batch, l.spareBatch = l.spareBatch, nil
	l.batchOffset += uint32(len(batch))
	return batch
}

// writeBatch writes and syncs the result of takeBatch. The caller holds syncMutex.
func (l *Log) writeBatch(s *segment, batch []byte) error {
	if err := l.getFailure(); err != nil || len(batch) == 0 {
		return err
	}
	offset := s.length.Load()
	end := offset + uint32(len(batch))
	if end > maxSegmentLength {
		return l.recordFailure(fmt.Errorf("segment %d would have %d bytes, expected at most %d", s.number, end, uint32(maxSegmentLength)))
	}
	_, err := s.file.WriteAt(batch, int64(offset))
	if err == nil && end > l.allocatedEnd {
		l.allocatedEnd = end
		if len(batch) <= maxPreallocatingBatchBytes {
			padding := zeros[:min(preallocationBytes, l.getMinSegmentBytes())]
			_, err = s.file.WriteAt(padding, int64(end))
			l.allocatedEnd += uint32(len(padding))
		}
	}
	if err == nil {
		err = s.file.Sync()
	}
	if err != nil {
		return l.recordFailure(err)
	}
	s.length.Store(end)
	l.headIndex = appendBatchToIndex(l.headIndex, batch, offset)
	l.isTailGuarded, l.isIdle = len(batch) == batchHeaderBytes+1, false
	if cap(batch) <= maxSpareBufferBytes {
		l.spareBatch = batch[:0]
	}
	return nil
}

// guardTail writes an empty batch after the last entries. It proves that they were synced, so that
// even a sector of zeros in them counts as corruption. With onlyIfIdle, it
// does so only if nothing has been written since the previous call.
func (l *Log) guardTail(onlyIfIdle bool) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	wasIdle := l.isIdle
	l.isIdle = true
	if l.isTailGuarded || onlyIfIdle && !wasIdle {
		return l.getFailure()
	}
	l.appendMutex.Lock()
	l.beginBatch()
	batch := l.takeBatch()
	l.appendMutex.Unlock()
	return l.writeBatch(l.head, batch)
}

// findSegment returns nil if the segment has been deleted.
func (l *Log) findSegment(number uint32) *segment {
	segments := *l.segments.Load()
	low, high := 0, len(segments)
	for low < high {
		if middle := (low + high) / 2; segments[middle].number < number {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low < len(segments) && segments[low].number == number {
		return segments[low]
	}
	return nil
}

// ReadValue reads and verifies the value of a synced entry. It uses *buffer, and may grow it.
func (l *Log) ReadValue(buffer *[]byte, location Location) ([]byte, error) {
	s := l.findSegment(location.Segment)
	if s == nil {
		return nil, fmt.Errorf("%w: segment %d does not exist", ErrCorrupt, location.Segment)
	}
	// A Location does not say whether the header has an extension, so the read allows for one.
	byteCount := min(entryHeaderBytes+extensionBytes+location.ValueBytes, s.length.Load()-location.Offset)
	data, err := readRange(s.file, buffer, int64(location.Offset), int(byteCount))
	if err == nil && isEntryHeaderValid(data, s.number, location.Offset) && getEntryBytes(data) <= len(data) {
		if data = data[:getEntryBytes(data)]; isValueValid(data) {
			return data[getEntryHeaderBytes(data):], nil
		}
	}
	if err == nil {
		err = errors.New("checksum mismatch")
	}
	s.isDamaged.Store(true)
	return nil, fmt.Errorf("%w: %s at offset %d: %w", ErrCorrupt, formatFileName(s.number, segmentSuffix), location.Offset, err)
}

// Release declares that a value from Replay or Append is no longer needed. It ignores the zero Location.
func (l *Log) Release(location Location) {
	if s := l.findSegment(location.Segment); s != nil {
		s.liveBytes.Add(-getLiveCost(location))
	}
}

// Metadata returns, before Start, the bytes last passed to Start or SaveMetadata, or nil if there are none.
func (l *Log) Metadata() []byte { return l.metadata }

// SaveMetadata replaces the metadata atomically and durably.
func (l *Log) SaveMetadata(metadata []byte) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.metadata = metadata
	return l.saveSegments(*l.segments.Load())
}

func (l *Log) buildManifest(segments []*segment) []byte {
	entries := make([]manifestEntry, len(segments))
	for index, s := range segments {
		entries[index] = manifestEntry{s.number, unknownLength}
		if s.isSealed {
			entries[index].length = s.length.Load()
		}
	}
	return encodeManifest(manifest{entries, l.metadata})
}

// saveSegments replaces the manifest, and then the list in memory. The caller holds manifestMutex.
func (l *Log) saveSegments(segments []*segment) error {
	err := l.getFailure()
	if err == nil {
		err = writeFile(l.fileSystem, temporaryManifestName, l.buildManifest(segments), true)
	}
	if err == nil {
		err = l.fileSystem.Rename(temporaryManifestName, manifestName)
	}
	if err == nil {
		err = l.fileSystem.SyncDirectory()
	}
	if err == nil {
		l.segments.Store(&segments)
	}
	return l.recordFailure(err)
}

func (l *Log) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure makes a non-nil err permanent: a failed fsync may have discarded data, and the next one would not say so.
func (l *Log) recordFailure(err error) error {
	if err != nil {
		failure := err
		l.failure.CompareAndSwap(nil, &failure)
	}
	return err
}

// Close syncs the buffered entries, unless a write has failed, and releases the files.
func (l *Log) Close() (err error) {
	if l.recovery == nil && l.getFailure() == nil {
		if err = l.Sync(); err == nil {
			err = l.guardTail(false)
		}
	}
	l.failure.CompareAndSwap(nil, &os.ErrClosed)
	for _, s := range *l.segments.Load() {
		err = errors.Join(err, s.file.Close())
	}
	return errors.Join(err, l.lock.Close())
}
