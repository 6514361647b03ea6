package wire

import "encoding/binary"

// This file reads one field of the frames in a batch before they are decoded, so that their state can be prefetched.
// It validates nothing.

const (
	idOffset = 1
	// recordOffset follows a request's kind, ID, deadline, queueing delay and map.
	recordOffset = idOffset + 8 + 8 + 4 + 16
)

// PeekRecords fills the capacity of records with those that the complete requests in frames name.
func PeekRecords(records []RecordID, frames []byte) []RecordID {
	for body := range iterateBodies(frames, recordOffset+len(RecordID{})) {
		if len(records) == cap(records) {
			break
		}
		records = append(records, RecordID(body[recordOffset:]))
	}
	return records
}

// PeekIDs fills the capacity of ids with those of the complete replies in frames.
func PeekIDs(ids []uint64, frames []byte) []uint64 {
	for body := range iterateBodies(frames, idOffset+8) {
		if len(ids) == cap(ids) {
			break
		}
		ids = append(ids, binary.BigEndian.Uint64(body[idOffset:]))
	}
	return ids
}

// PeekHeader returns the kind and the ID in the body of a request or a reply, or zeros if that is too short.
func PeekHeader(body []byte) (kind Kind, id uint64) {
	if len(body) < idOffset+8 {
		return 0, 0
	}
	return Kind(body[0] &^ extensionFlag), binary.BigEndian.Uint64(body[idOffset:]) &^ InspectionFlag
}

// PeekPartialID returns the ID of the frame that begins with prefix, if prefix is long enough.
func PeekPartialID(prefix []byte) (id uint64, hasID bool) {
	if len(prefix) < HeaderBytes+idOffset+8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(prefix[HeaderBytes+idOffset:]), true
}

// iterateBodies iterates over the complete frames whose bodies have at least minBytes.
func iterateBodies(frames []byte, minBytes int) func(yield func(body []byte) bool) {
	return func(yield func([]byte) bool) {
		for _, body := range IterateBodies(frames) {
			if len(body) >= minBytes && !yield(body) {
				return
			}
		}
	}
}
