package conditional

import (
	"fmt"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	acceptedFormat      = 1
	acceptedHeaderBytes = 2
	// maxWinnerCount is the number of later conditional writes after which a proposer that was
	// interrupted can still learn whether it won. It covers a burst of 200 writers on one record.
	maxWinnerCount = math.MaxUint8
)

// proposalID is the start of the digest of a proposed value.
type proposalID [8]byte

func getProposalID(version wire.Version) proposalID { return proposalID(version.Digest[:]) }

// acceptedValue is the value of an accepted register:
//
//	format (1) | winner count (1) | winners (8 each) | stored
//
// It is not encrypted as a whole, so a client can complete a value under a key that it lacks.
type acceptedValue struct {
	// winners has one entry for each of the chain's most recent slots. The last is for this
	// value's own slot, and is only a candidate unless the value is a marker.
	winners []proposalID
	// stored is proposed for the record. A marker omits it.
	stored []byte
}

func (a acceptedValue) encode() []byte {
	encoded := make([]byte, 0, acceptedHeaderBytes+len(a.winners)*len(proposalID{})+len(a.stored))
	encoded = append(encoded, acceptedFormat, byte(len(a.winners)))
	for _, winner := range a.winners {
		encoded = append(encoded, winner[:]...)
	}
	return append(encoded, a.stored...)
}

func decodeAcceptedValue(encoded []byte) (acceptedValue, error) {
	if len(encoded) < acceptedHeaderBytes || encoded[0] != acceptedFormat {
		return acceptedValue{}, fmt.Errorf("accepted value begins with %#.2x, expected format %d and a winner count", encoded, acceptedFormat)
	}
	storedOffset := acceptedHeaderBytes + int(encoded[1])*len(proposalID{})
	if len(encoded) < storedOffset {
		return acceptedValue{}, fmt.Errorf("accepted value has %d bytes, expected at least %d", len(encoded), storedOffset)
	}
	value := acceptedValue{winners: make([]proposalID, 0, encoded[1]), stored: encoded[storedOffset:]}
	for winner := range slices.Chunk(encoded[acceptedHeaderBytes:storedOffset], len(proposalID{})) {
		value.winners = append(value.winners, proposalID(winner))
	}
	return value, nil
}

// acceptedState is the result of reading an accepted register. It is zero if that was never written.
type acceptedState struct {
	version wire.Version
	acceptedValue
}

// findWinner returns the winner of slot, if a shows that it is decided and stable on the record.
// A marker shows that for its own slot. Any value shows it for the earlier slots of its chain,
// because its proposer had read their result from the record.
func (a acceptedState) findWinner(slot wire.Version) (winner proposalID, isFound bool) {
	if !isSameChain(a.version, slot) || a.version.Sequence < slot.Sequence {
		return winner, false
	}
	distance := a.version.Sequence - slot.Sequence
	if distance >= uint64(len(a.winners)) || distance == 0 && getBallot(a.version) != markerBallot {
		return winner, false
	}
	return a.winners[len(a.winners)-1-int(distance)], true
}

// extendWinners returns the winners for a value, proposed, that replaces the record's version base.
func (a acceptedState) extendWinners(base, proposed wire.Version) []proposalID {
	var winners []proposalID
	if getSlot(a.version) == getSlot(base) && len(a.winners) > 0 {
		winners = append(winners, a.winners[:len(a.winners)-1]...)
	}
	if base.Sequence > 0 {
		winners = append(winners, getProposalID(base))
	}
	winners = append(winners, getProposalID(proposed))
	return winners[max(0, len(winners)-maxWinnerCount):]
}
