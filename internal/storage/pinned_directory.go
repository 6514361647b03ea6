package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// pinnedDirectory is a DirectoryFS that changes no file of a directory which has taken its path since, as a mounted volume does.
type pinnedDirectory struct {
	DirectoryFS
	root     *os.Root
	identity os.FileInfo
}

// lockDirectory locks fileSystem, and returns the FS to use until the lock is closed.
func lockDirectory(fileSystem FS) (FS, io.Closer, error) {
	lock, err := fileSystem.Lock()
	path, isPath := fileSystem.(DirectoryFS)
	if err != nil || !isPath {
		return fileSystem, lock, err
	}
	root, err := os.OpenRoot(string(path))
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	closers := closerSet{root, lock}
	identity, err := root.Stat(".")
	if err != nil {
		return nil, nil, errors.Join(err, closers.Close())
	}
	return pinnedDirectory{path, root, identity}, closers, nil
}

// verifyPath follows an operation by path.
func (d pinnedDirectory) verifyPath() error {
	current, err := os.Stat(string(d.DirectoryFS))
	if err == nil && !os.SameFile(current, d.identity) {
		return fmt.Errorf("%w: another directory has replaced %s", ErrCorrupt, d.DirectoryFS)
	}
	return err
}

// Open uses the path, because os.Root refuses a symbolic link to a file on another disk.
func (d pinnedDirectory) Open(name string) (File, error) {
	file, err := d.DirectoryFS.Open(name)
	if err != nil {
		return nil, err
	}
	if err := d.verifyPath(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d pinnedDirectory) Create(name string) (File, error) {
	file, err := d.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return newOSFile(file), nil
}

func (d pinnedDirectory) Rename(oldName, newName string) error {
	return d.root.Rename(oldName, newName)
}

func (d pinnedDirectory) Remove(name string) error { return d.root.Remove(name) }

func (d pinnedDirectory) SyncDirectory() error {
	if err := d.DirectoryFS.SyncDirectory(); err != nil {
		return err
	}
	return d.verifyPath()
}
