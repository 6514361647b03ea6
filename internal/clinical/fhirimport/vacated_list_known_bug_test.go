package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

func TestKnownBugRecordOfAVacatedListReadsAsEmpty(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "vacated-list", "is an empty Bundle without a mark", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, serverRequest, formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
		_, err := c.unbindPatientOfNorth("0")
		requireNoError(t, err)
		if record := c.Memory.Records[formatKey(0)]; record.Exists() && !record.IsIncomplete() {
			t.Errorf("%s is an empty Bundle without a mark, expected an absent or incomplete list", record.Key)
		}
	})
}
