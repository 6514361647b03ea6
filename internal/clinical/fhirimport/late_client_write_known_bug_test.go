package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// late-list-write: the client has read the chart's Patient before the move, and its write arrives afterwards.
func TestLateWriteOfAClientJoinsNoOtherPerson(t *testing.T) {
	knownbug.ExpectFailure(t, "late-list-write", "has the former patient's allergy", func(t *testing.T) {
		f := newMisfiledFixture(t)
		f.movePatient()
		next := f.addPatientMap(f.newImport("south", formatPatient(9, "B", 1990)), "9,2")
		next.ReviewedChartIDs = []string{"2"}
		f.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, f.checkConflicts(next, identityReason)...))
		f.Memory.EditValue(formatKey(2), true, func([]byte) []byte {
			return []byte(`{"resourceType":"Bundle","entry":[{"resource":` + formatAllergy("late", 2, "latex") + `}]}`)
		})
		if slices.Contains(f.ListCodes(formatKey(2)), "latex") && !f.Memory.Records[formatKey(2)].IsIncomplete() {
			t.Error("another person's chart has the former patient's allergy, expected no answer")
		}
	})
}
