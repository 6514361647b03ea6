package merge

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// addStatement returns statements with next in place of the one that has the same version.
func addStatement(statements []Statement, next Statement) []Statement {
	statements = slices.Clone(statements)
	if next.isIncomplete() {
		statements = slices.DeleteFunc(statements, Statement.isIncomplete)
	}
	index := slices.IndexFunc(statements, func(other Statement) bool { return other.State.Digest.IsSameVersion(next.State.Digest) })
	if index >= 0 {
		known := statements[index]
		next.IsContradicted = known.IsContradicted && next.State.Export.Sequence <= known.State.Export.Sequence
		statements = slices.Delete(statements, index, index+1)
	}
	statements = append(statements, next)
	return statements[max(0, len(statements)-maxUnorderedCount):]
}

// contradictStatements returns row.Unordered after export has had the row's own state.
func contradictStatements(row Row, export order.Export) []Statement {
	statements := slices.Clone(row.Unordered)
	for index, statement := range statements {
		if statement.State.Export.Sequence < export.Sequence {
			statements[index].IsContradicted = true
		}
	}
	return statements
}

// addLaterAbsence makes absence an alternative to the versions of earlier exports, although the list already lacks the
// resource. TakeSource of all conflicts would otherwise store one of those, beside the newer one in another list.
func addLaterAbsence(statements []Statement, absence Statement) []Statement {
	isEarlierVersion := func(s Statement) bool {
		return s.State.Presence == order.Present && s.State.Export.Sequence < absence.State.Export.Sequence
	}
	if absence.isIncomplete() || !slices.ContainsFunc(statements, isEarlierVersion) {
		return statements
	}
	return addStatement(statements, absence)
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
		change := newStoredChange(name, statement.State.Digest, statement.Text)
		conflict := m.newConflict(change, getDigest(m.findEntry(change)), ReasonUnknownOrder)
		conflict.Alternatives = m.rows[name].formatAlternatives(statement)
		var resolution Resolution
		if statement.isIncomplete() {
			change = newRemoval(name)
			statement, resolution = m.resolveIncomplete(name, statement)
		} else {
			resolution = m.resolveConflict(conflict, change)
		}
		switch resolution {
		case Unresolved:
			remaining = slices.Insert(remaining, 0, statement)
		case KeepStored:
			m.updateRow(name, func(row *Row) { row.IsKept = true })
		case TakeSource:
			m.bases[name], m.result.Ledger.Conflicts = change.Digest, m.result.Ledger.Conflicts[:conflictCount]
			m.updateRow(name, func(row *Row) {
				statement.State.Export = statement.State.Export.AddRival(row.State.Export)
				statement.State.Patient = cmp.Or(statement.State.Patient, row.State.Patient)
				row.Statement, row.Unordered = Statement{State: statement.State, Text: statement.Text}, nil
			})
			return
		}
	}
	m.updateRow(name, func(row *Row) { row.Unordered = remaining })
}
