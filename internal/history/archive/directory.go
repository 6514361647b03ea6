package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pickett.example/maskstore/internal/util/atomicfile"
)

// pinnedDirectory is the vfs.FS of one database, which has no subdirectory. Pebble names its files by path, and a
// mount can give that path to another archive, whose files have the same names. So files are renamed and
// removed only through root, and a file that was opened by path is used only if the path still names root.
type pinnedDirectory struct {
	vfs.FS
	root   *os.Root
	health *health
}

// openPinnedDirectory creates the directory if it does not exist.
func openPinnedDirectory(path string, health *health) (pinnedDirectory, error) {
	if err := atomicfile.CreateDirectory(path, 0o700); err != nil {
		return pinnedDirectory{}, err
	}
	root, err := os.OpenRoot(path)
	return pinnedDirectory{vfs.Default, root, health}, err
}

// verifyPath stops the archive if its path names another directory.
func (d pinnedDirectory) verifyPath() error {
	opened, openedErr := d.root.Stat(".")
	named, namedErr := os.Stat(d.root.Name())
	if err := errors.Join(openedErr, namedErr); err != nil || os.SameFile(opened, named) {
		return err
	}
	err := fmt.Errorf("its directory %s has been replaced, as by a mount; restart the agent to use the new one", d.root.Name())
	if d.health.stopped.Err() == nil {
		d.health.stopArchive(err)
	}
	return err
}

// verifyFile takes the results of opening a file by its path.
func (d pinnedDirectory) verifyFile(file vfs.File, openErr error) (vfs.File, error) {
	if err := d.verifyPath(); err != nil {
		if openErr == nil {
			_ = file.Close() // Nothing has been written.
		}
		return nil, err
	}
	return file, openErr
}

func (d pinnedDirectory) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.verifyFile(d.FS.Open(path, options...))
}

func (d pinnedDirectory) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(path) == ".sst" {
		d.health.waitForNextAttempt()
	}
	file, err := d.createFile(path, category)
	if err != nil || !isManifestPath(path) {
		return file, err
	}
	lengthFile, err := d.createFile(getLengthPath(path), category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return manifestFile{file, lengthFile}, nil
}

func (d pinnedDirectory) createFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.verifyPath(); err != nil {
		return nil, err
	}
	if err := d.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) { // A copy of the archive may have a hard link.
		return nil, err
	}
	// Only package vfs can construct its files. Unlike its Create, OpenReadWrite changes no existing file.
	return d.verifyFile(d.OpenReadWrite(path, category))
}

func (d pinnedDirectory) Remove(path string) error {
	if isManifestPath(path) {
		if err := d.Remove(getLengthPath(path)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return d.root.Remove(filepath.Base(path))
}

func (d pinnedDirectory) Rename(oldPath, newPath string) error {
	return d.root.Rename(filepath.Base(oldPath), filepath.Base(newPath))
}

func (d pinnedDirectory) Unwrap() vfs.FS { return d.FS }
