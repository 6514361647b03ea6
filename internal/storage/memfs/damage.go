package memfs

import (
	"maps"
	"math"
	"slices"
)

// This file changes the disk from outside the process. Every change reaches both the cache and the disk.

// FlipBit inverts one bit of an existing file. bitIndex is below 8 times its size.
func (f *FS) FlipBit(name string, bitIndex int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.files[name]
	file.data[bitIndex/8] ^= 1 << (bitIndex % 8)
	if bitIndex/8 < len(file.durable) {
		file.durable[bitIndex/8] ^= 1 << (bitIndex % 8)
	}
}

// OverwriteRange replaces bytes of an existing file, without extending it.
func (f *FS) OverwriteRange(name string, offset int, data []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, contents := range [][]byte{f.files[name].data, f.files[name].durable} {
		copy(contents[min(offset, len(contents)):], data)
	}
}

// SetUnreadableRange makes reads of one range of an existing file fail with EIO, until the range is overwritten or truncated.
func (f *FS) SetUnreadableRange(name string, offset, byteCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.files[name]
	file.unreadableStart, file.unreadableEnd = offset, min(offset+byteCount, len(file.data))
}

// ReplaceFile creates or replaces a file. With isInPlace, open files see the new contents, as
// after cp. Otherwise they keep the old ones, as after mv. If contents is nil, it removes the file.
func (f *FS) ReplaceFile(name string, contents []byte, isInPlace bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change := directoryChange{oldName: name}
	if contents != nil {
		if change.newName, change.file = name, f.files[name]; change.file == nil || !isInPlace {
			change.file = &inode{}
		}
		*change.file = inode{data: slices.Clone(contents), durable: slices.Clone(contents), validBytes: len(contents)}
	}
	f.changeDirectory(change)
	f.durableFiles, f.changes = maps.Clone(f.files), nil
}

// WriteBack makes the contents of every file durable, as the kernel does after some seconds.
func (f *FS) WriteBack() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, file := range f.files {
		file.persistSize()
		file.persistRange(file.dirtyStart, file.dirtyEnd)
		file.markClean()
	}
}

// SetAvailableBytes limits the total size of the files to their present size plus byteCount. A negative count removes the limit.
func (f *FS) SetAvailableBytes(byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.capacityBytes = f.getUsedBytes() + byteCount; byteCount < 0 {
		f.capacityBytes = 0
	}
}

// GetAvailableBytes implements storage.FS.
func (f *FS) GetAvailableBytes() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getAvailableBytes(), nil
}

func (f *FS) getAvailableBytes() int64 {
	if f.capacityBytes == 0 {
		return math.MaxInt64 / 2
	}
	return max(f.capacityBytes-f.getUsedBytes(), 0)
}

func (f *FS) getUsedBytes() (byteCount int64) {
	for _, file := range f.files {
		byteCount += int64(len(file.data))
	}
	return byteCount
}
