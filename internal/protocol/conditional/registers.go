package conditional

import (
	"crypto/sha256"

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
