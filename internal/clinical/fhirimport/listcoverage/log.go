package listcoverage

import (
	"cmp"
	"math"
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
)

// TypeSet has a bit for each index of chart.ResourceTypes. It is stored.
type TypeSet [2]uint64

var allTypes = TypeSet{math.MaxUint64, math.MaxUint64}

// NewTypeSet returns the set of only resourceType, which is empty unless a chart can have that type.
func NewTypeSet(resourceType string) (types TypeSet) {
	if index, isFound := slices.BinarySearch(chart.ResourceTypes, resourceType); isFound {
		types[index/64] = 1 << (index % 64)
	}
	return types
}

// Add returns the union of t and other.
func (t TypeSet) Add(other TypeSet) TypeSet { return TypeSet{t[0] | other[0], t[1] | other[1]} }

func (t TypeSet) remove(other TypeSet) TypeSet { return TypeSet{t[0] &^ other[0], t[1] &^ other[1]} }

// Contains reports whether t has every type of other.
func (t TypeSet) Contains(other TypeSet) bool { return t.Add(other) == t }

// notMember is the MemberSince of a patient whom the source's exports no longer select.
const notMember = -1

// State is what the exports have shown about one patient, or what one run has changed of that. Its fields are stored.
type State struct {
	Granted TypeSet // an export has had the patient's history, and each later one has selected the patient
	Revoked TypeSet // an export may have omitted the patient's changes
	// MemberSince is the time of the first export that has selected the patient since its last absence, notMember, or 0.
	MemberSince int64
}

// NewConvertedState returns the State of a patient whom a release without coverage has imported.
func NewConvertedState(isPresent bool) State {
	if isPresent {
		return State{MemberSince: 1}
	}
	return State{Revoked: allTypes, MemberSince: notMember}
}

func (s State) isMemberAt(time int64) bool { return s.MemberSince > 0 && s.MemberSince <= time }

// Apply returns s after change.
func (s State) Apply(change State) State {
	return State{
		Granted:     s.Granted.Add(change.Granted).remove(change.Revoked),
		Revoked:     s.Revoked.remove(change.Granted).Add(change.Revoked),
		MemberSince: cmp.Or(change.MemberSince, s.MemberSince),
	}
}

// Entry is the change of one run.
type Entry struct {
	RunNumber int64 // 0 if no undo can revert the change
	Change    State
}

// Log has the changes of one patient, oldest first. Its methods do not modify it.
type Log []Entry

// GetState returns the result of the changes. A run for which isUnfinished is true grants nothing.
func (l Log) GetState(isUnfinished func(runNumber int64) bool) (state State) {
	for _, entry := range l {
		if isUnfinished(entry.RunNumber) {
			entry.Change.Granted = TypeSet{}
		}
		state = state.Apply(entry.Change)
	}
	return state
}

// RevertRuns returns l without the runs for which isUndone is true. The export of a later run, up to lastExportRun,
// has not repeated a revocation that was in effect, so that stays.
func (l Log) RevertRuns(isUndone func(runNumber int64) bool, lastExportRun int64) (reverted Log) {
	for _, entry := range l {
		if isUndone(entry.RunNumber) {
			if entry.RunNumber > lastExportRun {
				continue
			}
			entry.Change.Granted = TypeSet{}
		}
		reverted = append(reverted, entry)
	}
	return reverted
}

// Compact returns l with one entry in place of the first ones for whose runs isFinal is true.
func (l Log) Compact(isFinal func(runNumber int64) bool) Log {
	for len(l) > 1 && isFinal(l[0].RunNumber) && isFinal(l[1].RunNumber) {
		l = append(Log{{Change: l[0].Change.Apply(l[1].Change)}}, l[2:]...)
	}
	return l
}
