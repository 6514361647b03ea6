package fhirimport

import (
	"bytes"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// newChartOfA returns a cluster in which north-1 has given A an allergy to penicillin and a prescription of warfarin.
func newChartOfA(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north",
		formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin"), formatRequest("r", 0, "m"), formatMedication("m", "warfarin")))
	return c
}

func (c *testCluster) editPatient(oldText, newText string) {
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return bytes.Replace(value, []byte(oldText), []byte(newText), 1) })
}

func TestChartTakesNoAllergyOfAnUnconfirmedPerson(t *testing.T) {
	other := formatPatient(0, "B", 1990)
	for name, runSteps := range map[string]func(*testCluster){
		"the source blanks the Patient first": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", `{"resourceType":"Patient","id":"0"}`))
			c.checkError(c.newImport("north", other), nil)
		},
		"the ledger drops an unordered text": func(c *testCluster) {
			c.checkError(c.newImport("north", `{"photo":"`+strings.Repeat("x", maxConflictTextBytes)+`",`+other[1:]).omitExportTime(), nil)
		},
		"an edit precedes the undo of the confirmation": func(c *testCluster) {
			c.checkError(c.newImport("north", other), nil)
			c.resolveAll(merge.TakeSource)
			c.editPatient(`"name"`, `"gender":"male","name"`)
			c.checkUndo("north-3", 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartOfA(t)
			runSteps(c)
			c.checkError(c.newImport("north", formatAllergy("b", 0, "latex")), nil)
			c.CheckLists("penicillin")
		})
	}
}

func TestClientsRemovalOfTheOtherPersonEndsNoDispute(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "B", 1990)).sharePatientIDs(), merge.ReasonOtherPerson)
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return encodeEntries(parseEntries(value)[:1], false) })
	c.checkConflicts(c.newImport("south", formatAllergy("b", 0, "latex")).sharePatientIDs(), withheld, merge.ReasonOtherPerson)
}

func TestSwappedMapOfAnotherSourceConfirmsNothing(t *testing.T) {
	c := newMemoryCluster(t)
	swapped := c.prepareSwap()
	for _, swapped.input.Source = range []string{"south", "north"} {
		c.checkError(swapped, nil)
	}
	c.CheckLists("")
}

func TestSwappedMapWithoutPatientsWithholdsTheChart(t *testing.T) {
	c := newMemoryCluster(t)
	swapped := c.prepareSwap()
	swapped.input.Paths = c.writeLines(formatAllergy("b", 8, "latex"))
	c.checkConflicts(swapped, withheld, wrongPatient, wrongPatient)
	c.resolveAll(merge.KeepStored)
	c.CheckLists("")
}

func TestConfirmationRespectsKeepStored(t *testing.T) {
	c := newChartOfA(t)
	next := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 1, "latex")).markComplete()
	conflicts := c.checkConflicts(next, withheld, patientReplaced)
	resolution := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[1])
	resolution.Resolutions[conflicts[0]] = merge.KeepStored
	c.checkConflicts(resolution)
	c.CheckLists("penicillin")
}

func TestConfirmationReleasesNothingOfThePreviousDisputedPerson(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")), withheld, patientReplaced)
	next := c.newImport("north", formatPatient(0, "C", 1950), formatAllergy("c", 0, "soy"))
	conflicts := c.checkConflicts(next, withheld, withheld, patientReplaced)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[2]), withheld)
	c.CheckLists("penicillin soy")
}

func TestUndoRevertsAMedicationOfADisputedChart(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "insulin")))
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
	c.checkUndo("north-2", 1)
	c.checkRequests(0, "r warfarin")
}

func TestUndoneConfirmationWithholdsItsMedicationAgain(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatMedication("m", "insulin")), withheld, patientReplaced)
	c.resolveAll(merge.TakeSource)
	c.checkUndo("north-3", 2)
	c.checkRequests(0, "r warfarin")
}

