package storage

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedReadBytes bounds the time for which a read keeps the runtime from preempting its goroutine.
const maxCachedReadBytes = 128 << 10

type osFile struct {
	*os.File
	connection syscall.RawConn
	identity   fileIdentity // zero if statx is not available
}

type fileIdentity struct {
	deviceMajor, deviceMinor uint32
	inode                    uint64
}

func newOSFile(file *os.File) (File, error) {
	connection, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := osFile{File: file, connection: connection}
	_ = connection.Control(func(descriptor uintptr) { f.identity = readIdentity(int(descriptor), "", unix.AT_EMPTY_PATH) })
	return f, nil
}

// readIdentity asks for no timestamp. After such a request, the next write would update the inode, which costs a sync a second block.
func readIdentity(directory int, path string, flags int) fileIdentity {
	var status unix.Statx_t
	if unix.Statx(directory, path, flags, unix.STATX_INO, &status) != nil || status.Mask&unix.STATX_INO == 0 {
		return fileIdentity{}
	}
	return fileIdentity{status.Dev_major, status.Dev_minor, status.Ino}
}

// IsLinked relies on the open file, which keeps any other from getting its inode number.
func (f osFile) IsLinked() bool {
	if f.identity != (fileIdentity{}) && readIdentity(unix.AT_FDCWD, f.Name(), 0) == f.identity {
		return true
	}
	return isSameFile(f.File)
}

// ReadAt first tries the page cache. That call cannot block, so it bypasses the
// scheduler's system call accounting, which wakes its monitor thread in an idle process.
func (f osFile) ReadAt(data []byte, offset int64) (int, error) {
	var readCount uintptr
	if len(data) > 0 && len(data) <= maxCachedReadBytes && offset >= 0 {
		_ = f.connection.Control(func(descriptor uintptr) {
			vector := unix.Iovec{Base: &data[0]}
			vector.SetLen(len(data))
			readCount, _, _ = unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1,
				uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
		})
	}
	if int(readCount) == len(data) && len(data) > 0 {
		return len(data), nil
	}
	return f.File.ReadAt(data, offset)
}

// Sync calls fdatasync, which writes no inode unless the file's size or blocks have changed.
func (f osFile) Sync() error {
	var syncErr error = unix.EINTR
	err := f.connection.Control(func(descriptor uintptr) {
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
