package fhirimport

import (
	"bytes"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// confirmThirdPerson imports C into chart 0, which has one withheld resource, and takes only the Patient.
func (c *testCluster) confirmThirdPerson() {
	conflicts := c.checkConflicts(c.newImport("north", formatPatient(0, "C", 1950)), withheld, patientReplaced)
	c.checkError(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[1]), nil)
}

func TestUndoStoresNoMedicationOfADisputedPerson(t *testing.T) {
	c := newChartOfA(t)
	deletion := c.newImport("north")
	deletion.input.DeletedPaths = c.writeLines(`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"MedicationRequest/r"}}]}`)
	c.checkConflicts(deletion)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatMedication("m", "insulin")), patientReplaced)
	_, err := c.undoRun("north-2")
	requireNoError(t, err)
	c.checkRequests(0, "r")
	c.checkConflicts(c.newImport("north"), withheld, patientReplaced)
	c.checkUndo("north-3", 1)
	c.resolveAll(merge.TakeSource)
	c.checkRequests(0, "r warfarin")
}

func TestUndoneConfirmationOfADeletedPatientIsADispute(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
	c.resolveAll(merge.TakeSource)
	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return encodeEntries([]clientEntry{}, false) })
	_, err := c.undoRun("north-3")
	requireNoError(t, err)
	c.checkError(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).markComplete(), nil)
	c.CheckLists("penicillin")
}

func TestConfirmationReleasesNothingOfAnUndatedPerson(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).omitExportTime(), withheld, unordered)
	c.confirmThirdPerson()
	c.CheckLists("penicillin")
}

func TestWrongMapWithoutPatientsFillsNoChartOfAnotherSource(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(8, "B", 1990)), "8,1"))
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 8, "latex")), "8,0"), nil)
	c.CheckLists("penicillin")
}

func TestRejectedMapWithholdsTheNextImport(t *testing.T) {
	c := newMemoryCluster(t)
	swapped := c.prepareSwap()
	swapped.input.Paths = c.writeLines(formatAllergy("b", 8, "latex"))
	c.checkConflicts(swapped, withheld, wrongPatient, wrongPatient)
	c.resolveAll(merge.KeepStored)
	c.checkError(c.addPatientMap(c.newImport("north", formatAllergy("c", 8, "soy")), "7,1", "8,0"), nil)
	c.CheckLists("")
	next := c.addPatientMap(c.newImport("north", formatAllergy("d", 8, "egg")), "7,1", "8,0")
	c.checkError(next.resolveConflicts(merge.KeepStored, c.listOpenConflicts("north")...), nil)
	c.CheckLists("")
}

func TestUndoneExportLeavesNoConfirmedPerson(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
	c.resolveAll(merge.TakeSource)
	if _, err := c.undoRun("north-2"); err == nil || !strings.Contains(err.Error(), "run north-3 has confirmed") {
		t.Fatalf("error = %v, expected a refusal that names north-3", err)
	}
	c.checkUndo("north-3", 1)
	c.checkUndo("north-2", 0)
	c.checkError(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")), nil)
	c.CheckLists("penicillin")
}

func TestKeepStoredOfANamelessPatientConfirmsNothing(t *testing.T) {
	c := newChartOfA(t)
	c.editPatient(`,"name":[{"text":"A"}],"birthDate":"1940"`, "")
	next := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).markComplete()
	conflicts := c.checkConflicts(next, withheld, withheld, patientReplaced)
	c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[2]), nil)
	c.CheckLists("penicillin")
}

func TestBlankPatientEndsNoDisputeBetweenSources(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "B", 1990)).sharePatientIDs(), merge.ReasonOtherPerson)
	c.checkError(c.newImport("south", `{"resourceType":"Patient","id":"0"}`, formatAllergy("b", 0, "latex")).sharePatientIDs(), nil)
	c.CheckLists("penicillin")
}

func TestEditedMedicationOfAnUndoneConfirmationIsAConflict(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatMedication("m", "insulin")), withheld, patientReplaced)
	c.resolveAll(merge.TakeSource)
	c.Memory.EditValue(formatListKey(0, requestType), false, func(value []byte) []byte {
		return bytes.Replace(value, []byte(`"insulin"`), []byte(`"insulin","status":"active"`), 1)
	})
	c.checkUndo("north-3", 2)
	c.checkUndo("north-2", 1)
}

func TestConfirmationReleasesNothingOfAPersonWhoseTextWasDropped(t *testing.T) {
	c := newChartOfA(t)
	other := `{"photo":"` + strings.Repeat("x", maxConflictTextBytes) + `",` + formatPatient(0, "B", 1990)[1:]
	c.checkConflicts(c.newImport("north", other, formatAllergy("b", 0, "latex")), withheld, patientReplaced)
	c.confirmThirdPerson()
	c.CheckLists("penicillin")
}

func TestCorrectedMapRemovesAMisfiledAllergy(t *testing.T) {
	c := newMemoryCluster(t)
	patient, allergy := formatPatient(8, "B", 1990), formatAllergy("b", 8, "latex")
	c.checkConflicts(c.addPatientMap(c.newImport("north", patient, allergy), "8,0"))
	c.checkError(c.addPatientMap(c.newImport("north", allergy).markComplete(), "8,1"), nil)
	c.CheckLists("", "latex")
	c.checkConflicts(c.addPatientMap(c.newImport("north", patient).markComplete(), "8,1"))
	c.checkCodes(patientKey)
}

// Patient 9 has no Patient resource, so only the row of A shows that the map is wrong.
func TestMapThatReassignsAChartWithholdsItDespiteKeepStored(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatPatient(7, "A", 1940)), "7,0"))
	conflicts := c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("b", 9, "latex")), "9,0"), withheld, wrongPatient)
	next := c.addPatientMap(c.newImport("north", formatAllergy("c", 9, "soy")), "9,0")
	c.checkConflicts(next.resolveConflicts(merge.KeepStored, conflicts[1]), withheld, withheld, wrongPatient)
	c.CheckLists("")
}

func TestBlankPatientOfAnotherSourceEndsNoDispute(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "B", 1990)).sharePatientIDs(), merge.ReasonOtherPerson)
	c.checkError(c.newImport("north", `{"resourceType":"Patient","id":"0"}`), nil)
	c.checkError(c.newImport("south", formatAllergy("b", 0, "latex")).sharePatientIDs(), nil)
	c.CheckLists("penicillin")
}

func TestMapIntoADisputedChartRemovesNothing(t *testing.T) {
	patient, allergy := formatPatient(8, "B", 1990), formatAllergy("b", 8, "latex")
	for _, lines := range [][]string{{allergy}, {patient, allergy}} {
		c := newChartOfA(t)
		c.checkConflicts(c.addPatientMap(c.newImport("south", patient, allergy), "8,1"))
		for range 2 {
			c.checkError(c.addPatientMap(c.newImport("south", lines...).markComplete(), "8,0"), nil)
			c.CheckLists("penicillin", "latex")
		}
		c.checkConflicts(c.addPatientMap(c.newImport("south", lines...).markComplete(), "8,1"))
		c.CheckLists("penicillin", "latex")
	}
}
