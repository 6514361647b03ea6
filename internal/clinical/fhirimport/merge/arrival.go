package merge

import (
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// This file keeps the provenance.Arrival of a chart's Patient. See journal/exported-types.md.

// joinsGroup reports whether the export has a Patient of the list as a member of another Group than its Arrival names.
func (m *merger) joinsGroup() bool {
	if !chart.IsPatientKey(m.Key) || !m.SelectsGroup || m.provenance.GetArrival(m.Name).ScopeHash == m.Arrival.ScopeHash {
		return false
	}
	for _, change := range m.changes {
		if change.State.Presence == order.Present {
			return true
		}
	}
	return false
}

// recordArrival stores Source.Arrival in a write that adds a Patient to the chart or to a Group, or that follows a blind
// write, which has erased the Arrival. previousBases are those before the merge. It precedes the update of the source's mark.
func (m *merger) recordArrival(previousBases map[fhir.Name]fhir.Digest) {
	if !chart.IsPatientKey(m.Key) {
		return
	}
	// While the source has withheld a Patient, its exports have lacked that patient's resources.
	isAdded := m.Ledger.KeepsRemovedPatient() && m.result.Ledger.StatesPatient()
	for name, base := range m.bases {
		isAdded = isAdded || (previousBases[name].IsZero() && !base.IsZero())
	}
	if isAdded && m.ReturnArrival.RunNumber != 0 {
		m.provenance.SetArrival(m.Name, m.ReturnArrival)
		return
	}
	// An undo only returns a patient whose Arrival is still in the record.
	isNew := m.provenance.GetMark(m.Name) == 0 || (isAdded && !m.IsUndo)
	arrival := m.Arrival
	if !isNew && arrival.Time != 0 { // An older export does not show that the patient is still a member.
		arrival.Time = max(arrival.Time, m.provenance.GetArrival(m.Name).Time)
	}
	if isNew || m.joinsGroup() {
		m.provenance.SetArrival(m.Name, arrival)
	}
}
