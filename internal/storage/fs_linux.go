package storage

import (
	"os"
	"sync"
	"syscall"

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
	buffers   [1][]byte
	offset    int64
	readCount int
	execute   func(descriptor uintptr)
}

var cachedReadPool = sync.Pool{New: func() any {
	r := new(cachedRead)
	r.execute = func(descriptor uintptr) {
		// Every error means a miss, also that of a file system without RWF_NOWAIT. ReadAt then finds the real ones.
		r.readCount, _ = unix.Preadv2(int(descriptor), r.buffers[:], r.offset, unix.RWF_NOWAIT)
	}
	return r
}}

// ReadCachedAt implements CachedReader.
func (f cachedFile) ReadCachedAt(buffer []byte, offset int64) (isComplete bool) {
	r := cachedReadPool.Get().(*cachedRead)
	r.buffers[0], r.offset, r.readCount = buffer, offset, 0
	_ = f.connection.Control(r.execute) // It fails only for a closed file, and then reads nothing.
	isComplete = r.readCount == len(buffer)
	r.buffers[0] = nil
	cachedReadPool.Put(r)
	return isComplete
}
