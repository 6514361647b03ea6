package fhirimport

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const patientMerged = merge.ReasonPatientMerged

// formatLinkedPatient returns a Patient whose link of linkType names the patient with otherID.
func formatLinkedPatient(id int, linkType string, otherID int) string {
	const format = `{"link":[{"type":%q,"other":{"reference":"Patient/%d"}}],%s`
	return fmt.Sprintf(format, linkType, otherID, formatPatient(id, "A", 1940)[1:])
}

// newSplitCharts returns a cluster in which one person has the charts 0 to 2, and an allergy only in chart 1.
func newSplitCharts(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north",
		formatPatient(0, "A", 1940), formatPatient(1, "A", 1940), formatPatient(2, "A", 1940), formatAllergy("a", 1, "latex")))
	return c
}

// s1client-merge
func TestSurvivorOfAnOpenPatientMergeHasNoEmptyList(t *testing.T) {
	t.Parallel()
	checkKilledMerges(t, (*testCluster).killAfterDistinctWrites)
}

// This test also kills between the marks of the other types, which takes minutes under the race detector.
func TestPatientMergeIsKilledAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkKilledMerges(t, (*testCluster).killAfterWrites)
}

func checkKilledMerges(t *testing.T, killImport func(c *testCluster, next testImport, writeCount int) bool) {
	for _, linked := range []string{formatLinkedPatient(0, "replaces", 1), formatLinkedPatient(1, "replaced-by", 0)} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newSplitCharts(t)
			next := c.newImport("north", linked)
			isKilled = killImport(c, next, writeCount)
			if c.hasLinkedPatient(0) || c.hasLinkedPatient(1) {
				c.checkMark(formatKey(0), true)
			}
			c.checkConflicts(next, patientMerged)
			c.checkMark(formatKey(0), true)
			c.checkMark(formatKey(2), false)
		}
	}
}

// killAfterDistinctWrites is killAfterWrites, but does not count the marks of most types, whose writes are alike.
func (c *testCluster) killAfterDistinctWrites(next testImport, writeCount int) bool {
	c.limitWrites(writeCount)
	countWrite := c.Memory.InterceptWrite
	countedTypes := append(fhirapi.ListWritableTypes(), patientType)
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if chart.ParsePatientID(key) != "" && !slices.Contains(countedTypes, path.Base(key)) {
			return write()
		}
		return countWrite(key, write)
	}
	next.Concurrency = min(next.Concurrency, *killedWorkerCount)
	_, _, err := c.runImport(c.t.Context(), next)
	c.Memory.InterceptWrite = nil
	return errors.Is(err, errKilled)
}

func (c *testCluster) hasLinkedPatient(chartID int) bool {
	record, err := c.Records.Read(c.t.Context(), formatListKey(chartID, patientType))
	requireNoError(c.t, err)
	return bytes.Contains(record.Value, []byte(`"link"`))
}

func TestUndoOfAResolutionMarksEveryLinkedChart(t *testing.T) {
	t.Parallel()
	c := newSplitCharts(t)
	chain := c.newImport("north", formatLinkedPatient(1, "replaced-by", 2), formatLinkedPatient(2, "replaced-by", 0))
	c.checkConflicts(chain, patientMerged, patientMerged)
	c.resolveAll(merge.KeepStored)
	c.checkUndo("north-3", 2)
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(2), true)

	const goal = `{"resourceType":"Goal","id":"g","description":{"text":"walk"},"subject":{"reference":"Patient/%d"}}`
	for _, owner := range []int{1, 0} {
		c.checkConflicts(c.newImport("north", fmt.Sprintf(goal, owner)), patientMerged, patientMerged)
		for chartID := range 3 {
			c.checkMark(formatListKey(chartID, "Goal"), true)
		}
	}
}

// A clinician may add an allergy to either chart before the next import.
func TestMergedPatientsWithoutAllergiesHaveNoEmptyList(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(0, "replaces", 1), formatPatient(1, "A", 1940)), patientMerged)
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), true)
}

func TestLinkToAPatientWithoutAChartCreatesNoPatient(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(0, "replaces", 1), formatAllergy("a", 0, "latex")), patientMerged)
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), true)
	if _, exists := c.Memory.Records[formatListKey(1, patientType)]; exists {
		t.Error("the linked chart has a Patient record, expected none")
	}
}

// s2chart-3
func TestMergeIsReportedAlthoughAnEditWithholdsThePatient(t *testing.T) {
	c := newSplitCharts(t)
	c.Memory.EditValue(formatListKey(1, patientType), false, func(value []byte) []byte {
		return bytes.Replace(value, []byte(`"code"`), []byte(`"active":true,"code"`), 1)
	})
	conflicts := c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), bothChanged, patientMerged)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[0]), patientMerged)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")), patientMerged)
	c.checkMark(formatKey(0), true)
	c.resolveAll(merge.KeepStored)
	c.checkMark(formatKey(0), false)
}

