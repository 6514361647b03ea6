// Package atomicfile replaces files so that a reader or a crash sees the old or the new contents.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

const (
	exclusiveCreateFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

	temporarySuffixLength   = 10
	temporarySuffixAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" // that of rand.Text

	inUseTimeout       = 2 * time.Second
	inUseRetryInterval = 10 * time.Millisecond

	windowsAccessDenied     = syscall.Errno(5)
	windowsSharingViolation = syscall.Errno(32)
)

// Create writes and syncs a new file, and fails with fs.ErrExist if path exists.
// The file's name is durable only after SyncDirectory.
func Create(path string, data []byte, mode fs.FileMode) error {
	file, err := createFile(path, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// Write durably replaces the file at path with data and gives it mode.
func Write(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is like Write for the content that writeContent produces. If that fails, path is unchanged.
func WriteStream(path string, mode fs.FileMode, writeContent func(io.Writer) error) error {
	return WriteToDestination(&Destination{Path: path, MayReplace: true}, mode, writeContent)
}

// Destination is the name that a file gets once it is complete.
type Destination struct {
	Path       string
	MayReplace bool // if false, a file that has Path by then stays, and the error wraps fs.ErrExist
}

// WriteToDestination is like WriteStream. writeContent may change destination within its directory.
func WriteToDestination(destination *Destination, mode fs.FileMode, writeContent func(io.Writer) error) error {
	path := destination.Path
	temporaryPath := filepath.Join(filepath.Dir(path), getTemporaryPrefix(path)+rand.Text()[:temporarySuffixLength])
	// A file without a name disappears however the process ends.
	file, link := createUnnamedFile(temporaryPath)
	var err error
	if file == nil {
		if file, err = createFile(temporaryPath, mode); err != nil {
			return fmt.Errorf("write %s: %w", path, err)
		}
	}
	defer os.Remove(temporaryPath)
	if err = writeContent(file); err == nil && link != nil {
		err = link() // It precedes the sync, which then covers the link count.
	}
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = destination.publishFile(temporaryPath)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", destination.Path, err)
	}
	if err := syncDirectoryIfSupported(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s is complete, but may not survive a power loss: %w", destination.Path, err)
	}
	return nil
}

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + "." }

// RemoveTemporaryFiles removes the files that interrupted writes of path have left at least minAge ago, and ignores errors.
// A concurrent write of path that has lasted minAge fails.
func RemoveTemporaryFiles(path string, minAge time.Duration) {
	directory := filepath.Dir(path)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), getTemporaryPrefix(path))
		if !hasPrefix || len(suffix) != temporarySuffixLength || strings.Trim(suffix, temporarySuffixAlphabet) != "" {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()).Abs() >= minAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

// publishFile gives the file at temporaryPath the name d.Path. The caller removes temporaryPath.
func (d *Destination) publishFile(temporaryPath string) error {
	renameFile := func() error { return os.Rename(temporaryPath, d.Path) }
	if d.MayReplace {
		return retryWhileInUse(renameFile, isInUseError)
	}
	if err := os.Link(temporaryPath, d.Path); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	// The file system has no hard links, so an empty file reserves the name.
	if err := Create(d.Path, nil, 0o600); err != nil {
		return err
	}
	if err := retryWhileInUse(renameFile, isInUseError); err != nil {
		return errors.Join(err, os.Remove(d.Path))
	}
	return nil
}

// isInUseError reports whether Windows may have refused a rename because either file is open,
// for example in another client that shares the state directory, or in a virus scanner.
func isInUseError(err error) bool {
	return runtime.GOOS == "windows" && (errors.Is(err, windowsAccessDenied) || errors.Is(err, windowsSharingViolation))
}

// retryWhileInUse repeats operation while isInUse accepts its error, for at most inUseTimeout.
func retryWhileInUse(operation func() error, isInUse func(error) bool) error {
	for deadline := time.Now().Add(inUseTimeout); ; time.Sleep(inUseRetryInterval) {
		if err := operation(); !isInUse(err) || time.Now().After(deadline) {
			return err
		}
	}
}