func TestUndoEndsTheDisputeOfAnUnparsablePatientList(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
	c.editPatient("{", "#")
	c.checkUndo("north-2", 1)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")), merge.ReasonNotBundle)
}

func TestBaseShowsThatOnlyAClientChangedThePerson(t *testing.T) {
	c := newChartOfA(t)
	c.updateRows(patientKey, func(row *merge.Row) { row.Person = fhir.Person{} }) // as release 0.3.0 stored it
	c.editPatient(`"A"}],"birthDate":"1940"`, `"C"}],"birthDate":"1950"`)
	c.checkConflicts(c.newImport("north", `{"gender":"female",`+formatPatient(0, "A", 1940)[1:]), bothChanged)
}

func TestUndoneConfirmationAndExportRestoreTheFormerMedication(t *testing.T) {
	c := newChartOfA(t)
	c.checkError(c.newImport("north", formatPatient(0, "B", 1990), formatRequest("r", 0, "n"), formatMedication("n", "insulin")), nil)
	c.resolveAll(merge.TakeSource)
	c.checkUndo("north-3", 2)
	c.checkUndo("north-2", 0)
	c.checkRequests(0, "r warfarin")
}

func TestEditOfATakenVersionIsAConflictAfterEachUndo(t *testing.T) {
	c := newChartOfA(t)
	c.replaceText("penicillin", "edit")
	c.checkError(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("a", 0, "latex")), nil)
	c.resolveAll(merge.TakeSource)
	c.replaceText("latex", "latex-edit")
	c.editPatient(`"name"`, `"gender":"male","name"`)
	c.checkUndo("north-3", 2)
	c.checkUndo("north-2", 2)
	c.CheckLists("latex-edit")
}

func TestKeepStoredConfirmsNoIdentity(t *testing.T) {
	for _, source := range []string{"north", "south"} {
		for name, change := range map[string]func([]clientEntry) []clientEntry{
			"edit": func(entries []clientEntry) []clientEntry {
				entries[0].Resource["gender"] = "female"
				return entries
			},
			"deletion": deleteFirstEntry, "blanking": blankFirstPatient,
		} {
			t.Run(source+"/"+name, func(t *testing.T) {
				c := newChartOfA(t)
				if source == "north" {
					c.updateRows(patientKey, func(row *merge.Row) { row.Person = fhir.Person{} }) // as release 0.3.0 stored it
				}
				c.editPatients(change)
				c.checkError(c.newImport(source, formatPatient(0, "B", 1990)).sharePatientIDs(), nil)
				conflicts := c.listOpenConflicts(source)
				c.checkError(c.newImport(source).resolveConflicts(merge.KeepStored, conflicts...), nil)
				c.checkError(c.newImport(source, formatAllergy("b", 0, "latex")).sharePatientIDs(), nil)
				c.CheckLists("penicillin")
				edited := c.Memory.Records[patientKey].Value
				c.checkConflicts(c.newImport(source).resolveConflicts(merge.ConfirmIdentity, conflicts...))
				c.CheckLists("latex penicillin")
				if actual := c.Memory.Records[patientKey].Value; !bytes.Equal(actual, edited) {
					t.Errorf("the Patient list is %s, expected %s", actual, edited)
				}
			})
		}
	}
}

func TestKeepStoredEndsNoDisputeOfAnUnorderedPatient(t *testing.T) {
	for _, firstSource := range []string{"north", "south"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newSharedImport(formatPatient(1, "C", 1950)).markComplete())
		c.checkConflicts(c.newImport(firstSource, formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")).sharePatientIDs())
		conflicts := c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)).omitExportTime(), unordered)
		c.checkChartIsWithheld()
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts...), withheld, withheld)
		c.resolveAll(merge.TakeSource)
		c.CheckLists("egg penicillin soy")
		c.checkCodes(patientKey, "A")
	}
}