// s2chart-3
func TestMergeIsReportedAlthoughTheChartIsBlocked(t *testing.T) {
	c := newSplitCharts(t)
	renamed := bytes.ReplaceAll([]byte(formatLinkedPatient(1, "replaced-by", 0)), []byte(`"A"`), []byte(`"B"`))
	for _, line := range []string{string(renamed), formatAllergy("b", 2, "soy")} {
		_, _, err := c.runImport(t.Context(), c.newImport("north", line))
		requireNoError(t, err)
		c.checkMark(formatKey(0), true)
	}
	c.checkUndo("north-2", 1)
	c.resolveAll(merge.KeepStored)
	c.checkMark(formatKey(0), false)
}

// s2chart-16
func TestNewSurvivorIsMarkedBeforeItsPatientIsWritten(t *testing.T) {
	t.Parallel()
	for survivor := 3; survivor < 7; survivor++ { // their shards precede and follow that of chart 1
		for _, isLinkKnown := range []bool{false, true} {
			c := newSplitCharts(t)
			lines := []string{formatLinkedPatient(1, "replaced-by", survivor), formatPatient(survivor, "A", 1940)}
			if isLinkKnown {
				c.checkConflicts(c.newImport("north", lines[0]), patientMerged)
				lines = lines[1:]
			}
			next := c.newImport("north", lines...)
			c.killBeforeWrite(next, formatListKey(survivor, patientType))
			c.checkMark(formatKey(survivor), true)
			c.checkConflicts(next, patientMerged)
			c.checkMark(formatKey(survivor), true)
		}
	}
}

// s2import-3
func TestMarksOfAMergeOutlastTheDuplicate(t *testing.T) {
	c := newSplitCharts(t)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
	_, _, err := c.runImport(t.Context(), c.newImport("north", formatPatient(0, "A", 1940), formatPatient(2, "A", 1940)).markComplete())
	requireNoError(t, err)
	c.checkCodes(formatKey(1), "latex")
	c.checkMark(formatKey(0), true)
}

// s2import-4
func TestLinkOfAPatientThatIsBlockedAtFirstMarksTheSurvivor(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)))
	lines := []string{formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex")}
	_, _, err := c.runImport(t.Context(), c.newImport("south", lines...).sharePatientIDs())
	requireNoError(t, err)
	c.checkMark(formatKey(0), true)
}

// s2import-14
func TestLinkToASurvivorOutsideTheMapMarksItsBoundChart(t *testing.T) {
	c := newMemoryCluster(t)
	first := c.newImport("north", formatPatient(7, "A", 1940), formatPatient(8, "A", 1940), formatAllergy("a", 7, "latex"))
	c.checkConflicts(c.addPatientMap(first, "7,1", "8,0"))
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatLinkedPatient(7, "replaced-by", 8)), "7,1"), patientMerged)
	c.checkMark(formatKey(0), true)
}

// s2chart-3
func TestSurvivorOfADuplicateThatWasNeverBoundIsMarked(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(1, "B", 1990)))
	next := c.newImport("north",
		formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex"))
	_, _, err := c.runImport(t.Context(), next.markComplete().sharePatientIDs())
	requireNoError(t, err)
	c.checkCodes(formatListKey(0, patientType), "A")
	c.checkMark(formatKey(0), true)
}

// s2chart-16
func TestSurvivorIsMarkedDuringAnUndo(t *testing.T) {
	c := newMemoryCluster(t)
	allergy := formatAllergy("a", 1, "latex")
	merged := c.newImport("north", formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0), allergy)
	c.checkConflicts(merged.markComplete(), patientMerged)
	c.checkConflicts(c.newImport("north", formatPatient(1, "A", 1940), allergy).markComplete(), patientMerged)
	survivorKey := formatListKey(0, patientType)
	c.checkCodes(survivorKey)
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if err := write(); err != nil || key != survivorKey {
			return err
		}
		c.limitWrites(0)
		return errKilled
	}
	if _, err := c.undoRun("north-2"); !errors.Is(err, errKilled) {
		t.Fatalf("error = %v, expected %v", err, errKilled)
	}
	c.checkCodes(survivorKey, "A")
	c.checkMark(formatKey(0), true)
}

// merged-charts
func TestLinkedChartIsMarkedBeforeAnotherSourcesFirstEntry(t *testing.T) {
	c := newSplitCharts(t)
	c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
	const goal = `{"resourceType":"Goal","id":"g","description":{"text":"walk"},"subject":{"reference":"Patient/1"}}`
	c.checkConflicts(c.newImport("south", formatPatient(1, "A", 1940), goal).sharePatientIDs())
	c.checkMark(formatListKey(0, "Goal"), true)
}
