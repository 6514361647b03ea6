package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// runForEachLoss calls run in a subtest for each subset of the records that describe the allergies of chart 0.
func runForEachLoss(t *testing.T, run func(t *testing.T, lostKeys []string)) {
	keys := []string{
		formatKey(0), formatNorthShardKey(), formatChartShardKey(plan.GetShard("0")),
		formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("0"))),
	}
	for lostSet := range 1 << len(keys) {
		lostKeys := []string{formatSourceKey("north")}
		for index, key := range keys {
			if lostSet&(1<<index) != 0 {
				lostKeys = append(lostKeys, key)
			}
		}
		t.Run(fmt.Sprintf("%04b", lostSet), func(t *testing.T) {
			t.Parallel()
			run(t, lostKeys)
		})
	}
}

// keepConflicts resolves the conflicts of north that have reason with KeepStored.
func (c *testCluster) keepConflicts(reason merge.Reason) {
	c.t.Helper()
	_, conflicts, err := c.runImport(c.t.Context(), c.newImport("north"))
	requireNoError(c.t, err)
	var kept []merge.Conflict
	for _, conflict := range conflicts {
		if conflict.Reason == reason {
			kept = append(kept, conflict)
		}
	}
	c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, kept...), nil)
}

// s2chart-13, s2chart-14
func TestGapOfAnUnbindLastsUntilACompleteExportAfterLostDisks(t *testing.T) {
	t.Parallel()
	runForEachLoss(t, func(t *testing.T, lostKeys []string) {
		c := newNamedChartOfA(t)
		saved := c.beginBackup().Finish()
		patient, egg := formatPatient(0, "A", 1940), formatAllergy("b", 0, "egg")
		incremental := c.newImport("north", patient, egg)
		unbindAndImport := func() {
			requireNoError(t, c.unbindUnderLock())
			c.checkError(incremental, nil)
			c.checkIncompleteMark(formatKey(0), true)
		}
		unbindAndImport()
		c.loseRecords(lostKeys...)
		c.restoreUnlessOtherPerson(saved)
		c.keepConflicts(merge.ReasonRestored)
		unbindAndImport()
		c.checkConflicts(c.newImport("north", patient, egg, formatAllergy("a", 0, "latex")).markComplete())
		c.checkIncompleteMark(formatKey(0), false)
	})
}

// s2chart-14
func TestUntrackedMarkRequiresACompleteExport(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	patient := formatPatient(0, "A", 1940)
	requireNoError(t, c.unbindUnderLock())
	c.checkError(c.newImport("north", patient), nil)
	c.loseRecords(formatSourceKey("north"), formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("0"))))
	c.restoreUnlessOtherPerson(saved)
	c.keepConflicts(merge.ReasonRestored)
	c.checkIncompleteMark(formatKey(0), true)
	c.checkSourceReasons("north", merge.ReasonOutOfDate)
	c.checkConflicts(c.newImport("north", patient, formatAllergy("a", 0, "latex")).markComplete())
	c.checkIncompleteMark(formatKey(0), false)
}

// s2chart-14, s2chart-15
func TestMarksOfAResolvedMergeEndAfterLostDisks(t *testing.T) {
	t.Parallel()
	for _, precedesBackup := range []bool{false, true} {
		runForEachLoss(t, func(t *testing.T, lostKeys []string) {
			c := newNamedChartOfA(t)
			lines := []string{formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex"), formatPatient(1, "A", 1940)}
			c.checkConflicts(c.newImport("north", lines...))
			var saved *backup.Backup
			if !precedesBackup {
				saved = c.beginBackup().Finish()
			}
			c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
			prescriptionsKey := formatListKey(0, "MedicationRequest")
			if precedesBackup {
				saved = c.beginBackup().Finish()
				c.keepConflicts(patientMerged)
				lostKeys = append(lostKeys, prescriptionsKey)
			}
			c.loseRecords(lostKeys...)
			c.restoreUnlessOtherPerson(saved)
			if !precedesBackup { // The merge has survived the loss.
				c.keepConflicts(patientMerged)
			}
			c.keepConflicts(merge.ReasonRestored)
			c.checkConflicts(c.newImport("north", lines...).markComplete())
			c.checkIncompleteMark(formatKey(0), false)
			c.checkIncompleteMark(prescriptionsKey, false)
		})
	}
}

// s2chart-restored-gap
func TestRestoredMarkOfAClosedGapLastsUntilItsExportIsRepeated(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	patient, egg := formatPatient(0, "A", 1940), formatAllergy("b", 0, "egg")
	requireNoError(t, c.unbindUnderLock())
	c.checkError(c.newImport("north", patient, egg), nil)
	saved := c.beginBackup().Finish()
	complete := c.newImport("north", patient, egg, formatAllergy("a", 0, "latex")).markComplete()
	c.checkConflicts(complete)
	c.loseRecords(formatKey(0), formatNorthShardKey(), formatSourceKey("north"))
	c.restoreUnlessOtherPerson(saved)
	c.checkError(c.newImport("north"), nil)
	c.checkIncompleteMark(formatKey(0), true)
	c.checkError(complete, nil)
	c.keepConflicts(merge.ReasonRestored)
	c.checkIncompleteMark(formatKey(0), false)
	c.CheckLists("egg latex")
}

// s2chart-14
func TestSurvivingMarkOfAMergeEndsOnAListOfAClientsType(t *testing.T) {
	t.Parallel()
	checkSurvivingMergeMark(t, nil)
}

func TestOnlySurvivingMarkOfAMergeEnds(t *testing.T) {
	t.Parallel()
	checkSurvivingMergeMark(t, fhirapi.ListWritableTypes())
}

// newMergeWithAnotherSourcesChart returns a cluster in which north can link its patient 1 with the chart 0 of south.
func newMergeWithAnotherSourcesChart(t *testing.T) (*testCluster, testImport) {
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(1, "A", 1940)))
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940), formatAllergy("a", 0, "soy")).sharePatientIDs())
	return c, c.newImport("north", formatLinkedPatient(1, "replaced-by", 0))
}

