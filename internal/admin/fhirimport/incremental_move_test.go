package fhirimport

import (
	"bytes"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

func TestTakeSourceMakesNoDisputedMoveOfAnIncrementalExport(t *testing.T) {
	for name, line := range map[string]string{"Patient": formatPatient(0, "B", 1990), "allergy": formatAllergy("b", 0, "latex")} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			c.checkError(c.addPatientMap(c.newImport("south", line), "0,0"), nil)
			for range 2 {
				c.resolveSouthConflicts(merge.TakeSource)
				c.CheckLists("penicillin", "latex")
			}
			c.checkError(c.newExportOfB("0,1"), nil)
			c.resolveSouthConflicts(merge.TakeSource)
			c.checkConflicts(c.newExportOfB("0,1"))
			c.CheckLists("penicillin", "latex")
		})
	}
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

func TestTakeSourceChangesNoDisputedChartWhateverTheReason(t *testing.T) {
	for name, openConflict := range map[string]func(*testCluster){
		"unordered move": func(c *testCluster) {
			c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,0").omitExportTime(), nil)
		},
		"unordered update": func(c *testCluster) {
			c.checkError(c.newSharedImport(formatPatient(0, "C", 1950)), nil)
			c.checkError(c.newSharedImport(formatAllergy("a", 0, "soy")).omitExportTime(), nil)
		},
		"both changed": func(c *testCluster) {
			c.replaceText(`"note"`, `"criticality":"high","note"`)
			c.checkError(c.newSharedImport(formatPatient(0, "C", 1950), formatAllergy("a", 0, "soy")), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			openConflict(c)
			for _, source := range []string{"north", "south", "north", "south"} {
				conflicts := slices.DeleteFunc(c.listOpenConflicts(source), func(open merge.Conflict) bool { return merge.IsPatientKey(open.Key) })
				c.checkError(c.newImport(source).resolveConflicts(merge.TakeSource, conflicts...), nil)
				c.CheckLists("penicillin", "latex")
			}
		})
	}
}

func TestUnmergedPatientIsNotMovedToTheChartOfABarePatient(t *testing.T) {
	c := newMemoryCluster(t)
	c.storeBarePatient()
	c.Memory.EditValue("Patient/1/Patient", true, func([]byte) []byte { return []byte(formatPatient(1, "B", 1990)) })
	c.checkConflicts(c.newExportOfB("0,1"), merge.ReasonNotBundle)
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,0"), nil)
	c.CheckLists("", "latex")
	c.checkError(c.newExportOfB("0,1"), nil)
	c.CheckLists("", "latex")
}

func TestWithheldMoveFollowsASecondWrongMap(t *testing.T) {
	c := newChartsOfAAndB(t)
	c.checkConflicts(c.newImport("north", formatPatient(2, "C", 1950)))
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,0"), nil)
	c.checkError(c.addPatientMap(c.newImport("south", formatPatient(0, "B", 1990)), "0,2"), nil)
	for range 2 {
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("penicillin", "latex", "")
	}
	c.checkError(c.newExportOfB("0,1"), nil)
	c.resolveSouthConflicts(merge.TakeSource)
	c.checkConflicts(c.newExportOfB("0,1"))
	c.CheckLists("penicillin", "latex", "")
}

func TestTakeSourceMakesNoMoveOfACorrectedMap(t *testing.T) {
	c := newChartsOfAAndB(t)
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,0"), nil)
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,1"), nil)
	for range 2 {
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("penicillin", "latex soy")
	}
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,1"))
	c.CheckLists("penicillin", "latex soy")
}

func TestFormerRowDisablesNoComparisonWithAClientPatient(t *testing.T) {
	c := newMemoryCluster(t)
	c.storeBarePatient()
	c.checkError(c.addPatientMap(c.newImport("south", formatPatient(0, "B", 1990)), "0,0"), nil)
	c.resolveSouthConflicts(merge.TakeSource)
	c.checkConflicts(c.newExportOfB("0,1"))
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,0"), nil)
	c.CheckLists("", "latex")
}

func TestTakeSourceMakesNoDisputedMoveOfAnUndatedExport(t *testing.T) {
	c := newChartsOfAAndB(t)
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("b", 0, "latex")), "0,0").omitExportTime(), nil)
	for range 2 {
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("penicillin", "latex")
	}
}

func TestTakeSourceAddsNothingThatACorrectedMapContradicts(t *testing.T) {
	patient, allergy := formatPatient(0, "B", 1990), formatAllergy("c", 0, "soy")
	newMappedImport := func(c *testCluster, chart string, lines ...string) testImport {
		return c.addPatientMap(c.newImport("south", lines...), "0,"+chart)
	}
	keepMoves := func(c *testCluster) {
		moves := slices.DeleteFunc(c.listOpenConflicts("south"), func(open merge.Conflict) bool { return open.Reason == withheld })
		c.checkError(c.newImport("south").resolveConflicts(merge.KeepStored, moves...), nil)
	}
	for name, runSteps := range map[string]func(*testCluster){
		"undated correction": func(c *testCluster) {
			c.checkError(newMappedImport(c, "0", allergy), nil)
			c.checkError(newMappedImport(c, "1", patient, allergy).omitExportTime(), nil)
		},
		"KeepStored of wrong-patient": func(c *testCluster) {
			c.checkError(newMappedImport(c, "0", allergy), nil)
			c.checkError(newMappedImport(c, "1", patient), nil)
			keepMoves(c)
		},
		"nameless Patient": func(c *testCluster) {
			c.checkError(newMappedImport(c, "0", namelessPatient), nil)
			c.checkError(newMappedImport(c, "1", allergy), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			runSteps(c)
			for range 2 {
				c.resolveSouthConflicts(merge.TakeSource)
				c.CheckLists("penicillin")
				c.checkCodes(patientKey, "A")
			}
			c.checkConflicts(c.newExportOfB("0,1"))
		})
	}
}

func TestTakeSourceMakesNoDisputedMoveFromAChartWithoutAPatient(t *testing.T) {
	c := newChartOfA(t)
	allergy := formatAllergy("b", 0, "latex")
	c.checkConflicts(c.addPatientMap(c.newImport("south", allergy), "0,1"))
	c.checkError(c.addPatientMap(c.newImport("south", formatPatient(0, "B", 1990), allergy), "0,0").omitExportTime(), nil)
	for range 2 {
		c.resolveSouthConflicts(merge.TakeSource)
		c.CheckLists("penicillin", "latex")
	}
}
