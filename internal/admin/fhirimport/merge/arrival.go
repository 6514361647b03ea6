package merge

import (
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/chart"
)

// recordArrival stores Source.Arrival in a write that adds a Patient, or that follows a blind write, which has erased
// the previous one. previousBases are those before the merge. It must precede the update of the source's mark.
func (m *merger) recordArrival(previousBases map[fhir.Name]fhir.Digest) {
	if !chart.IsPatientKey(m.Key) {
		return
	}
	isNew := m.provenance.GetMark(m.Name) == 0
	for name, base := range m.bases {
		// An undo only returns a patient whose Arrival is still in the record.
		isNew = isNew || (!m.IsUndo && previousBases[name].IsZero() && !base.IsZero())
	}
	if isNew {
		m.provenance.SetArrival(m.Name, m.Arrival)
	}
}
