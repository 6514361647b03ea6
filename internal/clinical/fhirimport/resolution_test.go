package fhirimport

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

const bothChanged = merge.ReasonBothChanged

func formatPatient(id int, name string, birthYear int) string {
	return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","code":%q,"name":[{"text":%[2]q,"given":[%[2]q]}],"birthDate":"%d"}`, id, name, birthYear)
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
	patient := `{"link":[{"type":"replaces","other":{"reference":"Patient/1"}}],` + formatPatient(0, "A", 1940)[1:]
	c.checkConflicts(c.newImport("north", patient), merge.ReasonPatientMerged)
	c.resolveAll(merge.KeepStored)
	c.checkUndo("north-2", 1)
	c.resolveAll(merge.KeepStored)
	c.checkUndo("north-2", 0)
}

func TestNoResolutionReplacesAValueThatIsNoBundle(t *testing.T) {
	c := newMemoryCluster(t)
	c.PutText(clientNote)
	next := c.newImport("north", formatAllergy("a", 0, "latex"))
	conflicts := c.checkConflicts(next, causeNotBundle)
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, conflicts...), causeNotBundle)
	c.resolveAll(merge.TakeSource, causeNotBundle)
	c.CheckText(clientNote)

	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return nil })
	c.checkConflicts(next)
	c.CheckLists("latex")
}

func TestDeletionAfterARejectedMoveIsAConflict(t *testing.T) {
	for resolution, expected := range map[merge.Resolution]string{merge.TakeSource: "", merge.KeepStored: "edit"} {
		c := newChartOfA(t)
		c.replaceText("penicillin", "edit")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "penicillin")), bothChanged)
		c.resolveAll(merge.KeepStored)
		deletion := c.newImport("north")
		c.addDeletions(&deletion, "a")
		c.killBeforeWrite(deletion, formatKey(0))
		c.checkConflicts(deletion, unknownHistory)
		c.resolveAll(resolution)
		c.checkConflicts(deletion)
		c.CheckLists(expected, "")
	}
}

func TestKilledResolutionIsAConflictUntilItsRepetition(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")).omitExportTime(), unordered)
	resolution := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...)
	for range 2 {
		c.killBeforeWrite(resolution, formatKey(0))
		if open := c.listOpenConflicts("north"); len(open) != 1 || getCause(open[0]) != causeInterruptedImport {
			t.Errorf("the open conflicts are %v, expected %s", open, causeInterruptedImport)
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
	c.resolveAll(merge.KeepStored, merge.ReasonOutOfDate, causeInterruptedImport)
	c.resolveAll(merge.KeepStored, causeInterruptedImport)

	// Once the run can no longer be undone, the line counts together with a complete export.
	var complete testImport
	for range maxRunCount {
		complete = c.newImport("north", formatAllergy("a", 0, "latex")).markComplete()
		c.checkConflicts(complete, causeInterruptedImport)
	}
	c.resolveAll(merge.KeepStored, causeInterruptedImport)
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
	path := newMemoryCluster(t).writeLines(`{"source":"south","key":"a","reason":"unusable-record"}`,
		`{"source":"north","key":"b","reason":"unusable-record"}`, `{"key":"c","reason":"unusable-record"}`)[0]
	resolutions, err := LoadResolutions("north", ResolutionPaths{KeepStored: path})
	if err != nil || len(resolutions) != 2 || resolutions[merge.Conflict{Key: "a", Reason: merge.ReasonUnusableRecord}] != merge.Unresolved {
		t.Errorf("resolutions = %v, error %v; expected those of the keys b and c", resolutions, err)
	}
}

func TestConfirmIdentityRefusesALineWithAnotherReason(t *testing.T) {
	path := newMemoryCluster(t).writeLines(`{"key":"a","reason":"identity"}`, `{"key":"b","reason":"identity"}`,
		`{"key":"c","reason":"both-changed"}`)[0]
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

func TestOutdatedLineKeepsAChangedEntryMember(t *testing.T) {
	c := newMemoryCluster(t)
	replaceText := func(oldText, newText string) {
		c.Memory.EditValue("Patient/0/AllergyIntolerance", false, func(value []byte) []byte {
			return bytes.Replace(value, []byte(oldText), []byte(newText), 1)
		})
	}
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "soy")))
	replaceText(`"fullUrl"`, `"id":"first","fullUrl"`)
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")).markComplete(), merge.ReasonBothChanged)
	replaceText("first", "second")
	conflicts = c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), merge.ReasonBothChanged)
	c.CheckLists("latex", "soy")
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...))
	c.CheckLists("", "soy")
}
