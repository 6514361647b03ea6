package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Payload is what an entry stores after its header.
type Payload struct {
	Value []byte
	Table []byte // the request table; empty unless the version has one
}

// ErrNotCached means that a Reader would have to wait for the disk.
var ErrNotCached = errors.New("the data is not in the page cache")

// Reader reads the payloads of synced entries.
type Reader struct {
	log     *Log
	mayWait bool
}

// NewReader returns a Reader that fails with ErrNotCached instead of waiting for the disk, unless mayWait is set.
func (l *Log) NewReader(mayWait bool) Reader { return Reader{l, mayWait} }

// ReadValue reads and verifies the value of an entry with that version. It uses *buffer, and may grow it.
func (r Reader) ReadValue(buffer *[]byte, location Location, version wire.Version) ([]byte, error) {
	return r.log.readPart(location, func(s *segment) ([]byte, bool, error) { return r.readValue(s, buffer, location, &version) })
}

// ReadTable is ReadValue for the entry's request table. It does not read the value.
func (r Reader) ReadTable(buffer *[]byte, location Location, version wire.Version) ([]byte, error) {
	if location.TableBytes == 0 {
		return nil, nil
	}
	return r.log.readPart(location, func(s *segment) ([]byte, bool, error) { return r.readTable(s, buffer, location, &version) })
}

// ReadValue is that of a Reader that may wait.
func (l *Log) ReadValue(buffer *[]byte, location Location, version wire.Version) ([]byte, error) {
	return l.NewReader(true).ReadValue(buffer, location, version)
}

// ReadTable is that of a Reader that may wait.
func (l *Log) ReadTable(buffer *[]byte, location Location, version wire.Version) ([]byte, error) {
	return l.NewReader(true).ReadTable(buffer, location, version)
}

// fillBuffer reads a part of the entry at location, and returns ErrNotCached or the damage.
func (r Reader) fillBuffer(s *segment, buffer []byte, offset int64, location Location) error {
	if file, hasCache := s.file.(CachedReader); hasCache {
		if file.ReadCachedAt(buffer, offset) {
			return nil
		}
		if !r.mayWait {
			return ErrNotCached
		}
		defer r.log.monitor.endOperation(r.log.monitor.beginOperation())
	}
	if readCount, err := s.file.ReadAt(buffer, offset); readCount < len(buffer) {
		return s.newDamageError(location, err)
	}
	return nil
}

// ReadPayload reads and verifies a whole entry. Only the value uses *buffer.
func (l *Log) ReadPayload(buffer *[]byte, location Location, version wire.Version) (Payload, error) {
	value, err := l.ReadValue(buffer, location, version)
	if err != nil {
		return Payload{}, err
	}
	table, err := l.ReadTable(new([]byte), location, version)
	return Payload{value, table}, err
}

// readPart calls read for the segment of location, and schedules the compaction of that segment if read finds damage.
func (l *Log) readPart(location Location, read func(*segment) (part []byte, isValid bool, damage error)) ([]byte, error) {
	s := l.findSegment(location.Segment)
	if s == nil {
		return nil, fmt.Errorf("%w: segment %d does not exist", ErrCorrupt, location.Segment)
	}
	part, isValid, damage := read(s)
	if damage != nil && !errors.Is(damage, os.ErrClosed) && !errors.Is(damage, ErrNotCached) {
		l.markDamaged(s, damage)
	}
	if !isValid {
		return nil, damage
	}
	return part, nil
}

// readValue returns a value whose entry is intact or, with damage set, one that still has the digest of version.
func (r Reader) readValue(s *segment, buffer *[]byte, location Location, version *wire.Version) (value []byte, isValid bool, damage error) {
	headerBytes := getHeaderBytes(getKindFlags(version))
	data := resizeBuffer(buffer, headerBytes+int(location.ValueBytes))
	if err := r.fillBuffer(s, data, int64(location.Offset), location); err != nil {
		return nil, false, err
	}
	value = data[headerBytes:]
	isHeaderIntact := isEntryHeaderValid(data, s.number, location.Offset) && [32]byte(data[digestOffset:]) == version.Digest
	if isHeaderIntact && getValueChecksum(data) == computeChecksum(value) {
		return value, true, nil
	}
	return value, correctData(value, getValueChecksum(data), version.MatchesValue), s.newDamageError(location, nil)
}

// readTable is readValue for the request table. It needs the header only to correct a flipped bit.
func (r Reader) readTable(s *segment, buffer *[]byte, location Location, version *wire.Version) (table []byte, isValid bool, damage error) {
	headerBytes := getHeaderBytes(getKindFlags(version))
	tableOffset := int64(location.Offset) + int64(headerBytes) + int64(location.ValueBytes)
	table = resizeBuffer(buffer, int(location.TableBytes))
	if err := r.fillBuffer(s, table, tableOffset, location); err != nil {
		return nil, false, err
	}
	if version.MatchesTable(table) {
		return table, true, nil
	}
	header := make([]byte, headerBytes)
	if err := r.fillBuffer(s, header, int64(location.Offset), location); err != nil {
		return nil, false, err
	}
	return table, correctData(table, getTableChecksum(header), version.MatchesTable), s.newDamageError(location, nil)
}

var errChecksum = errors.New("checksum mismatch")

// newDamageError describes a short read that has returned readErr or, if that is nil, a checksum mismatch.
func (s *segment) newDamageError(location Location, readErr error) error {
	kind := ErrCorrupt
	if readErr != nil && !errors.Is(readErr, io.EOF) {
		kind = ErrUnreadable
	}
	name := formatFileName(s.number, segmentSuffix)
	return fmt.Errorf("%w: %s at offset %d: %w", kind, name, location.Offset, cmp.Or(readErr, errChecksum))
}
