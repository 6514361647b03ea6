package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

func (c *testCluster) newSouthImport(lines ...string) testImport {
	return c.newImport("south", lines...).sharePatientIDs()
}

// storeClientPatient replaces the Patient list of chart 0 with a client's own A.
func (c *testCluster) storeClientPatient() {
	c.Memory.EditValue(patientKey, false, func([]byte) []byte {
		return []byte(`{"resourceType":"Bundle","type":"collection","entry":[{"fullUrl":"urn:uuid:1","resource":` + formatPatient(5, "A", 1940) + `}]}`)
	})
}

func TestDeletionEndsNoDisputeOfThePreviousRelease(t *testing.T) {
	for index := range 2 {
		c := newMemoryCluster(t)
		c.storeClientPatient()
		c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), merge.ReasonOtherPerson)
		c.updateRows(patientKey, func(row *merge.Row) { row.Person, row.OtherPatients = fhir.Person{}, nil })
		c.editPatients(func(entries []clientEntry) []clientEntry { return slices.Delete(entries, index, index+1) })
		c.checkConflicts(c.newSharedImport(formatAllergy("b", 0, "latex")), withheld, merge.ReasonOtherPerson)
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, c.listOpenConflicts("north")[1]))
		c.CheckLists("latex")
		c.checkUndo("north-3", 2)
	}
}

func TestConfirmedPatientWithANewSourceIDEntersTheChart(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatPatient(7, "A", 1940)), "7,0"))
	next := c.addPatientMap(c.newImport("north", formatPatient(8, "B", 1990), formatAllergy("b", 8, "latex")), "8,0").markComplete()
	conflicts := c.checkConflicts(next, withheld, patientReplaced, patientReplaced)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts[1]), withheld, patientReplaced, patientReplaced)
	conflicts = c.checkConflicts(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts[1:]...), withheld, merge.ReasonOtherPerson)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts[1]))
	c.checkConflicts(next)
	c.checkCodes(patientKey, "A", "B")
	c.CheckLists("latex")
}

func TestExportWithoutPatientsIsComparedWithTheLedgers(t *testing.T) {
	c := newChartsOfAAndB(t)
	c.checkError(c.newSouthImport(formatAllergy("c", 0, "soy")), nil)
	c.CheckLists("penicillin", "latex")
	for _, change := range []func([]clientEntry) []clientEntry{deleteFirstEntry, blankFirstPatient} {
		c = newChartsOfAAndB(t)
		c.editPatients(change)
		c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,0"), nil)
		c.CheckLists("penicillin", "latex")
	}
}

func TestBarePatientAdmitsNoOtherPerson(t *testing.T) {
	c := newChartOfA(t)
	c.Memory.EditValue(patientKey, true, func([]byte) []byte { return []byte(formatPatient(0, "A", 1940)) })
	c.checkConflicts(c.newExportOfB(), withheld, merge.ReasonNotBundle)
	for range 2 {
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("penicillin")
	}
}

func TestUndoOfARestatedConfirmationIsRefused(t *testing.T) {
	for _, resolution := range []merge.Resolution{merge.ConfirmIdentity, merge.TakeSource} {
		c := newChartOfA(t)
		c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
		c.resolveAll(resolution)
		c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)))
		c.checkUndoRefusal("north-3", "run north-4 has imported the Patient")
		c.checkUndo("north-4", 0)
		c.checkUndo("north-3", 1)
		c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)), patientReplaced)
		c.checkUndo("north-3", 1)
	}
}

func TestUnorderedOrOmittedPatientStaysDisputed(t *testing.T) {
	other, unrelated := formatPatient(0, "B", 1990), formatPatient(1, "C", 1950)
	for name, runSteps := range map[string]func(*testCluster){
		"a client blanks its own Patient": func(c *testCluster) {
			c.checkConflicts(c.newSouthImport(unrelated).markComplete())
			c.storeClientPatient()
			c.checkConflicts(c.newSouthImport(other).omitExportTime(), unordered)
			c.editPatients(blankFirstPatient)
		},
		"the source's Patient had no name": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
			c.checkConflicts(c.newSouthImport(`{"resourceType":"Patient","id":"0"}`))
			c.checkConflicts(c.newSouthImport(other).omitExportTime(), unordered)
		},
		"the source omits its Patient": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
			c.checkConflicts(c.newSouthImport(other, unrelated), merge.ReasonOtherPerson)
			c.checkConflicts(c.newSouthImport(unrelated).markComplete())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			runSteps(c)
			c.checkError(c.newSouthImport(formatAllergy("b", 0, "latex")), nil)
			c.CheckLists("")
		})
	}
}

func TestBlankedPatientIsComparedWithALaterOne(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)))
	c.editPatients(blankFirstPatient)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "A", 1940)), merge.ReasonOtherPerson)
	c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), merge.ReasonOtherPerson)
}

func TestUndoRevertsTheConfirmationOfAnUnlistedPatient(t *testing.T) {
	c := newChartOfA(t)
	c.editPatients(deleteFirstEntry)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990)), merge.ReasonOtherPerson)
	c.resolveSouthConflicts(merge.ConfirmIdentity)
	c.checkUndo("south-2", 1)
}

func TestExportThatRemovesADisputedPatientIsWithheld(t *testing.T) {
	unrelated := formatPatient(1, "C", 1950)
	for name, runImport := range map[string]func(*testCluster, testImport){
		"dated":   func(c *testCluster, next testImport) { c.checkConflicts(next, withheld) },
		"undated": func(c *testCluster, next testImport) { c.checkError(next.omitExportTime(), nil) },
		"killed": func(c *testCluster, next testImport) {
			c.killBeforeWrite(next, patientKey)
			c.checkConflicts(next, withheld)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartOfA(t)
			c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990), unrelated), merge.ReasonOtherPerson)
			runImport(c, c.newSouthImport(unrelated, formatAllergy("b", 0, "latex")).markComplete())
			for range 2 {
				c.resolveSouthConflicts(merge.TakeSource)
				c.CheckLists("penicillin")
			}
		})
	}
}

func TestExportRemovesADisputedPatientWithItsResources(t *testing.T) {
	c, unrelated := newMemoryCluster(t), formatPatient(1, "C", 1950)
	c.checkConflicts(c.newSouthImport(formatAllergy("b", 0, "latex"), formatRequest("r", 0, "m"), formatMedication("m", "insulin")))
	c.checkConflicts(c.newSharedImport(formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990), unrelated), merge.ReasonOtherPerson)
	c.checkConflicts(c.newSouthImport(unrelated, formatAllergy("c", 1, "soy"), formatRequest("s", 1, "m"), formatMedication("m", "insulin")).markComplete())
	c.CheckLists("penicillin", "soy")
	c.checkCodes("Patient/0/MedicationRequest")
}

func TestNewerVersionOfAReplacedPatientCanBeConfirmedWithItsExport(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newNorthExportOfB(), withheld, patientReplaced)
	next := c.newSharedImport(`{"gender":"female",` + formatPatient(0, "B", 1990)[1:])
	dryRun := next
	dryRun.IsDryRun = true
	conflicts := c.checkConflicts(dryRun, withheld, patientReplaced)
	c.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, conflicts[1]))
	c.CheckLists("latex penicillin")
}
