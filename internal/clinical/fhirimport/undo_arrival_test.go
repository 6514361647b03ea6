package fhirimport

import "testing"

// s3chart-9
func TestPatientThatAnUndoReturnsNeedsAnExportFromAfterItsAbsence(t *testing.T) {
	t.Parallel()
	const request = "$export?_type="
	patient, otherPatient, otherAllergy := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950), formatAllergy("b", 1, "soy")
	for _, hasExportDuringAbsence := range []bool{false, true} {
		c := newMemoryCluster(t)
		importRemovals := func(day int, types string, lines ...string) {
			next := c.newRequestImport(day, request+types, lines...)
			next.MaxRemovals = new(int64(2))
			c.checkConflicts(next)
		}
		importRemovals(1, "Patient,AllergyIntolerance", patient, otherPatient, formatAllergy("a", 0, "latex"), otherAllergy)
		importRemovals(2, "Patient", otherPatient)
		if hasExportDuringAbsence {
			importRemovals(3, "AllergyIntolerance", otherAllergy)
		}
		c.checkUndo("north-2", 0)
		c.checkCodes(formatListKey(0, patientType), "A")
		c.checkExported(!hasExportDuringAbsence)
		c.checkConflicts(c.newRequestImport(4, request+"AllergyIntolerance&_since=2026-01-01T00:00:00Z", otherAllergy))
		c.checkExported(!hasExportDuringAbsence)
		importRemovals(5, "AllergyIntolerance", formatAllergy("a", 0, "latex"), otherAllergy)
		c.checkExported(true)
	}
}
