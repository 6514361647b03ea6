package merge

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/provenance"
)

// Reason is the kind of a Conflict.
type Reason string

// The values of Reason. See docs/import-conflicts.md.
const (
	ReasonBothChanged        Reason = "both-changed"        // the source and a client changed or deleted the resource
	ReasonUnknownHistory     Reason = "unknown-history"     // the list differs from the source, and the cause is unknown
	ReasonUnknownOrder       Reason = "unknown-order"       // the export may be older than the one that the list reflects
	ReasonOutOfDate          Reason = "out-of-date"         // a list or a chart lacks a change of an earlier export
	ReasonIdentity           Reason = "identity"            // nothing shows that the source's patient is the chart's person
	ReasonPatientMerged      Reason = "patient-merged"      // the source has merged the patient with another
	ReasonDuplicateEntry     Reason = "duplicate-entry"     // a client's entry has the identifier of the resource
	ReasonIncompleteResource Reason = "incomplete-resource" // the source has not supplied all of a resource
	ReasonUnusableRecord     Reason = "unusable-record"     // the record cannot take the source's resources
	ReasonUnfinishedRun      Reason = "unfinished-run"      // a command has not done all of its work
	ReasonRestored           Reason = "restored"            // a restore may have made the ledger disagree with the lists
)

// The values of Conflict.Detail that a merge sets.
const (
	DetailMissingMedication = "an entry references this Medication, which the source has not exported"
	DetailIncomplete        = "the export has it redacted, without content, or without a literal reference to its patient"
	DetailUnstored          = "the list lacks resources that it could not take earlier; import them again"
	DetailPatientRemoved    = "the list has lost the entries of a patient whom the source has removed or withheld, but whose Patient stays"
	DetailPatientAhead      = "the list was emptied after a restore, but its Patient is from a later run; repeat the imports since the backup"
	DetailEqualCopy         = "a client's entry has the same identifier; set that entry to entered-in-error"
	DetailDifferentCopy     = "a client's entry has the same identifier, but another status or content; set that entry to entered-in-error"
	DetailNotBundle         = "the value is not a FHIR Bundle; correct or delete the record"
	DetailTooLarge          = "the merged list would exceed 4 MiB"
	DetailUndecryptable     = "the secrets do not decrypt the record"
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
	// Detail tells an operator the cause. It does not identify the conflict.
	Detail string `json:"detail,omitempty"`
}

// WithoutDetail returns the form of c that is the key of a Resolution.
func (c Conflict) WithoutDetail() Conflict {
	c.Detail = ""
	return c
}

// Resolution is an operator's decision about a Conflict.
type Resolution uint8

