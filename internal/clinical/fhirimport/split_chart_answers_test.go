package fhirimport

import (
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// checkNoEmptyAnswer requires that the allergies of patient 0 do not read as empty.
func (c *testCluster) checkNoEmptyAnswer() {
	c.t.Helper()
	if c.readsAsEmpty() {
		c.t.Error("the list reads as empty, expected an error")
	}
}

// checkReported requires that next is refused, or leaves a conflict open.
func (c *testCluster) checkReported(next testImport) {
	c.t.Helper()
	if _, conflicts, err := c.runImport(c.t.Context(), next); err == nil && len(conflicts) == 0 {
		c.t.Error("the import has succeeded, expected a refusal or a conflict")
	}
}

// s3chart-3
func TestSurvivorThatAnotherSourceAddsLaterHasNoEmptyList(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex")), patientMerged)
	south := c.newImport("south", formatPatient(0, "A", 1940)).markComplete().addManifest().sharePatientIDs()
	_, _, err := c.runImport(t.Context(), south)
	requireNoError(t, err)
	c.checkNoEmptyAnswer()
}

// s3chart-4
func TestErasureOfADuplicateLeavesNoMarkWithoutAConflict(t *testing.T) {
	f := erasureFixture{testCluster: newNamedCluster(t, "first")}
	f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	f.checkConflicts(f.newImport("south", formatPatient(1, "A", 1940), formatAllergy("a", 1, "latex")))
	f.checkConflicts(f.newImport("north", formatLinkedPatient(0, "replaced-by", 1)).sharePatientIDs(), patientMerged)
	f.erasePatient()
	f.resolveAll(merge.KeepStored)
	f.checkConflicts(f.newImport("north", formatPatient(2, "B", 1950)).markComplete().sharePatientIDs())
	f.checkMark(formatKey(1), false)
}

// s3chart-5
func TestLinkOfABlockedPatientDoesNotMarkTheClaimedChart(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1950), formatAllergy("a", 0, "latex")))
	south := c.newImport("south", formatLinkedPatient(7, "replaces", 8), formatPatient(8, "A", 1940))
	c.checkReported(c.addPatientMap(south, "7,0", "8,1"))
	c.checkMark(formatKey(0), false)
}

// s3chart-13
func TestResolvedMergeWithACorrectedLinkStaysResolved(t *testing.T) {
	c := newSplitCharts(t)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(0, "replaces", 2)), patientMerged)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(0, "replaces", 1)), patientMerged)
	c.resolveAll(merge.KeepStored)
	if _, conflicts, err := c.runImport(t.Context(), c.newImport("north", formatLinkedPatient(0, "replaces", 1))); err != nil || len(conflicts) > 0 {
		t.Errorf("conflicts = %v, error %v; expected none", conflicts, err)
	}
}

// s3chart-12
func TestMergeDoesNotMakeAMissingListEmpty(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	delete(c.Memory.Records, formatKey(0))
	c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)).sharePatientIDs(), patientMerged)
	c.resolveAll(merge.KeepStored)
	c.checkMissingEntries(true)
}

// s3chart-9
func TestUndoReturnsNoPatientWithoutItsOmittedAllergies(t *testing.T) {
	c := newMemoryCluster(t)
	const request = "Patient/$export?_type="
	other, soy := formatPatient(1, "B", 1950), formatAllergy("b", 1, "soy")
	c.checkConflicts(c.newRequestImport(1, request+"Patient,AllergyIntolerance", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex"), other, soy))
	c.checkConflicts(c.newRequestImport(2, request+"Patient", other))
	c.checkConflicts(c.newRequestImport(3, request+"AllergyIntolerance", soy))
	_, err := c.undoRun("north-2")
	requireNoError(t, err)
	c.checkNoEmptyAnswer()
}

// s3chart-14
func TestSurvivorThatALinkNamesByIdentifierHasNoEmptyList(t *testing.T) {
	const identifier = `{"system":"urn:mrn","value":"1"}`
	c := newMemoryCluster(t)
	survivor := formatTwin(0, namesakeName+`,"identifier":[`+identifier+`]`)
	duplicate := formatTwin(1, namesakeName+`,"link":[{"type":"replaced-by","other":{"identifier":`+identifier+`}}]`)
	c.checkReported(c.newImport("north", survivor, duplicate, formatAllergy("a", 1, "latex")).markComplete())
	c.checkNoEmptyAnswer()
}
