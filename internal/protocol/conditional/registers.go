package conditional

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A chain is a blind write and the conditional writes that follow it. A slot is one position in a
// chain: a version without ballot and digest.
//
// A record has pairCount pairs of auxiliary registers, each a promise register and an accepted
// register, which exist once they are written. Their versions are a slot, a ballot and a digest.
// A promise preempts every ballot of a lower slot. Consecutive chains use different pairs, so that
// frequent blind writes do not keep the earlier chains' proposers from finishing a ballot.
const pairCount = 4

// registerNumber is 1 to 2*pairCount. An auxiliary register's ID is its record's with the number
// XORed into the last byte, so both are in one partition. The number is also the last byte of
// every ballot on the register, so that an ID and a version together reveal the record.
type registerNumber uint8

func getPair(slot wire.Version) (promise, accepted registerNumber) {
	promise = registerNumber(2*(slot.Counter%pairCount) + 1)
	return promise, promise + 1
}

func (n registerNumber) getID(record wire.RecordID) wire.RecordID {
	record[len(record)-1] ^= byte(n)
	return record
}

// newWrite returns the write of value to register n with the given slot and ballot.
func (n registerNumber) newWrite(slot wire.Version, b ballot, value []byte) register.WriteOptions {
	slot.Ballot = wire.Ballot(append(b[:], byte(n)))
	return newWrite(slot, value)
}

func newWrite(version wire.Version, value []byte) register.WriteOptions {
	version.Digest = sha256.Sum256(value)
	return register.WriteOptions{Version: version, Value: value}
}

// GetSuccessor returns the slot that follows a record's version. Absence and all versions with
// counter 0, which release 0.1.0 imported, share one successor. It is above all of them, so that
// an import that is still pending on some server cannot replace an edit.
func GetSuccessor(version wire.Version) wire.Version {
	if version.Counter == 0 {
		return wire.Version{Counter: 1, Sequence: 1}
	}
	return wire.Version{Counter: version.Counter, UnixNano: version.UnixNano, Origin: version.GetOrigin(), Sequence: version.Sequence + 1}
}

func getSlot(version wire.Version) wire.Version {
	version.Ballot, version.Digest = wire.Ballot{}, [sha256.Size]byte{}
	return version
}

func isSameChain(a, b wire.Version) bool {
	return a.Counter == b.Counter && a.UnixNano == b.UnixNano && a.GetOrigin() == b.GetOrigin()
}

// IsAuxiliary reports whether version belongs to an auxiliary register and not to a record.
func IsAuxiliary(version wire.Version) bool { return version.Ballot != wire.Ballot{} }

// GetRecordID returns the record to which the register id belongs, given any of its versions.
// For a record's own version that is id. The result is only as trustworthy as version.
func GetRecordID(id wire.RecordID, version wire.Version) wire.RecordID {
	return registerNumber(version.Ballot[len(ballot{})]).getID(id)
}

// ListRelatedIDs returns the IDs of the auxiliary registers of id, if that is a record. The
// relation is symmetric: if id is an auxiliary register, its record is among the results.
func ListRelatedIDs(id wire.RecordID) (related [2 * pairCount]wire.RecordID) {
	for index := range related {
		related[index] = registerNumber(index + 1).getID(id)
	}
	return related
}

// NewFence returns the write that closes every slot below counter on id, an auxiliary register of
// record. It is the only safe way to replace a state that no vote can establish: an older accepted
// value could give a slot two winners, and an invented promise could block the pair for ever.
//
// The record must already be stable at a version with that counter, which must exceed the counter
// of every slot on the register. The slot that follows an absent record has counter 1.
func NewFence(record, id wire.RecordID, counter uint64) register.WriteOptions {
	related := ListRelatedIDs(record)
	index := slices.Index(related[:], id)
	if index < 0 || counter < 2 {
		panic(fmt.Sprintf("conditional: fence on %s with counter %d, expected a register of record %s and at least 2", id, counter, record))
	}
	return registerNumber(index+1).newWrite(wire.Version{Counter: counter, Sequence: 1}, ballot{}, winnerLog{fenceCounter: counter}.encode())
}

// CanFence reports whether a record that is stable at a version with counter needs no new write
// before NewFence(record, id, counter), because its current chain uses another pair.
func CanFence(record, id wire.RecordID, counter uint64) bool {
	promise, accepted := getPair(wire.Version{Counter: counter})
	return counter >= 2 && id != promise.getID(record) && id != accepted.getID(record)
}

// IsAheadOf reports whether the version of an auxiliary register proves that its record once had a version above current.
func IsAheadOf(auxiliary, current wire.Version) bool {
	slot, successor := getSlot(auxiliary), GetSuccessor(current)
	return successor.Less(slot) || successor == slot && getBallot(auxiliary) == markerBallot
}
