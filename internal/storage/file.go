package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

const (
	// sectorBytes is the unit that a disk writes either completely or not at all.
	sectorBytes = 512
	// blockBytes is the unit in which a file system reports read errors.
	blockBytes = 4096
)

// unreadableBlock stands for a block that returns an error. It fails every checksum and does not look unwritten.
var unreadableBlock = bytes.Repeat([]byte{0xff}, blockBytes)

// resizeBuffer returns byteCount bytes of *buffer, and may replace it.
func resizeBuffer(buffer *[]byte, byteCount int) []byte {
	if cap(*buffer) < byteCount || *buffer == nil {
		*buffer = make([]byte, byteCount, byteCount+byteCount/8)
	}
	return (*buffer)[:byteCount]
}

// readBlocks reads a whole file into *buffer, with unreadableBlock in place of each block that returns an error.
func readBlocks(file File, buffer *[]byte) (data []byte, hasReadError bool, err error) {
	size, err := file.Size()
	if err != nil {
		return nil, false, err
	}
	data = resizeBuffer(buffer, int(size))
	if readCount, _ := file.ReadAt(data, 0); readCount == len(data) {
		return data, false, nil
	}
	for offset := 0; offset < len(data); offset += blockBytes {
		block := data[offset:min(offset+blockBytes, len(data))]
		if readCount, _ := file.ReadAt(block, int64(offset)); readCount < len(block) {
			copy(block, unreadableBlock)
			hasReadError = true
		}
	}
	return data, hasReadError, nil
}

// readFile is readBlocks for a named file. It returns nil if there is no such file.
func readFile(fileSystem FS, name string, buffer *[]byte) (data []byte, hasReadError bool, err error) {
	file, err := fileSystem.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	return readBlocks(file, buffer)
}

func openOrCreateFile(fileSystem FS, name string) (File, error) {
	file, err := fileSystem.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fileSystem.Create(name)
	}
	return file, err
}

func writeAndSync(file File, offset int64, data []byte) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// replaceTail durably replaces everything from offset on with data.
func replaceTail(file File, offset int64, data []byte) error {
	if err := file.Truncate(offset + int64(len(data))); err != nil {
		return err
	}
	return writeAndSync(file, offset, data)
}

// createFile returns an open file whose contents, but not yet its name, are durable.
func createFile(fileSystem FS, name string, data []byte) (File, error) {
	file, err := fileSystem.Create(name)
	if err != nil {
		return nil, wrapDiskFull(err)
	}
	if err := writeAndSync(file, 0, data); err != nil {
		return nil, errors.Join(wrapDiskFull(err), file.Close())
	}
	return file, nil
}

// wrapDiskFull adds ErrDiskFull to the lack of space or inodes for a file that the log does not use yet.
func wrapDiskFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

func getFileSize(fileSystem FS, name string) (size int64, exists bool, err error) {
	file, err := fileSystem.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	size, err = file.Size()
	return size, true, err
}
