package fhirimport

import (
	"reflect"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
)

// s1chart-6
func TestRepeatedUndoNamesTheRunThatFollowedIt(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	checkEarlierUndo := func(runID string, expected *EarlierUndo) {
		t.Helper()
		if result, err := c.undoRun(runID); err != nil || !reflect.DeepEqual(result.EarlierUndo, expected) {
			t.Fatalf("the undo of %s found the earlier undo %+v, error %v; expected %+v", runID, result.EarlierUndo, err, expected)
		}
	}
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
	_, err := c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	c.killAtKey(formatKey(0), func() (ImportResult, error) { return c.undoRun("north-2") })
	checkEarlierUndo("north-2", nil)
	checkEarlierUndo("north-2", &EarlierUndo{})
	_, err = c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	for range 2 { // s2client-18
		checkEarlierUndo("north-2", &EarlierUndo{LaterRunID: "north-3"})
	}
	checkEarlierUndo("north-3", nil)
	c.CheckLists("penicillin")
}

// s1chart-8: the order of "Repeat the imports since a backup" in docs/runbooks/backup.md.
func TestUnbindSucceedsOnceARestoredLedgerIsKept(t *testing.T) {
	t.Parallel()
	source, target := newMemoryCluster(t), newNamedCluster(t, "new")
	source.checkConflicts(source.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
	export := source.beginBackup()
	export.AddRecords(formatSourceKey("north"), formatNorthShardKey())
	overlapping := source.newImport("north", formatAllergy("b", 0, "latex"))
	source.checkConflicts(overlapping)
	target.restoreBackups(backup.RestoreOptions{}, export.Finish())
	target.checkConflicts(overlapping, causeRestoredLedger)
	if _, err := target.unbindPatientOfNorth("0"); err == nil || !strings.Contains(err.Error(), "--keep-stored") {
		t.Fatalf("error = %v, expected a refusal that names --keep-stored", err)
	}
	target.dismissRestoredLedgers("north")
	_, err := target.unbindPatientOfNorth("0")
	requireNoError(t, err)
	target.CheckLists("")
	target.checkSourceReasons("north")
}

// s2client-11: the step of "Repeat the imports since a backup" for a refusal, in a cluster that has kept import's records.
func TestCompleteExportReplacesARefusedRepetition(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "penicillin")), 1))
	c.checkConflicts(c.newIncrement(1, 2, formatAllergy("a", 0, "wrong")))
	saved := c.beginBackup().Finish()
	later := c.newIncrement(2, 3, formatAllergy("b", 1, "latex"))
	c.checkConflicts(later)
	c.checkUndo("north-2", 0)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, Prefixes: []string{"Patient/0/"}}, saved)
	c.checkRefusal(later, "import the missing export or a complete one")
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "penicillin"), formatAllergy("b", 1, "latex")), 4).markComplete())
	c.CheckLists("penicillin", "latex")
}
