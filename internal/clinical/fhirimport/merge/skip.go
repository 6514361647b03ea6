package merge

import (
	"maps"
	"slices"
	"strconv"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// skipList records the source's state for a record that cannot take it.
func skipList(input Input, detail string) Result {
	m := newMerger(input)
	m.limitNewRows()
	m.recordChanges()
	m.revertSteps()
	m.recordSteps(input.Ledger.Rows, nil)
	m.reportSkippedList(detail)
	m.checkMergedPatients()
	// A Patient that is no Bundle still identifies its chart's person, and the FHIR API serves no empty list beside it.
	verdict, _ := m.selectCoverage()
	hasMissedChange := detail == DetailNotBundle && !chart.IsPatientKey(m.Key) && (m.hasUnmergedRows() || verdict.IsShort())
	// A present mark is written too, because an interrupted write that clears it could otherwise still take effect.
	m.result.NeedsMark = (detail == DetailTooLarge || hasMissedChange) && m.isPatientList()
	return m.result
}

// hasUnmergedRows reports whether the source has stated a version that no merge has put into the list.
func (m *merger) hasUnmergedRows() bool {
	for _, row := range m.rows {
		if !row.GetBase().IsSameVersion(row.State.Digest) || slices.ContainsFunc(row.Unordered, Statement.isIncomplete) {
			return true
		}
	}
	return false
}

// reportSkippedList reports a conflict unless the source neither has nor had an entry in the list.
func (m *merger) reportSkippedList(detail string) {
	needsList := len(m.Ledger.Intents) > 0 || m.result.Ledger.Truncated.Sequence != 0
	for _, row := range m.rows {
		needsList = needsList || !row.State.Digest.IsZero() || len(row.Unordered) > 0 || !row.GetBase().IsZero()
	}
	if needsList {
		m.reportCondition(m.newListConflict(detail))
	} else {
		for name := range m.rows {
			m.updateRow(name, func(row *Row) { row.Text = nil })
		}
	}
	m.result.KeepsEdit = true
}

// limitNewRows drops the new resources beyond MaxUnmergedRowCount, so that the Ledger fits in its record.
func (m *merger) limitNewRows() {
	rowCount := 0
	for _, row := range m.rows {
		if len(row.History) == 0 {
			rowCount++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.changes)) {
		if _, hasRow := m.rows[name]; hasRow || m.changes[name].Digest.IsZero() {
			continue
		}
		if rowCount++; rowCount > MaxUnmergedRowCount {
			m.result.Ledger.Truncated = m.changes[name].State.Export.AddRival(m.Ledger.Truncated)
			delete(m.changes, name)
		}
	}
}

// checkTruncation keeps a conflict open until a complete export has the resources that limitNewRows has dropped.
func (m *merger) checkTruncation() {
	switch truncated := m.Ledger.Truncated; {
	case truncated.Sequence == 0:
	case m.Complete.Sequence != 0 && m.Complete.OrderOmission(order.SourceState{Export: truncated}) == order.Newer:
		m.result.Ledger.Truncated = order.Export{}
	default:
		digests := strconv.FormatInt(truncated.Sequence, 16)
		m.reportCondition(Conflict{Reason: ReasonUnusableRecord, Digests: digests, Detail: DetailTooLarge})
	}
}
