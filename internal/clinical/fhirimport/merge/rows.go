package merge

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

func (m *merger) updateRow(name fhir.Name, change func(*Row)) {
	row := m.rows[name]
	change(&row)
	m.rows[name] = row
}

// recordChanges puts what the export says into the rows.
func (m *merger) recordChanges() {
	for name, change := range m.changes {
		row := m.rows[name]
		if change.IsLegacy {
			row.Status = Legacy
		}
		statement := Statement{State: change.State, Text: change.Text}
		statement.State.Digest = change.Digest
		switch {
		case change.State.Presence == order.NeverSeen:
			delete(m.changes, name)
			m.rows[name] = row
			continue
		case !change.IsUnordered:
			statement.State.Patient = cmp.Or(change.State.Patient, row.State.Patient) // a removal names no patient
			row.Statement, row.Unordered = statement, nil
		case row.State.Digest.IsSameVersion(change.Digest): // the order makes no difference
			row.State.Digest, row.Text = change.Digest, change.Text
			row.Unordered = contradictStatements(row, change.State.Export)
			if change.Digest.IsZero() && !name.IsMedication() {
				row.Unordered = addLaterAbsence(row.Unordered, statement)
			}
		default:
			delete(m.changes, name)
			row.Unordered = addStatement(row.Unordered, statement)
		}
		// Even an equal version depends on the order once an undo brings back an earlier state.
		m.result.HasUnordered = m.result.HasUnordered || change.IsUnordered
		row.State.Export = row.State.Export.AddRival(m.rows[name].State.Export).AddRival(change.State.Export)
		if change.IsUnordered {
			row.State.Export = row.State.Export.AddUnorderedRival(change.State.Export)
		}
		row.RunNumber = max(row.RunNumber, m.RunNumber)
		m.rows[name] = row
	}
}

// newStoredChange describes a version of the resource called name whose export is not at hand.
func newStoredChange(name fhir.Name, digest fhir.Digest, text []byte) Change {
	change := Change{Text: text, isStored: true}
	if text != nil {
		change.Description = fhir.ParseDescription(text)
	}
	change.Name, change.Digest = name, digest
	return change
}

// mergeRow brings one entry to the source's state, or reports why it does not.
func (m *merger) mergeRow(name fhir.Name) {
	row := m.rows[name]
	change, isStated := m.changes[name]
	if !isStated {
		change = newStoredChange(name, row.State.Digest, row.Text)
	}
	if row.Status == KeptAfterMove && row.IsRemovedAtSource() && m.bases[name].IsZero() && m.findEntry(change) != nil {
		m.bases[name] = unknownBase // the move and the removal have the same digest
	}
	isMerged := m.bases[name] == change.Digest || !isStated && m.bases[name].IsSameVersion(change.Digest)
	if !isMerged {
		m.mergeResource(change, isStated)
	}
	// A text that only the ledger has must stay until the write has succeeded.
	if isMerged || (!change.isStored && m.bases[name] == change.Digest) {
		m.updateRow(name, func(row *Row) { row.Text = nil })
	}
	if len(row.Unordered) > 0 {
		m.mergeUnordered(name)
	}
}

