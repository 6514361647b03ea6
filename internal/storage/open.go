package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Options configure a Log.
type Options struct {
	// SegmentBytes fixes the size of a segment, which by default grows with the data.
	SegmentBytes int
	// NewDirectoryID is a random number, which a directory adopts if it has no ID yet.
	NewDirectoryID uint64
	// Previous describes this process's earlier Logs at the same path. Replay reports a loss if the files are older.
	Previous PreviousPositions
	// ReplacesUnreadableManifest takes a manifest with read errors for lost, instead of returning ErrUnreadableManifest.
	ReplacesUnreadableManifest bool
	// Now returns the wall-clock time. If it is nil, a released value may stay in the files without a deadline.
	Now func() time.Time
	// GetMonotonicTime, which must be positive, times the disk for Log.IsSlow. If it is nil, no disk is slow.
	GetMonotonicTime func() time.Duration
	Logger           *slog.Logger
}

// recovery is the state between OpenLog and Start.
type recovery struct {
	segments []manifestEntry
	loss     error
	scans    []scannedSegment
}

// scannedSegment is a segment whose index file may be incomplete.
type scannedSegment struct {
	*segment
	contents  segmentContents
	wasSealed bool
}

// OpenLog locks and opens the log in fileSystem.
func OpenLog(fileSystem FS, options Options) (*Log, error) {
	fileSystem, lock, err := lockDirectory(fileSystem)
	if err != nil {
		return nil, err
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	l := &Log{fileSystem: fileSystem, lock: lock, options: options, recovery: &recovery{}}
	l.monitor.getTime = options.GetMonotonicTime
	l.segments.Store(new([]*segment))
	if err := l.loadManifest(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return l, nil
}

// Replay passes every stored entry to apply, oldest first.
// It repairs nothing, so a crash before Start leaves the damage detectable.
func (l *Log) Replay(apply func(Entry)) (damage Damage, err error) {
	if err := l.migrateDirectory(); err != nil {
		return damage, err
	}
	if err := l.listSegments(); err != nil {
		return damage, err
	}
	r := l.recovery
	var buffer []byte
	var tornErr error
	for index, listed := range r.segments {
		if index > 0 && listed.number != r.segments[index-1].number+1 {
			tornErr = nil // See hasUnreadEnd.
		}
		contents, err := l.replaySegment(listed, &buffer, apply)
		if err != nil {
			return damage, err
		}
		damage.Values = append(damage.Values, contents.damagedValues...)
		if contents.hasUnreadableTail() {
			damage.UnreadableTails = append(damage.UnreadableTails, Location{Segment: listed.number, Offset: contents.length})
		} else {
			r.loss = cmp.Or(r.loss, contents.loss)
		}
		if contents.length > emptyBatchBytes {
			r.loss = cmp.Or(r.loss, tornErr) // A later batch proves that the torn one was synced.
		}
		if contents.isTorn {
			tornErr = newLossError(listed.number, contents.length)
		}
	}
	r.loss = cmp.Or(r.loss, l.GetPosition().checkSuccessorOf(l.options.Previous))
	damage.Loss = r.loss
	l.estimateLastPurgeCheck()
	return damage, nil
}

// listSegments takes the segments from the manifest, or from the directory if the manifest is lost or stale.
func (l *Log) listSegments() error {
	r := l.recovery
	names, err := l.fileSystem.List()
	if err != nil {
		return err
	}
	var present []manifestEntry
	for _, name := range names {
		number, ok := parseFileName(name)
		if !ok || !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		present = append(present, manifestEntry{number, unknownLength})
		if slices.ContainsFunc(l.manifest.segments, func(listed manifestEntry) bool { return listed.number >= number }) {
			continue
		}
		// A segment is listed before it takes its first entry.
		if size, _, err := getFileSize(l.fileSystem, name); err != nil {
			return err
		} else if size > emptyBatchBytes {
			r.loss = cmp.Or(r.loss, fmt.Errorf("%w: every copy of the manifest is missing, corrupt or older than %s", ErrCorrupt, name))
		}
	}
	if r.segments = l.manifest.segments; r.loss != nil {
		r.segments = present
	}
	return nil
}

func (l *Log) replaySegment(listed manifestEntry, buffer *[]byte, apply func(Entry)) (contents segmentContents, err error) {
	name := formatFileName(listed.number, segmentSuffix)
	file, err := l.fileSystem.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		if listed.length == unknownLength {
			return segmentContents{loss: fmt.Errorf("%w: %w", ErrCorrupt, err)}, nil
		}
		// An empty file is as evidently damaged, and the index file says which values are lost.
		file, err = l.fileSystem.Create(name)
	}
	if err != nil {
		return contents, err
	}
	s := &segment{number: listed.number, file: file, isSealed: true}
	segments := append(*l.segments.Load(), s)
	l.segments.Store(&segments)
	if contents, err = l.readSegment(s, listed.length, buffer); err != nil {
		return contents, err
	}
	s.length.Store(contents.length)
	s.indexBytes.Store(int64(len(contents.index)))
	if contents.isDamaged() {
		l.markDamaged(s, cmp.Or(contents.loss, ErrCorrupt))
	}
	for entry := range decodeEntries(contents.index, s.number) {
		if entry.Kind.HasValue() {
			s.addValue(&entry)
		}
		apply(entry)
	}
	if contents.hasUnreadableTail() { // Start must change neither of its files.
		s.lengthWithTail = listed.length
	} else if contents.wasScanned {
		l.recovery.scans = append(l.recovery.scans, scannedSegment{s, contents, listed.length != unknownLength})
	}
	return contents, nil
}

// readSegment is readContents, and also reports the loss of the empty batch that addSegment wrote.
func (l *Log) readSegment(s *segment, listedLength uint32, buffer *[]byte) (segmentContents, error) {
	contents, err := s.readContents(l.fileSystem, listedLength, buffer)
	if err == nil && contents.length == 0 && listedLength != 0 && l.manifest.formatVersion > 1 {
		contents.loss = newLossError(s.number, 0)
	}
	return contents, err
}

// Start makes metadata and everything that Replay reported durable, and permits writes. The
// next Replay may not report the same Damage, so metadata must account for it.
// Start needs no free space unless the metadata has changed or a file is damaged.
func (l *Log) Start(metadata []byte) error {
	r := l.recovery
	for _, scanned := range r.scans {
		if err := scanned.finishTail(r.loss != nil); err != nil {
			return err
		}
	}
	if err := l.startHead(metadata); err != nil {
		return err
	}
	// An index file may be the evidence of a loss, so it changes only after the metadata is durable.
	for _, scanned := range r.scans {
		if err := l.rewriteIndex(scanned); err != nil {
			return err
		}
	}
	// The last process may have renamed the manifest without a sync.
	if err := l.fileSystem.SyncDirectory(); err != nil {
		return err
	}
	l.batchOffset, l.allocatedEnd = l.head.length.Load(), l.head.length.Load()
	l.removeUnlistedFiles()
	l.reserveManifestFiles()
	l.savePurgeTime() // The first append renews the time that estimateLastPurgeCheck uses without that file.
	l.recovery = nil
	return l.measureSpace()
}

// finishTail makes the last batch durable. A sync alone would not suffice: after a failed one, the page cache may
// hold data that it will never write. It removes what follows the batch, unless that may be the evidence of a loss.
func (s scannedSegment) finishTail(hasLoss bool) error {
	batch := s.contents.unconfirmedBatch
	offset := int64(s.contents.length) - int64(len(batch))
	switch {
	case s.wasSealed || s.contents.isUnreadable: // A write to part of an unreadable block fails.
		return nil
	case hasLoss:
		return writeAndSync(s.file, offset, batch)
	}
	return replaceTail(s.file, offset, batch)
}

// HasDamagedEnd reports, between Replay and Start, whether damage keeps Start from continuing the last segment.
func (l *Log) HasDamagedEnd() bool {
	if segments := *l.segments.Load(); len(segments) > 0 && segments[len(segments)-1].lengthWithTail != 0 {
		return true
	}
	return slices.ContainsFunc(l.recovery.scans, func(s scannedSegment) bool { return !s.wasSealed && s.contents.isDamaged() })
}

// hasUnreadEnd reports whether read errors may hide a torn batch at the end of the log, or of the segment that a rotation was sealing.
// The next segment then skips a number, which tells a later Replay that its batches do not prove that this one was synced.
func (l *Log) hasUnreadEnd() bool {
	segments := *l.segments.Load()
	return slices.ContainsFunc(segments, func(s *segment) bool {
		return s.lengthWithTail == unknownLength && s.number+1 >= segments[len(segments)-1].number
	})
}

// startHead continues the last segment if it is intact, or else adds one, and saves the manifest if it has changed.
func (l *Log) startHead(metadata []byte) (err error) {
	r, segments := l.recovery, *l.segments.Load()
	isIntact := r.loss == nil && !l.HasDamagedEnd() && !l.hasUnreadEnd()
	isUnchanged := bytes.Equal(metadata, l.manifest.metadata) && l.findChangedManifest() == ""
	l.manifest.metadata = metadata
	if l.manifest.formatVersion != formatVersion {
		l.manifest.directoryID, isIntact = l.options.NewDirectoryID, false
	}
	if !isIntact {
		l.head, l.indexFile, err = l.addSegment(l.hasUnreadEnd())
		return err
	}
	l.head = segments[len(segments)-1]
	l.head.isSealed = false
	if l.indexFile, err = openOrCreateFile(l.fileSystem, formatFileName(l.head.number, indexSuffix)); err != nil || isUnchanged {
		return err
	}
	return l.saveSegments(segments)
}

// rewriteIndex writes over the old file, whose contents are mostly the same, so that a crash loses no record.
func (l *Log) rewriteIndex(s scannedSegment) error {
	file, err := openOrCreateFile(l.fileSystem, formatFileName(s.number, indexSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	if s.contents.isIndexUnreadable {
		err = file.Truncate(0)
	}
	if err == nil {
		err = replaceTail(file, 0, s.contents.index)
	}
	if errors.Is(err, syscall.ENOSPC) {
		l.markDamaged(s.segment, err)
		return nil
	}
	return err
}

// removeUnlistedFiles deletes what an interrupted rotation or compaction left behind. The next Start retries after a failure.
func (l *Log) removeUnlistedFiles() {
	names, _ := l.fileSystem.List()
	for _, name := range names {
		if number, ok := parseFileName(name); ok && l.findSegment(number) == nil {
			_ = l.fileSystem.Remove(name)
		}
	}
}

// addSegment creates a segment and its index file, and lists it in the manifest. The segment
// starts with an empty batch, so that an empty or zeroed file is not valid. The caller holds manifestMutex.
func (l *Log) addSegment(skipsNumber bool) (s *segment, indexFile File, err error) {
	segments := *l.segments.Load()
	s = &segment{number: 1}
	if len(segments) > 0 {
		s.number = segments[len(segments)-1].number + 1
	}
	// A missing last segment is listed but not open. A new file of that name would hide its loss after a crash.
	if listed := l.manifest.segments; len(listed) > 0 {
		s.number = max(s.number, listed[len(listed)-1].number+1)
	}
	if skipsNumber {
		s.number++
	}
	batch := finishBatch(make([]byte, batchHeaderBytes), s.number, 0)
	index := appendBatchToIndex(nil, batch, 0)
	s.length.Store(emptyBatchBytes)
	s.indexBytes.Store(int64(len(index)))
	if indexFile, err = createFile(l.fileSystem, formatFileName(s.number, indexSuffix), index); err != nil {
		return nil, nil, l.recordFailure(err)
	}
	if s.file, err = createFile(l.fileSystem, formatFileName(s.number, segmentSuffix), batch); err != nil {
		return nil, nil, errors.Join(l.recordFailure(err), indexFile.Close())
	}
	if err = l.fileSystem.SyncDirectory(); err == nil {
		err = l.saveSegments(append(slices.Clip(segments), s))
	}
	if err != nil {
		return nil, nil, errors.Join(l.recordFailure(err), s.file.Close(), indexFile.Close())
	}
	return s, indexFile, nil
}
