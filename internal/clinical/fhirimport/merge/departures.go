package merge

import "pickett.example/maskstore/internal/clinical/chart"

// followsRemovedPatient reports whether the merge removes an entry from a chart whose Patient has been removed.
// The list then gets a departure time, because it is no answer beside a restored copy of that Patient.
func (m *merger) followsRemovedPatient() bool {
	removesEntry := len(m.entries.removed) > 0 && m.isPatientList() && !chart.IsPatientKey(m.Key)
	return removesEntry && m.HasRemovedPatient != nil && m.HasRemovedPatient()
}
