package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// Step has a Row as it was before one merge, and what is needed to put its entry back.
// A Step without a Name makes an undo visit the list, in which the run has accepted a conflict, or ended an accepted one.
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
	HasMergedNotes bool   // the rewritten entry kept the notes that clients had appended to Text
	// EndedAcceptances are the elements of Ledger.AcceptingRuns whose conflicts the merge has ended.
	EndedAcceptances map[Conflict]int64
	// HasReplacedValue means that the run has discarded a value that was not a Bundle. Only a log of format 3 has it.
	HasReplacedValue bool
	PredatesBindings bool // the log has a format without bindings, so no binding has a revision of the run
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
	isSameState := func(a, b Statement) bool { return a.State == b.State }
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		row, rewritten := m.rows[name], m.rewrites[name]
		previous, hadRow := previousRows[name]
		step := Step{Key: m.Key, Name: name, RunNumber: m.RunNumber, Base: previousBases[name], NextBase: m.bases[name]}
		if step.Base == step.NextBase && row.RunNumber == previous.RunNumber && row.State == previous.State &&
			slices.EqualFunc(row.Unordered, previous.Unordered, isSameState) {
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
		step.RemovedMembers, step.HasMergedNotes = rewritten.removedMembers, rewritten.hasMergedNotes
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
		wasMissing := previous.State.Presence != order.NeverSeen && previous.State.Digest.IsZero()
		keepsEntry := m.isIncluded(step.Name) && !m.IsBlocked && (!wasMissing || m.hasLaterReference(step))
		if keepsEntry && (m.bases != nil || previous.State.Digest.IsZero()) { // skipList reads no Medication's record
			previous.State.Presence, previous.State.Digest, previous.Text = order.Present, row.State.Digest, row.Text
		}
		row.Statement, row.Unordered, row.RunNumber = previous.Statement, previous.Unordered, previous.RunNumber
		row.ChangeRunNumber = previous.ChangeRunNumber
		if step.Text != nil && row.Text == nil && isVersion(fhir.ParseDescription(step.Text).Digest, row.State.Digest) {
			row.Text = step.Text
		}
		m.rows[step.Name] = row
		if m.bases != nil && (!keepsEntry || step.decidesEdit()) {
			m.revertEntry(step)
		}
		if previous.Status != Tracked { // otherwise a client's deletion since the step must stay recorded
			m.updateRow(step.Name, func(row *Row) { row.Status = previous.Status })
		}
	}
}

func (m *merger) revertEntry(step Step) {
	if step.Base == step.NextBase || !m.bases[step.Name].IsSameVersion(step.NextBase) {
		return
	}
	// The current unknownBase may come from a later blind write, and not from this step. Reverting it would forget a
	// client's change, so it stays, except for an entry of release 0.1.0 that the next import reports again.
	if step.NextBase == unknownBase && (m.rows[step.Name].Status != Legacy || m.findEntry(newRemoval(step.Name)) == nil) {
		return
	}
	// When a step is repeated, a client may have deleted the entry that it restored the first time.
	// The status shows no such deletion if it is the step's own, which an interrupted attempt has put back.
	hasOwnStatus := step.Row != nil && step.Row.Status.isRetracted() && len(m.Ledger.Intents) > 0
	isDeletedSince := m.rows[step.Name].Status.isRetracted() && step.NextBase.IsZero() && !hasOwnStatus
	if step.IsRewritten && !isDeletedSince {
		change := newStoredChange(step.Name, fhir.ParseDescription(step.Text).Digest, step.Text)
		entry := m.findEntry(change)
		isEdited := !hasVersion(entry, step.NextBase) || m.hasOtherEdit(entry, step.NextBase, change.Digest)
		isPinned := isUneditedPin(entry, step.NextBase)
		if isEdited && m.isRevertedFurther(entry, step) {
			return
		}
		if isEdited && !isPinned && !m.isResultOfMergeNotes(entry, step) {
			if !m.isIncluded(step.Name) && m.rows[step.Name].State.Digest == step.NextBase {
				m.bases[step.Name] = unknownBase // a resolution leaves the state as it is, so nothing else makes the edit a conflict
			}
			return
		}
		if step.HasMergedNotes && entry != nil { // a note that entry lacks was deleted after the step
			text := fhir.RemoveDeletedNotes(step.Text, step.Base, entry.GetResource())
			change = newStoredChange(step.Name, fhir.ParseDescription(text).Digest, text)
		}
		m.applyChange(entry, change)
		if record, isRewritten := m.rewrites[step.Name]; isRewritten {
			record.revertedRun = step.RunNumber
			m.rewrites[step.Name] = record
		}
		if step.RemovedMembers != nil {
			m.getMarkedEntry(step.Name).SetOtherMembers(step.RemovedMembers)
			m.provenance.IsImported = false
		}
		// The text may be a client's, which the run replaced at an operator's request.
		m.provenance.IsImported = m.provenance.IsImported && isVersion(change.Digest, step.Base)
	}
	m.bases[step.Name] = step.Base
	if m.rows[step.Name].Status == Legacy && step.Base.IsZero() && step.NextBase == unknownBase {
		// checkLegacyEntries reports only a row without History, and must report this one again.
		m.updateRow(step.Name, func(row *Row) { row.History = nil })
	}
}

// isRevertedFurther reports whether entry is as the undo of an earlier run's step leaves it, and that step began with
// the base that step ends with. A repeated undo then finds that base again, as after a pin and its resolution.
func (m *merger) isRevertedFurther(entry *fhir.Entry, step Step) bool {
	return slices.ContainsFunc(m.UndoSteps, func(earlier Step) bool {
		isEarlier := earlier.Name == step.Name && earlier.RunNumber < step.RunNumber
		return isEarlier && earlier.Base == step.NextBase && earlier.Text != nil &&
			getDigest(entry) == fhir.ParseDescription(earlier.Text).Digest
	})
}

// isUndone reports whether this merge undoes a step of the run with runNumber.
func (m *merger) isUndone(runNumber int64) bool {
	return slices.ContainsFunc(m.UndoSteps, func(step Step) bool { return step.RunNumber == runNumber })
}
