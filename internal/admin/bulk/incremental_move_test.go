package bulk

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
)

func TestTakeSourceMakesNoDisputedMoveOfAnIncrementalExport(t *testing.T) {
	for name, line := range map[string]string{"Patient": formatPatient(0, "B", 1990), "allergy": formatAllergy("b", 0, "latex")} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			c.checkError(c.addPatientMap(c.newImport("south", line), "0,0"), nil)
			for range 2 {
				c.resolveSouthConflicts(merge.TakeSource)
				c.checkLists("penicillin", "latex")
			}
			c.checkError(c.newExportOfB("0,1"), nil)
			c.resolveSouthConflicts(merge.TakeSource)
			c.checkConflicts(c.newExportOfB("0,1"))
			c.checkLists("penicillin", "latex")
		})
	}
}

func TestOutdatedLineKeepsAChangedEntryMember(t *testing.T) {
	c := newMemoryCluster(t)
	replaceText := func(oldText, newText string) {
		c.memory.editValue("Patient/0/AllergyIntolerance", false, func(value []byte) []byte {
			return bytes.Replace(value, []byte(oldText), []byte(newText), 1)
		})
	}
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "soy")))
	replaceText(`"fullUrl"`, `"id":"first","fullUrl"`)
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")).markComplete(), merge.ReasonBothChanged)
	replaceText("first", "second")
	conflicts = c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...), merge.ReasonBothChanged)
	c.checkLists("latex", "soy")
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...))
	c.checkLists("", "soy")
}
