// Package spool keeps frames in unlinked files while slow connections transfer them, if a server's memory budgets are full.
package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
)

const (
	// MaxFileCount is the usual limit of New.
	MaxFileCount = 512
	maxBytes     = 1 << 30
	// fileName exists only while a file is created. A crash can leave it behind, empty, until the next one.
	fileName = "transfer.spool"
)

// ErrFull is the error of a Spool that is nil or at a limit.
var ErrFull = errors.New("the spool has no space")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Spool bounds the count and the size of its files. It is safe for concurrent use.
type Spool struct {
	path          string
	maxFileCount  int
	getSpareBytes func() int64

	createMutex sync.Mutex // guards the file at path

	mutex     sync.Mutex // is never held during a system call
	fileCount int
	byteCount int64
}

// New returns a Spool in directory, whose files together may have up to getSpareBytes.
func New(directory string, maxFileCount int, getSpareBytes func() int64) *Spool {
	return &Spool{path: filepath.Join(directory, fileName), maxFileCount: maxFileCount, getSpareBytes: getSpareBytes}
}

// GetFileCount returns the number of files that have not been closed.
func (s *Spool) GetFileCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fileCount
}

// CreateFile returns an empty file for size bytes. It waits for the disk.
func (s *Spool) CreateFile(size int) (*File, error) {
	if s == nil || !s.tryReserve(size, s.getSpareBytes()) {
		return nil, ErrFull
	}
	file, err := s.openUnlinkedFile()
	if err != nil {
		s.release(size)
		return nil, err
	}
	return &File{spool: s, file: file, size: size}, nil
}

func (s *Spool) tryReserve(size int, spareBytes int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fileCount >= s.maxFileCount || s.byteCount+int64(size) > min(maxBytes, spareBytes) {
		return false
	}
	s.fileCount++
	s.byteCount += int64(size)
	return true
}

func (s *Spool) release(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fileCount--
	s.byteCount -= int64(size)
}

func (s *Spool) openUnlinkedFile() (*os.File, error) {
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	file, err := os.OpenFile(s.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(s.path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// File is written whole and then read once, by one goroutine at a time. Any goroutine may call Close.
type File struct {
	spool     *Spool
	file      *os.File
	closeOnce sync.Once

	size, writtenBytes, readBytes int
	writtenChecksum, readChecksum uint32
}

// GetSize returns the argument of CreateFile.
func (f *File) GetSize() int { return f.size }

// GetMissingBytes returns how much remains to be appended.
func (f *File) GetMissingBytes() int { return f.size - f.writtenBytes }

// AppendBytes takes at most GetMissingBytes.
func (f *File) AppendBytes(data []byte) error {
	f.writtenBytes += len(data)
	f.writtenChecksum = crc32.Update(f.writtenChecksum, checksumTable, data)
	_, err := f.file.Write(data)
	return err
}

// ReadNext fills destination. The call for the last byte fails if the disk has changed any.
func (f *File) ReadNext(destination []byte) error {
	if _, err := io.ReadFull(io.NewSectionReader(f.file, int64(f.readBytes), int64(len(destination))), destination); err != nil {
		return fmt.Errorf("read the spooled frame at offset %d: %w", f.readBytes, err)
	}
	f.readBytes += len(destination)
	f.readChecksum = crc32.Update(f.readChecksum, checksumTable, destination)
	if f.readBytes == f.size && f.readChecksum != f.writtenChecksum {
		return fmt.Errorf("the spooled frame's checksum is %#x, expected %#x", f.readChecksum, f.writtenChecksum)
	}
	return nil
}

// Close frees the file's space in the background, because that may wait for the disk.
func (f *File) Close() {
	f.closeOnce.Do(func() {
		go func() {
			_ = f.file.Close()
			f.spool.release(f.size)
		}()
	})
}
