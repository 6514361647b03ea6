package fhirimport

import (
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// s3chart-3
func TestSurvivorThatAnotherSourceImportsLaterIsMarked(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	duplicate := c.newImport("north", formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex"))
	c.checkConflicts(duplicate, patientMerged)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)).sharePatientIDs())
	c.checkSplitMarks(true)
	c.resolveAll(merge.KeepStored)
	c.checkSplitMarks(false)
	c.checkMissingEntries(false)
}

// s3chart-4
func TestMarksOfAnErasedDuplicateEndWithTheNextCommand(t *testing.T) {
	t.Parallel()
	linked := formatLinkedPatient(1, "replaced-by", 0)
	for _, lines := range [][]string{nil, {linked}} {
		c := newNamedCluster(t, "first")
		c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)))
		c.checkConflicts(c.newImport("north", linked).sharePatientIDs(), patientMerged)
		eraser := c.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
		for range 2 {
			_, err := eraser.Erase(t.Context(), erasure.Request{PatientIDs: []string{"1"}})
			requireNoError(t, err)
		}
		c.checkConflicts(c.newImport("north", lines...).sharePatientIDs())
		c.checkMark(formatKey(0), false)
		c.checkMark(formatListKey(0, "Goal"), false)
	}
}

// importWrongRow imports lines of south with a map that gives its patient 7 the chart 1 of another person.
func importWrongRow(t *testing.T, lines ...string) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950), formatAllergy("a", 1, "latex")))
	c.checkError(c.addPatientMap(c.newImport("south", lines...), "7,1", "8,0"), nil)
	return c
}

// s3chart-5
func TestLinkOfABlockedPatientLeavesItsClaimedChartUnmarked(t *testing.T) {
	t.Parallel()
	lines := []string{formatLinkedPatient(7, "replaces", 8), formatPatient(8, "A", 1940)}
	c := importWrongRow(t, lines...)
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), false)
	c.checkError(c.addPatientMap(c.newImport("south", lines...), "7,2", "8,0"), nil)
	c.checkMark(formatKey(1), false)
	c.checkMark(formatKey(2), true)
}

// s3chart-5
func TestLinkOfABlockedPatientMarksItsBoundChart(t *testing.T) {
	t.Parallel()
	c := newSplitCharts(t)
	c.checkError(c.addPatientMap(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), "0,0", "1,2"), nil)
	c.checkSplitMarks(true)
}

// s3chart-13
func TestResolutionCoversTheRemainingLinksOfAPatient(t *testing.T) {
	t.Parallel()
	c := newSplitCharts(t)
	withdrawn, corrected := formatLinkedPatient(0, "replaces", 2), formatLinkedPatient(0, "replaces", 1)
	c.checkConflicts(c.newImport("north", withdrawn), patientMerged)
	c.checkConflicts(c.newImport("north", corrected), patientMerged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", corrected))
	c.checkSplitMarks(false)
	c.checkUndo("north-5", 0)
	c.checkConflicts(c.newImport("north", corrected))
	c.checkConflicts(c.newImport("north", withdrawn), patientMerged)
	c.checkMark(formatKey(2), true)
}

// s3chart-14
func TestSurvivorWithoutALiteralReferenceIsRefused(t *testing.T) {
	t.Parallel()
	for _, other := range []string{`"identifier":{"value":"0"}`, `"reference":"Patient?identifier=0"`, `"reference":"urn:uuid:0"`} {
		line := strings.Replace(formatLinkedPatient(1, "replaced-by", 0), `"reference":"Patient/0"`, other, 1)
		c := newMemoryCluster(t)
		_, _, err := c.runImport(t.Context(), c.newImport("north", line))
		if err == nil || !strings.Contains(err.Error(), "replaced-by link") {
			t.Errorf("%s: error = %v, expected a refusal of the link", other, err)
		}
	}
}
