package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// SyncDirectory makes the directory's entries durable. Windows has no such operation.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// syncDirectoryIfSupported is SyncDirectory, but succeeds on a file system without that operation, such as some SMB shares.
func syncDirectoryIfSupported(directory string) error {
	err := SyncDirectory(directory)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// CreateDirectory is like os.MkdirAll, but each directory that it creates survives a power loss.
func CreateDirectory(path string, mode fs.FileMode) error {
	return createDirectory(filepath.Clean(path), mode, syncDirectoryIfSupported)
}

func createDirectory(path string, mode fs.FileMode, syncDirectory func(string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode) // It creates nothing, and fails unless path is a directory.
	}
	if err := createDirectory(parent, mode, syncDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil { // Unlike os.Mkdir, it tolerates a concurrent creation.
		return err
	}
	if err := syncDirectory(parent); err != nil {
		_ = os.Remove(path) // Otherwise the next call would take the directory for durable.
		return err
	}
	return nil
}
