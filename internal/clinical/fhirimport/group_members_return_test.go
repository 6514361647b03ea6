package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// s4client-2
func TestChartOfAnOmittedDuplicateIsIncompleteUntilACompleteExportHasIt(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	importDay := func(day int, request string, lines []string, isIncomplete bool) {
		c.checkConflicts(c.addPatientMap(c.newRequestImport(day, request, lines...), "8,0,", "7,0,8"))
		c.checkMark(formatKey(0), isIncomplete)
	}
	original, duplicate := []string{formatPatient(8, "A", 1940)}, []string{formatPatient(7, "A", 1940)}
	importDay(1, groupRequest, append(original, duplicate...), false)
	importDay(2, addSince(groupRequest, 1), duplicate, false)
	for day := 3; day < 20; day++ { // More than a source has runs.
		importDay(day, groupRequest, original, true)
	}
	_, err := c.undoRun("north-19")
	requireNoError(t, err)
	importDay(20, addSince(groupRequest, 18), duplicate, true)
	importDay(21, groupRequest, append(original, duplicate...), false)
	importDay(22, addSince(groupRequest, 21), duplicate, false)
}

// s4client-2
func TestRedactedDuplicateLeavesNoEmptyAnswer(t *testing.T) {
	t.Parallel()
	for _, isResolved := range []bool{false, true} {
		m := newMemoryCluster(t)
		newImport := func(day int, request string, lines ...string) testImport {
			return m.addPatientMap(m.newRequestImport(day, request, lines...), "8,0,", "7,0,8")
		}
		original, duplicate, allergy := formatPatient(8, "A", 1940), formatPatient(7, "A", 1940), formatAllergy("a", 7, "latex")
		m.checkConflicts(newImport(1, serverRequest, original, duplicate, allergy))
		for day, next := range []testImport{
			newImport(2, serverRequest, original, formatRedactedPatient(7)),
			newImport(3, addSince(serverRequest, 2), duplicate),
		} {
			if day == 1 && isResolved {
				m.resolveAll(merge.TakeSource)
			}
			if m.requireImport(next); m.readsAsEmpty() {
				t.Errorf("chart 0 reads as having no allergies on day %d, expected an error", day+2)
			}
		}
		m.checkConflicts(newImport(4, serverRequest, original, duplicate, allergy))
		m.checkConflicts(newImport(5, addSince(serverRequest, 4), duplicate))
		m.checkMark(formatKey(0), false)
		m.checkMark(patientKey, false)
	}
}

// The source still has the allergy of the duplicate, which has left the Group.
func TestChartOfAnOmittedDuplicateIsNotServed(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		original := formatPatient(8, "A", 1940)
		for index, lines := range [][]string{{original, formatPatient(7, "A", 1940), formatAllergy("a", 7, "penicillin")}, {original}} {
			c.requireImport(c.addPatientMap(c.newRequestImport(index+1, groupRequest, lines...), "8,0,", "7,0,8"))
		}
	})
}

// s4client-1
func TestFilesWithoutAManifestHaveTheScopeOfTheEarlierExports(t *testing.T) {
	t.Parallel()
	for request, isIncomplete := range map[string]bool{serverRequest: false, groupRequest: true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, request, formatPatient(1, "B", 1950)))
		next := c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "soy")).omitRequest()
		next.Since, next.ExportedAt = getDay(1), getDay(2)
		c.checkConflicts(next)
		c.checkMark(formatKey(0), isIncomplete)
	}
}

func TestPatientWhoseResourcesWereNeverOmittedHasNoGap(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	patient, allergy := formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")
	c.checkConflicts(c.newRequestImport(1, serverRequest, patient, allergy))
	c.checkConflicts(c.newRequestImport(2, serverRequest, allergy))
	c.checkConflicts(c.newRequestImport(3, addSince(serverRequest, 2), patient, formatAllergy("b", 0, "soy")))
}

// s4client-6
func TestUndoOfAReturnLeavesTheListIncomplete(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.omitPatientOfA()
	for day := 3; day <= 4; day++ {
		c.checkConflicts(c.newRequestImport(day, addSince(serverRequest, day-1), formatPatient(0, "A", 1940)))
	}
	for _, runID := range []string{"north-3", "north-4"} {
		_, err := c.undoRun(runID)
		requireNoError(t, err)
		c.checkMark(formatKey(0), true)
	}
}
