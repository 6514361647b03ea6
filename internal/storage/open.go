package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// recovery is the state between OpenLog and Start.
type recovery struct {
	fileNames       []string
	encodedManifest []byte
	entries         []manifestEntry
	loss            error
	tails           []tail
	hasHead         bool // the last segment can take more batches
}

// tail is the last batch of a segment whose final sync is not known to have succeeded.
type tail struct {
	segment *segment
	offset  uint32
}

// OpenLog locks and opens the log in fileSystem. If segmentBytes is zero, the size of a segment grows with the data.
func OpenLog(fileSystem FS, segmentBytes int) (*Log, error) {
	lock, err := fileSystem.Lock()
	if err != nil {
		return nil, err
	}
	l := &Log{fileSystem: fileSystem, lock: lock, fixedSegmentBytes: segmentBytes, recovery: &recovery{}}
	l.segments.Store(new([]*segment))
	if err := l.loadManifest(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return l, nil
}

// loadManifest falls back on the directory listing, with no metadata, if the manifest is missing or corrupt.
func (l *Log) loadManifest() (err error) {
	r := l.recovery
	if r.fileNames, err = l.fileSystem.List(); err != nil {
		return err
	}
	if r.encodedManifest, err = readFile(l.fileSystem, manifestName, new([]byte)); err != nil {
		return err
	}
	decoded, err := decodeManifest(r.encodedManifest)
	if !errors.Is(err, ErrCorrupt) {
		r.entries, l.metadata = decoded.segments, decoded.metadata
		return err
	}
	for _, name := range r.fileNames {
		if number, ok := parseFileName(name, segmentSuffix); ok {
			r.entries = append(r.entries, manifestEntry{number, unknownLength})
		}
	}
	if r.encodedManifest != nil {
		r.loss = err
	} else if len(r.entries) > 0 {
		r.loss = fmt.Errorf("%w: %s is missing", ErrCorrupt, manifestName)
	}
	return nil
}

// Replay passes every stored entry to apply, oldest first.
// It changes no segment, so a crash before Start leaves the damage detectable.
func (l *Log) Replay(apply func(Entry)) (Damage, error) {
	r := l.recovery
	damage := Damage{Loss: r.loss}
	var buffer []byte
	var tornErr error
	for _, listed := range r.entries {
		r.hasHead = false
		file, err := l.fileSystem.Open(formatFileName(listed.number, segmentSuffix))
		if errors.Is(err, fs.ErrNotExist) {
			damage.Loss = cmp.Or(damage.Loss, fmt.Errorf("%w: %w", ErrCorrupt, err))
			continue
		}
		if err != nil {
			return damage, err
		}
		s := &segment{number: listed.number, file: file, isSealed: true}
		segments := append(*l.segments.Load(), s)
		l.segments.Store(&segments)
		contents, err := l.replaySegment(s, listed.length, &buffer, apply)
		if err != nil {
			return damage, err
		}
		damage.Values = append(damage.Values, contents.damagedValues...)
		damage.Loss = cmp.Or(damage.Loss, contents.loss)
		if contents.length > 0 {
			damage.Loss = cmp.Or(damage.Loss, tornErr) // a later batch proves that the torn one was synced
		}
		if contents.isTorn {
			tornErr = newLossError(s.number, contents.length)
		}
	}
	return damage, nil
}

func (l *Log) replaySegment(s *segment, expectedLength uint32, buffer *[]byte, apply func(Entry)) (segmentContents, error) {
	contents, wasScanned, err := s.readContents(l.fileSystem, expectedLength, buffer)
	if err != nil {
		return contents, err
	}
	s.length.Store(contents.length)
	s.isDamaged.Store(len(contents.damagedValues) > 0)
	visitIndexEntries(contents.index, s.number, func(entry Entry) {
		if entry.Kind != KindCommit {
			s.liveBytes.Add(getLiveCost(entry.Location))
		}
		apply(entry)
	})
	switch r := l.recovery; {
	case wasScanned && expectedLength == unknownLength:
		r.tails = append(r.tails, tail{s, contents.lastBatchOffset})
		r.hasHead, l.headIndex = contents.loss == nil, contents.index
	case wasScanned && contents.loss == nil:
		s.writeIndexFile(l.fileSystem, contents.index)
	}
	return contents, nil
}

// Start makes metadata and everything that Replay reported durable, and permits writes. The
// next Replay may not report the same Damage, so metadata must account for it.
// Start needs no free space unless the manifest has changed.
func (l *Log) Start(metadata []byte) (err error) {
	r := l.recovery
	for _, t := range r.tails {
		if err := t.rewriteBatch(); err != nil {
			return err
		}
	}
	l.metadata = metadata
	if r.hasHead {
		err = l.resumeHead()
	} else {
		l.headIndex = nil
		l.head, err = l.addSegment()
	}
	if err != nil {
		return err
	}
	l.batchOffset, l.allocatedEnd = l.head.length.Load(), l.head.length.Load()
	l.isTailGuarded = l.batchOffset == 0
	l.removeUnlistedFiles()
	l.recovery = nil
	return nil
}

// rewriteBatch makes the batch durable. A sync alone would not suffice: after
// a failed one, the page cache may hold data that it will never write.
func (t tail) rewriteBatch() error {
	batch, err := readRange(t.segment.file, new([]byte), int64(t.offset), int(t.segment.length.Load()-t.offset))
	if err != nil || len(batch) == 0 {
		return err
	}
	if _, err := t.segment.file.WriteAt(batch, int64(t.offset)); err != nil {
		return err
	}
	return t.segment.file.Sync()
}

// resumeHead removes any torn write from the last segment, and makes the manifest durable.
func (l *Log) resumeHead() error {
	segments := *l.segments.Load()
	l.head = segments[len(segments)-1]
	l.head.isSealed = false
	if err := l.head.file.Truncate(int64(l.head.length.Load())); err != nil {
		return err
	}
	if err := l.head.file.Sync(); err != nil {
		return err
	}
	if bytes.Equal(l.buildManifest(segments), l.recovery.encodedManifest) {
		return l.fileSystem.SyncDirectory()
	}
	return l.saveSegments(segments)
}

// removeUnlistedFiles deletes what an interrupted rotation or compaction left behind. The next Start retries after a failure.
func (l *Log) removeUnlistedFiles() {
	for _, name := range l.recovery.fileNames {
		for _, suffix := range []string{segmentSuffix, indexSuffix} {
			if number, ok := parseFileName(name, suffix); ok && l.findSegment(number) == nil {
				_ = l.fileSystem.Remove(name)
			}
		}
	}
}

// addSegment creates an empty segment and lists it in the manifest. The caller holds manifestMutex.
func (l *Log) addSegment() (*segment, error) {
	segments := *l.segments.Load()
	s := &segment{number: 1}
	if len(segments) > 0 {
		s.number = segments[len(segments)-1].number + 1
	}
	// If a segment with this number was lost, its index file must not describe the new one.
	err := l.fileSystem.Remove(formatFileName(s.number, indexSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, l.recordFailure(err)
	}
	if s.file, err = l.fileSystem.Create(formatFileName(s.number, segmentSuffix)); err != nil {
		return nil, l.recordFailure(err)
	}
	if err = s.file.Sync(); err == nil {
		err = l.fileSystem.SyncDirectory()
	}
	if err == nil {
		err = l.saveSegments(append(slices.Clip(segments), s))
	}
	if err != nil {
		return nil, errors.Join(l.recordFailure(err), s.file.Close())
	}
	return s, nil
}