// s2chart-14
func TestRestoredMarkOfAResolvedMergeEndsInAnotherSourcesChart(t *testing.T) {
	c, linked := newMergeWithAnotherSourcesChart(t)
	c.checkConflicts(linked, patientMerged)
	saved := c.beginBackup().Finish()
	c.keepConflicts(patientMerged)
	c.loseRecords(formatKey(0), formatSourceKey("north"))
	c.restoreUnlessOtherPerson(saved)
	c.checkIncompleteMark(formatKey(0), true)
	c.keepConflicts(merge.ReasonRestored)
	c.keepConflicts(patientMerged)
	c.checkIncompleteMark(formatKey(0), false)
}

// loseMerge imports linked, and recovers from the loss of every record that names the other chart. That import is not repeated.
func (c *testCluster) loseMerge(saved *backup.Backup, linked testImport) {
	c.checkConflicts(linked, patientMerged)
	duplicateKey := formatListKey(1, patientType)
	c.loseRecords(duplicateKey, formatShardKey("north", plan.GetShard(duplicateKey)), formatSourceKey("north"),
		formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("1"))))
	c.restoreUnlessOtherPerson(saved)
	c.checkIncompleteMark(formatKey(0), true)
	c.keepConflicts(merge.ReasonRestored)
}

// s2chart-14
func TestMarkOfALostMergeEndsInAnotherSourcesChart(t *testing.T) {
	t.Parallel()
	c, linked := newMergeWithAnotherSourcesChart(t)
	c.loseMerge(c.beginBackup().Finish(), linked)
	c.checkIncompleteMark(formatKey(0), false)
}

// s2chart-14: the backup precedes the linking patient, and a mark has only the hash of its owner.
func TestKnownBugMarkOfALostMergeStaysInAnotherSourcesChart(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-14", "IsIncomplete = true, expected false", func(t *testing.T) {
		c := newNamedCluster(t, "own")
		c.checkConflicts(c.newImport("north", formatPatient(2, "B", 1990)))
		c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940), formatAllergy("a", 0, "soy")).sharePatientIDs())
		c.loseMerge(c.beginBackup().Finish(), c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)))
		c.checkIncompleteMark(formatKey(0), false)
	})
}

// checkSurvivingMergeMark loses a merge that follows the backup, and the duplicate's lists of lostTypes.
func checkSurvivingMergeMark(t *testing.T, lostTypes []string) {
	c := newNamedChartOfA(t)
	c.Memory.EditValue(formatListKey(0, "Goal"), true, func([]byte) []byte {
		return []byte(`{"resourceType":"Bundle","type":"collection","entry":[{"resource":{"resourceType":"Goal","id":"g"}}]}`)
	})
	c.checkConflicts(c.newImport("north", formatPatient(1, "A", 1940)))
	saved, markedKey := c.beginBackup().Finish(), formatListKey(1, "Goal")
	c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
	for _, resourceType := range lostTypes {
		c.loseRecords(formatListKey(1, resourceType))
	}
	duplicateKey := formatListKey(1, patientType)
	c.loseRecords(duplicateKey, formatShardKey("north", plan.GetShard(duplicateKey)), formatSourceKey("north"),
		formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("1"))))
	c.restoreUnlessOtherPerson(saved)
	c.checkIncompleteMark(markedKey, true)
	c.keepConflicts(merge.ReasonRestored)
	c.checkIncompleteMark(markedKey, false)
}
