package fhirimport

import (
	"bytes"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

// s2chart-8
func TestErasureFindsTheEditedEntryOfAMoveWithoutADeparture(t *testing.T) {
	t.Parallel()
	f := newMisfiledFixture(t)
	f.Memory.EditValue(formatKey(2), false, func(value []byte) []byte {
		return bytes.Replace(value, []byte("secret-1"), []byte("secret-2"), 1)
	})
	move := f.addPatientMap(f.newImport("north", misfiledLines...).markComplete(), "7,0")
	move.ReviewedChartIDs = []string{"2"}
	f.checkConflicts(move.resolveConflicts(merge.ConfirmIdentity, f.checkConflicts(move, identityReason)...), merge.ReasonBothChanged)

	// Release 0.6.0 wrote neither a departure nor this mark.
	delete(f.Memory.Records, records.FormatDeparturesKey("2"))
	list := f.Memory.Records[formatKey(2)]
	marks := provenance.Decode(list.Plaintext)
	marks.SetIncomplete("north", false)
	list.Plaintext = marks.AttachTo(list.Plaintext)
	f.Memory.Records[formatKey(2)] = list

	_, err := f.eraser.Erase(t.Context(), erasure.Request{PatientIDs: []string{"0"}})
	if err == nil || !strings.Contains(err.Error(), "edited entry") {
		t.Fatalf("error = %v, expected one about the edited entry", err)
	}
	f.resolveAll(merge.TakeSource)
	f.erasePatient()
	f.checkErased()
	checkFormerList(t, f.eraser.LogPath)
}
