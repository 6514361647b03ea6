package fhirimport

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// addClientAllergy appends an entry without a fullUrl to the allergies of the chart with chartID.
func (c *testCluster) addClientAllergy(chartID int, code string) {
	c.Memory.EditValue(formatKey(chartID), false, func(value []byte) []byte {
		entry := `,{"resource":` + formatAllergy(code, chartID, code) + "}]}"
		return append(slices.Clone(value[:len(value)-len("]}")]), entry...)
	})
}

// s2chart-5
func TestRestoreReturnsASharedListWithoutTheErasedPatientsEntries(t *testing.T) {
	t.Parallel()
	f := misfiledFixture{erasureFixture: erasureFixture{testCluster: newNamedCluster(t, "first")}}
	f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,2"))
	f.addClientAllergy(2, "peanut")
	f.earlier = f.beginBackup().Finish()
	f.movePatient()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	for _, options := range []backup.RestoreOptions{{}, {}, {Overwrite: true}} {
		if _, err := restorer.Restore(t.Context(), f.earlier, options); !errors.Is(err, backup.ErrMarkedLists) {
			t.Errorf("error = %v, expected ErrMarkedLists", err)
		}
		target.checkErased()
		target.checkCodes(formatKey(2), "peanut")
		target.checkIncompleteMark(formatKey(2), true)
	}
	_, err := target.unbindPatientOfNorth("7")
	requireNoError(t, err)
	target.checkIncompleteMark(formatKey(2), true)
	_, err = restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{KeepsStored: true, Keys: []string{formatKey(2)}})
	requireNoError(t, err)
	target.checkCodes(formatKey(2), "peanut")
}

func TestRemovalOfErasedEntriesCoversUnmarkedEntriesAndMedications(t *testing.T) {
	t.Parallel()
	newEntry := func(source, name, reference string) *fhir.Entry {
		resourceType, id, _ := strings.Cut(name, "/")
		text := `{"resourceType":"` + resourceType + `","id":"` + id + `"`
		if reference != "" {
			text += `,"medicationReference":{"reference":"` + reference + `"}`
		}
		if source == "" {
			return fhir.NewEntry("urn:uuid:"+id, []byte(text+"}"))
		}
		return fhir.NewEntry(fhir.FormatFullURL(source, fhir.Name(name)), []byte(text+"}"))
	}
	kept := []*fhir.Entry{
		newEntry("north", "MedicationRequest/1", "Medication/a"), newEntry("north", "Medication/a", ""),
		newEntry("", "MedicationRequest/3", "Medication/b"), newEntry("south", "Medication/b", ""),
	}
	entries := append(slices.Clone(kept),
		newEntry("south", "MedicationRequest/1", "Medication/a"), newEntry("south", "Medication/a", ""), newEntry("", "MedicationRequest/2", ""))
	erased := erasedRows{source: "south", rows: map[fhir.Name]merge.Row{"MedicationRequest/1": {}, "MedicationRequest/2": {}}}
	if remaining, ok := erased.removeEntries(entries); !ok || !slices.Equal(remaining, kept) {
		t.Errorf("%d entries remain (ok = %t), expected the first %d", len(remaining), ok, len(kept))
	}
	erased.rows = map[fhir.Name]merge.Row{"Patient/7": {}}
	if _, ok := erased.removeEntries([]*fhir.Entry{newEntry("", "Patient/3", "")}); ok {
		t.Error("ok = true, expected false for a Patient that may be the erased one with a mapped ID")
	}
}

// s2chart-9
func TestRestoreReturnsTheListsOfAChartWhoseReassignmentWasUndone(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	c.addClientAllergy(0, "peanut")
	saved := c.beginBackup().Finish()
	requireNoError(t, c.reassignUnderLock())
	for _, runID := range []string{"north-3", "north-2"} {
		_, err := c.Undo(t.Context(), runID, "", ImportOptions{ReviewedChartIDs: []string{"0"}})
		requireNoError(t, err)
	}
	c.checkCodes(patientKey, "A")
	c.loseRecords(formatKey(0))
	c.restoreBackups(backup.RestoreOptions{}, saved)
	c.CheckLists("latex peanut")
}

