package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

const (
	withheld        = merge.ReasonWithheld
	patientReplaced = merge.ReasonPatientReplaced
	patientKey      = "Patient/0/Patient"
)

// prepareSwap imports A into chart 0 and B into chart 1. It returns an export with B's allergy and the swapped map.
func (c *testCluster) prepareSwap() testImport {
	patients := []string{addLastUpdated(formatPatient(7, "A", 1940), 1), addLastUpdated(formatPatient(8, "B", 1990), 1)}
	c.checkConflicts(c.addPatientMap(c.newImport("north", patients...), "7,0", "8,1"))
	return c.addPatientMap(c.newImport("north", append(patients, formatAllergy("b", 8, "latex"))...), "7,1", "8,0")
}

func TestSwappedMapChangesNoChartWithoutAConfirmation(t *testing.T) {
	for name, runSteps := range map[string]func(*testCluster, testImport){
		"a client drops meta": func(c *testCluster, swapped testImport) {
			c.checkError(swapped, nil)
			c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return encodeEntries(parseEntries(value), true) })
			c.checkError(swapped, nil)
		},
		"the confirmation is undone": func(c *testCluster, swapped testImport) {
			c.checkError(swapped, nil)
			conflictCount := len(c.listOpenConflicts("north"))
			c.resolveAll(merge.TakeSource)
			c.checkUndo("north-3", int64(conflictCount))
			c.checkError(swapped, nil)
		},
		"the export is undated": func(c *testCluster, swapped testImport) {
			c.checkError(swapped.omitExportTime(), nil)
			c.resolveAll(merge.KeepStored, withheld, unordered, unordered)
		},
		"the map is rejected and corrected": func(c *testCluster, swapped testImport) {
			c.checkError(swapped, nil)
			c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, c.listOpenConflicts("north")...), nil)
			c.checkError(c.addPatientMap(c.newImport("north", formatPatient(7, "A", 1940), formatPatient(8, "B", 1990)), "7,0", "8,1"), nil)
			conflicts := slices.DeleteFunc(c.listOpenConflicts("north"), func(other merge.Conflict) bool { return other.Reason != patientReplaced })
			c.checkError(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			runSteps(c, c.prepareSwap())
			c.CheckLists("")
			c.checkCodes(patientKey, "A")
		})
	}
}

func TestReusedPatientIDIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	c.checkConflicts(c.newImport("north", formatPatient(1, "C", 1950)).markComplete())
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")), withheld, patientReplaced)
	c.resolveAll(merge.KeepStored, withheld, patientReplaced)
	c.CheckLists("")
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex")
}

func TestLineOfAClosedDisputeReleasesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "Unidentified", 1900)))
	closed := c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)), patientReplaced)[0]
	c.resolveAll(merge.TakeSource)
	other := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).omitExportTime()
	rejection := c.newImport("north").resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(other, withheld, unordered)[1])
	rejection.Resolutions[closed] = merge.TakeSource
	c.checkConflicts(rejection, withheld)
	c.resolveAll(merge.KeepStored)
	c.CheckLists("")
}

func TestUndoneResolutionWithholdsItsResourceAgain(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")), withheld, patientReplaced)
	c.checkUndo("north-2", 1)
	c.resolveAll(merge.TakeSource)
	c.checkUndo("north-4", 1)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")), withheld)
}

func TestUnparsablePatientListEndsNoDispute(t *testing.T) {
	for _, history := range []struct {
		firstSource    string
		isDamagedFirst bool
	}{{"north", false}, {"north", true}, {"south", false}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport(history.firstSource, formatPatient(0, "A", 1940)))
		other := formatPatient(0, "B", 1990)
		if !history.isDamagedFirst {
			c.checkError(c.newImport("north", other).sharePatientIDs(), nil)
		}
		c.Memory.EditValue(patientKey, false, func([]byte) []byte { return []byte("text") })
		c.checkConflicts(c.newImport("north", other, formatAllergy("b", 0, "latex")).sharePatientIDs(), withheld, merge.ReasonNotBundle)
	}
}

func TestOtherPersonsExportChangesNoDrugOfTheChart(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatRequest("r", 0, "m"), formatMedication("m", "warfarin")))
	conflicts := c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatMedication("m", "insulin")), withheld, patientReplaced)
	c.checkRequests(0, "r warfarin")
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[1]))
	c.checkRequests(0, "insulin r")
}

func TestConfirmationReleasesNothingOfAnEarlierDispute(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "Unidentified", 1900)))
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")), withheld, patientReplaced)
	c.checkUndo("north-2", 1)
	conflicts := c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)), withheld, patientReplaced)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[1]), withheld)
	c.CheckLists("")
}

func TestConfirmationReleasesNothingAfterTheFirstPersonHasReturned(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")), withheld, patientReplaced)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)), withheld)
	c.confirmThirdPerson()
	c.CheckLists("penicillin")
}

// The list has no withheld conflict while it is unparsable, so only the row records the dispute.
func TestRepairedListTakesNoResourceOfAnEndedDispute(t *testing.T) {
	c := newChartOfA(t)
	c.replaceText("{", "#")
	allergy := formatAllergy("b", 0, "latex")
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), allergy), merge.ReasonNotBundle, patientReplaced)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)), merge.ReasonNotBundle)
	c.replaceText("#", "{")
	c.checkConflicts(c.newImport("north", allergy), withheld)
	c.CheckLists("penicillin")
}

func TestConfirmationReleasesNothingThatTheMapContradicts(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkError(c.prepareSwap(), nil)
	corrected := c.addPatientMap(c.newImport("north", formatPatient(7, "C", 1950), formatPatient(8, "B", 1990)), "7,0", "8,1")
	conflicts := c.checkConflicts(corrected, withheld, wrongPatient, patientReplaced)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[2]), withheld, wrongPatient)
	c.CheckLists("")
}
