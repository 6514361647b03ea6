package bulk

import (
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/knownbug"
)

func TestKnownBugErasedClientPatientAdmitsAWrongMap(t *testing.T) {
	knownbug.ExpectFailure(t, "import8-5", `patient 0 has "latex", expected ""`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.storeClientPatient()
		c.editPatients(blankFirstPatient)
		c.checkError(c.newExportOfB("0,0"), nil)
		c.checkLists("")
	})
}

func TestKnownBugTakeSourceRemovesThePatientOfADisputedMove(t *testing.T) {
	knownbug.ExpectFailure(t, "core12-1", `Patient/1/Patient has [], expected ["B"]`, func(t *testing.T) {
		c := newChartsOfAAndB(t)
		c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,0"), nil)
		c.resolveSouthConflicts(merge.TakeSource)
		c.checkCodes("Patient/1/Patient", "B")
	})
}
