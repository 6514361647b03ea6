package storage

import "fmt"

// A side file is a file of the directory that is no part of the log. Its loss or corruption loses no record, and it has no checksum.

// ReadSideFile returns nil if there is no such file.
func (l *Log) ReadSideFile(name string) ([]byte, error) {
	data, hasReadError, err := readFile(l.fileSystem, name, new([]byte))
	if hasReadError {
		return nil, fmt.Errorf("%s: %w", name, ErrUnreadable)
	}
	return data, err
}

// SaveSideFile replaces the file atomically and durably. An error fails the log only if the directory could not be synced.
func (l *Log) SaveSideFile(name string, data []byte) error {
	file, err := createFile(l.fileSystem, name+temporarySuffix, data)
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	if err := l.fileSystem.Rename(name+temporarySuffix, name); err != nil {
		return err
	}
	return l.recordFailure(l.fileSystem.SyncDirectory())
}
