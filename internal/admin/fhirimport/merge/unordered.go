package merge

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// addStatement returns statements with next in place of the one that has the same version.
func addStatement(statements []Statement, next Statement) []Statement {
	statements = slices.Clone(statements)
	index := slices.IndexFunc(statements, func(other Statement) bool { return other.State.Digest.IsSameVersion(next.State.Digest) })
	if index >= 0 {
		known := statements[index]
		if next.IsRemapped && !known.IsRemapped {
			return statements // a later map must not withdraw the removal of an export
		}
		next.IsContradicted = known.IsContradicted && next.State.Export.Sequence <= known.State.Export.Sequence
		statements = slices.Delete(statements, index, index+1)
	}
	statements = append(statements, next)
	return statements[max(0, len(statements)-maxUnorderedCount):]
}

// contradictStatements returns row.Unordered after export has had the row's own state.
func contradictStatements(row Row, export Export) []Statement {
	statements := slices.Clone(row.Unordered)
	for index, statement := range statements {
		if statement.State.Export.Sequence < export.Sequence {
			statements[index].IsContradicted = true
		}
	}
	return statements
}

// formatAlternatives returns Conflict.Alternatives for statement, which is one of r.Unordered.
func (r Row) formatAlternatives(statement Statement) string {
	var hash uint64
	for _, other := range r.Unordered {
		if other.State.Digest != statement.State.Digest {
			hash += xxh3.HashString(other.State.Digest.String())
		}
	}
	if statement.IsContradicted {
		hash += xxh3.HashString(r.State.Digest.String())
	}
	if hash == 0 {
		return ""
	}
	return strconv.FormatUint(hash, 16)
}

// mergeUnordered reports each version that may be newer than the row's state. Taking one ends the others.
func (m *merger) mergeUnordered(name fhir.Name) {
	conflictCount := len(m.result.Ledger.Conflicts)
	var remaining []Statement
	for _, statement := range slices.Backward(m.rows[name].Unordered) {
		change, reason := newStoredChange(name, statement.State.Digest, statement.Text), ReasonUnknownOrder
		if statement.IsRemapped {
			reason = ReasonWrongPatient
		}
		conflict := m.newConflict(change, getDigest(m.findEntry(change)), reason)
		conflict.Alternatives = m.rows[name].formatAlternatives(statement)
		switch m.resolveConflict(conflict, change) {
		case Unresolved:
			remaining = slices.Insert(remaining, 0, statement)
			continue
		case TakeSource:
			m.bases[name], m.result.Ledger.Conflicts = change.Digest, m.result.Ledger.Conflicts[:conflictCount]
			m.updateRow(name, func(row *Row) {
				statement.State.Export = statement.State.Export.AddRival(row.State.Export)
				row.Statement, row.Unordered = Statement{State: statement.State, Text: statement.Text}, nil
			})
			m.recordPerson(change)
			return
		}
		if statement.IsRemapped && !IsPatientKey(m.Key) { // a Patient's row must go on detecting a wrong map
			m.updateRow(name, func(row *Row) { row.State.Patient = 0 }) // no map contradicts it any more
		}
	}
	m.updateRow(name, func(row *Row) { row.Unordered = remaining })
	for _, statement := range remaining {
		isMisfiled := statement.IsRemapped && IsPatientKey(m.Key) && !m.bases[name].IsZero() && !m.IsVacated
		if isMisfiled || m.mayBeOtherPerson(newStoredChange(name, statement.State.Digest, statement.Text)) {
			m.result.Ledger.IsDisputed = true
		}
	}
}

// mayBeOtherPerson reports whether change, an unordered version, may be a Patient who is not the chart's person.
func (m *merger) mayBeOtherPerson(change Change) bool {
	if !IsPatientKey(m.Key) {
		return false
	}
	hasLostText := m.Ledger.IsDisputed && change.Text == nil && !change.Digest.IsZero()
	return hasLostText || m.contradictsChart(m.findEntry(newRemoval(change.Name)), change.Name, change.Text) ||
		len(m.listUnconfirmedPatients(change.Name, change.Text)) > 0
}
