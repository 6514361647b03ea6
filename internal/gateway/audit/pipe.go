package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/util/hangup"
)

const (
	// pipeTimeout is how long a full pipe may delay an entry. After that, each attempt has pipeRetryTimeout.
	pipeTimeout      = time.Second
	pipeRetryTimeout = time.Millisecond
)

// pipeSink writes to whichever pipe or device is at a path. A line counts as durable once the pipe has it.
type pipeSink struct {
	path     string
	wrapFile func(*os.File) File

	file         *os.File
	writer       File
	info         fs.FileInfo
	writeTimeout time.Duration
}

func openPipeSink(options Options) (*pipeSink, error) {
	s := &pipeSink{path: options.PipePath, wrapFile: options.WrapFile}
	return s, s.reopenFile()
}

// reopenFile never creates a file, because a collector that recreates its pipe would remove that file with its entries.
func (s *pipeSink) reopenFile() error {
	file, err := os.OpenFile(s.path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails for a pipe without a reader.
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = fmt.Errorf("%s is a regular file, expected a pipe or a device", s.path)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	_ = s.file.Close() // It is nil at first.
	s.file = file
	s.writer = s.wrapFile(file)
	s.info = info
	s.writeTimeout = pipeTimeout
	return nil
}

// maxLineCount is 1, because only a short write to a pipe is atomic, and there is no fsync to share.
func (*pipeSink) maxLineCount() int { return 1 }

func (s *pipeSink) commitLines(line []byte) error {
	if info, err := os.Stat(s.path); err != nil || !os.SameFile(info, s.info) {
		if err := s.reopenFile(); err != nil {
			return err
		}
	}
	if s.info.Mode().Type() == fs.ModeNamedPipe && hangup.HasPeerClosed(s.file) {
		return fmt.Errorf("the pipe %s has no reader: %w", s.path, syscall.EPIPE)
	}
	if len(line) == 0 {
		return nil
	}
	_ = s.file.SetWriteDeadline(time.Now().Add(s.writeTimeout)) // Not every device supports deadlines.
	writtenBytes, err := s.writer.Write(line)
	if err == nil {
		s.writeTimeout = pipeTimeout
		return nil
	}
	s.writeTimeout = pipeRetryTimeout
	if writtenBytes > 0 {
		return fmt.Errorf("%w; %w", err, errMayBeWritten)
	}
	return err
}

func (s *pipeSink) close() error { return s.file.Close() }
