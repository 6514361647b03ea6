package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/backup"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// newExportOfB returns south's complete export of B, whose source ID is 0. Without mapRows it shares the patient IDs.
func (c *testCluster) newExportOfB(mapRows ...string) testImport {
	next := c.newImport("south", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).markComplete()
	if len(mapRows) == 0 {
		return next.sharePatientIDs()
	}
	return c.addPatientMap(next, mapRows...)
}

// newChartsOfAAndB returns a cluster with north's A in chart 0, and south's B in chart 1.
func newChartsOfAAndB(t *testing.T) *testCluster {
	c := newChartOfA(t)
	c.checkConflicts(c.newExportOfB("0,1"))
	return c
}

// resolveSouthConflicts passes all of south's open conflicts to resolution.
func (c *testCluster) resolveSouthConflicts(resolution merge.Resolution) {
	c.checkError(c.newImport("south").resolveConflicts(resolution, c.listOpenConflicts("south")...), nil)
}

func TestDisputedMoveKeepsTheFormerChart(t *testing.T) {
	for name, runSteps := range map[string]func(*testCluster){
		"TakeSource": func(c *testCluster) {
			for range 2 {
				c.checkError(c.newExportOfB("0,0"), nil)
				c.resolveSouthConflicts(merge.TakeSource)
			}
		},
		"KeepStored before a complete export": func(c *testCluster) {
			c.checkError(c.addPatientMap(c.newImport("south", formatPatient(0, "B", 1990)), "0,0"), nil)
			c.resolveSouthConflicts(merge.KeepStored)
			c.checkError(c.newExportOfB("0,0"), nil)
		},
		"shared IDs":       func(c *testCluster) { c.checkError(c.newExportOfB(), nil) },
		"reassigned chart": func(c *testCluster) { c.checkError(c.newExportOfB("0,0", "9,1"), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			runSteps(c)
			c.CheckLists("penicillin", "latex")
		})
	}
}

func TestDeletionAfterARejectedMoveIsAConflict(t *testing.T) {
	for resolution, expected := range map[merge.Resolution]string{merge.TakeSource: "", merge.KeepStored: "latex"} {
		c := newChartsOfAAndB(t)
		c.checkError(c.newExportOfB("0,0"), nil)
		c.checkError(c.addPatientMap(c.newImport("south", formatPatient(0, "B", 1990)), "0,1"), nil)
		c.resolveSouthConflicts(merge.KeepStored)
		deletion := c.newImport("south")
		c.addDeletions(&deletion, "b")
		c.killBeforeWrite(deletion, formatKey(1))
		c.checkConflicts(deletion, unknownHistory)
		c.resolveSouthConflicts(resolution)
		c.checkConflicts(deletion)
		c.CheckLists("penicillin", expected)
	}
}

func TestOutdatedReplayReportsAMovedEntry(t *testing.T) {
	c := newChartOfA(t)
	c.replaceText("penicillin", "edit")
	saved := c.beginBackup().Finish()
	lost := c.newImport("north", formatAllergy("c", 0, "soy"))
	c.checkConflicts(lost)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, Prefixes: []string{"maskstore/import/north/"}}, saved)
	c.checkError(c.newImport("north", formatAllergy("c", 1, "soy")), nil)
	c.checkError(lost, nil)
	if !slices.ContainsFunc(c.listOpenConflicts("north"), func(open merge.Conflict) bool { return open.Reason == unknownHistory }) {
		t.Fatalf("the conflicts are %v, expected %s", c.listOpenConflicts("north"), unknownHistory)
	}
	c.resolveAll(merge.TakeSource, ReasonRestoredLedger)
	c.CheckLists("edit", "soy")
}

func TestTakeSourceKeepsThePatientOfADisputedMove(t *testing.T) {
	newWrongImport := func(c *testCluster) testImport {
		return c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,0")
	}
	for name, runSteps := range map[string]func(*testCluster){
		"without a map": func(c *testCluster) {
			c.checkError(newWrongImport(c), nil)
			c.resolveSouthConflicts(merge.TakeSource)
		},
		"with the first import of the map": func(c *testCluster) {
			dryRun := newWrongImport(c)
			dryRun.IsDryRun = true
			_, conflicts, err := c.runImport(c.t.Context(), dryRun)
			requireNoError(c.t, err)
			c.checkError(newWrongImport(c).resolveConflicts(merge.TakeSource, conflicts...), nil)
		},
		"swapped charts": func(c *testCluster) {
			c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(2, "C", 1950)), "0,1", "2,2"))
			c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,2", "2,1"), nil)
			c.resolveSouthConflicts(merge.TakeSource)
			c.checkCodes("Patient/2/Patient", "C")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			runSteps(c)
			c.checkCodes("Patient/1/Patient", "B")
			c.CheckLists("penicillin", "latex")
		})
	}
}

func TestTakeSourceRemovesThePatientOfAnUndisputedMove(t *testing.T) {
	c := newChartsOfAAndB(t)
	c.checkError(c.addPatientMap(c.newImport("south", formatAllergy("c", 0, "soy")), "0,2"), nil)
	c.resolveSouthConflicts(merge.TakeSource)
	c.checkCodes("Patient/1/Patient")
}

func TestNamelessPatientIsWithheldFromAnotherPersonsChart(t *testing.T) {
	for name, correctImport := range map[string]func(*testCluster){
		"correct map": func(c *testCluster) {
			c.checkConflicts(c.addPatientMap(c.newImport("south", namelessPatient), "0,1"))
			c.checkCodes("Patient/1/Patient", "nameless")
		},
		"named version": func(c *testCluster) {
			c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(0, "A", 1940)), "0,0"))
			c.checkCodes(patientKey, "A", "A")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartOfA(t)
			c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(0, "B", 1990)), "0,1"))
			conflicts := c.checkConflicts(c.addPatientMap(c.newImport("south", namelessPatient), "0,0"), withheld)
			c.checkConflicts(c.newImport("south"), withheld)
			c.checkConflicts(c.newImport("south").resolveConflicts(merge.TakeSource, conflicts...), withheld)
			c.checkCodes(patientKey, "A")
			correctImport(c)
		})
	}
}
