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

func newConfirmedChart(t *testing.T) *testCluster {
	c := newChartOfA(t)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990)), merge.ReasonOtherPerson)
	c.resolveSouthConflicts(merge.ConfirmIdentity)
	return c
}

func TestKnownBugUpdateReopensAConfirmedIdentity(t *testing.T) {
	knownbug.ExpectFailure(t, "tools10-3", "Reason:other-person", func(t *testing.T) {
		c := newConfirmedChart(t)
		c.checkConflicts(c.newSouthImport(`{"active":true,` + formatPatient(0, "B", 1990)[1:]))
	})
}
