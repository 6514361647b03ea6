//go:build unix

package storage

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// GetAvailableBytes implements FS.
func (d DirectoryFS) GetAvailableBytes() (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(string(d), &status); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	if status.Blocks == 0 { // The file system has no size limit.
		return math.MaxInt64 / 2, nil
	}
	return int64(status.Bavail * getBlockBytes(&status)), nil
}
