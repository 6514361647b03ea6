package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

const clientNote = "allergic to penicillin"

// newDisputedChartWithNote returns a cluster whose allergy list of chart 0 is clientNote, and south's conflicts in that chart.
func newDisputedChartWithNote(t *testing.T) (c *testCluster, notBundle, dispute merge.Conflict) {
	c = newChartOfA(t)
	c.PutText(clientNote)
	conflicts := c.checkConflicts(c.newExportOfB(), merge.ReasonNotBundle, merge.ReasonOtherPerson)
	return c, conflicts[0], conflicts[1]
}

func TestTakeSourceErasesNoValueOfADisputedChart(t *testing.T) {
	t.Run("other-person", func(t *testing.T) {
		c, notBundle, dispute := newDisputedChartWithNote(t)
		resolution := c.newImport("south").resolveConflicts(merge.TakeSource, notBundle)
		c.checkError(resolution, nil)
		c.CheckText(clientNote)
		c.checkConflicts(resolution, merge.ReasonNotBundle, merge.ReasonOtherPerson)
		resolution.Resolutions[dispute] = merge.ConfirmIdentity
		c.checkConflicts(resolution)
		c.CheckLists("latex")
	})
	t.Run("wrong-patient", func(t *testing.T) {
		c := newChartsOfAAndB(t)
		c.PutText(clientNote)
		c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,0"), nil)
		for range 2 {
			c.resolveSouthConflicts(merge.TakeSource)
			c.CheckText(clientNote)
		}
	})
	t.Run("nameless Patient", func(t *testing.T) {
		c := newChartsOfAAndB(t)
		c.storeBarePatient()
		c.checkError(c.addPatientMap(c.newImport("south", namelessPatient), "0,0"), nil)
		c.resolveSouthConflicts(merge.TakeSource)
		if actual, expected := string(c.Memory.Records[patientKey].Value), formatPatient(5, "A", 1940); actual != expected {
			t.Errorf("value = %q, expected %q", actual, expected)
		}
	})
}

func TestTakeSourceReplacesNoValueWithAnEmptyList(t *testing.T) {
	t.Run("ended dispute", func(t *testing.T) {
		c, notBundle, dispute := newDisputedChartWithNote(t)
		c.checkConflicts(c.newImport("south").resolveConflicts(merge.ConfirmIdentity, dispute), merge.ReasonNotBundle)
		c.checkConflicts(c.newImport("south").resolveConflicts(merge.TakeSource, notBundle), merge.ReasonNotBundle)
		c.CheckText(clientNote)
		c.PutText(`{"resourceType":"Bundle"}`)
		c.checkConflicts(c.newImport("south"), withheld)
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("latex")
	})
	t.Run("moved entry", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		c.PutText(clientNote)
		conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "latex")), merge.ReasonNotBundle)
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), merge.ReasonNotBundle)
		c.resolveAll(merge.KeepStored)
		c.CheckText(clientNote)
	})
}

func TestUndoOfAReplacementHidesNoMovedEntry(t *testing.T) {
	movedLines := []string{formatAllergy("a", 1, "latex"), formatAllergy("b", 0, "soy")}
	for name, lines := range map[string][]string{
		"moved before the replacement": movedLines,
		"moved after the undo":         {formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
			c.replaceText("{", "\ufeff{")
			conflicts := c.checkConflicts(c.newImport("north", lines...), merge.ReasonNotBundle)
			c.checkConflicts(c.newImport("north", lines...).resolveConflicts(merge.TakeSource, conflicts...))
			c.checkUndo("north-3", 1)
			c.replaceText("\ufeff", "")
			c.checkConflicts(c.newImport("north", movedLines...), merge.ReasonUnknownHistory)
			c.resolveAll(merge.TakeSource)
			c.CheckLists("soy", "latex")
		})
	}
}

func TestUndoOfAReplacementReopensTheConflictOfAMovedEntry(t *testing.T) {
	c, moved := newMemoryCluster(t), formatAllergy("a", 1, "latex")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.replaceText("{", "\ufeff{")
	c.checkConflicts(c.newImport("north", moved), merge.ReasonNotBundle)
	next := c.newImport("north", moved, formatAllergy("b", 0, "soy"))
	dryRun := next
	dryRun.IsDryRun = true
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, c.checkConflicts(dryRun, merge.ReasonNotBundle)...))
	for range 2 {
		c.checkUndo("north-3", 1)
	}
}
