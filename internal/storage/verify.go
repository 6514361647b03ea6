package storage

import (
	"cmp"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file detects files that are removed or replaced while the log is open.

// verifyLink fails if a restart would not find the file that s has open.
func (s *segment) verifyLink() error {
	if s.file.IsLinked() {
		return nil
	}
	return fmt.Errorf("%w: %s was removed or replaced", ErrCorrupt, formatFileName(s.number, segmentSuffix))
}

// VerifyFiles fails the log if the head is gone. It restores any other file that was removed, replaced or shortened:
// the manifest from memory, and a segment by compaction, which can still read the open file.
func (l *Log) VerifyFiles() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := cmp.Or(l.getFailure(), l.head.verifyLink()); err != nil {
		return l.recordFailure(err)
	}
	if err := l.checkUnreadableTails(); err != nil {
		return err
	}
	l.reserveManifestFiles()
	if !l.indexFile.IsLinked() {
		l.markDamaged(l.head, fmt.Errorf("%w: its index file was removed or replaced", ErrCorrupt))
	}
	segments := *l.segments.Load()
	for _, s := range segments {
		if err := cmp.Or(s.verifyLink(), l.verifySize(s, segmentSuffix, int64(s.length.Load())), l.verifySize(s, indexSuffix, s.indexBytes.Load())); err != nil {
			l.markDamaged(s, err)
		}
	}
	if name := l.findChangedManifest(); name != "" {
		l.options.Logger.Error("a copy of the manifest was removed, replaced or corrupted, and will be rewritten", "file", name)
		return l.saveSegments(segments)
	}
	return nil
}

func (l *Log) verifySize(s *segment, suffix string, minBytes int64) error {
	name := formatFileName(s.number, suffix)
	// An error such as EMFILE says nothing about the file.
	if size, _, err := getFileSize(l.fileSystem, name); err == nil && size < minBytes {
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrCorrupt, name, size, minBytes)
	}
	return nil
}

// Position says how much a log has made durable. The zero Position precedes that of every directory.
type Position wire.LogPosition

// GetPosition takes no lock, because manifestMutex is held across fsyncs. Each field is durable before it is visible.
// It may also be called after a failure and after Close.
func (l *Log) GetPosition() Position {
	position := *l.manifestPosition.Load()
	if segments := *l.segments.Load(); len(segments) > 0 {
		last := segments[len(segments)-1]
		position.Segment, position.Length = last.number, cmp.Or(last.lengthWithTail, last.length.Load())
	}
	return position
}

// GetSegmentLength returns wire.UnknownLength while read errors hide the length, and 0 if there is no such segment. It is called before Start.
func (l *Log) GetSegmentLength(number uint32) uint32 {
	if s := l.findSegment(number); s != nil {
		return cmp.Or(s.lengthWithTail, s.length.Load())
	}
	return 0
}

// PreviousPositions are the final positions of a process's closed Logs. Each is zero if there was no such Log.
type PreviousPositions struct {
	Last Position
	// LastComplete belongs to the last Log on whose contents anyone may have relied.
	// It applies to every directory but that of Last.
	LastComplete Position
	// AllowsOtherDirectory leaves it to the caller what a directory lacks that is neither of these two.
	AllowsOtherDirectory bool
}

// IsOtherDirectory reports whether position belongs to neither Last's directory nor LastComplete's.
func (p PreviousPositions) IsOtherDirectory(position Position) bool {
	return position.DirectoryID != p.Last.DirectoryID && position.DirectoryID != p.LastComplete.DirectoryID
}

func (p Position) checkSuccessorOf(positions PreviousPositions) error {
	if positions.AllowsOtherDirectory && positions.IsOtherDirectory(p) {
		return nil
	}
	previous := positions.Last
	if p.DirectoryID != previous.DirectoryID {
		previous = positions.LastComplete
	}
	if previous != (Position{}) && (p.DirectoryID != previous.DirectoryID || wire.LogPosition(p).IsBehind(wire.LogPosition(previous))) {
		return fmt.Errorf("%w: the files were removed, or replaced with older ones, while the server ran", ErrCorrupt)
	}
	return nil
}
