package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// A read error may end, so it proves no loss. This file keeps what follows an unreadable
// header, the tail of its segment, until it is readable again or the caller gives it up.

// hasUnreadableTail reports whether read errors may be the only cause of c.loss.
func (c *segmentContents) hasUnreadableTail() bool {
	return c.loss != nil && (c.isUnreadable || c.isIndexUnreadable)
}

// checkDiskReadable fails if the directory has segments or index files, and all of them return read errors.
func (l *Log) checkDiskReadable() error {
	names, err := l.fileSystem.List()
	if err != nil {
		return err
	}
	var readErr error
	for _, name := range names {
		if _, ok := parseFileName(name); !ok {
			continue
		}
		file, err := l.fileSystem.Open(name)
		if err != nil {
			return err
		}
		_, err = file.ReadAt(make([]byte, 1), 0)
		_ = file.Close()
		if err == nil {
			return nil
		}
		if !errors.Is(err, io.EOF) {
			readErr = fmt.Errorf("%w: no file of the log can be read; repair or replace the disk: %w", ErrUnreadable, err)
		}
	}
	return readErr
}

// ErrUnreadableManifest means that no copy of the manifest is valid, and that read errors may be the cause.
var ErrUnreadableManifest = errors.New("the manifest returns read errors")

func (l *Log) checkManifestsReadable() error {
	for _, name := range manifestNames {
		data, hasReadError, err := readFile(l.fileSystem, name, new([]byte))
		if err != nil {
			return err
		}
		if _, err := decodeManifest(data); hasReadError || err == nil { // A valid copy was unreadable a moment ago.
			return fmt.Errorf("%w: %s", ErrUnreadableManifest, name)
		}
	}
	return nil
}

// checkUnreadableTails fails the log once an unreadable tail can be read, because only Replay can apply it.
// The caller holds manifestMutex.
func (l *Log) checkUnreadableTails() error {
	isReadable := slices.ContainsFunc(*l.segments.Load(), func(s *segment) bool {
		if s.lengthWithTail == 0 {
			return false
		}
		contents, err := l.readSegment(s, s.lengthWithTail, new([]byte))
		return err == nil && !contents.hasUnreadableTail()
	})
	if isReadable {
		return l.recordFailure(ErrReadableAgain)
	}
	return nil
}

// DiscardUnreadableTails gives up Damage.UnreadableTails. The saved metadata must already treat them as lost.
func (l *Log) DiscardUnreadableTails() {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	for _, s := range *l.segments.Load() {
		if s.lengthWithTail != 0 { // GetPosition reads that of the head, which is 0, without a lock.
			s.lengthWithTail = 0
		}
	}
}
