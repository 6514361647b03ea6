package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func TestMergeLinkWithAnotherSchemeMarksTheSurvivor(t *testing.T) {
	t.Parallel()
	c := newSplitCharts(t)
	next := c.newImport("north", strings.Replace(formatLinkedPatient(1, "replaced-by", 0), "Patient/0", "http://ehr.example/fhir/Patient/0", 1))
	next.input.BaseURL = "https://ehr.example/fhir"
	c.checkConflicts(next, patientMerged)
	c.checkSplitMarks(true)
	c.resolveAll(merge.KeepStored)
	c.checkSplitMarks(false)
}
