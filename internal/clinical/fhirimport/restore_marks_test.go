package fhirimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func formatRedactedAllergy() string {
	return strings.Replace(formatAllergy("a", 0, "hidden"), "{", `{"meta":{"security":[{"code":"REDACTED"}]},`, 1)
}

func TestRestoreReturnsTheMarkOfAnIdenticalList(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatRedactedAllergy()), merge.ReasonIncompleteResource)
	saved := c.beginBackup().Finish()
	_, err := c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	c.restoreBackups(backup.RestoreOptions{}, saved)
	c.checkMark(formatKey(0), false)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true}, saved)
	c.checkCodes(patientKey, "A")
	c.checkMark(formatKey(0), true)
}

func TestRestoreKeepsALaterMark(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
	saved := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatRedactedAllergy()), merge.ReasonIncompleteResource)
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return nil })
	c.restoreBackups(backup.RestoreOptions{Overwrite: true}, saved)
	c.CheckLists("latex")
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "soy")))
	c.checkMark(formatKey(0), false)
}

func TestNewerBackupRemovesTheMarkOfAnOlderOne(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport("north", formatRedactedAllergy()), merge.ReasonIncompleteResource)
	older := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "soy")))
	newer := c.beginBackup().Finish()
	c = newNamedCluster(t, "second")
	c.restoreBackups(backup.RestoreOptions{}, older, newer)
	c.checkMark(formatKey(0), false)
}

func TestImportRemovesTheRestoredMarkOfAClosedGap(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "soy")), identityReason)
	saved := c.beginBackup().Finish()
	c.checkUndo("north-2", 0)
	c.checkMark(formatKey(0), false)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true}, saved)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north"))
	c.checkMark(formatKey(0), false)
}

// confirmMap imports lines as a complete export with the map of rows, and confirms every identity conflict.
func (c *testCluster) confirmMap(lines []string, rows ...string) {
	next := c.addPatientMap(c.newImport("north", lines...), rows...).markComplete()
	_, conflicts, err := c.runImport(c.t.Context(), next)
	requireNoError(c.t, err)
	c.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, conflicts...), merge.ReasonIncompleteResource)
}

func TestMarkFollowsItsPatientThroughSwaps(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	lines := []string{formatPatient(0, "A", 1940), formatRedactedAllergy(), formatPatient(1, "B", 1990), formatAllergy("b", 1, "soy")}
	for index, chartID := range []int{0, 1, 0, 1} {
		if index > 0 {
			_, err := c.Unbind(t.Context(), "north", []string{"0", "1"}, "", ImportOptions{})
			requireNoError(t, err)
		}
		c.confirmMap(lines, fmt.Sprint("0,", chartID), fmt.Sprint("1,", 1-chartID))
		c.checkMark(formatKey(chartID), true)
		c.checkMark(formatKey(1-chartID), false)
	}
}

func TestRestoredPatientLeavesItsFormerChartBeforeTheMark(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		c := newNamedCluster(t, "first")
		lines := []string{formatPatient(0, "A", 1940), formatRedactedAllergy()}
		c.confirmMap(lines, "0,0")
		saved := c.beginBackup().Finish()
		c.confirmMap(lines, "0,1")
		c.restoreBackups(backup.RestoreOptions{Overwrite: true}, saved)
		isKilled = c.killAfterWrites(c.newImport("north"), writeCount)
		if keys := c.listEmptyLists(); slices.Contains(keys, formatKey(0)) {
			t.Fatalf("after %d writes %s reads as empty, expected a mark or no Patient", writeCount, formatKey(0))
		}
	}
}

func TestRestoreRefusesAPatientWithoutItsMarkedList(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatRedactedAllergy()), merge.ReasonIncompleteResource)
	saved := c.beginBackup().Finish()
	c.checkUndo("north-1", 0)
	selectKey := func(key string) backup.RestoreOptions {
		return backup.RestoreOptions{Overwrite: true, Keys: []string{key}}
	}
	_, err := c.Restore(t.Context(), saved, selectKey(patientKey))
	checkRefusal(t, err, "would read as empty")
	c.restoreBackups(selectKey(formatKey(0)), saved)
	c.restoreBackups(selectKey(patientKey), saved)
	c.checkCodes(patientKey, "A")
	c.checkMark(formatKey(0), true)
}

// s1ops-5
func TestNewerBackupKeepsTheMarkThatAnOverwriteHasKept(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
	older, newer := c.beginBackup().Finish(), c.beginBackup().Finish()
	c = newNamedCluster(t, "second")
	c.restoreBackups(backup.RestoreOptions{}, older)
	c.checkConflicts(c.newImport("north", formatRedactedAllergy()), merge.ReasonIncompleteResource)
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return nil })
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, older)
	c.restoreBackups(backup.RestoreOptions{}, newer)
	c.checkMark(formatKey(0), true)
}
