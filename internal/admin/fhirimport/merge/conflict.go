package merge

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// Reason is the kind of a Conflict.
type Reason string

// The values of Reason for a list. See docs/import-conflicts.md.
const (
	ReasonBothChanged       Reason = "both-changed"       // the source and a client changed or deleted the resource
	ReasonUnknownHistory    Reason = "unknown-history"    // the list differs from the source, and the cause is unknown
	ReasonUnknownOrder      Reason = "unknown-order"      // the export may be older than the one that the list reflects
	ReasonOutOfDate         Reason = "out-of-date"        // the list lacks a change of an earlier export
	ReasonWrongPatient      Reason = "wrong-patient"      // the patient map no longer puts the resource in this list
	ReasonPatientMerged     Reason = "patient-merged"     // the source has merged the patient with another
	ReasonOtherPerson       Reason = "other-person"       // the list has Patient resources of two people
	ReasonPatientReplaced   Reason = "patient-replaced"   // the source's Patient is another person than the one it replaces
	ReasonWithheld          Reason = "withheld"           // the resource waits for a conflict about the patient's identity
	ReasonNotBundle         Reason = "not-a-bundle"       // the record's value is not a FHIR Bundle
	ReasonMissingMedication Reason = "missing-medication" // an entry references a Medication that was never imported
	ReasonTooLarge          Reason = "too-large"          // the merged Bundle would exceed the limit of a value
	ReasonUndecryptable     Reason = "undecryptable"      // the secrets do not decrypt the record
)

// Conflict is something that import cannot get right by itself.
type Conflict struct {
	Key      string `json:"key"`
	Resource string `json:"resource,omitempty"` // empty if the conflict concerns the whole record
	Reason   Reason `json:"reason"`
	// Digests identifies both sides, so that a Resolution does not apply once either has changed again.
	Digests string `json:"digests,omitempty"`
	// Alternatives identifies the source's other versions that may be its newest. TakeSource discards them.
	Alternatives string `json:"alternatives,omitempty"`
}

// Resolution is an operator's decision about a Conflict.
type Resolution uint8

// The values of Resolution.
const (
	Unresolved Resolution = iota
	KeepStored
	TakeSource
	ConfirmIdentity // two Patients are one person; the list keeps its entries
)

func (m *merger) newConflict(change Change, stored fhir.Digest, reason Reason) Conflict {
	conflict := Conflict{
		Key:      m.Key,
		Resource: string(change.Name),
		Reason:   reason,
		Digests:  stored.String() + "-" + change.Digest.String(),
	}
	if change.Digest.IsZero() { // a removal also discards what a client has put beside the resource
		if entry := m.findEntry(change); entry != nil && entry.EncodeOtherMembers() != nil {
			conflict.Digests = strconv.FormatUint(xxh3.Hash(entry.EncodeOtherMembers()), 16) + conflict.Digests
		}
	}
	return conflict
}

func (m *merger) listClosedConflicts() (closed []Conflict) {
	isListed := map[Conflict]bool{}
	for _, conflict := range m.result.Ledger.Conflicts {
		isListed[conflict] = true
	}
	for _, conflict := range slices.Concat(m.Ledger.Closed, m.Ledger.Conflicts) {
		if !isListed[conflict] {
			closed, isListed[conflict] = append(closed, conflict), true
		}
	}
	return closed
}

// MayConcernIdentity reports whether ConfirmIdentity can apply to c.
func (c Conflict) MayConcernIdentity() bool {
	return isDispute(c) || c.Reason == ReasonUnknownOrder && IsPatientKey(c.Key)
}

// getAcceptance returns the Resolution that closes conflict and leaves the list as it is.
// That is not KeepStored if the chart would then take the resources of another person.
func (m *merger) getAcceptance(conflict Conflict, change Change) Resolution {
	if isDispute(conflict) || conflict.Reason == ReasonUnknownOrder && m.mayBeOtherPerson(change) {
		return ConfirmIdentity
	}
	return KeepStored
}

// getResolution also returns the decision of an interrupted run, whose conflict may have had another reason.
func (m *merger) getResolution(conflict Conflict, acceptance Resolution) Resolution {
	for _, closed := range m.Ledger.Closed {
		isSame := closed.Resource == conflict.Resource && closed.Digests == conflict.Digests
		switch {
		case !isSame || len(m.rows[fhir.Name(conflict.Resource)].Unordered) > 0:
		case m.Resolutions[closed] == TakeSource:
			return cmp.Or(m.Resolutions[conflict], TakeSource)
		case m.Resolutions[closed] == ConfirmIdentity && closed.Reason == ReasonPatientReplaced:
			return cmp.Or(m.Resolutions[conflict], acceptance)
		}
	}
	return m.Resolutions[conflict]
}

