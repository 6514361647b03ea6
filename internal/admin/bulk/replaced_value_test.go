package bulk

import (
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/knownbug"
)

const clientNote = "allergic to penicillin"

// newDisputedChartWithNote returns a cluster whose allergy list of chart 0 is clientNote, and south's conflicts in that chart.
func newDisputedChartWithNote(t *testing.T) (c *testCluster, notBundle, dispute merge.Conflict) {
	c = newChartOfA(t)
	c.putText(clientNote)
	conflicts := c.checkConflicts(c.newExportOfB(), merge.ReasonNotBundle, merge.ReasonOtherPerson)
	return c, conflicts[0], conflicts[1]
}

func TestTakeSourceErasesNoValueOfADisputedChart(t *testing.T) {
	t.Run("other-person", func(t *testing.T) {
		c, notBundle, dispute := newDisputedChartWithNote(t)
		resolution := c.newImport("south").resolveConflicts(merge.TakeSource, notBundle)
		c.checkError(resolution, nil)
		c.checkText(clientNote)
		c.checkConflicts(resolution, merge.ReasonNotBundle, merge.ReasonOtherPerson)
		resolution.Resolutions[dispute] = merge.ConfirmIdentity
		c.checkConflicts(resolution)
		c.checkLists("latex")
	})
	t.Run("wrong-patient", func(t *testing.T) {
		c := newChartsOfAAndB(t)
		c.putText(clientNote)
		c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,0"), nil)
		for range 2 {
			c.resolveSouthConflicts(merge.TakeSource)
			c.checkText(clientNote)
		}
	})
	t.Run("nameless Patient", func(t *testing.T) {
		c := newChartsOfAAndB(t)
		c.storeBarePatient()
		c.checkError(c.addPatientMap(c.newImport("south", namelessPatient), "0,0"), nil)
		c.resolveSouthConflicts(merge.TakeSource)
		if actual, expected := string(c.memory.records[patientKey].Value), formatPatient(5, "A", 1940); actual != expected {
			t.Errorf("value = %q, expected %q", actual, expected)
		}
	})
}

func TestKnownBugUndoRestoresNoValueThatAnEmptyListReplaced(t *testing.T) {
	knownbug.ExpectFailure(t, "import14-6", `expected "allergic to penicillin"`, func(t *testing.T) {
		c, notBundle, dispute := newDisputedChartWithNote(t)
		c.checkConflicts(c.newImport("south").resolveConflicts(merge.ConfirmIdentity, dispute), merge.ReasonNotBundle)
		c.checkConflicts(c.newImport("south").resolveConflicts(merge.TakeSource, notBundle), withheld)
		c.checkUndo("south-3", 1)
		c.checkText(clientNote)
	})
}

func TestKnownBugUndoOfAReplacementKeepsAMovedEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "import14-7", `patient 0 has "latex soy", expected "soy"`, func(t *testing.T) {
		c, lines := newMemoryCluster(t), []string{formatAllergy("a", 1, "latex"), formatAllergy("b", 0, "soy")}
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		c.replaceText("{", "\ufeff{")
		c.checkConflicts(c.newImport("north", lines...), merge.ReasonNotBundle)
		c.resolveAll(merge.TakeSource)
		c.checkUndo("north-3", 1)
		c.replaceText("\ufeff", "")
		c.checkConflicts(c.newImport("north", lines...))
		c.checkLists("soy", "latex")
	})
}
