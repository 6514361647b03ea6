package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

func (c *testCluster) storePatientValue(value string) {
	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return []byte(value) })
}

// storeBarePatient replaces the Patient list of chart 0 with a client's own A, without a Bundle.
func (c *testCluster) storeBarePatient() { c.storePatientValue(formatPatient(5, "A", 1940)) }

func TestClientsWriteEndsNoDisputeOfAMap(t *testing.T) {
	for _, storePatient := range []func(*testCluster){(*testCluster).storeClientPatient, (*testCluster).storeBarePatient} {
		for _, value := range []string{
			`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:1","resource":{"resourceType":"Patient","id":"5"}}]}`,
			`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:1","resource":` + formatPatient(5, "B", 1990) + `}]}`,
			`{"resourceType":"Bundle"}`,
			`{"resourceType":"Patient"}`,
		} {
			c := newMemoryCluster(t)
			storePatient(c)
			c.checkConflicts(c.newExportOfB("0,1"))
			c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "egg")), "0,0"), nil)
			c.storePatientValue(value)
			c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("d", 0, "soy")), "0,0"), nil)
			c.CheckLists("", "latex")
			c.checkUndo("south-3", 3)
			c.checkUndo("south-2", 0)
			c.checkConflicts(c.newExportOfB("0,1"))
			c.checkError(c.newSharedImport(formatPatient(0, "C", 1965), formatAllergy("e", 0, "nut")), nil)
			c.CheckLists("", "latex")
		}
	}
}

func TestDisputeWithADeletedClientPatientCanBeConfirmed(t *testing.T) {
	c := newMemoryCluster(t)
	c.storeClientPatient()
	c.checkConflicts(c.newExportOfB("0,1"))
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,0"), nil)
	c.editPatients(deleteFirstEntry)
	conflicts := c.checkConflicts(c.newExportOfB("0,0"), withheld, merge.ReasonOtherPerson, withheld)
	c.checkError(c.newImport("south").resolveConflicts(merge.ConfirmIdentity, conflicts[1]), nil)
	c.resolveSouthConflicts(merge.TakeSource)
	c.checkConflicts(c.newExportOfB("0,0"))
	c.CheckLists("latex", "")
}

func TestBareClientPatientAdmitsNoOtherPerson(t *testing.T) {
	for _, removePatient := range []func(*testCluster){
		func(c *testCluster) { c.resolveSouthConflicts(merge.TakeSource) },
		func(c *testCluster) { c.storePatientValue(`{"resourceType":"Bundle"}`) },
	} {
		c := newMemoryCluster(t)
		c.storeBarePatient()
		c.checkConflicts(c.newExportOfB(), withheld, merge.ReasonNotBundle)
		removePatient(c)
		conflicts := c.checkConflicts(c.newExportOfB(), withheld, merge.ReasonOtherPerson)
		c.CheckLists("")
		c.checkConflicts(c.newImport("south").resolveConflicts(merge.ConfirmIdentity, conflicts[1]))
		c.checkConflicts(c.newExportOfB())
		c.CheckLists("latex")
	}
}

func TestBareClientPatientAdmitsTheSamePerson(t *testing.T) {
	c := newMemoryCluster(t)
	c.storePatientValue(formatPatient(5, "B", 1991))
	c.checkConflicts(c.newExportOfB(), merge.ReasonNotBundle)
	c.CheckLists("latex")
	c.resolveSouthConflicts(merge.TakeSource)
	c.checkConflicts(c.newExportOfB())
}

// A list that is no Bundle has no entries from which a merge could derive the confirmation again.
func TestUndoRevertsAConfirmationInASkippedList(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990)), merge.ReasonOtherPerson)
	c.resolveSouthConflicts(merge.ConfirmIdentity)
	c.storePatientValue("text")
	c.checkUndo("south-2", 1)
	c.checkConflicts(c.newSouthImport(formatAllergy("b", 0, "latex")), withheld, merge.ReasonNotBundle)
	c.CheckLists("penicillin")
}

func TestIdentifiedPatientEndsTheComparisonWithABarePatient(t *testing.T) {
	checkChart := func(t *testing.T, name, expected string) {
		c := newMemoryCluster(t)
		c.storeBarePatient()
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "Unidentified", 1900)), "7,1"))
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, name, 1990)), "7,0"), merge.ReasonNotBundle)
		c.resolveSouthConflicts(merge.KeepStored)
		c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 7, "latex")), "7,0"), nil)
		c.CheckLists(expected)
	}
	t.Run("other", func(t *testing.T) { checkChart(t, "B", "") })
	t.Run("same", func(t *testing.T) {
		knownbug.ExpectFailure(t, "import14-1", `patient 0 has "", expected "latex"`, func(t *testing.T) { checkChart(t, "A", "latex") })
	})
}
