package storage

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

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

// cachedFile reads from the page cache without waiting for the disk.
type cachedFile struct {
	osFile
	connection syscall.RawConn
}

// newOSFile returns a CachedReader, unless the file system is in memory and so never waits.
func newOSFile(file *os.File) File {
	connection, err := file.SyscallConn()
	if err != nil {
		return osFile{file}
	}
	var status unix.Statfs_t
	_ = connection.Control(func(descriptor uintptr) { _ = unix.Fstatfs(int(descriptor), &status) })
	if status.Type == unix.TMPFS_MAGIC {
		return osFile{file}
	}
	return cachedFile{osFile{file}, connection}
}

// cachedRead is one call of preadv2. Pooling it avoids the allocation of a closure.
type cachedRead struct {
	vector    unix.Iovec
	offset    int64
	readCount int
	execute   func(descriptor uintptr)
}

var cachedReadPool = sync.Pool{New: func() any {
	r := new(cachedRead)
	r.execute = func(descriptor uintptr) {
		// Every error means a miss, also that of a file system without RWF_NOWAIT. ReadAt then finds the real ones.
		// The call is raw because it cannot block, and an ordinary one would wake the runtime's monitor thread.
		// The kernel ignores the upper half of the offset on a 64-bit machine.
		count, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&r.vector)), 1,
			uintptr(r.offset), uintptr(r.offset>>32), unix.RWF_NOWAIT)
		r.readCount = int(count)
	}
	return r
}}

// ReadCachedAt implements CachedReader.
func (f cachedFile) ReadCachedAt(buffer []byte, offset int64) (isComplete bool) {
	r := cachedReadPool.Get().(*cachedRead)
	r.vector.Base = unsafe.SliceData(buffer)
	r.vector.SetLen(len(buffer))
	r.offset = offset
	r.readCount = -1
	_ = f.connection.Control(r.execute) // It fails only for a closed file, and then reads nothing.
	isComplete = r.readCount == len(buffer)
	r.vector.Base = nil
	cachedReadPool.Put(r)
	return isComplete
}
