package auxiliary

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	logFormat     = 1
	maxEntryCount = math.MaxUint8
	// gapRequestID has the tag which says that a recovery may have lost the entries up to the tag's slot.
	gapRequestID = 0x9e37_79b9_7f4a_7c15
)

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

// winnerLog lists the values that have won the slots of one pair of registers, in order. An entry is the start
// of a value's digest, a tag that names the request of the next entry, or a boundary between two chains.
type winnerLog struct {
	logHeader
	entries []uint64
}

func encodeEmptyLog(fenceCounter uint64) []byte {
	header := logHeader{Format: logFormat, FenceCounter: fenceCounter}
	encoded, _ := binary.Append(nil, binary.BigEndian, header) // It fails only for a type of variable size.
	return encoded
}

func decodeWinnerLog(encoded []byte) (log winnerLog, err error) {
	headerBytes, err := binary.Decode(encoded, binary.BigEndian, &log.logHeader)
	if err == nil {
		log.entries = make([]uint64, log.EntryCount)
		_, err = binary.Decode(encoded[headerBytes:], binary.BigEndian, log.entries)
	}
	if err != nil || log.Format != logFormat {
		return log, fmt.Errorf("winner log has %d bytes, format %d and %d entries, expected a complete log of format %d",
			len(encoded), log.Format, log.EntryCount, logFormat)
	}
	return log, nil
}

func (l winnerLog) getLastSlot() wire.Version {
	return wire.Version{Counter: l.Counter, UnixNano: l.UnixNano, Origin: l.Origin, Sequence: l.Sequence}
}

func hashChain(slot wire.Version) uint64 {
	var encoded []byte
	for _, number := range []uint64{slot.Counter, uint64(slot.UnixNano), slot.Origin} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

// computeTag returns the entry that precedes the winner of slot if the request with requestID has stored it.
// A tag is a sum, so that one subtraction recognizes it and yields its slot.
func computeTag(slot wire.Version, requestID uint64) uint64 {
	return hashChain(slot) + requestID + slot.Sequence
}

// findTaggedWinner returns the start of the digest of the value that the request has stored in slot.
func (l winnerLog) findTaggedWinner(slot wire.Version, requestID uint64) (digestPrefix uint64, isFound bool) {
	index := slices.Index(l.entries, computeTag(slot, requestID))
	if index < 0 || index+1 == len(l.entries) {
		return 0, false
	}
	return l.entries[index+1], true
}

// hasEntriesAfter reports whether l still has every entry that it ever had of the slots after base.
func (l winnerLog) hasEntriesAfter(base wire.Version) bool {
	slot := base.NextSlot()
	// A slot has at most two entries. A fence within a chain emptied the log, and skipped far more slots.
	firstDistantSlot := slot
	firstDistantSlot.Sequence += maxEntryCount / 2
	isRecent := len(l.entries) > 0 && l.getLastSlot().Less(firstDistantSlot)
	hasBaseEntry := slices.Contains(l.entries, binary.BigEndian.Uint64(base.Digest[:]))
	isComplete := l.DroppedCount == 0 || isRecent || hasBaseEntry || l.hasBoundaryBefore(slot)
	return isComplete && slot.Counter >= l.FenceCounter && !l.hasGapSince(slot)
}

// hasBoundaryBefore reports whether l has a boundary that precedes every entry of the chain of slot.
func (l winnerLog) hasBoundaryBefore(slot wire.Version) bool {
	const maxCounterDistance = 4096 // keeps a digest from passing for a boundary
	highest := hashChain(wire.Version{}) + slot.Counter - 1
	return slices.ContainsFunc(l.entries, func(entry uint64) bool { return highest-entry < maxCounterDistance })
}

// hasGapSince reports whether l has the tag of gapRequestID for slot, or for a later slot of its chain.
func (l winnerLog) hasGapSince(slot wire.Version) bool {
	const maxSlotDistance = 1 << 32 // keeps a digest from passing for a tag
	first := computeTag(slot, gapRequestID)
	return slices.ContainsFunc(l.entries, func(entry uint64) bool { return entry-first < maxSlotDistance })
}
