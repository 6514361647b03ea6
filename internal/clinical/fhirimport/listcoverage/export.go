package listcoverage

import "cmp"

// Presence is what an export shows about one patient.
type Presence uint8

// The values of Presence.
const (
	Unmentioned Presence = iota
	Mentioned            // a resource names the patient, but the server may have added it for another patient
	Requested            // Mentioned, for a patient that the request names; a server may ignore one outside the Group
	Selected             // the export has selected the patient
	Absent               // the export lists its patients without this one, or has deleted or redacted it
)

// Export is what one export contributes to the coverage of its patients.
type Export struct {
	Time, Since int64 // Unix microseconds
	Scope       Scope
	// ExtendedTypes are those whose unbroken period the export extends or repeats.
	ExtendedTypes TypeSet
	// HistoryTypes are those of which it has every resource of each selected patient, and that no newer export has had.
	HistoryTypes TypeSet
	// JoinerTypes are HistoryTypes for only the patients who have become members after Since.
	JoinerTypes TypeSet
	// IsIrregular means that the export has no period: it is a correction, or has the patients that its request names.
	IsIrregular bool
	// HasRecentRoster means that State.MemberSince is from a roster of this Scope that was exported at about Time.
	HasRecentRoster bool
	// PrecedesRoster means that State.MemberSince is from a roster that is newer than the export.
	PrecedesRoster bool
}

// Selects reports whether the export is known to have the changes of a patient with state and presence.
func (e Export) Selects(state State, presence Presence) bool {
	isMember := state.MemberSince > 0
	switch {
	case presence == Absent:
		return false
	case e.IsIrregular:
		return presence == Selected || (presence == Requested && isMember && e.HasRecentRoster)
	case e.Scope == WholeServer:
		return isMember || presence != Unmentioned
	case presence == Selected:
		return isMember || !e.PrecedesRoster
	}
	return isMember && e.HasRecentRoster
}

// Decide returns how the export changes the state of a patient with presence.
func (e Export) Decide(state State, presence Presence) (change State) {
	isLaterPatient := e.Scope == WholeServer && state.MemberSince > e.Time
	switch {
	case presence == Absent && !isLaterPatient && (e.IsIrregular || e.ExtendedTypes != TypeSet{}):
		return State{Revoked: allTypes, MemberSince: notMember}
	case e.IsIrregular && e.HistoryTypes != TypeSet{} && e.Selects(state, presence):
		return State{Granted: e.HistoryTypes, MemberSince: cmp.Or(max(state.MemberSince, 0), e.Time)}
	case e.IsIrregular && state.MemberSince == 0 && presence != Unmentioned:
		return State{Revoked: allTypes, MemberSince: e.Time} // The regular exports may never select the patient.
	case e.IsIrregular, presence == Absent:
		return State{}
	case !e.Selects(state, presence):
		return State{Revoked: e.ExtendedTypes}
	}
	if state.MemberSince <= 0 && (e.Scope == WholeServer || e.ExtendedTypes != TypeSet{}) {
		change.MemberSince = e.Time
	}
	switch next := state.Apply(change); {
	case !next.isMemberAt(e.Time):
	case next.MemberSince > e.Since:
		change.Granted = e.HistoryTypes.Add(e.JoinerTypes)
	default:
		change.Granted = e.HistoryTypes
	}
	return change
}