func (m *merger) mergeResource(change Change, isStated bool) {
	base, target := m.bases[change.Name], change.Digest
	entry := m.findEntry(change)
	stored := getDigest(entry)
	if entry == nil && base.IsZero() && m.mayHideDeletions && isStated && !m.isIncluded(change.Name) {
		base, m.bases[change.Name] = unknownBase, unknownBase
	}
	resolve := func(reason Reason) Resolution {
		return m.resolveConflict(m.newConflict(change, stored, reason), change)
	}
	resolution := TakeSource
	// The entry still lacks a new meta or notation, which only an export can supply.
	awaitsText := change.Text == nil && !stored.IsSameVersion(target) && isVersion(stored, base)
	// A client has made the source's change, but not that of meta.
	hasSameEdit := change.Text != nil && stored.HasSameContent(target) && !isVersion(stored, base) &&
		(stored.Meta == base.Meta || fhir.HasSameLabels(entry.GetResource(), change.Text))
	switch {
	case m.releasesPin(entry, change, isStated):
		m.applyChange(entry, change)
	case isVersion(stored, target) && !awaitsText && !m.hasOwnPrecision(entry, base, target), hasSameEdit:
		m.updateRow(change.Name, func(row *Row) { row.setRetracted(entry == nil) })
		m.applyChange(entry, change)
	case entry == nil && base.IsZero() && m.rows[change.Name].Status.isRetracted():
		resolution = resolve(ReasonBothChanged)
	case isVersion(stored, base) && !m.hasOtherEdit(entry, base, target):
		isKept := m.getResolution(m.newConflict(change, stored, ReasonOutOfDate)) == KeepStored && !change.IsDeparture
		if isKept || !isStated && !m.isReturnedPatient(change.Name) {
			resolution = resolve(ReasonOutOfDate)
		} else {
			m.applyChange(entry, change)
		}
	case !target.IsZero() && target.HasSameContent(base) && target != unknownVersion && !m.withholdsSecurityLabel(entry, change):
		resolution = KeepStored // the source changed only meta
	case base.IsZero() || base == unknownBase:
		resolution = resolve(ReasonUnknownHistory)
	default:
		isUndecided := m.getResolution(m.newConflict(change, stored, ReasonBothChanged)) == Unresolved
		switch {
		case isStated && isUndecided && m.mergeNotes(entry, base, change):
		case isUndecided && m.onlyAddsVersion(change, base) && !m.withholdsSecurityLabel(entry, change):
			resolution = KeepStored
		default:
			resolution = resolve(ReasonBothChanged)
		}
	}
	if resolution == KeepStored {
		m.provenance.IsImported = false // the entry no longer shows the base
		m.updateRow(change.Name, func(row *Row) {
			if row.State.Presence == order.Moved {
				row.Status = KeptAfterMove
			} else if target.IsZero() {
				row.Status = Retracted
			}
		})
	}
	if resolution != Unresolved {
		m.bases[change.Name] = target
	}
}

// withholdsSecurityLabel reports whether keeping entry may drop a security label of change.
func (m *merger) withholdsSecurityLabel(entry *fhir.Entry, change Change) bool {
	if entry == nil {
		return false
	}
	if change.Text == nil { // The Ledger may have had no room for the text of an open conflict.
		conflict := m.newConflict(change, getDigest(entry), ReasonBothChanged)
		return slices.Contains(m.Ledger.Conflicts, conflict)
	}
	return fhir.LacksSecurityLabel(entry.GetResource(), change.Text)
}

// findEdit returns the digest of the list's version of a resource that was merged before, if that is not its base.
func (m *merger) findEdit(name fhir.Name) (stored fhir.Digest, isEdited bool) {
	base := m.bases[name]
	if m.provenance.IsImported || base == unknownBase || base.IsZero() && len(m.rows[name].History) == 0 ||
		m.hasUneditedEntry(name) {
		return stored, false
	}
	stored = getDigest(m.findEntry(newRemoval(name)))
	return stored, stored != base
}

// checkBlindWrite makes a conflict of each entry that a blind write has changed. Its writer may have read the
// list before the source's last change, and so may have erased that change without seeing it.
// A write that the Ledger lacks may hide such a write, or a change of the source.
func (m *merger) checkBlindWrite() {
	if m.provenance.GetMark(m.Name) != 0 && !m.isAheadOfLedger() {
		return
	}
	for name, row := range m.rows {
		stored, isEdited := m.findEdit(name)
		isKnownEdit := row.Edit != nil && isVersion(stored, *row.Edit)
		// An entry can descend only from the base if the source has had no other version.
		descendsFromBase := !stored.IsZero() && len(row.History) == 1 && row.History[0].Base == m.bases[name]
		// A restored Ledger can have the Edit of a pin without the base that its write has set.
		mayLackPin := isEdited && m.isAheadOfLedger() && m.isPinned(name)
		if mayLackPin || (isEdited && !isKnownEdit && !descendsFromBase) {
			m.bases[name] = unknownBase
		}
	}
}

func (m *merger) recordEdits() {
	for name, row := range m.rows {
		stored, isEdited := m.findEdit(name)
		row.Edit = nil
		if isEdited {
			row.Edit, m.result.KeepsEdit = &stored, true
		}
		m.rows[name] = row
	}
}
