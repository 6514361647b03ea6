package fhirimport

import "testing"

func TestUndoOfATypesOnlyExportLeavesNoEmptyList(t *testing.T) {
	t.Parallel()
	for _, hasOtherSource := range []bool{false, true} {
		c := newMemoryCluster(t)
		patient := formatPatient(0, "A", 1940)
		c.checkConflicts(c.newRequestImport(1, "$export?_type=Patient", patient))
		c.checkConflicts(c.newRequestImport(2, "$export?_type=AllergyIntolerance", formatAllergy("a", 0, "latex")))
		if hasOtherSource {
			c.checkConflicts(c.newImport("south", patient, formatAllergy("b", 0, "soy")).sharePatientIDs())
		}
		_, err := c.Undo(t.Context(), "north-2", "", ImportOptions{})
		requireNoError(t, err)
		c.checkMark(formatKey(0), !hasOtherSource)
		c.checkConflicts(c.newRequestImport(3, "$export?_type=Patient", patient).sharePatientIDs())
		c.checkMark(formatKey(0), !hasOtherSource)
		c.checkConflicts(c.newRequestImport(4, "$export?_type=AllergyIntolerance", formatAllergy("a", 0, "latex")).sharePatientIDs())
		c.checkExported(true)
	}
}

func TestUndoAfterTheUndoOfAFirstRunKeepsTheCoverage(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	for day := 1; day <= 3; day++ {
		c.checkConflicts(c.newRequestImport(day, serverRequest, formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)))
		if runID := map[int]string{2: "north-1", 3: "north-3"}[day]; runID != "" {
			_, err := c.Undo(t.Context(), runID, "", ImportOptions{})
			requireNoError(t, err)
		}
		c.checkExported(true)
	}
}
