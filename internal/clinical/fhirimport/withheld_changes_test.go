package fhirimport

import (
	"bytes"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

const clinicianNote = `{"text":"INR checked"}`

// formatVersionOfDay returns patient 0's allergy a, with notes unless that is empty.
func formatVersionOfDay(code, notes string, day int) string {
	if notes != "" {
		notes = `,"note":[` + notes + `]`
	}
	line := fmt.Sprintf(`{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/0"},"code":%q%s}`, code, notes)
	return addLastUpdated(line, day)
}

func (c *testCluster) importVersionOfDay(code, notes string, day int, expected ...merge.Reason) []merge.Conflict {
	c.t.Helper()
	return c.checkConflicts(c.setDay(c.newImport("north", formatVersionOfDay(code, notes, day)), day), expected...)
}

func (c *testCluster) checkResource(expected string) {
	c.t.Helper()
	if value := c.Memory.Records[formatKey(0)].Value; !bytes.Contains(value, []byte(expected)) {
		c.t.Fatalf("the list is %s, expected it to have %s", value, expected)
	}
}

// 0.6 fhir-5
func TestAgreeingEditWithAnotherLastUpdatedIsNoConflict(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.importVersionOfDay("active", "", 1)
	c.replaceText(formatVersionOfDay("active", "", 1), formatVersionOfDay("on-hold", "", 2))
	c.importVersionOfDay("on-hold", "", 3)
	c.importVersionOfDay("stopped", "", 4)
	c.CheckLists("stopped")
}

// 0.6 user-11
func TestChangeOfTheSourceKeepsAppendedNotes(t *testing.T) {
	t.Parallel()
	for sourceNotes, allNotes := range map[string]string{"": clinicianNote, `{"text":"own"}`: `{"text":"own"},` + clinicianNote} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newMemoryCluster(t)
			c.importVersionOfDay("active", sourceNotes, 1)
			edited := formatVersionOfDay("active", allNotes, 2)
			c.replaceText(formatVersionOfDay("active", sourceNotes, 1), edited)
			next := c.setDay(c.newImport("north", formatVersionOfDay("on-hold", sourceNotes, 3)), 3)
			isKilled = c.killAfterWrites(next, writeCount)
			c.checkConflicts(next)
			c.checkResource(formatVersionOfDay("on-hold", allNotes, 3))
			c.checkUndo("north-2", 0)
			c.checkResource(edited)
			c.checkConflicts(next)
			c.importVersionOfDay("stopped", allNotes, 4) // the source has copied the note
			c.checkResource(formatVersionOfDay("stopped", allNotes, 4))
			c.checkMark(formatKey(0), false)
		}
	}
}

// 0.6 user-11
func TestListIsMarkedWhileAChangeIsWithheld(t *testing.T) {
	t.Parallel()
	for _, edit := range [][2]string{{`"code"`, `"criticality":"low","code"`}, {`"lastUpdated"`, `"tag":[{"code":"x"}],"lastUpdated"`}} {
		for resolution, expected := range map[merge.Resolution]string{merge.KeepStored: "active", merge.TakeSource: "stopped"} {
			c := newMemoryCluster(t)
			c.importVersionOfDay("active", "", 1)
			c.replaceText(edit[0], edit[1])
			c.importVersionOfDay("active", "", 2)
			c.checkMark(formatKey(0), false)
			conflicts := c.importVersionOfDay("stopped", "", 3, bothChanged)
			c.checkMark(formatKey(0), true)
			c.checkConflicts(c.newImport("north").resolveConflicts(resolution, conflicts...))
			c.checkMark(formatKey(0), false)
			c.CheckLists(expected)
		}
	}
}

// s1client-11
func TestListIsMarkedWhileANewResourceIsWithheld(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")).markComplete())
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "penicillin")).omitExportTime(), unordered)
	c.checkMark(formatKey(0), true)
}

// The operator has kept an edited entry that the source had removed, and the source then exports it again.
func TestKeptEntryWithholdsNoOtherResource(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	latex := formatAllergy("a", 0, "latex")
	c.checkConflicts(c.newImport("north", latex))
	c.replaceText("latex", "rubber")
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("c", 1, "egg")).markComplete(), bothChanged)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts...))
	c.checkConflicts(c.newImport("north", latex, formatAllergy("b", 0, "soy")), unknownHistory)
	c.CheckLists("rubber soy")
}

// s1chart-2
func TestUndoKeepsTheDeletionOfAMergedNote(t *testing.T) {
	t.Parallel()
	const ownNote, secondNote = `{"text":"own"}`, `{"text":"wrong patient"}`
	for _, notes := range []struct{ source, merged, remaining string }{
		{"", secondNote, ""},
		{"", secondNote + "," + clinicianNote, clinicianNote},
		{ownNote, ownNote + "," + secondNote, ownNote},
	} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newMemoryCluster(t)
			c.importVersionOfDay("active", notes.source, 1)
			c.replaceText(formatVersionOfDay("active", notes.source, 1), formatVersionOfDay("active", notes.merged, 2))
			c.importVersionOfDay("on-hold", notes.source, 3)
			c.replaceText(formatVersionOfDay("on-hold", notes.merged, 3), formatVersionOfDay("on-hold", notes.remaining, 3))
			c.checkResource(formatVersionOfDay("on-hold", notes.remaining, 3))
			c.limitWrites(writeCount)
			_, err := c.undoRun("north-2")
			isKilled, c.Memory.InterceptWrite = err != nil, nil
			c.checkUndo("north-2", 0)
			c.checkResource(formatVersionOfDay("active", notes.remaining, 2))
			c.importVersionOfDay("stopped", notes.source, 4)
			c.checkResource(formatVersionOfDay("stopped", notes.remaining, 4))
		}
	}
}

// Unlike in s1chart-2, it is the undone run that has removed the note.
func TestUndoOfTakeSourceRestoresANote(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.importVersionOfDay("active", "", 1)
	c.replaceText(formatVersionOfDay("active", "", 1), formatVersionOfDay("active", clinicianNote, 1))
	c.replaceText(`"lastUpdated"`, `"tag":[{"code":"x"}],"lastUpdated"`)
	conflicts := c.importVersionOfDay("stopped", "", 2, bothChanged)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...))
	c.checkResource(formatVersionOfDay("stopped", "", 2))
	c.checkUndo("north-3", 1)
	c.checkResource(clinicianNote)
}
