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
