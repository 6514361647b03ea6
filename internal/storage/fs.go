package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/util/atomicfile"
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
	// GetAvailableBytes returns the free space of the file system.
	GetAvailableBytes() (int64, error)
}

// File is an open file. WriteAt and Truncate are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// IsLinked reports whether the name by which the file was opened still refers to it.
	IsLinked() bool
}

// CachedReader is a File whose reads may wait for a disk.
type CachedReader interface {
	// ReadCachedAt reports whether it has filled buffer without waiting.
	ReadCachedAt(buffer []byte, offset int64) (isComplete bool)
}

// DirectoryFS is the FS of the operating system's directory with that path. Lock creates the directory.
type DirectoryFS string

func (d DirectoryFS) getPath(name string) string { return filepath.Join(string(d), name) }

// Lock implements FS.
func (d DirectoryFS) Lock() (io.Closer, error) {
	if err := atomicfile.CreateDirectory(string(d), 0o700); err != nil {
		return nil, err
	}
	locks := []*flock.Flock{flock.New(d.getPath("LOCK"))}
	// Except on Windows, LOCK can be removed while it is open, and a second process would then lock a new one.
	if runtime.GOOS != "windows" {
		locks = append(locks, flock.New(string(d), flock.SetFlag(os.O_RDONLY)))
	}
	var held closerSet
	for _, lock := range locks {
		held = append(held, lock)
		if isLocked, err := lock.TryLock(); !isLocked {
			return nil, errors.Join(cmp.Or(err, fmt.Errorf("%s is locked by another process", lock.Path())), held.Close())
		}
	}
	return held, nil
}

type closerSet []io.Closer

func (s closerSet) Close() (err error) {
	for _, closer := range s {
		err = errors.Join(err, closer.Close())
	}
	return err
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
	return newOSFile(file), nil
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

func (f osFile) IsLinked() bool {
	opened, openedErr := f.Stat()
	named, namedErr := os.Stat(f.Name())
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}
