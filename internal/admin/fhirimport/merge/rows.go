package merge

import (
	"path"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

func (m *merger) updateRow(name fhir.Name, change func(*Row)) {
	row := m.rows[name]
	change(&row)
	m.rows[name] = row
}

// recordTargetCharts adds m.TargetCharts to the withheld moves, whose resources a later patient map may move again.
func (m *merger) recordTargetCharts() {
	if !m.HasDisputedTarget && !slices.Contains(m.TargetCharts, path.Dir(m.Key)) {
		return
	}
	for name, row := range m.rows {
		if row.IsWithheld && len(row.TargetCharts) > 0 {
			row.TargetCharts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(row.TargetCharts, m.TargetCharts))))
			m.rows[name] = row
		}
	}
}

// recordChanges puts what the export says into the rows.
func (m *merger) recordChanges() {
	m.recordTargetCharts()
	for _, name := range m.ConfirmedNames {
		m.updateRow(name, func(row *Row) {
			row.Unordered = slices.DeleteFunc(slices.Clone(row.Unordered), func(open Statement) bool { return open.IsRemapped })
		})
	}
	for name, change := range m.changes {
		row := m.rows[name]
		row.IsLegacy = row.IsLegacy || change.IsLegacy
		statement := Statement{State: change.State, Text: change.Text, IsRemapped: change.IsRemapped}
		statement.State.Digest = change.Digest
		switch {
		case change.State.Presence == NeverSeen:
			delete(m.changes, name)
			m.rows[name] = row
			continue
		case !change.IsUnordered:
			statement.HidesOtherPerson = m.hidesOtherPerson(row, change)
			if IsPatientKey(m.Key) && m.supersedesOtherPerson(row, change) || statement.HidesOtherPerson != row.HidesOtherPerson {
				row.DisputeRun = m.RunNumber
			}
			if m.Identity == IdentityDisputed && change.State.Presence == Moved {
				statement.TargetCharts = m.TargetCharts
			}
			row.Statement, row.Unordered = statement, nil
		case row.State.Digest.IsSameVersion(change.Digest): // the order makes no difference
			row.State.Digest, row.Text = change.Digest, change.Text
			row.Unordered = contradictStatements(row, change.State.Export)
		default:
			delete(m.changes, name)
			// The merge of a Patient list learns of a disputed target only in a run with its TakeSource.
			if change.State.Presence == Moved && m.HasDisputedTarget || change.IsRemapped && IsPatientKey(m.Key) {
				statement.TargetCharts = slices.Clone(m.TargetCharts)
			}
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
	if m.contradictsRecordedPerson(name, change.Text) && m.bases[name].HasSameContent(change.Digest) {
		m.bases[name] = unknownBase // a restore has brought back a Patient whose confirmation was undone
	}
	if row.HasRejectedMove && row.IsRemovedAtSource() && m.bases[name].IsZero() && m.findEntry(change) != nil {
		m.bases[name] = unknownBase // the move and the removal have the same digest
	}
	isMerged := m.bases[name] == change.Digest || !isStated && m.bases[name].IsSameVersion(change.Digest)
	if isMerged = isMerged && !row.HidesOtherPerson; !isMerged {
		m.mergeResource(change, isStated)
	}
	m.recordPerson(change)
	isWithheld := !isMerged && m.bases[name] != change.Digest && m.isWithheld(name)
	m.updateRow(name, func(row *Row) {
		row.HasEndedDispute = isWithheld && (row.IsWithheld && row.HasEndedDispute || m.Identity == IdentityUndisputed)
		row.IsWithheld = isWithheld
	})
	// A text that only the ledger has must stay until the write has succeeded.
	if isMerged || !change.isStored && m.bases[name] == change.Digest && !m.rows[name].HidesOtherPerson {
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
	hasSameEdit := change.Text != nil && stored.HasSameContent(target) && stored.Meta == base.Meta && !isVersion(stored, base)
	isKeptWithheld := m.Identity == IdentityConfirmed && m.Resolutions[m.newConflict(change, stored, ReasonWithheld)] == KeepStored
	switch {
	case m.rows[change.Name].HidesOtherPerson:
		resolution = resolve(ReasonPatientReplaced)
	case entry != nil && m.contradictsRecordedPerson(change.Name, change.Text): // even if the entry agrees
		resolution = resolve(ReasonPatientReplaced)
	case isVersion(stored, target) && !awaitsText && !hasOwnPrecision(entry, base, target), hasSameEdit:
		m.updateRow(change.Name, func(row *Row) { row.IsRetracted = entry == nil })
		m.applyChange(entry, change)
	case m.replacesPatient(entry, change):
		resolution = resolve(ReasonPatientReplaced)
	case entry == nil && base.IsZero() && m.rows[change.Name].IsRetracted:
		resolution = resolve(ReasonBothChanged)
	case isVersion(stored, base) && (m.isWithheld(change.Name) || isKeptWithheld), entry == nil && m.isWithheldPatient(change):
		resolution = resolve(ReasonWithheld)
	case isVersion(stored, base) && !hasOtherEdit(entry, base, target):
		isKept := m.Resolutions[m.newConflict(change, stored, ReasonOutOfDate)] == KeepStored
		if isKept || !isStated && (!m.isReplaced || change.Text == nil) {
			resolution = resolve(ReasonOutOfDate)
		} else {
			m.applyChange(entry, change)
		}
	case !target.IsZero() && target.HasSameContent(base) && target != unknownVersion:
		resolution = KeepStored // the source changed only meta
	case base.IsZero() || base == unknownBase:
		resolution = resolve(ReasonUnknownHistory)
	default:
		resolution = resolve(ReasonBothChanged)
	}
	if resolution == KeepStored {
		m.provenance.IsImported = false // the entry no longer shows the base
		m.updateRow(change.Name, func(row *Row) {
			row.IsRetracted = row.IsRetracted || target.IsZero()
			row.HasRejectedMove = row.State.Presence == Moved && m.wasWithheld(change.Name)
		})
	}
	if resolution != Unresolved {
		m.bases[change.Name] = target
		m.updateRow(change.Name, func(row *Row) { row.HidesOtherPerson = false })
	}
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
		if isEdited && !isKnownEdit && !descendsFromBase {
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
