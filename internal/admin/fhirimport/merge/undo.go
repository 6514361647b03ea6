package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/envelope"
)

// Step has a Row as it was before one merge, and what is needed to put its entry back.
// A Step without a Name makes an undo visit the list, in which the run has accepted a conflict or replaced the value.
type Step struct {
	Key       string
	Name      fhir.Name
	RunNumber int64
	Row       *Row // without History and Edit; nil if the Ledger had none
	// Base and NextBase are the bases before and after the merge. The write may not have taken effect.
	Base, NextBase fhir.Digest
	IsRewritten    bool
	Text           []byte // of the entry before it was rewritten; nil if the list lacked it
	RemovedMembers []byte // that a client had put beside the resource of a removed entry
	ReplacedValue  []byte // of a record that was not a Bundle
	HasEmptyValue  bool   // ReplacedValue is empty, which gob decodes as nil
	IsFirstWrite   bool   // the merge replaced such a value, and no earlier one had written the resource to the list
}

// decidesEdit reports whether the merge kept or replaced another version than the base, such as a client's.
func (s Step) decidesEdit() bool {
	return !s.Base.IsZero() && (!s.IsRewritten || !isVersion(fhir.ParseDescription(s.Text).Digest, s.Base))
}

// recordSteps logs each row that this merge has stated or changed.
func (m *merger) recordSteps(previousRows map[fhir.Name]Row, previousBases map[fhir.Name]fhir.Digest) {
	if m.IsUndo {
		return
	}
	if m.isReplaced {
		step := Step{Key: m.Key, RunNumber: m.RunNumber, ReplacedValue: m.Record.Value, HasEmptyValue: len(m.Record.Value) == 0}
		m.result.Steps = append(m.result.Steps, step)
	}
	isSameState := func(a, b Statement) bool { return a.State == b.State }
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		row, rewritten := m.rows[name], m.rewrites[name]
		previous, hadRow := previousRows[name]
		step := Step{Key: m.Key, Name: name, RunNumber: m.RunNumber, Base: previousBases[name], NextBase: m.bases[name]}
		if step.Base == step.NextBase && row.RunNumber == previous.RunNumber && row.State == previous.State &&
			row.HidesOtherPerson == previous.HidesOtherPerson && slices.EqualFunc(row.Unordered, previous.Unordered, isSameState) {
			continue
		}
		if row.RunNumber < m.RunNumber {
			m.updateRow(name, func(row *Row) { row.ChangeRunNumber = m.RunNumber })
		}
		// An entry that only the list shows may be from this run's export, whose first import a restore has lost.
		_, isInLedger := m.Ledger.Rows[name]
		if hadRow && (isInLedger || !m.isAheadOfLedger() || row.RunNumber != m.RunNumber) {
			step.Row = &previous
			previous.History, previous.Edit = nil, nil
		}
		step.IsRewritten, step.Text = rewritten.original != rewritten.current, rewritten.originalText
		step.RemovedMembers = rewritten.removedMembers
		step.IsFirstWrite = m.isReplaced && len(m.Ledger.listVersions(name)) == 0
		m.result.Steps = append(m.result.Steps, step)
	}
}

// IsChangedLater reports whether a later run keeps an undo from reverting step.
// A later resolution does not protect the statement that it was about.
func IsChangedLater(row Row, step Step) bool {
	return row.RunNumber != step.RunNumber && max(row.RunNumber, row.ChangeRunNumber) > step.RunNumber
}

// revertSteps restores each row that no later run has stated. An entry that a client has edited since stays, and
// so differs from the restored state like any other conflict. Repeating a step has no further effect.
func (m *merger) revertSteps() {
	for _, step := range m.UndoSteps {
		row, ok := m.rows[step.Name]
		if !ok || IsChangedLater(row, step) {
			continue
		}
		var previous Row
		if step.Row != nil {
			previous = *step.Row
		}
		// A prescription of a later run may need the Medication, whose version the list takes from its own record.
		wasMissing := previous.State.Presence != NeverSeen && previous.State.Digest.IsZero()
		keepsEntry := m.isIncluded(step.Name) && !previous.IsWithheld && (!wasMissing || m.hasLaterReference(step))
		if keepsEntry && (m.bases != nil || previous.State.Digest.IsZero()) { // skipList reads no Medication's record
			previous.State.Presence, previous.State.Digest, previous.Text = Present, row.State.Digest, row.Text
		}
		row.Statement, row.Unordered, row.RunNumber = previous.Statement, previous.Unordered, previous.RunNumber
		row.ChangeRunNumber, row.Person, row.DisputeRun = previous.ChangeRunNumber, previous.Person, previous.DisputeRun
		row.IsWithheld, row.HasEndedDispute = previous.IsWithheld, previous.HasEndedDispute
		row.HasRejectedMove = row.HasRejectedMove || previous.HasRejectedMove
		if len(row.OtherPatients) == 0 {
			row.OtherPatients = previous.OtherPatients
		}
		if step.Text != nil && row.Text == nil && isVersion(fhir.ParseDescription(step.Text).Digest, row.State.Digest) {
			row.Text = step.Text
		}
		m.rows[step.Name] = row
		if m.bases != nil && (!keepsEntry || step.decidesEdit()) {
			m.revertEntry(step)
		}
		m.updateRow(step.Name, func(row *Row) { row.IsRetracted = row.IsRetracted || previous.IsRetracted })
	}
	m.revertConfirmations()
}

