package bulk

import (
	"testing"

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

func TestKnownBugErasedPatientOfAnEarlierReleaseAdmitsAWrongMap(t *testing.T) {
	knownbug.ExpectFailure(t, "import8-5", `patient 0 has "latex", expected ""`, func(t *testing.T) {
		c := newMemoryCluster(t)
		firstPatientWriters["release 0.3.0"](c)
		c.editPatients(blankFirstPatient)
		c.checkError(c.addPatientMap(c.newImport("north", formatPatient(7, "B", 1990), formatAllergy("b", 7, "latex")), "7,0"), nil)
		c.checkLists("")
	})
}
