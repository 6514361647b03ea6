package conditional

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	logFormat      = 1
	logHeaderBytes = 2 + 6*8
	// maxWinnerCount is the number of conditional writes after which a proposer that was interrupted
	// can no longer learn whether it won. It covers a burst of 200 writers on one record.
	maxWinnerCount = math.MaxUint8
)

// proposalID is the start of the digest of a proposed value.
type proposalID [8]byte

func getProposalID(version wire.Version) proposalID { return proposalID(version.Digest[:]) }

// winnerLog is the value of an accepted register: the proposals that have won the pair's slots, in
// order. Each ballot stores the log that it read, extended by at most one slot. Once a ballot is
// decided, every higher one therefore stores an extension of its log. The encoding is
//
//	format (1) | winner count (1) | slot (4 x 8) | fence counter (8) | dropped count (8) | winners (8 each) | stored
//
// It is not encrypted as a whole, so a client can complete a value under a key that it lacks.
type winnerLog struct {
	winners      []proposalID // the last maxWinnerCount entries
	droppedCount uint64       // the number of entries before those
	fenceCounter uint64       // a fence has erased the entries of slots with a lower counter

	slot   wire.Version // of the last entry
	stored []byte       // the last entry's value, until the record is known to be stable at or above it
}

func (l winnerLog) getLength() uint64 { return l.droppedCount + uint64(len(l.winners)) }

// extend returns l with an entry for write, a successor and its value. Unless tag is zero, it is the entry before that.
func (l winnerLog) extend(tag proposalID, write register.WriteOptions) winnerLog {
	l.winners = slices.Clip(l.winners)
	if len(l.winners) > 0 && l.slot.Counter < write.Version.Counter {
		l.winners = append(l.winners, getBoundary(l.slot.Counter))
	}
	l = l.addGapTag(write.Version)
	if tag != (proposalID{}) {
		l.winners = append(l.winners, tag)
	}
	l.winners = append(l.winners, getProposalID(write.Version))
	excessCount := max(len(l.winners)-maxWinnerCount, 0)
	l.winners, l.droppedCount = l.winners[excessCount:], l.droppedCount+uint64(excessCount)
	l.slot, l.stored = getSlot(write.Version), write.Value
	return l
}

// getBoundary returns the entry that follows the last one of the chains with counter. It precedes the entries of the
// next chain's first slot, so from any slot on, a chain still has at most two entries for each slot.
func getBoundary(counter uint64) (boundary proposalID) {
	binary.BigEndian.PutUint64(boundary[:], hashChain(wire.Version{})+counter)
	return boundary
}

// hasBoundaryBefore reports whether l has a boundary that precedes every entry of the chain of slot.
func (l winnerLog) hasBoundaryBefore(slot wire.Version) bool {
	const maxCounterDistance = 4096 // keeps a digest from passing for a boundary
	highest := getBoundary(slot.Counter - 1)
	return slices.ContainsFunc(l.winners, func(entry proposalID) bool {
		return binary.BigEndian.Uint64(highest[:])-binary.BigEndian.Uint64(entry[:]) < maxCounterDistance
	})
}

func (l winnerLog) encode() []byte {
	encoded := make([]byte, 0, logHeaderBytes+len(l.winners)*len(proposalID{})+len(l.stored))
	encoded = append(encoded, logFormat, byte(len(l.winners)))
	for _, number := range []uint64{l.slot.Counter, uint64(l.slot.UnixNano), l.slot.Origin, l.slot.Sequence, l.fenceCounter, l.droppedCount} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	for _, winner := range l.winners {
		encoded = append(encoded, winner[:]...)
	}
	return append(encoded, l.stored...)
}

func decodeWinnerLog(encoded []byte) (winnerLog, error) {
	if len(encoded) < logHeaderBytes || encoded[0] != logFormat {
		return winnerLog{}, fmt.Errorf("winner log has %d bytes and format %#.1x, expected at least %d and %#x", len(encoded), encoded, logHeaderBytes, logFormat)
	}
	storedOffset := logHeaderBytes + int(encoded[1])*len(proposalID{})
	if len(encoded) < storedOffset {
		return winnerLog{}, fmt.Errorf("winner log has %d bytes, expected at least %d for %d winners", len(encoded), storedOffset, encoded[1])
	}
	getNumber := func(index int) uint64 { return binary.BigEndian.Uint64(encoded[2+8*index:]) }
	l := winnerLog{
		slot:         wire.Version{Counter: getNumber(0), UnixNano: int64(getNumber(1)), Origin: getNumber(2), Sequence: getNumber(3)},
		fenceCounter: getNumber(4), droppedCount: getNumber(5), winners: make([]proposalID, 0, encoded[1]), stored: encoded[storedOffset:],
	}
	for winner := range slices.Chunk(encoded[logHeaderBytes:storedOffset], len(proposalID{})) {
		l.winners = append(l.winners, proposalID(winner))
	}
	return l, nil
}