func (m *merger) revertEntry(step Step) {
	if step.Base == step.NextBase || !m.bases[step.Name].IsSameVersion(step.NextBase) {
		return
	}
	// The current unknownBase may come from a later blind write, and not from this step. Reverting it would forget a
	// client's change, so it stays, except for an entry of release 0.1.0 that the next import reports again.
	if step.NextBase == unknownBase && (!m.rows[step.Name].IsLegacy || m.findEntry(newRemoval(step.Name)) == nil) {
		return
	}
	// When a step is repeated, a client may have deleted the entry that it restored the first time.
	if step.IsRewritten && (!m.rows[step.Name].IsRetracted || !step.NextBase.IsZero()) {
		change := newStoredChange(step.Name, fhir.ParseDescription(step.Text).Digest, step.Text)
		entry := m.findEntry(change)
		if !hasVersion(entry, step.NextBase) || hasOtherEdit(entry, step.NextBase, change.Digest) {
			if row := m.rows[step.Name]; (!m.isIncluded(step.Name) || row.IsWithheld) && row.State.Digest == step.NextBase {
				m.bases[step.Name] = unknownBase // a resolution leaves the state as it is, so nothing else makes the edit a conflict
			}
			return
		}
		m.applyChange(entry, change)
		m.isRevertedRun[step.RunNumber] = true
		if step.RemovedMembers != nil {
			m.getMarkedEntry(step.Name).SetOtherMembers(step.RemovedMembers)
			m.provenance.IsImported = false
		}
		// The text may be a client's, which the run replaced at an operator's request.
		m.provenance.IsImported = m.provenance.IsImported && isVersion(change.Digest, step.Base)
	}
	m.bases[step.Name] = step.Base
	if m.rows[step.Name].IsLegacy && step.Base.IsZero() && step.NextBase == unknownBase {
		// checkLegacyEntries reports only a row without History, and must report this one again.
		m.updateRow(step.Name, func(row *Row) { row.History = nil })
	}
}

// findReplacement returns the Step with the value that an undone run has replaced, if this undo has left the list empty.
func (m *merger) findReplacement() *Step {
	for _, step := range m.UndoSteps {
		if step.HasEmptyValue {
			step.ReplacedValue = []byte{}
		}
		if step.ReplacedValue != nil && !m.hasEntry() && m.isRevertedRun[step.RunNumber] {
			return new(step)
		}
	}
	return nil
}

// invalidateBases sets unknownBase for each resource that may be in the value which run runNumber has replaced.
// That run's steps have the bases of an empty list, under which such an entry would count as a client's.
func (m *merger) invalidateBases(runNumber int64) {
	isFirstWrite := map[fhir.Name]bool{}
	for _, step := range m.UndoSteps {
		if step.RunNumber == runNumber && step.IsFirstWrite {
			isFirstWrite[step.Name] = true
		}
	}
	for name := range m.rows {
		if !isFirstWrite[name] && len(m.Ledger.listVersions(name)) > 0 {
			m.bases[name] = unknownBase
		}
	}
}

// reportRestoredValue replaces the conflicts of the entries with that of record, which is not a Bundle.
func (m *merger) reportRestoredValue(record envelope.Plaintext) {
	m.provenance.IsImported = false
	if len(m.result.Ledger.Conflicts) > 0 || slices.Contains(slices.Collect(maps.Values(m.bases)), unknownBase) {
		restored := *m
		restored.Record = record
		m.result.Ledger.Conflicts = []Conflict{restored.newListConflict(ReasonNotBundle)}
	}
}
