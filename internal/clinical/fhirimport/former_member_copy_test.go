package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// s4chart-3: a client stores the Patient record again that the chart had before its person changed.
func TestCopiedPatientOfAFormerMemberBlocksItsSource(t *testing.T) {
	knownbug.ExpectFailure(t, "s4chart-3", "has added an allergy", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
		former, err := c.Records.Read(t.Context(), patientKey)
		requireNoError(t, err)
		c.unbindNorthPatient()
		successor := c.addPatientMap(c.newImport("north", formatPatient(1, "B", 1990)), "1,0")
		c.checkConflicts(successor.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(successor, identityReason)...))
		c.Memory.EditValue(patientKey, false, func([]byte) []byte { return former.Value })

		_, _, _ = c.runImport(t.Context(), c.addPatientMap(c.newImport("north", formatAllergy("a", 1, "egg")), "1,0"))
		if record, err := c.Records.Read(t.Context(), formatKey(0)); err == nil && record.Exists() && !record.IsIncomplete() {
			t.Errorf("import has added an allergy beside the former person's Patient: %s", record.Value)
		}
	})
}