// resolveConflict applies and returns the operator's decision about change, and reports the conflict if there is none.
// TakeSource is no decision if neither the export nor the ledger has the text, or if the entry is ambiguous.
func (m *merger) resolveConflict(conflict Conflict, change Change) Resolution {
	acceptance := m.getAcceptance(conflict, change)
	resolution := m.getResolution(conflict, acceptance)
	if resolution == ConfirmIdentity && conflict.Reason == ReasonPatientReplaced && m.bases[change.Name].IsZero() && m.findEntry(change) == nil {
		resolution = TakeSource // a Patient with a new source ID has no entry to keep, and a base without one means a client's deletion
	}
	switch {
	case conflict.Reason == ReasonWithheld && m.Identity == IdentityDisputed:
	case conflict.Reason == ReasonWithheld && resolution == TakeSource && m.receivesOtherPerson():
	case resolution == TakeSource && conflict.Reason == ReasonWrongPatient && m.HasDisputedTarget:
	case resolution == TakeSource && conflict.Reason != ReasonWrongPatient && m.Identity == IdentityDisputed && !IsPatientKey(m.Key):
	case resolution == TakeSource && conflict.Reason != ReasonWrongPatient && m.followsFormerMap(change):
	case resolution == ConfirmIdentity && change.Digest.IsZero() && m.hasUnresolvedSuccessor():
	case resolution == KeepStored && conflict.Reason == ReasonWrongPatient && m.isReassignedPatient(change.Name):
		// That would admit another person's resources.
	case resolution == KeepStored && change.Digest.IsZero() && m.bases[change.Name].IsZero() && m.isWithheldAndRemapped(change.Name):
		// That would let TakeSource add the resource to the list of a former map.
	case resolution == acceptance:
		m.recordConfirmation(conflict)
		return KeepStored
	case resolution == TakeSource && (change.Text != nil || change.Digest.IsZero()):
		if entry, isAmbiguous := m.findReplaceableEntry(change); !isAmbiguous {
			m.applyChange(entry, change)
			m.recordConfirmation(conflict)
			return TakeSource
		}
	}
	m.result.Ledger.Conflicts = append(m.result.Ledger.Conflicts, conflict)
	return Unresolved
}

// reportCondition reports a conflict that no merge removes, unless an operator has accepted it.
func (m *merger) reportCondition(conflict Conflict) {
	conflict.Key = m.Key
	runNumber, ledger := m.Ledger.AcceptingRuns[conflict], &m.result.Ledger
	switch {
	case slices.Contains(m.Ledger.Accepted, conflict) && !m.isUndone(runNumber):
	case m.Resolutions[conflict] == m.getAcceptance(conflict, Change{}):
		runNumber = m.RunNumber
		m.recordConfirmation(conflict)
		m.result.Steps = append(m.result.Steps, Step{Key: m.Key, RunNumber: runNumber})
	default:
		ledger.Conflicts = append(ledger.Conflicts, conflict)
		return
	}
	m.acceptCondition(conflict, runNumber)
}

// acceptCondition records that the run with runNumber has accepted conflict.
func (m *merger) acceptCondition(conflict Conflict, runNumber int64) {
	ledger := &m.result.Ledger
	if ledger.AcceptingRuns == nil {
		ledger.AcceptingRuns = map[Conflict]int64{}
	}
	ledger.Accepted, ledger.AcceptingRuns[conflict] = append(ledger.Accepted, conflict), runNumber
}

// newListConflict returns the conflict of a record that cannot take the source's resources.
func (m *merger) newListConflict(reason Reason) Conflict {
	hash := provenance.HashValue(m.Record) + uint64(m.result.Ledger.Truncated.Sequence)
	for _, row := range m.rows {
		hash += xxh3.HashString(row.State.Digest.String())
		for _, statement := range row.Unordered {
			hash += xxh3.HashString(statement.State.Digest.String())
		}
	}
	return Conflict{Key: m.Key, Reason: reason, Digests: strconv.FormatUint(hash, 16)}
}