// The values of Resolution.
const (
	Unresolved Resolution = iota
	KeepStored
	TakeSource
	ConfirmIdentity // the source's patient is the chart's person; no merge uses it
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

// getResolution also returns the decision of an interrupted run, whose conflict may have had another reason.
func (m *merger) getResolution(conflict Conflict) Resolution {
	// Lists copy a Medication from its own record or from an export, so that record must not keep another version.
	isOwnRecord := fhir.Name(conflict.Resource).IsMedication() && !m.isPatientList()
	isVersionConflict := conflict.Reason == ReasonOutOfDate || conflict.Reason == ReasonUnknownHistory
	if isOwnRecord && isVersionConflict && m.Resolutions[conflict] == KeepStored {
		return Unresolved
	}
	takesRow := m.Resolutions[conflict] == TakeSource && conflict.Reason != ReasonUnknownOrder
	if name := fhir.Name(conflict.Resource); takesRow && m.mayMissChange(name) && m.isPinned(name) {
		return Unresolved
	}
	hasAlternatives := len(m.rows[fhir.Name(conflict.Resource)].Unordered) > 0
	for _, closed := range m.Ledger.Closed {
		isSame := closed.Resource == conflict.Resource && closed.Digests == conflict.Digests
		if isSame && !hasAlternatives && m.Resolutions[closed.WithoutDetail()] == TakeSource {
			return cmp.Or(m.Resolutions[conflict], TakeSource)
		}
	}
	return m.Resolutions[conflict]
}

// resolveConflict applies and returns the operator's decision about change, and reports the conflict if there is none.
// TakeSource is no decision if neither the export nor the ledger has the text, or if the entry is ambiguous.
func (m *merger) resolveConflict(conflict Conflict, change Change) Resolution {
	switch resolution := m.getResolution(conflict); {
	case resolution == KeepStored:
		return KeepStored
	case resolution == TakeSource && (change.Text != nil || change.Digest.IsZero()):
		if entry, isAmbiguous := m.findReplaceableEntry(change); !isAmbiguous {
			m.applyChange(entry, change)
			return TakeSource
		}
	}
	m.result.Ledger.Conflicts = append(m.result.Ledger.Conflicts, conflict)
	return Unresolved
}

// reportCondition reports a conflict that no merge removes, unless an operator has accepted it.
func (m *merger) reportCondition(conflict Conflict) { m.reportUnlessKept(conflict, false) }

// reportUnlessKept is reportCondition. isKept means that this run accepts conflict through an equivalent line.
func (m *merger) reportUnlessKept(conflict Conflict, isKept bool) {
	conflict.Key = m.Key
	accepted, ledger := conflict.WithoutDetail(), &m.result.Ledger
	runNumber, wasAccepted := m.findAcceptance(accepted)
	switch {
	case wasAccepted && !m.isUndone(runNumber):
	case isKept || m.Resolutions[accepted] == KeepStored:
		runNumber = m.RunNumber
		m.result.Steps = append(m.result.Steps, Step{Key: m.Key, RunNumber: runNumber})
	default:
		ledger.Conflicts = append(ledger.Conflicts, conflict)
		return
	}
	if ledger.AcceptingRuns == nil {
		ledger.AcceptingRuns = map[Conflict]int64{}
	}
	ledger.Accepted = append(ledger.Accepted, accepted)
	ledger.AcceptingRuns[accepted] = runNumber
}

// findAcceptance returns the run that has accepted conflict, also if a run that is being undone has ended it since.
func (m *merger) findAcceptance(conflict Conflict) (runNumber int64, isAccepted bool) {
	if slices.Contains(m.Ledger.Accepted, conflict) {
		return m.Ledger.AcceptingRuns[conflict], true
	}
	for _, step := range m.UndoSteps {
		if runNumber, isAccepted = step.EndedAcceptances[conflict]; isAccepted {
			return runNumber, true
		}
	}
	return m.findWiderAcceptance(conflict)
}

// recordEndedAcceptances logs the accepted conflicts that no longer apply, because an undo can bring them back.
func (m *merger) recordEndedAcceptances() {
	ended := map[Conflict]int64{}
	for _, conflict := range m.Ledger.Accepted {
		if _, isAccepted := m.result.Ledger.AcceptingRuns[conflict]; !isAccepted {
			ended[conflict] = m.Ledger.AcceptingRuns[conflict]
		}
	}
	if len(ended) > 0 && !m.IsUndo {
		m.result.Steps = append(m.result.Steps, Step{Key: m.Key, RunNumber: m.RunNumber, EndedAcceptances: ended})
	}
}

// newListConflict returns the conflict of a record that cannot take the source's resources.
func (m *merger) newListConflict(detail string) Conflict {
	hash := provenance.HashValue(m.Record) + uint64(m.result.Ledger.Truncated.Sequence)
	for _, row := range m.rows {
		hash += xxh3.HashString(row.State.Digest.String())
		for _, statement := range row.Unordered {
			hash += xxh3.HashString(statement.State.Digest.String())
		}
	}
	return Conflict{Key: m.Key, Reason: ReasonUnusableRecord, Digests: strconv.FormatUint(hash, 16), Detail: detail}
}
