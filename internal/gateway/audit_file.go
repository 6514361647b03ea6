package gateway

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/atomicfile"
)

const (
	// pipeTimeout is how long a full pipe may delay an entry. After that, each attempt has pipeRetryTimeout.
	pipeTimeout      = time.Second
	pipeRetryTimeout = time.Millisecond
)

// auditFile is one open file of the audit log. Other processes may append to it, truncate it,
// rename it and remove it. It may also be a pipe or a terminal.
type auditFile struct {
	file      *os.File
	info      fs.FileInfo
	syncFile  func() error
	writeFile func(*os.File, []byte) (int, error)

	writtenBytes int64  // by this process, including those of short writes
	hasFailed    bool   // the last write failed
	isDirty      bool   // a write to a regular file followed the last fsync
	hasLostPages bool   // an fsync has failed since the last write
	hasReadError bool   // isTruncated has failed to read the file, and so may have missed a truncation
	lastLine     []byte // the last line that this process wrote to a regular file
	endOffset    int64  // of lastLine
}

func openAuditFile(path string, creationFlag int) (*auditFile, error) {
	flags := os.O_RDWR
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		flags = os.O_WRONLY | syscall.O_NONBLOCK // A pipe without a reader must fail.
	}
	file, err := os.OpenFile(path, flags|os.O_APPEND|creationFlag, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = syncFileName(path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &auditFile{file: file, info: info, syncFile: file.Sync, writeFile: (*os.File).Write}, nil
}

// syncFileName keeps a power loss from removing a new file together with its synced entries.
func syncFileName(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A rotation has renamed the file since it was opened. An append checks the path, and opens the next one.
	}
	if err != nil {
		return err
	}
	err = atomicfile.SyncDirectory(filepath.Dir(target))
	if errors.Is(err, fs.ErrPermission) {
		return nil // The administrator has created the file in a directory that the gateway may not list.
	}
	return err
}

// writeLine appends line. If that may have completed a partial line, which a power loss
// or a full disk left in this process or another, it appends line again.
func (f *auditFile) writeLine(line []byte) error {
	if !f.info.Mode().IsRegular() {
		return f.writeToStream(line)
	}
	f.isDirty = true
	if f.hasLostPages { // On disk they read as NUL bytes, which would otherwise be the start of line.
		if err := f.writeText([]byte("\n")); err != nil {
			return err
		}
		f.hasLostPages = false
	}
	for {
		if err := f.writeText(line); err != nil {
			return err
		}
		endOffset, err := f.file.Seek(0, io.SeekCurrent)
		if err != nil {
			return err
		}
		startOffset := endOffset - int64(len(line))
		isContiguous := startOffset == f.endOffset
		if !isContiguous && f.isTruncated() {
			return nil // lastLine stays, so that isTruncated tells the caller too.
		}
		f.lastLine, f.endOffset = line, endOffset
		if isContiguous || startOffset == 0 {
			return nil
		}
		if hasNewline, _ := f.hasTextBefore(startOffset, []byte("\n")); hasNewline {
			return nil
		}
	}
}

func (f *auditFile) writeToStream(line []byte) error {
	timeout := pipeTimeout
	if f.hasFailed {
		timeout = pipeRetryTimeout
	}
	_ = f.file.SetWriteDeadline(time.Now().Add(timeout)) // Not every device supports deadlines.
	err := f.writeText(line)
	f.hasFailed = err != nil
	return err
}

func (f *auditFile) writeText(text []byte) error {
	byteCount, err := f.writeFile(f.file, text)
	f.writtenBytes += int64(byteCount)
	return err
}

func (f *auditFile) hasTextBefore(endOffset int64, expected []byte) (bool, error) {
	actual := make([]byte, len(expected))
	_, err := f.file.ReadAt(actual, endOffset-int64(len(expected)))
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil && bytes.Equal(actual, expected), err
}

// isTruncated compares content, because another process may have restored the file's size.
// Read errors count as one truncation, once a read succeeds again.
func (f *auditFile) isTruncated() bool {
	hasText, err := f.hasTextBefore(f.endOffset, f.lastLine)
	if err != nil {
		f.hasReadError = true
		return false
	}
	return !hasText || f.hasReadError
}

// forgetTruncation makes isTruncated false.
func (f *auditFile) forgetTruncation() { f.lastLine, f.endOffset, f.hasReadError = nil, 0, false }

func (f *auditFile) isAt(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(f.info, info)
}

// sync does nothing for a pipe or a terminal, where fsync is an error.
func (f *auditFile) sync() error {
	if !f.isDirty {
		return nil
	}
	err := f.syncFile()
	f.isDirty, f.hasLostPages = false, f.hasLostPages || err != nil
	return err
}

func (f *auditFile) close() error { return errors.Join(f.sync(), f.file.Close()) }
