package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

func TestUnmergedPatientAdmitsNoWrongMap(t *testing.T) {
	c, unrelated := newMemoryCluster(t), formatPatient(8, "C", 1950)
	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return []byte(clientNote) })
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990), unrelated), "7,1\n8,2"))
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990), unrelated), "7,0\n8,2"), merge.ReasonNotBundle)
	c.storeClientPatient()
	c.checkError(c.addPatientMap(c.newImport("south", unrelated, formatAllergy("b", 7, "latex")), "7,0\n8,2").markComplete(), nil)
	c.CheckLists("")
}

func TestRemovalFromASkippedListEndsNoDispute(t *testing.T) {
	c, unrelated := newChartOfA(t), formatPatient(1, "C", 1950)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990), unrelated), merge.ReasonOtherPerson)
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return append([]byte("\ufeff"), value...) })
	c.checkError(c.newSouthImport(unrelated, formatAllergy("b", 0, "latex")).markComplete(), nil)
	c.CheckLists("penicillin")
}

func TestKnownBugUndoRestoresNoValueIntoAnEmptiedList(t *testing.T) {
	knownbug.ExpectFailure(t, "bulk17-3", `expected "allergic to penicillin"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.PutText(clientNote)
		conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")), merge.ReasonNotBundle)
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...))
		c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "latex")))
		c.checkUndo("north-2", 0)
		c.CheckText(clientNote)
	})
}
