package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/atomicfile"
)

// FS is one directory. Create, Rename and Remove are durable only after SyncDirectory.
type FS interface {
	// Lock excludes other users of the directory until the result is closed.
	Lock() (io.Closer, error)
	// Open opens a file for reading and writing. If there is none, the error is fs.ErrNotExist.
	Open(name string) (File, error)
	// Create opens an empty file, and truncates it if it exists.
	Create(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	// List returns the file names in ascending order.
	List() ([]string, error)
	SyncDirectory() error
}

// File is an open file. WriteAt and Truncate are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// DirectoryFS is the FS of the operating system's directory with that path. Lock creates the directory.
type DirectoryFS string

func (d DirectoryFS) getPath(name string) string { return filepath.Join(string(d), name) }

// Lock implements FS.
func (d DirectoryFS) Lock() (io.Closer, error) {
	if _, err := os.Stat(string(d)); errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(string(d), 0o700); err != nil {
			return nil, err
		}
		if err := atomicfile.SyncDirectory(d.getPath("..")); err != nil {
			return nil, err
		}
	}
	lock := flock.New(d.getPath("LOCK"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("%s is locked by another process", lock.Path())
	}
	return lock, err
}

// Open implements FS.
func (d DirectoryFS) Open(name string) (File, error) { return d.openFile(name, 0) }

// Create implements FS.
func (d DirectoryFS) Create(name string) (File, error) {
	return d.openFile(name, os.O_CREATE|os.O_TRUNC)
}

func (d DirectoryFS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Rename implements FS.
func (d DirectoryFS) Rename(oldName, newName string) error {
	return os.Rename(d.getPath(oldName), d.getPath(newName))
}

// Remove implements FS.
func (d DirectoryFS) Remove(name string) error { return os.Remove(d.getPath(name)) }

// List implements FS.
func (d DirectoryFS) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (d DirectoryFS) SyncDirectory() error { return atomicfile.SyncDirectory(string(d)) }

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// readFile reads a whole file into *buffer, and may grow it. It returns nil if there is no such file.
func readFile(fileSystem FS, name string, buffer *[]byte) ([]byte, error) {
	file, err := fileSystem.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return readRange(file, buffer, 0, int(size))
}

// readRange reads byteCount bytes at offset into *buffer, and may grow it.
func readRange(file File, buffer *[]byte, offset int64, byteCount int) ([]byte, error) {
	if cap(*buffer) < byteCount || *buffer == nil {
		*buffer = make([]byte, byteCount, byteCount+byteCount/8)
	}
	data := (*buffer)[:byteCount]
	if readCount, err := file.ReadAt(data, offset); readCount < byteCount {
		return nil, err
	}
	return data, nil
}

func writeFile(fileSystem FS, name string, data []byte, isDurable bool) error {
	file, err := fileSystem.Create(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil && isDurable {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
