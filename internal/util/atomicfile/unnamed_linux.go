package atomicfile

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// createUnnamedFile returns a file that link gives the name path, or nil if the file system or a missing /proc prevents that.
func createUnnamedFile(path string) (file *os.File, link func() error) {
	file, err := os.OpenFile(filepath.Dir(path), os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, nil
	}
	descriptorPath := fmt.Sprint("/proc/self/fd/", file.Fd())
	if _, err := os.Stat(descriptorPath); err != nil {
		_ = file.Close()
		return nil, nil
	}
	return file, func() error {
		return os.NewSyscallError("linkat", unix.Linkat(unix.AT_FDCWD, descriptorPath, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW))
	}
}
