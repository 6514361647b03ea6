// Package identity decides which chart each patient of a source may change. It performs no I/O.
//
// A source changes a chart only while a durable Binding ties its patient to that chart:
//
//  1. A binding arises by itself only if the birth date and a name match the chart's person, or if the chart has
//     never had a Patient.
//  2. Only an operator moves a binding or changes its person.
//  3. A contradiction blocks the bound and the claimed chart for that source, and is one conflict.
//  4. An export that a blocked patient has missed is a Gap until it, or a newer complete one, is imported.
//
// A Binding belongs to one source. A Chart is shared by all sources, and lists the patients that are bound to it.
package identity

import (
	"cmp"
	"reflect"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
)

// Objection is the reason why a binding is blocked. Its values are stored.
type Objection uint8

// The values of Objection. ChangedPerson, MixedChart and Inconsistent are disputes, which only an operator ends.
// The others also end when the source claims another chart or supplies a matching Patient.
const (
	NoObjection   Objection = iota
	Moved                   // the patient is bound to another chart than the claimed one
	Unproven                // the evidence neither matches nor contradicts the claimed chart's person
	OtherPerson             // the claimed chart has or had another person
	OtherPatient            // the source has bound another of its patients to the claimed chart
	ChangedPerson           // the source has described two persons under this patient's ID
	MixedChart              // the bound chart also has another person
	Inconsistent            // the ledger has a dispute from before bindings, or entries in several charts
	Erased                  // the patient was bound to a chart that is erased
)

func (o Objection) isDispute() bool { return o >= ChangedPerson && o != Erased }

// State is the part of a Binding that an undo reverts. The zero State is that of an unknown patient.
type State struct {
	ChartID        string // of the bound chart; empty if there is none
	ClaimedChartID string // of the chart that the source has last named; empty after Unbind
	Objection      Objection
	// FormerChartIDs are the other charts that may have entries of the patient. Import removes those entries
	// as soon as the binding is not blocked.
	FormerChartIDs []string
	SameAs         fhir.SourcePatient // the patient whose duplicate this one is, or 0

	Person *Person // nil until the source has exported the Patient
	Rival  *Person // the source's last description if it contradicts Person, or nil
	// PersonStart is the last export that described another person than its predecessor, or zero.
	PersonStart Position

	// Digest identifies the claim and the persons of the claimed chart while there is an Objection.
	Digest uint64
	// ConfirmedDigest is the Digest that an operator has confirmed, or 0.
	ConfirmedDigest uint64
	// HasLedgerConfirmation means that ConfirmedDigest comes from a ConfirmedVerdict, which an undo can take back.
	HasLedgerConfirmation bool
}

// Position is the age of an export.
type Position struct {
	Sequence int64 // of the first import of its files
	Time     int64 // Unix microseconds, or 0 if the export has no plausible time
}

// Revision is a State from before a run changed it.
type Revision struct {
	RunNumber int64
	Previous  State
}

// Binding is what import knows about one patient of one source.
type Binding struct {
	State
	SourceID string     // the patient's ID at the source; empty if only a ledger has mentioned the patient
	History  []Revision // of the runs that can be undone; oldest first
	Gaps     []Gap
	// MarkedKeys are the lists that may be marked as incomplete because of Gaps. No undo reverts them.
	MarkedKeys []string
	Coverage   listcoverage.Log
}

// Claim is what one import says about one patient.
type Claim struct {
	SourceID string
	ChartID  string
	SameAs   fhir.SourcePatient
	Persons  []Person // of the export's versions of the Patient
	// HasOwnResource means that the export has a resource of the patient for whose type fhir.MayBeShared is false.
	HasOwnResource bool
}

// IsBlocked reports whether the source may change none of the charts in ListCharts.
func (s State) IsBlocked() bool { return s.Objection != NoObjection }

// IsLeavingCharts reports whether import must remove the patient's entries from FormerChartIDs.
func (s State) IsLeavingCharts() bool { return !s.IsBlocked() && len(s.FormerChartIDs) > 0 }

