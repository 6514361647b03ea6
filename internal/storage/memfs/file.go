package memfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
)

const sectorBytes = 512

// inode is a file's contents.
type inode struct {
	data    []byte // what reads return
	durable []byte // what survives any crash

	dirtyStart, dirtyEnd int // the range of data that the next sync writes
	validBytes           int // the prefix of durable that no unsynced truncation has removed

	unreadableStart, unreadableEnd int // a range that fails reads until it is overwritten or truncated
}

func resizeBytes(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

func (n *inode) writeData(data []byte, offset int) {
	end := offset + len(data)
	n.data = resizeBytes(n.data, max(len(n.data), end))
	copy(n.data[offset:], data)
	if offset <= n.unreadableStart && end >= n.unreadableEnd {
		n.unreadableEnd = 0
	}
	if n.dirtyStart == n.dirtyEnd {
		n.dirtyStart, n.dirtyEnd = offset, end
	}
	n.dirtyStart, n.dirtyEnd = min(n.dirtyStart, offset), max(n.dirtyEnd, end)
}

func (n *inode) truncateData(size int) {
	n.data = resizeBytes(n.data, size)
	if size <= n.unreadableStart {
		n.unreadableEnd = 0
	}
	n.dirtyStart, n.dirtyEnd, n.validBytes = min(n.dirtyStart, size), min(n.dirtyEnd, size), min(n.validBytes, size)
}

func (n *inode) isUnreadable(start, end int) bool {
	return max(start, n.unreadableStart) < min(end, n.unreadableEnd)
}

func (n *inode) persistSize() { n.durable = resizeBytes(n.durable[:n.validBytes], len(n.data)) }

func (n *inode) persistRange(start, end int) { copy(n.durable[start:end], n.data[start:end]) }

func (n *inode) markClean() { n.dirtyStart, n.dirtyEnd, n.validBytes = 0, 0, len(n.durable) }

// loseUnsyncedData keeps none of the unsynced data, all of it, a prefix, or a random set of its sectors.
func (n *inode) loseUnsyncedData(random *rand.Rand) {
	isDirty := n.dirtyStart < n.dirtyEnd || n.validBytes != len(n.durable) || n.validBytes != len(n.data)
	if isDirty && random != nil && random.IntN(4) > 0 {
		n.persistSize()
		switch random.IntN(3) {
		case 0:
			n.persistRange(n.dirtyStart, n.dirtyEnd)
		case 1:
			end := n.dirtyStart + random.IntN(n.dirtyEnd-n.dirtyStart+1)
			n.persistRange(n.dirtyStart, end)
			if random.IntN(2) == 0 {
				n.durable = n.durable[:max(end, n.validBytes)]
			}
		case 2:
			for start := n.dirtyStart / sectorBytes * sectorBytes; start < n.dirtyEnd; start += sectorBytes {
				if random.IntN(2) == 0 {
					n.persistRange(max(start, n.dirtyStart), min(start+sectorBytes, n.dirtyEnd))
				}
			}
		}
	}
	n.data = append(n.data[:0], n.durable...)
	n.markClean()
}

func (n *inode) evictCleanData() {
	copy(n.data[:n.dirtyStart], n.durable[:n.validBytes])
	if n.dirtyEnd < n.validBytes {
		copy(n.data[n.dirtyEnd:], n.durable[n.dirtyEnd:n.validBytes])
	}
}

// handle implements storage.File.
type handle struct {
	owner      *FS
	inode      *inode
	name       string
	generation int
	isClosed   bool
}

// beginOperation returns with the owner's mutex locked. If isOpen is false, the operation must have no effect.
func (h *handle) beginOperation(operation Operation) (isOpen bool, err error) {
	err = h.owner.beginOperation(operation, h.name)
	if h.isClosed || h.generation != h.owner.generation {
		return false, fs.ErrClosed
	}
	return true, err
}

func (h *handle) ReadAt(buffer []byte, offset int64) (int, error) {
	_, err := h.beginOperation(OperationRead)
	defer h.owner.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	if h.inode.isUnreadable(int(offset), int(offset)+len(buffer)) {
		return 0, &fs.PathError{Op: string(OperationRead), Path: h.name, Err: syscall.EIO}
	}
	readCount := copy(buffer, h.inode.data[min(int(offset), len(h.inode.data)):])
	if readCount < len(buffer) {
		return readCount, io.EOF
	}
	return readCount, nil
}

func (h *handle) WriteAt(data []byte, offset int64) (int, error) {
	isOpen, err := h.beginOperation(OperationWrite)
	defer h.owner.mutex.Unlock()
	if !isOpen {
		return 0, err
	}
	if err != nil {
		data = data[:len(data)/2]
	}
	if maxBytes := int64(len(h.inode.data)) + h.owner.getAvailableBytes() - offset; int64(len(data)) > maxBytes {
		data, err = data[:max(maxBytes, 0)], &fs.PathError{Op: string(OperationWrite), Path: h.name, Err: syscall.ENOSPC}
	}
	if len(data) == 0 {
		return 0, err
	}
	h.inode.writeData(data, int(offset))
	return len(data), err
}

func (h *handle) Truncate(size int64) error {
	_, err := h.beginOperation(OperationTruncate)
	defer h.owner.mutex.Unlock()
	if err == nil {
		h.inode.truncateData(int(size))
	}
	return err
}

func (h *handle) Sync() error {
	isOpen, err := h.beginOperation(OperationSync)
	defer h.owner.mutex.Unlock()
	if !isOpen {
		return err
	}
	h.inode.persistSize()
	if err == nil {
		h.inode.persistRange(h.inode.dirtyStart, h.inode.dirtyEnd)
	}
	h.inode.markClean()
	return err
}

func (h *handle) Size() (int64, error) {
	h.owner.mutex.Lock()
	defer h.owner.mutex.Unlock()
	return int64(len(h.inode.data)), nil
}

func (h *handle) IsLinked() bool {
	h.owner.mutex.Lock()
	defer h.owner.mutex.Unlock()
	return h.owner.files[h.name] == h.inode
}

func (h *handle) Close() error {
	h.owner.mutex.Lock()
	defer h.owner.mutex.Unlock()
	h.isClosed = true
	return nil
}
