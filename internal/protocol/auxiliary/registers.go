// Package auxiliary reads the auxiliary registers in which releases up to 0.5.0 decided their conditional writes.
// The activation of ballots freezes those registers, and a later map deletes them (docs/runbooks/upgrade.md).
// The package sends nothing.
package auxiliary

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// A record has pairCount pairs of registers, each a promise register and an accepted register. The counter of
// a slot selects its pair. A register's version is a slot, an attempt's number and a digest.
const pairCount = 4

// registerNumber is 1 to 2*pairCount. A register's ID is its record's with the number XORed into the
// last byte, so both are in one partition. The number is also the last byte of Version.Ballot,
// so that an ID and a version together reveal the record.
type registerNumber uint8

// attemptBytes of Version.Ballot precede the registerNumber.
const attemptBytes = len(wire.Ballot{}) - 1

func (n registerNumber) getID(record wire.RecordID) wire.RecordID {
	record[len(record)-1] ^= byte(n)
	return record
}

// GetLogID returns the accepted register of record that has the log of the chains with counter.
func GetLogID(record wire.RecordID, counter uint64) wire.RecordID {
	return registerNumber(2*(counter%pairCount) + 2).getID(record)
}

func getSlot(version wire.Version) wire.Version {
	version = version.ETag()
	version.Ballot = wire.Ballot{}
	version.Digest = [sha256.Size]byte{}
	return version
}

// isDecided reports whether version is the marker that a writer stored once its slot was decided.
func isDecided(version wire.Version) bool {
	return bytes.Count(version.Ballot[:attemptBytes], []byte{math.MaxUint8}) == attemptBytes
}

// IsRegisterVersion reports whether version belongs to an auxiliary register and not to a record.
func IsRegisterVersion(version wire.Version) bool { return version.Ballot != wire.Ballot{} }

// GetRecordID returns the record to which the register id belongs, given any of its versions.
// For a record's own version that is id. The result is only as trustworthy as version.
func GetRecordID(id wire.RecordID, version wire.Version) wire.RecordID {
	return registerNumber(version.Ballot[attemptBytes]).getID(id)
}

// ListRelatedIDs returns the IDs of the auxiliary registers of id, if that is a record. The
// relation is symmetric: if id is an auxiliary register, its record is among the results.
func ListRelatedIDs(id wire.RecordID) (related [2 * pairCount]wire.RecordID) {
	for index := range related {
		related[index] = registerNumber(index + 1).getID(id)
	}
	return related
}

// ProvesRecordWritten reports whether a register's version has closed the slot that follows absence.
func ProvesRecordWritten(version wire.Version) bool {
	slot, firstSlot := getSlot(version), wire.Version{}.NextSlot()
	return firstSlot.Less(slot) || (slot == firstSlot && isDecided(version))
}

// NewFence returns the version and value with which settle replaces the undecided register id of record.
// They say that the entries of all slots below counter are erased.
func NewFence(record, id wire.RecordID, counter uint64) (wire.Version, []byte) {
	related := ListRelatedIDs(record)
	index := slices.Index(related[:], id)
	if index < 0 {
		panic(fmt.Sprintf("auxiliary: id is %s, expected an auxiliary register of record %s", id, record))
	}
	value := encodeEmptyLog(counter)
	version := wire.Version{Counter: counter, Sequence: 1, Digest: sha256.Sum256(value)}
	version.Ballot[attemptBytes] = byte(index + 1)
	return version, value
}