// ListHeldCharts returns the IDs of the charts that may have entries of the patient.
func (s State) ListHeldCharts() []string { return addChart(s.FormerChartIDs, s.ChartID) }

// ListCharts returns ListHeldCharts and the claimed chart's ID.
func (s State) ListCharts() []string { return addChart(s.ListHeldCharts(), s.ClaimedChartID) }

// BelongsToCharts reports whether the patient is bound to a chart for which isSelected is true, or only claims one.
func (s State) BelongsToCharts(isSelected func(chartID string) bool) bool {
	return isSelected(s.ChartID) || (len(s.ListHeldCharts()) == 0 && isSelected(s.ClaimedChartID))
}

// addChart returns chartIDs with chartID, unless chartID is empty.
func addChart(chartIDs []string, chartID string) []string {
	if chartID == "" || slices.Contains(chartIDs, chartID) {
		return chartIDs
	}
	return append(slices.Clip(chartIDs), chartID)
}

// latestPerson returns the source's last description of the patient, or nil.
func (s State) latestPerson() *Person { return cmp.Or(s.Rival, s.Person) }

// PredatesPerson reports whether the export at position may be about somebody who had the patient's ID before the
// current person. persons are the export's versions of the Patient.
func (s State) PredatesPerson(position Position, persons []Person) bool {
	isImportedEarlier := position.Sequence != 0 && position.Sequence < s.PersonStart.Sequence
	isDatedEarlier := position.Time != 0 && position.Time < s.PersonStart.Time
	return (isImportedEarlier || isDatedEarlier) && !slices.ContainsFunc(persons, s.latestPerson().Matches)
}

// ApplyClaim records a claim of the export at position. Chart.Decide must follow if the State changes.
func (b *Binding) ApplyClaim(claim Claim, position Position) {
	b.SourceID = cmp.Or(claim.SourceID, b.SourceID)
	b.ClaimedChartID = claim.ChartID
	b.SameAs = claim.SameAs
	if b.PredatesPerson(position, claim.Persons) {
		return
	}
	for _, person := range claim.Persons {
		if latest := b.latestPerson(); latest != nil && latest.Contradicts(person) {
			b.Objection = ChangedPerson
			b.PersonStart = Position{Sequence: position.Sequence, Time: max(position.Time, b.PersonStart.Time)}
			b.Rival = nil
			if b.Person.Contradicts(person) {
				b.Rival = &person
			}
		}
		if b.Rival != nil {
			b.Rival = new(b.Rival.addEvidence(person))
		} else {
			b.Person = new(cmp.Or(b.Person, &person).addEvidence(person))
		}
	}
}

// confirmClaim binds the patient, as the source has last described it, to the claimed chart.
func (s *State) confirmClaim() {
	var formerChartIDs []string
	for _, chartID := range s.ListHeldCharts() {
		if chartID != s.ClaimedChartID {
			formerChartIDs = append(formerChartIDs, chartID)
		}
	}
	*s = State{
		ChartID:         s.ClaimedChartID,
		ClaimedChartID:  s.ClaimedChartID,
		FormerChartIDs:  formerChartIDs,
		SameAs:          s.SameAs,
		Person:          s.latestPerson(),
		PersonStart:     s.PersonStart,
		ConfirmedDigest: s.Digest,
	}
}

// Unbind ends the binding and the claim. The source's next claim is judged like a first one.
func (s *State) Unbind() {
	*s = State{FormerChartIDs: s.ListHeldCharts(), Person: s.latestPerson(), PersonStart: s.PersonStart}
}

// Equal reports whether s and other are the same State.
func (s State) Equal(other State) bool { return reflect.DeepEqual(s, other) }

