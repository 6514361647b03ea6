package load

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/harness/history"
)

// A value describes itself, so a reader checks every byte with one hash of 24 bytes and one comparison:
//
//	run ID (8) | sequence (8) | key (4) | length (4) | body
//
// The body is the slice of a fixed random pattern that the header's hash selects. That
// hash is also the ValueID, so the checker rejects a header that no client wrote.
const (
	headerBytes     = 24
	maxValueBytes   = 4 << 20
	bodyOffsetCount = 1 << 16
	preloadSequence = 0
)

// The top bits of a ValueID say which phase wrote the value.
const (
	originRun        history.ValueID = 1 << 62
	originPreload    history.ValueID = 2 << 62
	originEarlierRun history.ValueID = 3 << 62
	originMask       history.ValueID = 3 << 62
)

var getPattern = sync.OnceValue(func() []byte {
	pattern := make([]byte, maxValueBytes+bodyOffsetCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern) // never fails
	return pattern
})

// describeValue returns the ID and the body that belong to a header, as the run runID sees them.
func describeValue(header []byte, size int, runID uint64) (history.ValueID, []byte) {
	hash, origin := xxh3.Hash(header), originRun
	if binary.BigEndian.Uint64(header) != runID {
		origin = originEarlierRun
	} else if binary.BigEndian.Uint64(header[8:]) == preloadSequence {
		origin = originPreload
	}
	return history.ValueID(hash)&^originMask | origin, getPattern()[hash%bodyOffsetCount:][:size-headerBytes]
}

// encodeValue overwrites buffer with a value of size bytes.
func encodeValue(buffer []byte, runID, sequence uint64, key uint32, size int) ([]byte, history.ValueID) {
	buffer = binary.BigEndian.AppendUint64(buffer[:0], runID)
	buffer = binary.BigEndian.AppendUint64(buffer, sequence)
	buffer = binary.BigEndian.AppendUint32(buffer, key)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(size))
	id, body := describeValue(buffer, size, runID)
	return append(buffer, body...), id
}

// decodeValue returns the ID of value, and false unless it is an intact value of key.
func decodeValue(value []byte, runID uint64, key uint32) (history.ValueID, bool) {
	if len(value) < headerBytes || len(value) > maxValueBytes ||
		binary.BigEndian.Uint32(value[16:]) != key || int(binary.BigEndian.Uint32(value[20:])) != len(value) {
		return 0, false
	}
	id, body := describeValue(value[:headerBytes], len(value), runID)
	return id, bytes.Equal(value[headerBytes:], body)
}
