// Package positions keeps the latest known position of each server's disk, and shares it between
// repair agents through the servers (docs/recovery.md, "Shared positions").
package positions

import (
	"cmp"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// noDirectoryID stands for two directories that entries contradict each other about.
const noDirectoryID = math.MaxUint64

// Store keeps one agent's entries, also across its restarts. It must not block.
type Store interface {
	// GetEntry returns the zero Entry for an unknown server.
	GetEntry(serverID string) Entry
	SetEntry(serverID string, entry Entry)
	// ListsAsReplaced reports whether this agent, under release 0.6.0, has seen another directory replace directoryID.
	ListsAsReplaced(serverID string, directoryID uint64) bool
}

// Entry is what is known about one server's disk. Its size does not depend on what the server reports.
type Entry struct {
	// DiskPosition is the last one that could be compared.
	wire.DiskPosition
	// Unreadable, unless zero, is a later position, at which read errors hid the end of the log with which the server started.
	Unreadable wire.DiskPosition
	// DirectoryNumber rises whenever another directory of the server has served, and at least to that directory's own
	// wire.DirectoryNumber, so that agents without a common history agree on the order. It may wrap around, but skips 0,
	// which means that the entry is from a file of release 0.6.0 and has no order among other directories.
	DirectoryNumber uint64
	// OwnNumber, unless 0, is the wire.DirectoryNumber of the directory. One that reports a lower number is an earlier directory.
	OwnNumber uint64
	// Previous is the last position of the directory that the current one has replaced, or zero.
	Previous wire.LogPosition
	// Term, unless zero, is the term of one partition in which the latest opening had a floor.
	// Only a directory that has been in use since can have a higher one.
	Term wire.PartitionTerm
}

// IsUnnumbered reports whether e has a position without a DirectoryNumber.
func (e Entry) IsUnnumbered() bool { return !e.IsZero() && e.DirectoryNumber == 0 }

func incrementNumber(directoryNumber uint64) uint64 { return max(directoryNumber+1, 1) }

// GetLatest returns the last position, whether or not it could be compared.
func (e Entry) GetLatest() wire.DiskPosition { return cmp.Or(e.Unreadable, e.DiskPosition) }

// IsZero reports whether e has no position.
func (e Entry) IsZero() bool { return e.GetLatest().OpeningID == 0 }

// IsOtherDirectory reports whether both e and reported name a directory, and these differ.
func (e Entry) IsOtherDirectory(reported wire.DiskPosition) bool {
	return !e.IsZero() && reported.OpeningID != 0 && reported.Current.DirectoryID != e.GetLatest().Current.DirectoryID
}

// IsAheadOf reports whether the directory of e has been opened with a shorter log.
func (e Entry) IsAheadOf(reported wire.DiskPosition) bool {
	latest := e.GetLatest()
	wasBehind := reported.BeforeRepair != latest.BeforeRepair && reported.BeforeRepair.IsBehind(e.Current)
	return wasBehind || (reported.OpeningID != latest.OpeningID && reported.AtOpening.IsBehind(latest.Current))
}

// HasFallenTo reports whether the opening of e has a shorter log in reported.
func (e Entry) HasFallenTo(reported wire.DiskPosition) bool {
	latest := e.GetLatest()
	return reported.OpeningID == latest.OpeningID && reported.Current.IsBehind(latest.Current)
}

// Advance returns the entry that follows e once reported is accepted.
func (e Entry) Advance(reported wire.DiskPosition) Entry {
	if e.IsOtherDirectory(reported) {
		e.DirectoryNumber = incrementNumber(e.DirectoryNumber)
		e.OwnNumber = 0
		e.Previous = e.GetLatest().Current
	}
	e.DirectoryNumber = max(e.DirectoryNumber, 1)
	if reported.OpeningID != e.GetLatest().OpeningID {
		e.Term = wire.PartitionTerm{}
	}
	isEndUnknown := reported.AtOpening.Length == wire.UnknownLength || reported.BeforeRepair.Length == wire.UnknownLength
	if isEndUnknown && reported.HasUnreadableData {
		e.Unreadable = reported
	} else {
		e.DiskPosition = reported
		e.Unreadable = wire.DiskPosition{}
	}
	return e
}

// RaiseNumber returns e with at least the number that its directory has reported.
func (e Entry) RaiseNumber(reported wire.DirectoryNumber) Entry {
	isSameDirectory := !e.IsZero() && reported.DirectoryID == e.GetLatest().Current.DirectoryID
	if !isSameDirectory || reported.Number == 0 {
		return e
	}
	e.OwnNumber = max(e.OwnNumber, reported.Number)
	if int64(reported.Number-e.DirectoryNumber) > 0 {
		e.DirectoryNumber = reported.Number
	}
	return e
}

// Merge returns an entry that shows every old disk which preferred or other shows, unless the other
// has a later directory. If neither is the later one, the result has the position of preferred.
// A numbered directory counts as later than an unnumbered one.
func Merge(preferred, other Entry) Entry {
	numberDifference := int64(preferred.DirectoryNumber - other.DirectoryNumber)
	switch {
	case other.IsZero():
		return preferred
	case preferred.IsZero():
		return other
	case other.IsUnnumbered() && preferred.IsOtherDirectory(other.GetLatest()):
		return preferred
	case other.IsUnnumbered() && !preferred.IsUnnumbered():
		return mergeLowerNumber(preferred, other)
	case preferred.IsUnnumbered() && !other.IsUnnumbered(), numberDifference < 0:
		return mergeLowerNumber(other, preferred)
	case numberDifference > 0:
		return mergeLowerNumber(preferred, other)
	}
	merged := preferred
	isPreferredLater, isOtherLater := preferred.isLaterThan(other), other.isLaterThan(preferred)
	switch {
	case preferred.IsOtherDirectory(other.GetLatest()) || (isPreferredLater && isOtherLater):
		return newForkedEntry(preferred, other)
	case isOtherLater:
		merged = other
	}
	merged.OwnNumber = max(preferred.OwnNumber, other.OwnNumber)
	merged.Previous = mergePrevious(preferred.Previous, other.Previous)
	if preferred.GetLatest().OpeningID == other.GetLatest().OpeningID {
		merged.Term = slices.MaxFunc([]wire.PartitionTerm{preferred.Term, other.Term}, compareTerms)
	}
	return merged
}

func compareTerms(a, b wire.PartitionTerm) int { return cmp.Compare(a.Term, b.Term) }

// mergeLowerNumber ignores lower unless that names the same directory, which two agents may have numbered differently.
func mergeLowerNumber(higher, lower Entry) Entry {
	if higher.IsOtherDirectory(lower.GetLatest()) {
		return higher
	}
	lower.DirectoryNumber = higher.DirectoryNumber
	return Merge(higher, lower)
}

func (e Entry) isLaterThan(other Entry) bool {
	return e.IsAheadOf(other.GetLatest()) || e.HasFallenTo(other.GetLatest())
}

// newForkedEntry merges two entries of which neither continues the other, so that each copy may lack the other's writes.
// Every disk is old by it, until one serves under another directory ID. A fork of two directories names neither,
// so that a higher number for one of them ends it.
func newForkedEntry(a, b Entry) Entry {
	end := wire.LogPosition{DirectoryID: noDirectoryID, Generation: math.MaxUint64, Segment: math.MaxUint32, Length: math.MaxUint32}
	if !a.IsOtherDirectory(b.GetLatest()) {
		end.DirectoryID = a.GetLatest().Current.DirectoryID
	}
	position := wire.DiskPosition{OpeningID: math.MaxUint64, AtOpening: end, Current: end}
	return Entry{DiskPosition: position, DirectoryNumber: a.DirectoryNumber}
}

// mergePrevious returns a position of no directory if a and b contradict each other.
func mergePrevious(a, b wire.LogPosition) wire.LogPosition {
	if a.DirectoryID == 0 || b.DirectoryID == 0 {
		return cmp.Or(a, b)
	}
	if a.DirectoryID != b.DirectoryID {
		return wire.LogPosition{DirectoryID: noDirectoryID}
	}
	if a == b || (b.IsBehind(a) && !a.IsBehind(b)) {
		return a
	}
	if !b.IsBehind(a) {
		return b
	}
	return wire.LogPosition{DirectoryID: noDirectoryID}
}
