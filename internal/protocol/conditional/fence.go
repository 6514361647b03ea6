package conditional

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A fence closes the earlier slots of an auxiliary register. It is the only safe way to replace a
// state that no vote can establish: an older accepted value could give a slot two winners, and an
// invented promise could block the pair for ever.

// GetPairIDs returns the auxiliary registers that decide the successor of a record's version.
func GetPairIDs(record wire.RecordID, version wire.Version) (promise, accepted wire.RecordID) {
	promiseRegister, acceptedRegister := getPair(GetSuccessor(version))
	return promiseRegister.getID(record), acceptedRegister.getID(record)
}

// NewFence returns the write that closes every slot below counter on id, an auxiliary register of record.
//
// The record must be stable at a version with that counter, or with counter 0 if counter is 1.
// No slot on the register may have that counter or a higher one.
func NewFence(record, id wire.RecordID, counter uint64) register.WriteOptions {
	slot, log := wire.Version{Counter: counter, Sequence: 1}, winnerLog{fenceCounter: counter}
	return getRegisterNumber(record, id).newWrite(slot, ballot{}, log.encode())
}

// NewChainFence returns the write that closes slot, and every earlier one, on a register of the pair that slot uses.
// The caller must then write the record in slot, because no conditional write succeeds until it has.
//
// The sequence of slot must exceed the number of entries that the pair's log has ever had, so that a
// proposer finds its own among the dropped ones. FindProposal returns proposal, which may be zero, from the fence.
func NewChainFence(record, id wire.RecordID, slot wire.Version, proposal register.WriteOptions) register.WriteOptions {
	log := winnerLog{droppedCount: slot.Sequence, slot: getSlot(proposal.Version), stored: proposal.Value}
	// In a slot with a lower ballot, proposers would go on to decide a log whose last value never reaches the record.
	return getRegisterNumber(record, id).newWrite(slot, markerBallot, log.encode())
}

func getRegisterNumber(record, id wire.RecordID) registerNumber {
	related := ListRelatedIDs(record)
	index := slices.Index(related[:], id)
	if index < 0 {
		panic(fmt.Sprintf("conditional: id is %s, expected an auxiliary register of record %s", id, record))
	}
	return registerNumber(index + 1)
}

// FindProposal returns the write that the value of an accepted register proposes as the successor of base.
func FindProposal(accepted []byte, base wire.Version) (proposal register.WriteOptions, isFound bool) {
	log, err := decodeWinnerLog(accepted)
	if err != nil || log.slot != GetSuccessor(base) || len(log.stored) == 0 {
		return register.WriteOptions{}, false
	}
	return newWrite(log.slot, log.stored), true
}

// IsAheadOf reports whether the version of an auxiliary register has closed the slot that follows current.
// The record has then had a higher version, or a chain fence still lacks its write of the record.
func IsAheadOf(auxiliary, current wire.Version) bool {
	slot, successor := getSlot(auxiliary), GetSuccessor(current)
	return successor.Less(slot) || successor == slot && getBallot(auxiliary) == markerBallot
}

// IsInLaterChain reports whether version is above every slot that continues the chain of current.
func IsInLaterChain(version, current wire.Version) bool {
	successor := GetSuccessor(current)
	return successor.Less(version) && !isSameChain(successor, version)
}
