package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// 0.6 listed-10
func TestErasedPatientIsImportedIntoNoOtherChart(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-10", "expected nothing of the erased patient", func(t *testing.T) {
		f := newErasureFixture(t)
		f.erasePatient()
		lines := []string{formatPatient(7, "secret-name", 1940), formatAllergy("a", 7, "secret-1")}
		f.checkConflicts(f.addPatientMap(f.newImport("north", lines...), "7,9"))
		f.checkErased()
	})
}
