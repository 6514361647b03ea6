package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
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
// and Start once. The other methods are then safe for concurrent use, except that Maintain,
// DrainSegment, VerifyFiles and Close exclude each other.
//
// Entries become durable in the order of their Append calls. After any
// write has failed, every later one fails until the log is reopened.
//
// Lock order: manifestMutex, syncMutex, appendMutex.
type Log struct {
	fileSystem FS
	lock       io.Closer
	options    Options
	failure    atomic.Pointer[error]
	monitor    diskMonitor
	recovery   *recovery // nil after Start

	manifestMutex    sync.Mutex
	manifest         manifest  // as last saved
	stagedMetadata   []byte    // see StageMetadata
	retainedBytes    int64     // as last passed to Maintain
	savedPurgeTime   time.Time // see savePurgeTime
	purgeRequest     purgeRequest
	outage           outage                     // see purgeRecheckDelays
	syncedIndexBytes int64                      // of the head's index file
	segments         atomic.Pointer[[]*segment] // ascending; the last is the head. Copied on write.
	manifestPosition atomic.Pointer[Position]   // the directory ID and the generation of manifest

	syncMutex    sync.Mutex
	spareBatch   []byte
	indexBuffer  []byte
	indexFile    File         // of the head; changing it also requires manifestMutex
	allocatedEnd uint32       // the size of the head's file
	writtenBytes atomic.Int64 // of all batches and their index records

	appendMutex sync.Mutex
	head        *segment // changing it also requires syncMutex
	batch       []byte   // the next batch, or empty
	batchOffset uint32
	space       space
}

// Append buffers entry and a copy of payload until the next Sync.
func (l *Log) Append(entry Entry, payload Payload) Location {
	valueChecksum := computeChecksum(payload.Value)
	tableChecksum := computeChecksum(payload.Table)
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.beginBatch()
	start := len(l.batch)
	entry.Location = Location{
		Segment: l.head.number, Offset: l.batchOffset + uint32(start),
		ValueBytes: uint32(len(payload.Value)), TableBytes: uint32(len(payload.Table)),
	}
	l.batch = appendEntryHeader(l.batch, &entry, valueChecksum, tableChecksum)
	l.batch = append(append(l.batch, payload.Value...), payload.Table...)
	l.space.appendedBytes += int64(2*getEntryHeaderBytes(l.batch[start:])+offsetBytes) + entry.Location.GetPayloadBytes()
	if entry.Kind.HasValue() {
		l.head.addValue(&entry)
	}
	return entry.Location
}

// GetEnd returns a Location that every replayed or appended entry precedes, and no later one. It may be called before Start.
func (l *Log) GetEnd() (end Location) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.head != nil {
		return Location{Segment: l.head.number, Offset: l.batchOffset + uint32(len(l.batch))}
	}
	if segments := *l.segments.Load(); len(segments) > 0 {
		last := segments[len(segments)-1]
		end = Location{Segment: last.number, Offset: max(last.length.Load(), last.lengthWithTail)}
	}
	return end
}

// GetFingerprints returns, by segment number, the sum of Entry.GetFingerprint of the replayed and appended values.
func (l *Log) GetFingerprints() map[uint32]uint64 {
	fingerprints := map[uint32]uint64{}
	for _, s := range *l.segments.Load() {
		fingerprints[s.number] = s.fingerprint.Load()
	}
	return fingerprints
}

// HasSegment reports false once compaction has deleted that segment.
func (l *Log) HasSegment(number uint32) bool { return l.findSegment(number) != nil }

// HasEntriesBefore reports false once compaction has deleted every entry that precedes end.
func (l *Log) HasEntriesBefore(end Location) bool {
	return (*l.segments.Load())[0].number <= end.Segment
}

// beginBatch reserves the batch header. The caller holds appendMutex.
func (l *Log) beginBatch() {
	if len(l.batch) == 0 {
		l.batch = append(l.batch, zeros[:batchHeaderBytes]...)
		l.space.appendedBytes += emptyBatchBytes + offsetBytes + batchHeaderBytes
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
		if len(batch) <= maxPreallocatingBatchBytes && l.getMaintenanceBytes() >= 0 {
			padding := zeros[:min(preallocationBytes, l.getMinSegmentBytes())]
			_, err = s.file.WriteAt(padding, int64(end))
			l.allocatedEnd += uint32(len(padding))
		}
	}
	if err == nil {
		err = l.monitor.syncFile(s.file)
	}
	if err == nil {
		err = s.verifyLink()
	}
	if err == nil {
		l.indexBuffer = appendBatchToIndex(l.indexBuffer[:0], batch, offset)
		_, err = l.indexFile.WriteAt(l.indexBuffer, s.indexBytes.Load())
	}
	if err != nil {
		return l.recordFailure(err)
	}
	s.length.Store(end)
	s.indexBytes.Add(int64(len(l.indexBuffer)))
	l.writtenBytes.Add(int64(len(batch) + len(l.indexBuffer)))
	if cap(batch) <= maxSpareBufferBytes {
		l.spareBatch = batch[:0]
	}
	return nil
}

// syncIndex makes the records in the head's index file durable. The caller holds manifestMutex.
func (l *Log) syncIndex() error {
	indexBytes := l.head.indexBytes.Load()
	if err := l.getFailure(); err != nil || indexBytes == l.syncedIndexBytes {
		return err
	}
	l.syncedIndexBytes = indexBytes
	return l.recordFailure(l.monitor.syncFile(l.indexFile))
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

// markDamaged schedules the compaction of s, which moves its readable values to intact files.
func (l *Log) markDamaged(s *segment, cause error) {
	if !s.isDamaged.Swap(true) {
		l.options.Logger.Error("a segment is damaged and will be rewritten", "segment", s.number, "error", cause)
	}
}

// Release declares that a value from Replay or Append is no longer needed. It ignores the zero Location.
func (l *Log) Release(location Location) {
	if s := l.findSegment(location.Segment); s != nil {
		s.liveBytes.Add(-location.GetCost())
		s.releasedBytes.Add(location.GetCost())
	}
}

func (l *Log) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure makes a non-nil err permanent: a failed fsync may have discarded data, and the next one would not say so.
// ErrDiskFull is exempt, because no file in use has changed.
func (l *Log) recordFailure(err error) error {
	if err != nil && !errors.Is(err, ErrDiskFull) {
		failure := err
		l.failure.CompareAndSwap(nil, &failure)
	}
	return err
}

// Close syncs the buffered entries, unless a write has failed, and releases the files.
func (l *Log) Close() (err error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if l.recovery == nil && l.getFailure() == nil {
		if err = l.Sync(); err == nil {
			err = l.syncIndex()
		}
	}
	l.failure.CompareAndSwap(nil, &os.ErrClosed)
	for _, s := range *l.segments.Load() {
		err = errors.Join(err, s.file.Close())
	}
	if l.indexFile != nil {
		err = errors.Join(err, l.indexFile.Close())
	}
	return errors.Join(err, l.lock.Close())
}
