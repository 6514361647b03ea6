package merge

import (
	"pickett.example/maskstore/internal/chart"
)

// This file handles a chart that keeps an edited Patient after its source has removed that patient.
// The FHIR API would take the lists that the source has emptied for true ones. See journal/removed-patients.md.

// KeepsRemovedPatient reports whether the source has no Patient for this list, but the list still has one of its entries.
func (l Ledger) KeepsRemovedPatient() bool {
	for _, row := range l.Rows {
		if !row.GetBase().IsZero() || (row.Edit != nil && !row.Edit.IsZero()) {
			return !l.HasResources()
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