// SetState replaces the State in the run with runNumber, which an undo can then revert.
func (b *Binding) SetState(next State, runNumber int64) {
	isRecorded := len(b.History) > 0 && b.History[len(b.History)-1].RunNumber == runNumber
	if !isRecorded && !b.Equal(next) {
		b.History = append(slices.Clip(b.History), Revision{RunNumber: runNumber, Previous: b.State})
	}
	b.State = next
}

// RevertRuns takes back what the undone runs have done to the binding, unless a remaining run depends on it.
// rows are the patient's after the undo.
func (b *Binding) RevertRuns(isUndone func(runNumber int64) bool, rows []LedgerRow) {
	b.revertGaps(isUndone)
	for _, revision := range slices.Backward(b.History) {
		isSkippedLater := func(gap Gap) bool { return gap.RunNumber > revision.RunNumber && gap.lacksResources() }
		isStatedLater := func(row LedgerRow) bool { return row.RunNumber > revision.RunNumber && row.ChartID == b.ChartID }
		isInUse := revision.Previous.ChartID != b.ChartID && slices.ContainsFunc(rows, isStatedLater)
		if !isUndone(revision.RunNumber) || isInUse || slices.ContainsFunc(b.Gaps, isSkippedLater) {
			break
		}
		b.State = revision.Previous
		b.History = b.History[:len(b.History)-1]
	}
	b.removeUndoneNames(isUndone)
}

// removeUndoneNames takes back the names that an undone run has added to Person, if its Revision must stay.
func (b *Binding) removeUndoneNames(isUndone func(runNumber int64) bool) {
	b.History = slices.Clone(b.History)
	var states []*State // before each revision, and after the last
	for index := range b.History {
		states = append(states, &b.History[index].Previous)
	}
	states = append(states, &b.State)
	for index, revision := range b.History {
		before, after := states[index].Person, states[index+1].Person
		if !isUndone(revision.RunNumber) || before == nil || after == nil || !before.sharesName(*after) {
			continue
		}
		addedHashes := subtractHashes(after.NameHashes, before.NameHashes)
		for _, state := range states[index+1:] {
			if state.Person == nil || !state.Person.sharesName(*before) {
				break
			}
			state.Person = new(*state.Person)
			state.Person.NameHashes = subtractHashes(state.Person.NameHashes, addedHashes)
		}
	}
}

// ForgetRuns drops what only the undo of a run before firstRunNumber would need.
func (b *Binding) ForgetRuns(firstRunNumber int64) {
	b.History = slices.DeleteFunc(slices.Clone(b.History), func(revision Revision) bool {
		return revision.RunNumber < firstRunNumber
	})
	b.Gaps = slices.DeleteFunc(slices.Clone(b.Gaps), func(gap Gap) bool {
		return !gap.isOpen() && gap.ClosingRuns[0] < firstRunNumber
	})
}

// IsEmpty reports whether the binding says no more than its absence.
func (b Binding) IsEmpty() bool {
	return b.Equal(State{}) && len(b.History)+len(b.Gaps)+len(b.MarkedKeys) == 0
}

// IsIdentical reports whether b and other are stored alike.
func (b Binding) IsIdentical(other Binding) bool {
	isSameRevision := func(a, b Revision) bool { return reflect.DeepEqual(a, b) }
	isSameGap := func(a, b Gap) bool { return reflect.DeepEqual(a, b) }
	hasSameLists := slices.EqualFunc(b.History, other.History, isSameRevision) &&
		slices.EqualFunc(b.Gaps, other.Gaps, isSameGap) && slices.Equal(b.Coverage, other.Coverage)
	return b.SourceID == other.SourceID && hasSameLists && b.Equal(other.State)
}

// FindLastRun returns the highest number of a run that has changed the binding, or 0.
func (b Binding) FindLastRun() (number int64) {
	for _, revision := range b.History {
		number = max(number, revision.RunNumber)
	}
	for _, entry := range b.Coverage {
		number = max(number, entry.RunNumber)
	}
	for _, gap := range b.Gaps {
		number = slices.Max(append([]int64{number, gap.RunNumber}, gap.ClosingRuns...))
	}
	return number
}
