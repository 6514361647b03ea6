package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

const namelessPatient = `{"resourceType":"Patient","id":"0","code":"nameless"}`

// namelessExports are north's exports whose state of Patient 0 has no name or birth date.
var namelessExports = map[string]func(*testCluster) testImport{
	"nameless": func(c *testCluster) testImport { return c.newSharedImport(namelessPatient) },
	"omitted":  func(c *testCluster) testImport { return c.newSharedImport(formatPatient(1, "C", 1950)).markComplete() },
}

// unmergedPersonWriters make north state B, with an allergy, for the chart of A. B does not enter the list.
var unmergedPersonWriters = map[string]func(*testCluster){
	"replaced":  func(c *testCluster) { c.checkError(c.newNorthExportOfB(), nil) },
	"unordered": func(c *testCluster) { c.checkError(c.newNorthExportOfB().omitExportTime(), nil) },
	"after a nameless version": func(c *testCluster) {
		c.checkConflicts(c.newSharedImport(namelessPatient))
		c.checkError(c.newNorthExportOfB(), nil)
	},
	"after an omission": func(c *testCluster) {
		c.checkConflicts(namelessExports["omitted"](c))
		c.checkError(c.newNorthExportOfB(), nil)
	},
}

func (c *testCluster) newNorthExportOfB() testImport {
	return c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex"))
}

// runHiddenPersonCases calls check for each history in which a state without a name has superseded B.
func runHiddenPersonCases(t *testing.T, check func(c *testCluster, conflict merge.Conflict)) {
	for writerName, writePerson := range unmergedPersonWriters {
		for exportName, newExport := range namelessExports {
			t.Run(fmt.Sprint(writerName, "/", exportName), func(t *testing.T) {
				c := newChartOfA(t)
				writePerson(c)
				c.checkConflicts(newExport(c), withheld, patientReplaced)
				check(c, c.checkConflicts(newExport(c), withheld, patientReplaced)[1])
			})
		}
	}
}

func TestStateWithoutANameEndsNoDispute(t *testing.T) {
	runHiddenPersonCases(t, func(c *testCluster, _ merge.Conflict) {
		c.checkChartIsWithheld()
		c.Memory.EditValue(patientKey, false, func([]byte) []byte { return []byte("text") })
		c.checkError(c.newSharedImport(formatAllergy("e", 0, "dust")), nil)
		c.CheckLists("penicillin")
		c.checkChartIsWithheld()
	})
}

func TestNamedPatientEndsTheDisputeOfAStateWithoutAName(t *testing.T) {
	runHiddenPersonCases(t, func(c *testCluster, _ merge.Conflict) {
		result, _, err := c.runImport(c.t.Context(), c.newSharedImport(formatPatient(0, "A", 1940)))
		requireNoError(c.t, err)
		c.checkConflicts(c.newSharedImport(formatAllergy("e", 0, "dust")), withheld)
		c.CheckLists("dust penicillin")
		c.checkUndo(result.RunID, 2)
	})
}

func TestResolutionOfAStateWithoutANameReleasesNothingOfTheOtherPerson(t *testing.T) {
	for _, resolution := range []merge.Resolution{merge.TakeSource, merge.ConfirmIdentity} {
		runHiddenPersonCases(t, func(c *testCluster, conflict merge.Conflict) {
			next := c.newImport("north").resolveConflicts(resolution, conflict)
			next.Concurrency = 1
			for writeCount := 0; c.killAfterWrites(next, writeCount); {
				writeCount++
			}
			result, conflicts, err := c.runImport(c.t.Context(), next)
			if err != nil || len(conflicts) != 1 || conflicts[0].Reason != withheld {
				c.t.Fatalf("conflicts = %v, error %v; expected only %s", conflicts, err, withheld)
			}
			c.CheckLists("penicillin")
			c.checkUndo(result.RunID, 2)
			c.checkChartIsWithheld()
		})
	}
}

func TestWrongMapIsComparedWithAFormerPatient(t *testing.T) {
	newSouthImport := func(c *testCluster, chart string, lines ...string) testImport {
		return c.addPatientMap(c.newImport("south", lines...), "0,"+chart, "1,5")
	}
	for name, removePatient := range map[string]func(*testCluster){
		"the moved Patient has no name": func(c *testCluster) {
			c.checkError(newSouthImport(c, "0", namelessPatient, formatAllergy("c", 0, "soy")), nil)
		},
		"the source omits the Patient": func(c *testCluster) {
			c.checkConflicts(newSouthImport(c, "1", formatPatient(1, "C", 1950)).markComplete())
		},
		"TakeSource removes the Patient": func(c *testCluster) {
			c.checkError(newSouthImport(c, "0", formatAllergy("c", 0, "soy")), nil)
			c.resolveSouthConflicts(merge.TakeSource)
		},
		"the Patient has been in both charts": func(c *testCluster) {
			c.checkError(newSouthImport(c, "0", formatPatient(0, "B", 1990)), nil)
			c.checkError(newSouthImport(c, "1", formatAllergy("c", 0, "soy")), nil)
			c.resolveSouthConflicts(merge.TakeSource)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartsOfAAndB(t)
			removePatient(c)
			c.checkError(newSouthImport(c, "0", formatAllergy("d", 0, "egg")), nil)
			c.CheckLists("penicillin")
		})
	}
}

func TestFormerPatientDisputesNoChartOfACorrectMap(t *testing.T) {
	placeholder := formatPatient(7, "Unidentified", 1900)
	for name, movePatient := range map[string]func(*testCluster) (mapRows []string){
		"the moved Patient is identified": func(c *testCluster) []string {
			c.checkConflicts(c.addPatientMap(c.newImport("south", placeholder), "7,1"))
			c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "A", 1940)), "7,0"))
			return []string{"7,0"}
		},
		"the Patient is a duplicate": func(c *testCluster) []string {
			c.checkConflicts(c.addPatientMap(c.newImport("south", placeholder), "7,1"))
			c.checkError(c.addPatientMap(c.newImport("south", placeholder, formatPatient(8, "A", 1940)).markComplete(), "8,0", "7,0,8"), nil)
			return []string{"8,0", "7,0,8"}
		},
		"the Patient never had a name": func(c *testCluster) []string {
			const patient = `{"resourceType":"Patient","id":"7"}`
			c.checkConflicts(c.addPatientMap(c.newImport("south", patient), "7,1"))
			c.checkConflicts(c.addPatientMap(c.newImport("south", patient, formatRequest("s", 7, "m"), formatMedication("m", "insulin")), "7,0"))
			return []string{"7,0"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChartOfA(t)
			mapRows := movePatient(c)
			c.checkConflicts(c.addPatientMap(c.newImport("south", formatAllergy("b", 7, "latex")), mapRows...))
			c.CheckLists("latex penicillin")
		})
	}
}
