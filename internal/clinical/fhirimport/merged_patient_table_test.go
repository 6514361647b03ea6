package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// checkSplitMarks checks the marks of an imported type, and of one that no chart has, in the charts 0 and 1.
func (c *testCluster) checkSplitMarks(expected bool) {
	c.t.Helper()
	for chartID := range 2 {
		c.checkMark(formatKey(chartID), expected)
		c.checkMark(formatListKey(chartID, "Goal"), expected)
	}
	c.checkMark(formatKey(2), false)
}

// s2import-3, s2import-4, s2import-14, s2chart-3, s2chart-16, merged-charts
func TestEveryStatedLinkMarksBothChartsUntilItIsResolved(t *testing.T) {
	t.Parallel()
	linked, unlinked := formatLinkedPatient(1, "replaced-by", 0), formatPatient(1, "A", 1940)
	others := []string{formatPatient(0, "A", 1940), formatPatient(2, "A", 1940)}
	addMap := func(c *testCluster, next testImport) testImport { return c.addPatientMap(next, "0,0", "1,1", "2,2") }
	statements := map[string]func(*testCluster) testImport{
		"plain": func(c *testCluster) testImport { return c.newImport("north", linked) },
		"redacted": func(c *testCluster) testImport {
			return c.newImport("north", "{"+redactedMeta+","+linked[1:])
		},
		"blocked": func(c *testCluster) testImport {
			return c.newImport("north", strings.ReplaceAll(linked, `"A"`, `"B"`))
		},
		"unmapped":  func(c *testCluster) testImport { return c.addPatientMap(c.newImport("north", linked), "1,1") },
		"unordered": func(c *testCluster) testImport { return c.newImport("north", linked).omitExportTime() },
		"outdated":  func(c *testCluster) testImport { return c.setDay(c.newImport("north", linked), 1) },
		"same_as": func(c *testCluster) testImport {
			next := c.newImport("north", formatLinkedPatient(7, "replaced-by", 0))
			return c.addPatientMap(next, "0,0,", "1,1,", "7,1,1")
		},
		"no Bundle": func(c *testCluster) testImport {
			c.Memory.EditValue(formatListKey(1, patientType), false, func([]byte) []byte { return []byte("text") })
			return c.newImport("north", linked)
		},
	}
	sequels := map[string]func(*testCluster){
		"removal": func(c *testCluster) { c.checkError(addMap(c, c.newImport("north", others...)).markComplete(), nil) },
		"no link": func(c *testCluster) {
			c.checkError(addMap(c, c.newImport("north", unlinked)).stateMemberHistory(), nil)
		},
		"undo": func(c *testCluster) {
			_, err := c.undoRun("north-2")
			requireNoError(c.t, err)
		},
	}
	for statementName, newStatement := range statements {
		for sequelName, runSequel := range sequels {
			t.Run(statementName+"/"+sequelName, func(t *testing.T) {
				t.Parallel()
				c := newSplitCharts(t)
				c.checkError(newStatement(c), nil)
				c.checkSplitMarks(true)
				runSequel(c)
				c.checkSplitMarks(true)
				if statementName == "blocked" && sequelName != "undo" { // No resolution applies to a blocked chart.
					return
				}
				c.keepConflicts(patientMerged)
				if sequelName == "removal" { // The lists of an omitted patient stay unknown until it is unbound.
					_, err := c.Unbind(t.Context(), "north", map[bool][]string{false: {"1"}, true: {"1", "7"}}[statementName == "same_as"], "", ImportOptions{})
					requireNoError(t, err)
				}
				c.checkSplitMarks(false)
			})
		}
	}
}

func TestSecondMergeAfterAResolvedOneIsANewConflict(t *testing.T) {
	c := newSplitCharts(t)
	linked := formatLinkedPatient(1, "replaced-by", 0)
	c.checkConflicts(c.newImport("north", linked), patientMerged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", linked))
	c.checkConflicts(c.newImport("north", formatPatient(1, "A", 1940)))
	c.checkSplitMarks(false)
	c.checkConflicts(c.newImport("north", linked), patientMerged)
	c.checkSplitMarks(true)
}

func TestLinkMarksASurvivorOfAnotherSource(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)))
	next := c.newImport("north", formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex"))
	c.checkConflicts(next.sharePatientIDs(), patientMerged)
	c.checkSplitMarks(true)
	c.resolveAll(merge.KeepStored)
	c.checkSplitMarks(false)
}
