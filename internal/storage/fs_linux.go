package storage

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync calls fdatasync, which writes no inode unless the file's size or blocks have changed.
func (f osFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = unix.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for syncErr == unix.EINTR {
			syncErr = unix.Fdatasync(int(descriptor))
		}
	})
	if syncErr != nil && err == nil {
		err = &os.PathError{Op: "fdatasync", Path: f.Name(), Err: syncErr}
	}
	return err
}

// getBlockBytes returns the unit of the block counts. Bsize is only the preferred transfer size, such as 1 MiB on virtiofs.
func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }
