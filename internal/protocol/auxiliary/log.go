package auxiliary

import (
	"encoding/binary"
)

const logFormat = 1

// logHeader begins the value of an accepted register, big-endian. The entries follow, and then a proposed value.
type logHeader struct {
	Format, EntryCount uint8
	// These four are the slot of the last entry.
	Counter          uint64
	UnixNano         int64
	Origin, Sequence uint64

	FenceCounter uint64 // a fence has erased the entries of slots with a lower counter
	DroppedCount uint64 // the number of entries before the first that remains
}

func encodeEmptyLog(fenceCounter uint64) []byte {
	header := logHeader{Format: logFormat, FenceCounter: fenceCounter}
	encoded, _ := binary.Append(nil, binary.BigEndian, header) // It fails only for a type of variable size.
	return encoded
}
