package fhirimport

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// 0.6 listed-10
func TestErasedPatientIsImportedIntoNoOtherChartWithoutAConfirmation(t *testing.T) {
	f := newErasureFixture(t)
	f.erasePatient()
	next := f.addPatientMap(f.newImport("north", misfiledLines...), "7,9")
	conflicts := f.checkConflicts(next, identityReason)
	f.checkConflicts(next, identityReason)
	f.checkErased()
	f.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,9"))
	f.checkCodes(formatKey(9), "secret-1")
}

// s1erase-5
func TestRestoredBindingImportsNoErasedPatient(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	if _, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{}); !errors.Is(err, backup.ErrMarkedLists) {
		requireNoError(t, err)
	}
	_, err := target.importUnderLock(target.addPatientMap(target.newImport("north", misfiledLines...).markComplete(), "7,2"))
	requireNoError(t, err)
	target.checkErased()

	_, err = target.unbindPatientOfNorth("7")
	requireNoError(t, err)
	target.checkSourceReasons("north")
	target.checkIncompleteMark(formatKey(2), false)
}

func TestErasureRemovesTheMentionsInOtherCharts(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-10", "expected nothing of the erased patient", func(t *testing.T) {
		f := newErasureFixture(t)
		mention := `{"resourceType":"AllergyIntolerance","id":"c","patient":{"reference":"Patient/8"},` +
			`"asserter":{"reference":"Patient/7","display":"secret-name"},"code":"egg"}`
		f.checkConflicts(f.addPatientMap(f.newImport("north", mention), "7,0", "8,1"), bothChanged)
		f.erasePatient()
		f.checkErased()
	})
}
