package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	// A segment is closed once it has maxSegmentBytes, or its first entry is maxSegmentAge old.
	maxSegmentBytes = 64 << 20
	maxSegmentAge   = time.Hour

	// A segment's name ends with closedSuffix, followed by openSuffix as long as it is written.
	closedSuffix   = ".jsonl"
	openSuffix     = ".open"
	nameTimeLayout = "20060102T150405Z"

	maxSegmentBatchLength = 4096
	// maxAttemptCount bounds the segments that one batch is written to while another program keeps moving them.
	maxAttemptCount = 3
)

// segmentSink appends to one file at a time in a directory, and never opens a file that it has closed.
type segmentSink struct {
	directory    string
	runID        string
	wrapFile     func(*os.File) File
	reportDamage func(path string)
	logger       *slog.Logger

	segmentCount int
	current      *segment // nil after a failure
}

// segment is an open file that has only whole and durable lines between the calls of appendLines.
type segment struct {
	path         string
	file         *os.File
	writer       File
	info         fs.FileInfo
	size         int64
	firstEntryAt time.Time
}

func openSegmentSink(options Options, runID string, reportDamage func(path string)) (*segmentSink, error) {
	if err := atomicfile.CreateDirectory(options.Directory, 0o700); err != nil {
		return nil, err
	}
	s := &segmentSink{directory: options.Directory, runID: runID, wrapFile: options.WrapFile, reportDamage: reportDamage, logger: options.Logger}
	// A crash has left such a file, or another gateway shares the directory. That one then starts its next segment.
	if err := s.publishOpenSegments(""); err != nil {
		return nil, err
	}
	if err := s.createSegment(); err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return nil, err
	}
	return s, nil
}

// publishOpenSegments closes the segments whose names contain namePart. It fails only if the directory is unreadable.
func (s *segmentSink) publishOpenSegments(namePart string) error {
	files, err := os.ReadDir(s.directory)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), closedSuffix+openSuffix) && strings.Contains(file.Name(), namePart) {
			if err := publishSegment(filepath.Join(s.directory, file.Name())); err != nil {
				s.logger.Warn("cannot close an earlier audit segment", "error", err)
			}
		}
	}
	return err
}

func (*segmentSink) maxLineCount() int { return maxSegmentBatchLength }

// commitLines checks the segment after the fsync too. That proves that lines were in the file before
// anybody renamed it, and so before an archiver could have read it.
func (s *segmentSink) commitLines(lines []byte) error {
	var earlierAttempt error
	for range maxAttemptCount {
		if err := s.prepareSegment(); err != nil || len(lines) == 0 {
			return errors.Join(err, earlierAttempt)
		}
		if err := s.current.appendLines(lines); err != nil {
			if errors.Is(err, errMayBeWritten) {
				_ = s.close() // err is the cause of any failure.
			}
			return errors.Join(err, earlierAttempt)
		}
		if s.current.isAt(s.current.path) {
			return nil
		}
		earlierAttempt = fmt.Errorf("another program has changed or moved %s; %w", s.current.path, errMayBeWritten)
	}
	return earlierAttempt
}

// prepareSegment makes s.current a segment that accepts more lines.
func (s *segmentSink) prepareSegment() error {
	if current := s.current; current != nil {
		isIntact := current.isAt(current.path)
		if isIntact && !current.isDue() {
			return nil
		}
		if !isIntact && current.size > 0 && !current.isAt(getClosedPath(current.path)) {
			s.reportDamage(current.path)
		}
		_ = s.close() // The entries are durable under either name.
	}
	_ = s.publishOpenSegments(s.runID) // The directory may have been missing when one was closed.
	return s.createSegment()
}

func (s *segmentSink) createSegment() error {
	name := fmt.Sprintf("%s-%s-%06d", time.Now().UTC().Format(nameTimeLayout), s.runID, s.segmentCount+1)
	path := filepath.Join(s.directory, name+closedSuffix+openSuffix)
	// Without O_APPEND, because Windows cannot truncate such a file.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	s.segmentCount++
	s.current = &segment{path: path, file: file, writer: s.wrapFile(file)}
	if s.current.info, err = file.Stat(); err == nil {
		err = atomicfile.SyncDirectory(s.directory) // Otherwise a power loss could remove the file with its synced entries.
	}
	if err != nil {
		return errors.Join(err, s.close())
	}
	return nil
}

// close closes the current segment, if there is one.
func (s *segmentSink) close() error {
	current := s.current
	if current == nil {
		return nil
	}
	s.current = nil
	return errors.Join(current.file.Close(), publishSegment(current.path))
}

// appendLines removes lines again after a failure, so that a refused request leaves no entry.
func (s *segment) appendLines(lines []byte) error {
	_, err := s.writer.Write(lines)
	if err == nil {
		err = s.writer.Sync()
	}
	if err != nil {
		if s.discardUncommittedLines() != nil {
			return fmt.Errorf("%w; %w", err, errMayBeWritten)
		}
		return err
	}
	if s.size == 0 {
		s.firstEntryAt = time.Now()
	}
	s.size += int64(len(lines))
	return nil
}

func (s *segment) discardUncommittedLines() error {
	_, err := s.file.Seek(s.size, io.SeekStart)
	if err := errors.Join(err, s.writer.Truncate(s.size), s.writer.Sync()); err != nil {
		return err
	}
	if !s.isAt(s.path) { // An archiver may have read the lines.
		return fs.ErrNotExist
	}
	return nil
}

// isAt reports whether path names the segment's file, and no other program has changed its size.
func (s *segment) isAt(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, s.info) && info.Size() == s.size
}

func (s *segment) isDue() bool {
	return s.size >= maxSegmentBytes || (s.size > 0 && time.Since(s.firstEntryAt) >= maxSegmentAge)
}

func getClosedPath(openPath string) string { return strings.TrimSuffix(openPath, openSuffix) }

// publishSegment gives the file at openPath its final name and makes it read-only, or removes it if it is empty.
// It ignores a file that another program has moved.
func publishSegment(openPath string) (err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}()
	_ = terminateLastLine(openPath) // On a full disk the archiver needs the file most.
	path := getClosedPath(openPath)
	if err := os.Rename(openPath, path); err != nil {
		return err
	}
	// The size counts only after the rename, because until then another gateway may commit lines to the file.
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		return os.Remove(path)
	}
	_ = os.Chmod(path, info.Mode().Perm()&^0o222) // Not every file system has modes.
	return nil
}

// terminateLastLine ends a line that a crash has cut off. In concatenated segments, it would otherwise spoil the next entry.
func terminateLastLine(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var lastByte [1]byte
	if _, err := file.ReadAt(lastByte[:], info.Size()-1); err != nil || lastByte[0] == '\n' {
		return err
	}
	_, err = file.WriteString("\n")
	return err
}
