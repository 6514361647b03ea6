package merge

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// This file handles a chart that keeps a Patient after its source has removed or withheld that patient.
// The FHIR API would take the lists that the source has emptied for true ones. See journal/removed-patients.md.

// KeepsRemovedPatient reports whether the source may no longer have a Patient for this list, but the list still has one of its entries.
func (l Ledger) KeepsRemovedPatient() bool {
	for _, row := range l.Rows {
		if !row.GetBase().IsZero() || (row.Edit != nil && !row.Edit.IsZero()) {
			return !l.StatesPatient()
		}
	}
	return false
}

// StatesPatient reports whether the list, a chart's Patient, has a row whose newest state is certainly a whole resource.
func (l Ledger) StatesPatient() bool {
	isWithdrawal := func(statement Statement) bool { return statement.State.Presence != order.Present }
	for _, row := range l.Rows {
		if !slices.ContainsFunc(row.ListStatements(), isWithdrawal) {
			return true
		}
	}
	return false
}

// checkRemovedPatient reports a list that has lost the source's entries together with a patient whose Patient stays.
func (m *merger) checkRemovedPatient() {
	if !m.isPatientList() || chart.IsPatientKey(m.Key) || !m.hasLostAllResources() {
		return
	}
	if m.KeepsRemovedPatient != nil && m.KeepsRemovedPatient() {
		m.reportCondition(Conflict{Reason: ReasonOutOfDate, Detail: DetailPatientRemoved})
	}
}

// checkLaterPatient reports a list that was emptied while the ledger is restored, if the chart's Patient is from a later run.
func (m *merger) checkLaterPatient() {
	if !m.isPatientList() || chart.IsPatientKey(m.Key) || m.HasLaterPatient == nil {
		return
	}
	isOpen := slices.ContainsFunc(m.Ledger.Conflicts, func(conflict Conflict) bool { return conflict.Detail == DetailPatientAhead })
	isEmptied := (isOpen && !m.result.Ledger.HasResources()) || m.hasLostAllResources()
	if isEmptied && m.HasLaterPatient(isOpen) {
		m.reportCondition(Conflict{Reason: ReasonOutOfDate, Detail: DetailPatientAhead})
	}
}

// hasLostAllResources reports whether the source has no resource left for the list, which has lost an entry of it.
func (m *merger) hasLostAllResources() bool {
	hasLostEntry := false
	for name, row := range m.rows {
		if name.IsMedication() {
			continue
		}
		if !row.State.Digest.IsZero() {
			return false
		}
		wasWritten := len(m.Ledger.listVersions(name)) > 0
		hasLostEntry = hasLostEntry || (wasWritten && m.findEntry(newRemoval(name)) == nil)
	}
	return hasLostEntry
}