// s2import-1
func TestImportReportsAnEntryThatRestoreHasOmitted(t *testing.T) {
	t.Parallel()
	f := misfiledFixture{erasureFixture: erasureFixture{testCluster: newNamedCluster(t, "first")}}
	f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,2"))
	f.addClientAllergy(2, "egg")
	f.earlier = f.beginBackup().Finish()
	f.movePatient()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	if _, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{}); !errors.Is(err, backup.ErrMarkedLists) {
		t.Fatalf("error = %v, expected ErrMarkedLists", err)
	}
	next := target.addPatientMap(target.newImport("north", misfiledLines...).markComplete(), "7,2")
	runImport := func(resolution merge.Resolution, reason merge.Reason, conflicts []merge.Conflict) []merge.Conflict {
		conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool { return conflict.Reason != reason })
		_, remaining, err := target.runImport(t.Context(), next.resolveConflicts(resolution, conflicts...))
		requireNoError(t, err)
		return remaining
	}
	conflicts := runImport(merge.ConfirmIdentity, merge.ReasonIdentity, nil)
	target.checkCodes(formatKey(2), "egg")
	conflicts = runImport(merge.ConfirmIdentity, merge.ReasonIdentity, conflicts)
	_, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{KeepsStored: true, Keys: []string{formatKey(2)}})
	requireNoError(t, err)
	target.checkIncompleteMark(formatKey(2), true)
	runImport(merge.TakeSource, merge.ReasonUnknownHistory, conflicts)
	target.checkCodes(formatKey(2), "egg", "secret-1")
	target.checkIncompleteMark(formatKey(2), false)
}

// s2import-11
func TestOverwriteSkipsOnlyTheListsOfThePatientThatHasLeftASharedChart(t *testing.T) {
	t.Parallel()
	for _, hasSharedList := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
		lines, expectedCodes := []string{formatPatient(7, "A", 1940)}, []string{"latex"}
		if hasSharedList {
			lines, expectedCodes = append(lines, formatAllergy("b", 7, "soy")), nil
		}
		c.checkConflicts(c.addPatientMap(c.newImport("north", lines...), "7,0"))
		saved := c.beginBackup().Finish()
		_, err := c.unbindPatientOfNorth("7")
		requireNoError(t, err)
		c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return []byte(`{"resourceType":"Bundle"}`) })
		c.overwriteUnlessOtherPerson(saved, formatKey(0))
		c.checkCodes(formatKey(0), expectedCodes...)
		c.overwriteUnlessOtherPerson(saved, patientKey)
		c.checkCodes(patientKey, "A")
	}
}

// s2import-1
func TestRepeatedErasureCoversNoPatientThatWasConfirmedElsewhere(t *testing.T) {
	t.Parallel()
	f := newMisfiledFixture(t)
	f.movePatient()
	f.erasePatient()
	next := f.addPatientMap(f.newImport("north", misfiledLines...).markComplete(), "7,2")
	f.checkError(next.resolveConflicts(merge.ConfirmIdentity, f.checkConflicts(next, identityReason)...), nil)
	f.checkCodes(formatKey(2), "secret-1")
	time.Sleep(time.Millisecond) // The backups of this fixture are ordered by their times.
	saved := f.beginBackup().Finish()
	f.erasePatient()
	f.checkCodes(formatKey(2), "secret-1")
	target, restorer := f.newRestorer(t)
	_, err := restorer.Restore(t.Context(), saved, backup.RestoreOptions{})
	requireNoError(t, err)
	target.checkCodes(formatKey(2), "secret-1")
	target.checkIncompleteMark(formatKey(2), false)
}
