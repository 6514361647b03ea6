package fhirimport

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

const bothChanged = merge.ReasonBothChanged

func formatPatient(id int, name string, birthYear int) string {
	return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","code":%q,"name":[{"text":%[2]q}],"birthDate":"%d"}`, id, name, birthYear)
}

// killBeforeWrite runs next until its first write of key.
func (c *testCluster) killBeforeWrite(next testImport, key string) {
	c.t.Helper()
	next.Concurrency = 1
	c.runBeforeWrite(key, func(func() error) error { return errKilled })
	c.checkError(next, errKilled)
}

func TestTakeSourceLineExpiresWithAFurtherUnorderedVersion(t *testing.T) {
	for lastCode, expected := range map[string][]merge.Reason{"stopped": {unordered, unordered}, "on-hold": {unordered}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "on-hold")))
		active := c.newImport("north", formatAllergy("a", 0, "active")).omitExportTime()
		outdated := c.checkConflicts(active, unordered)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, lastCode)).omitExportTime(), expected...)
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, outdated...), expected...)
		c.checkConflicts(active.resolveConflicts(merge.TakeSource, outdated...), expected...)
		c.CheckLists("on-hold")
		c.resolveAll(merge.KeepStored)
	}
}

func TestUndoKeepsTheRepetitionOfAnUndoneResolution(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.ReplaceCode("active", "annotated")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")), bothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkUndo("north-3", 1)
	c.resolveAll(merge.TakeSource)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "latex")))
	c.checkUndo("north-5", 0)
	c.CheckLists("stopped", "")
	c.checkUndo("north-4", 1)
	c.CheckLists("annotated", "")
}

func TestSeparateResolutionsAreSeparateRuns(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "a1"), formatAllergy("b", 0, "b1")))
	c.ReplaceCode("a1", "a-edit")
	c.ReplaceCode("b1", "b-edit")
	next := c.newImport("north", formatAllergy("a", 0, "a2"), formatAllergy("b", 0, "b2"))
	conflicts := c.checkConflicts(next, bothChanged, bothChanged)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[0]), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.checkUndo("north-4", 1)
	c.CheckLists("a2 b-edit")
}

func TestUndoRevertsAnAcceptance(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)))
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)).sharePatientIDs(), merge.ReasonOtherPerson)
	c.resolveAll(merge.ConfirmIdentity)
	c.checkUndo("north-2", 1)
	c.resolveAll(merge.ConfirmIdentity)
	c.checkUndo("north-2", 0)
}

func TestKilledResolutionIsAConflictUntilItsRepetition(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")).omitExportTime(), unordered)
	resolution := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...)
	for range 2 {
		c.killBeforeWrite(resolution, formatKey(0))
		if open := c.listOpenConflicts("north"); len(open) != 1 || open[0].Reason != ReasonInterruptedImport {
			t.Errorf("the open conflicts are %v, expected %s", open, ReasonInterruptedImport)
		}
	}
	c.checkConflicts(resolution)
	c.CheckLists("stopped")
}

func TestKeepStoredDoesNotDismissAnInterruptedImport(t *testing.T) {
	c := newMemoryCluster(t)
	misdated := c.newImport("north", formatAllergy("a", 0, "latex"))
	misdated.ExportedAt = misdated.ExportedAt.AddDate(10, 0, 0)
	c.killBeforeWrite(misdated, formatKey(0))
	c.resolveAll(merge.KeepStored, merge.ReasonOutOfDate, ReasonInterruptedImport)
	c.resolveAll(merge.KeepStored, ReasonInterruptedImport)

	// Once the run can no longer be undone, the line counts together with a complete export.
	var complete testImport
	for range maxRunCount {
		complete = c.newImport("north", formatAllergy("a", 0, "latex")).markComplete()
		c.checkConflicts(complete, ReasonInterruptedImport)
	}
	c.resolveAll(merge.KeepStored, ReasonInterruptedImport)
	c.checkConflicts(complete.resolveConflicts(merge.KeepStored, c.listOpenConflicts("north")...))
}

func TestRestoredListTakesAResolutionAgain(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.ReplaceCode("active", "annotated")
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")), bothChanged)
	saved, backupTime := c.Memory.Records[formatKey(0)].Plaintext, time.Now().UnixMicro()
	c.resolveAll(merge.TakeSource)
	_, err := c.restoreRecord(t.Context(), saved, backupTime)
	requireNoError(t, err)
	// The ledger no longer has the text of the merged version.
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), bothChanged)
}

func TestLineOfAnotherSourceResolvesNothing(t *testing.T) {
	path := newMemoryCluster(t).writeLines(`{"source":"south","key":"a","reason":"too-large"}`,
		`{"source":"north","key":"b","reason":"too-large"}`, `{"key":"c","reason":"too-large"}`)[0]
	resolutions, err := LoadResolutions("north", ResolutionPaths{KeepStored: path})
	if err != nil || len(resolutions) != 2 || resolutions[merge.Conflict{Key: "a", Reason: merge.ReasonTooLarge}] != merge.Unresolved {
		t.Errorf("resolutions = %v, error %v; expected those of the keys b and c", resolutions, err)
	}
}

func TestConfirmIdentityRefusesALineWithAnotherReason(t *testing.T) {
	path := newMemoryCluster(t).writeLines(`{"key":"a","reason":"other-person"}`, `{"key":"b","reason":"patient-replaced"}`,
		`{"key":"c","reason":"withheld"}`)[0]
	if _, err := LoadResolutions("north", ResolutionPaths{ConfirmIdentity: path}); err == nil || !strings.Contains(err.Error(), "conflict 3") {
		t.Errorf("error = %v, expected one about conflict 3", err)
	}
}

func TestDeletionOfATakenVersionIsAConflictAfterTheUndo(t *testing.T) {
	c := newChartOfA(t)
	c.replaceText("penicillin", "edit")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")), bothChanged)
	c.resolveAll(merge.TakeSource)
	c.ReplaceCode("latex", "")
	c.checkUndo("north-3", 1)
}
