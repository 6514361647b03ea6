package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestBlockedFormerMemberHasNoEmptyAnswer(t *testing.T) {
	t.Parallel()
	m := &answerModel{testCluster: newMemoryCluster(t)}
	other := formatPatient(1, "C", 1960)
	m.checkConflicts(m.newRequestImport(1, groupPatients, formatPatient(0, "A", 1940), other))
	m.checkConflicts(m.newRequestImport(2, groupPatients, formatPatient(0, "B", 1940), other), identityReason)
	m.requireImport(m.newRequestImport(3, groupAllergies, formatAllergy("b", 1, "soy")))
	m.requireImport(m.newRequestImport(4, groupPatients, other))
	isEmpty := m.readsAsEmpty(0)
	knownbug.ExpectFailure(t, "s4chart-1", "reads as empty", func(t *testing.T) {
		if isEmpty {
			t.Error("the list reads as empty, although the patient may have left the Group before the export of allergies")
		}
	})
}
