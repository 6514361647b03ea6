package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

func TestKnownBugErasedClientPatientAdmitsAWrongMap(t *testing.T) {
	knownbug.ExpectFailure(t, "import8-5", `patient 0 has "latex", expected ""`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.storeClientPatient()
		c.editPatients(blankFirstPatient)
		c.checkError(c.newExportOfB("0,0"), nil)
		c.CheckLists("")
	})
}

func TestKnownBugErasedPatientOfAnEarlierReleaseAdmitsAWrongMap(t *testing.T) {
	knownbug.ExpectFailure(t, "import8-5", `patient 0 has "latex", expected ""`, func(t *testing.T) {
		c := newMemoryCluster(t)
		firstPatientWriters["release 0.3.0"](c)
		c.editPatients(blankFirstPatient)
		c.checkError(c.addPatientMap(c.newImport("north", formatPatient(7, "B", 1990), formatAllergy("b", 7, "latex")), "7,0"), nil)
		c.CheckLists("")
	})
}

func TestKnownBugRemovalOfAnUnmergedPatientAdmitsItsExport(t *testing.T) {
	knownbug.ExpectFailure(t, "bulk18-1", `patient 0 has "latex", expected ""`, func(t *testing.T) {
		c, unrelated := newMemoryCluster(t), formatPatient(8, "C", 1950)
		c.Memory.EditValue(patientKey, false, func([]byte) []byte { return []byte(clientNote) })
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990), unrelated), "7,0\n8,2"), merge.ReasonNotBundle)
		c.storeClientPatient()
		c.checkError(c.addPatientMap(c.newImport("south", unrelated, formatAllergy("b", 7, "latex")), "7,0\n8,2").markComplete(), nil)
		c.CheckLists("")
	})
}

func TestKnownBugNamelessPatientReturnsToASkippedList(t *testing.T) {
	knownbug.ExpectFailure(t, "bulk18-2", `patient 0 has "latex penicillin"`, func(t *testing.T) {
		c := newChartOfA(t)
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990)), "7,0"), merge.ReasonOtherPerson)
		c.checkError(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990)), "7,1"), nil)
		c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return append([]byte("\ufeff"), value...) })
		c.checkError(c.addPatientMap(c.newImport("south", `{"resourceType":"Patient","id":"7"}`, formatAllergy("b", 7, "latex")), "7,0"), nil)
		c.CheckLists("penicillin")
	})
}

func TestKnownBugUndoOfACorrectedMapAdmitsTakeSource(t *testing.T) {
	knownbug.ExpectFailure(t, "bulk18-3", `patient 0 has "latex penicillin"`, func(t *testing.T) {
		c := newChartOfA(t)
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990)), "7,1"))
		c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 7, "latex")), "7,0"), nil)
		c.checkError(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990)), "7,1"), nil)
		c.checkUndo("south-3", 2)
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("penicillin")
	})
}
