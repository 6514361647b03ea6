// Package order decides which of two statements of a source about a resource is newer. It performs no I/O.
package order

import (
	"cmp"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// Presence says whether a resource belongs in a list, and if not, why.
type Presence uint8

// The values of Presence.
const (
	NeverSeen Presence = iota
	Omitted            // a complete export lacked the resource
	Deleted            // a file of deletions named it
	Moved              // it belongs to other patients, or to none
	Present
	Incomplete // the export has a version that no list may take; only an unordered state has this value
)

// SourceState is what an export says about a resource in one list.
type SourceState struct {
	Presence  Presence
	Digest    fhir.Digest        // zero unless Presence is Present
	UpdatedAt int64              // meta.lastUpdated of the resource or of its deletion in Unix microseconds, or 0
	Patient   fhir.SourcePatient // 0 if it is unknown
	SameAs    fhir.SourcePatient // that the patient map names for Patient, or 0
	Export    Export             // zero if the resource was found in the list, and not in an export
	// VersionNumber is the highest fhir.ParseVersionNumber of this state and of the earlier ones with its content.
	// A state without a number, such as a deletion, has its predecessor's. Release 0.6.0 stores none.
	VersionNumber uint64
}

// MayHaveEarlierNumber reports whether s, a version of a resource, may precede known by its VersionNumber.
func (s SourceState) MayHaveEarlierNumber(known SourceState) bool {
	switch {
	case s.VersionNumber == 0 || known.Presence == NeverSeen:
		return false
	case known.VersionNumber == 0: // the merge takes the number of a present resource from its entry
		return known.Presence < Present && s.UpdatedAt == 0
	case known.Presence == Deleted:
		return s.VersionNumber <= known.VersionNumber
	}
	return s.VersionNumber < known.VersionNumber
}

// SelectNewerState combines the states of one resource in two lists.
// They differ if it has moved, or if an import was interrupted.
func SelectNewerState(a, b SourceState) SourceState {
	if a.Export.Sequence > b.Export.Sequence || a.Export.Sequence == b.Export.Sequence && a.Presence > b.Presence {
		a, b = b, a
	}
	b.Export = b.Export.AddRival(a.Export)
	return b
}

// Export is the evidence for the age of an export. Times are Unix microseconds, or 0 if they are unknown.
// The source's clock gives Time and MinTime. The importing side gives the others,
// so one wrong clock cannot falsify both.
type Export struct {
	Time       int64 // that the operator has stated
	MinTime    int64 // the highest meta.lastUpdated
	ModifiedAt int64 // of the files, or of the first import of an undated export without regular files
	Sequence   int64 // numbers a source's exports in the order of their first imports
	// The rivals are the other exports that stated the same resource. One of them may be the newest, although
	// the evidence did not show that. These are their highest ModifiedAt, date and Sequence,
	// if that exceeds this export's.
	RivalModifiedAt, RivalDate, RivalSequence int64
	// UndatedRivalModifiedAt is the highest ModifiedAt of the rivals that had no Time and were Unordered.
	// Such a rival may have been made at any time before its files.
	UndatedRivalModifiedAt int64
}

// AddUnorderedRival is AddRival for an export that the evidence does not show to be older than e.
func (e Export) AddUnorderedRival(other Export) Export {
	if other.Time == 0 {
		other.UndatedRivalModifiedAt = max(other.UndatedRivalModifiedAt, other.ModifiedAt)
	}
	return e.AddRival(other)
}

// mayPrecedeUndatedRival reports whether e.Time fails to show that e follows the undated rivals of known.
// It is false if e is that rival, which an operator imports again with its Time.
func (e Export) mayPrecedeUndatedRival(known Export) bool {
	isRival := e.ModifiedAt == known.UndatedRivalModifiedAt && e.Sequence == max(known.Sequence, known.RivalSequence)
	return e.Time < known.UndatedRivalModifiedAt && !isRival
}

// AddRival returns e with other among its rivals.
func (e Export) AddRival(other Export) Export {
	if modifiedAt := max(other.ModifiedAt, other.RivalModifiedAt); modifiedAt > e.ModifiedAt {
		e.RivalModifiedAt = max(e.RivalModifiedAt, modifiedAt)
	}
	date := other.RivalDate
	if !other.IsMisdated() {
		date = max(date, other.GetDate())
	}
	if date > e.GetDate() {
		e.RivalDate = max(e.RivalDate, date)
	}
	if sequence := max(other.Sequence, other.RivalSequence); sequence > e.Sequence {
		e.RivalSequence = max(e.RivalSequence, sequence)
	}
	if e.mayPrecedeUndatedRival(other) {
		e.UndatedRivalModifiedAt = max(e.UndatedRivalModifiedAt, other.UndatedRivalModifiedAt)
	}
	return e
}

// IsMisdated reports whether the export's date is after its files were written, and so is certainly wrong.
func (e Export) IsMisdated() bool {
	return e.ModifiedAt != 0 && e.GetDate() > e.ModifiedAt+modificationTolerance.Microseconds()
}

// GetDate returns the latest time that the source's clock is known to have reached.
func (e Export) GetDate() int64 { return max(e.Time, e.MinTime) }

// Order is the result of comparing what an export says about a resource with its SourceState.
type Order uint8

// The values of Order.
const (
	Newer     Order = iota // or equal; the export's state applies
	Older                  // the export's state is ignored
	Unordered              // the evidence is missing or contradicts itself, so a difference is a conflict
)

// modificationTolerance is how much older than imported files the files of a newer export can be,
// as when several exports are copied together.
const modificationTolerance = time.Hour

// evidence compares an export with an earlier import.
type evidence struct {
	isSameExport               bool
	isDatedNewer, isDatedOlder bool // by the source's clock
	isSuspectedOlder           bool // by the importing side or a rival, which is enough to prevent a change
	isObservedOlder            bool // by the importing side, which is needed to ignore a change
}

// IsModifiedBefore reports whether e.ModifiedAt is known, and precedes modifiedAt by more than modificationTolerance.
func (e Export) IsModifiedBefore(modifiedAt int64) bool {
	return e.ModifiedAt != 0 && modifiedAt != 0 && e.ModifiedAt < modifiedAt-modificationTolerance.Microseconds()
}

func (e Export) compareExports(known Export) evidence {
	precedesRival := e.Sequence < known.RivalSequence || e.GetDate() != 0 && e.GetDate() < known.RivalDate ||
		e.IsModifiedBefore(known.RivalModifiedAt) || e.Time != 0 && e.mayPrecedeUndatedRival(known)
	isReplay := e.Sequence < known.Sequence
	v := evidence{
		// A repeated export is no evidence for itself against a rival that may be newer.
		isSameExport:     e.Sequence == known.Sequence && !precedesRival,
		isSuspectedOlder: isReplay || precedesRival || e.IsModifiedBefore(known.ModifiedAt),
		isObservedOlder:  isReplay,
	}
	// A later modification time contradicts a replay, also if e is itself the rival that has that time.
	modifiedAt := max(known.ModifiedAt, known.RivalModifiedAt)
	if e.ModifiedAt != 0 && modifiedAt != 0 && (e.ModifiedAt != modifiedAt || e.ModifiedAt != known.ModifiedAt) {
		v.isObservedOlder = e.ModifiedAt < modifiedAt
	}
	switch {
	case e.Time != 0 && known.Time != 0:
		v.isDatedNewer, v.isDatedOlder = e.Time >= known.Time, e.Time < known.Time
	case e.Time != 0: // the known export was made after its newest resource, and before its files
		v.isDatedNewer, v.isDatedOlder = e.Time >= max(known.MinTime, known.ModifiedAt), e.Time < known.MinTime
	case known.Time != 0:
		v.isDatedNewer = e.MinTime > known.Time
	}
	return v
}

// addDates adds the comparison of two times of the source's clock, unless one of them is unknown.
func (v *evidence) addDates(date, knownDate int64) {
	if date != 0 && knownDate != 0 {
		v.isDatedNewer, v.isDatedOlder = v.isDatedNewer || date > knownDate, v.isDatedOlder || date < knownDate
	}
}

// suspectDates prevents a change if date, a lower bound, precedes knownDate and no other date says the opposite.
func (v *evidence) suspectDates(date, knownDate int64) {
	v.isSuspectedOlder = v.isSuspectedOlder || !v.isDatedNewer && date != 0 && date < knownDate
}

func (v evidence) hasSignOfOlder() bool {
	return !v.isSameExport && (v.isDatedOlder || v.isSuspectedOlder)
}

// MayPrecede reports whether anything says that e is older than other.
func (e Export) MayPrecede(other Export) bool {
	v := e.compareExports(other)
	if !v.isDatedNewer {
		v.addDates(e.GetDate(), other.GetDate())
	}
	return v.hasSignOfOlder()
}

// getOrder is the one rule of order. needsDate is false if no export has stated the resource or its
// absence, and for a deletion, which is final.
func (v evidence) getOrder(needsDate bool) Order {
	switch {
	case v.isSameExport, !v.hasSignOfOlder() && (v.isDatedNewer || !needsDate):
		return Newer
	case v.isDatedOlder && !v.isDatedNewer && v.isObservedOlder:
		return Older
	}
	return Unordered
}

// OrderResource orders a resource of e that was updated at updatedAt, which may be 0.
// lastComplete is the newest complete export of the resource's type, or zero.
func (e Export) OrderResource(updatedAt int64, known SourceState, lastComplete Export) Order {
	if known.Presence == NeverSeen || known.Export.Sequence == 0 { // also a resource that was only found in its list
		known.Export = lastComplete.AddRival(known.Export)
	}
	v := e.compareExports(known.Export)
	if known.Presence >= Moved {
		v.addDates(updatedAt, known.UpdatedAt)
		// An export with later dates that repeats the known version finishes an interrupted move.
		if updatedAt != 0 && updatedAt == known.UpdatedAt && e.GetDate() > known.Export.GetDate() {
			v.isDatedNewer = true
		}
	} else if !v.isDatedNewer {
		// A newer export can have an old resource again, such as that of a patient who has joined a group.
		v.addDates(e.GetDate(), known.Export.GetDate())
	}
	// A resource that was created again was updated after its deletion.
	if known.Presence == Deleted && updatedAt != 0 && updatedAt < cmp.Or(known.UpdatedAt, known.Export.Time) {
		v.isSuspectedOlder = true
	}
	return v.getOrder(known.Export.Sequence != 0)
}

// OrderDeletion orders a deletion in e that happened at deletedAt, which may be 0.
func (e Export) OrderDeletion(deletedAt int64, known SourceState) Order {
	v := e.compareExports(known.Export)
	v.addDates(deletedAt, known.UpdatedAt)
	v.suspectDates(e.GetDate(), known.UpdatedAt)
	return v.getOrder(false)
}

// OrderOmission orders the absence of a resource from e, which is complete.
func (e Export) OrderOmission(known SourceState) Order {
	v := e.compareExports(known.Export)
	// A newer export can be the first to have an old resource.
	v.suspectDates(e.GetDate(), known.Export.GetDate())
	v.addDates(e.GetDate(), known.UpdatedAt)
	// An export with later dates that repeats the known absence finishes an interrupted removal.
	if (known.Presence == Omitted || known.Presence == Deleted) && known.UpdatedAt == 0 {
		v.isDatedNewer = v.isDatedNewer || known.Export.GetDate() != 0 && e.GetDate() > known.Export.GetDate()
	}
	return v.getOrder(known.Export.Sequence != 0)
}
