package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// newClusterWithOrder returns a cluster in which north-1 has imported the order r with dose, and its Medication m.
func newClusterWithOrder(t *testing.T, dose, strength string) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", strength), formatDosedRequest("r", dose, "m")))
	return c
}

// s2client-1
func TestUndoneResolutionGivesAClientsDoseNoLaterMedication(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	c.editRequestList(0, "4")
	c.checkConflicts(c.newImport("north", formatDosedRequest("r", "1", "m")), bothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("s", "2", "m")))
	c.checkUndo("north-3", 1)
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "4 of unknown", "2 of 10mg")
}

// s2client-6
func TestUndoOfAnUnrelatedRunKeepsAPin(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	c.editRequestList(0, "4")
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")), bothChanged)
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatRequest("s", 1, "m")), bothChanged)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "latex")), bothChanged)
	for _, runID := range []string{"north-2", "north-4"} {
		c.checkUndo(runID, 1)
		c.checkOrders(true, "4 of 1mg")
	}
}

// s2client-14
func TestSecondUndoGivesADoseNoMedicationFromBeforeTheFirstRun(t *testing.T) {
	for _, firstMedicationID := range []string{"m", "other"} { // the list has no step of north-2 for the latter
		c := newMemoryCluster(t)
		medications := []string{formatMedication("m", "10mg"), formatMedication("other", "aspirin")}
		c.checkConflicts(c.newImport("north", append(medications, formatDosedRequest("r", "1", firstMedicationID))...))
		c.checkConflicts(c.newImport("north", formatMedication("m", "1mg")))
		c.checkConflicts(c.newImport("north", formatDosedRequest("r", "4", "m")))
		c.checkConflicts(c.newImport("north", formatMedication("m", "2mg")))
		c.checkUndo("north-2", 0)
		c.checkUndo("north-4", 1)
		c.checkOrders(true, "4 of 2mg")
	}
}

func TestUndoOfAnUnrelatedRunLetsADoseFollowTheNextUndo(t *testing.T) {
	c := newClusterWithOrder(t, "1", "1mg")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.checkConflicts(c.newImport("north", formatDosedRequest("r", "4", "m")))
	c.checkConflicts(c.newImport("north", formatMedication("m", "2mg")))
	c.checkUndo("north-2", 0)
	c.checkUndo("north-4", 0)
	c.checkOrders(false, "4 of 1mg")
}

// s2client-19
func TestNewDoseGetsNoMedicationThatAClientHasRolledBack(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	earlierValue := c.Memory.Records[requestKey].Value
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "1", "m")))
	c.Memory.EditValue(requestKey, false, func([]byte) []byte { return earlierValue })
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("s", "2", "m")), bothChanged)
	c.checkOrders(true, "5 of 1mg", "2 of 10mg")
}

// s2client-2
func TestChangedOrderKeepsTheVersionThatItStillReferences(t *testing.T) {
	for _, medications := range [][2]string{
		{formatMedication("m", "1mg"), formatMedication("m", "10mg")},
		{formatMedicationVersion("1mg", "1"), formatMedicationVersion("10mg", "2")},
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", medications[0], formatDosedRequest("r", "5", "m/_history/1")))
		next := c.newImport("north", medications[1], formatDosedRequest("r", "4", "m/_history/1"))
		c.killBeforeWrite(next, requestKey)
		for range 2 {
			c.checkConflicts(next, bothChanged)
			c.checkOrders(true, "4 of 1mg")
		}
		c.resolveAll(merge.KeepStored)
		c.checkOrders(false, "4 of 1mg")
		c.checkUndo("north-3", 1)
		c.checkUndo("north-2", 0)
		c.checkOrders(false, "5 of 1mg")
	}
}

func TestOnlyTakeSourceGivesAReferenceAnotherVersion(t *testing.T) {
	newConflictingCluster := func() *testCluster {
		c := newMemoryCluster(t)
		next := c.newImport("north", formatMedicationVersion("10mg", "2"), formatDosedRequest("r", "5", "m/_history/1"))
		c.checkConflicts(next, merge.ReasonIncompleteResource)
		return c
	}
	c := newConflictingCluster()
	c.resolveAll(merge.TakeSource)
	c.checkOrders(false, "5 of 10mg")

	c = newConflictingCluster()
	c.resolveAll(merge.KeepStored, bothChanged)
	c.checkOrders(true, "5 of unknown")
	c.checkUndo("north-2", 1)
	c.checkOrders(true, "5 of 10mg")
	c.resolveAll(merge.KeepStored, bothChanged)
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "5 of unknown")
}

// s2client-7
func TestKeptDoseFollowsNoMedicationUntilItsSourceStatesIt(t *testing.T) {
	newClusterWithKeptOrder := func() *testCluster {
		c := newClusterWithOrder(t, "5", "1mg")
		undated := c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "1", "m")).omitExportTime()
		for _, conflict := range c.checkConflicts(undated, unordered, unordered) {
			if conflict.Key == requestKey {
				c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflict), unordered)
			}
		}
		return c
	}
	c := newClusterWithKeptOrder()
	c.resolveAll(merge.TakeSource, bothChanged)
	c.checkOrders(true, "5 of 1mg")

	c = newClusterWithKeptOrder()
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
	c.checkConflicts(c.newImport("north", formatMedication("m", "2mg")))
	c.checkOrders(false, "5 of 2mg")
}

// s2client-5
func TestDoseThatAnInterruptedImportMayHaveChangedFollowsNoMedication(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	killed := c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "1", "m"))
	killed.Concurrency = 1
	c.killAtKey(getLedgerKey(requestKey), func() (ImportResult, error) {
		result, _, err := c.runImport(t.Context(), killed)
		return result, err
	})
	c.checkError(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("s", "2", "m")), nil) // with AllowsGap
	c.checkError(c.newImport("north").resolveConflicts(merge.TakeSource, c.listOpenConflicts("north")...), nil)
	c.checkOrders(true, "5 of 1mg", "2 of 10mg")
	c.checkConflicts(killed, bothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkOrders(false, "1 of 10mg", "2 of 10mg")
}

// dropFirstVersionedRun gives north's state the form in which release 0.6.0 writes it.
func (c *testCluster) dropFirstVersionedRun() {
	store := &bulk.StateStore{Cluster: c.Connection}
	requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, formatSourceKey("north"), func(state *sourceState) error {
		state.FirstVersionedRun = 0
		return nil
	}))
}

// s2client-10: release 0.6.0 removed the version from a reference.
func TestOrderOfAnEarlierReleaseFollowsNoOtherDrug(t *testing.T) {
	newUpgradedCluster := func() *testCluster {
		c := newClusterWithOrder(t, "5", "1mg")
		c.dropFirstVersionedRun()
		return c
	}
	c := newUpgradedCluster()
	withNarrative := strings.Replace(formatMedication("m", "1mg"), `"code"`, fmt.Sprintf(`"text":{"div":%q},"code"`, "white"), 1)
	c.checkConflicts(c.newImport("north", withNarrative))
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")), bothChanged)
	c.checkOrders(true, "5 of 1mg")
	c.resolveAll(merge.TakeSource)
	c.checkOrders(false, "5 of 10mg")

	c = newUpgradedCluster()
	c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")).markComplete())
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")))
	c.checkOrders(false, "5 of 10mg")
}

func TestPinCopiesNoOtherVersionThanTheReferencedOne(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "1"), formatDosedRequest("r", "5", "m")))
	c.editRequestList(1, "1mg tablet")
	c.checkError(c.newImport("north", formatMedicationVersion("10mg", "2"), formatDosedRequest("r", "4", "m/_history/1")), nil)
	c.resolveAll(merge.KeepStored)
	c.checkOrders(false, "4 of unknown")
}

// s2client-15: "Repeat the imports since a backup" in docs/runbooks/backup.md keeps an undone run that another has followed.
func TestRepetitionOfAnUndoneRunGivesALaterDoseItsMedication(t *testing.T) {
	source, target := newClusterWithOrder(t, "1", "10mg"), newNamedCluster(t, "new")
	target.restoreBackups(backup.RestoreOptions{}, source.beginBackup().Finish())
	imports := []testImport{source.newImport("north", formatMedication("m", "1mg")), source.newImport("north", formatDosedRequest("r", "4", "m"))}
	var kept []merge.Conflict
	for _, c := range []*testCluster{source, target} {
		for _, next := range imports {
			c.checkConflicts(next)
		}
		c.checkUndo("north-2", 1)
		if c == source {
			kept = c.listOpenConflicts("north")
		}
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, kept...))
		c.checkOrders(false, "4 of 1mg")
	}
}

func TestUndoBesideAnInterruptedImportGivesADoseNoOtherMedication(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	c.killBeforeWrite(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "1", "m")), getLedgerKey(requestKey))
	c.checkError(c.newImport("north", formatAllergy("a", 0, "latex")), nil) // with AllowsGap
	_, err := c.undoRun("north-3")
	requireNoError(t, err)
	c.checkOrders(true, "5 of 1mg")
}

func TestDoseThatAnUndoHasPinnedFollowsNoMedicationAfterARollback(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	earlierValue := c.Memory.Records[requestKey].Value
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "1", "m")))
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")))
	c.checkUndo("north-2", 1)
	c.Memory.EditValue(requestKey, true, func([]byte) []byte { return earlierValue })
	c.checkError(c.newImport("north", formatAllergy("a", 0, "latex")), nil)
	c.resolveAll(merge.TakeSource, bothChanged)
	c.checkOrders(true, "5 of 1mg")
}

func TestDoseThatARollbackHasRevertedBeforeAnUndoFollowsNoMedication(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	earlierValue := c.Memory.Records[requestKey].Value
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "1", "m")))
	c.Memory.EditValue(requestKey, true, func([]byte) []byte { return earlierValue })
	c.checkError(c.newImport("north", formatMedication("m", "10mg")), nil)
	for range 2 {
		_, err := c.undoRun("north-2")
		requireNoError(t, err)
	}
	c.resolveAll(merge.TakeSource, bothChanged)
	c.checkOrders(true, "5 of 1mg")
}

func TestCopyOfAMedicationGetsNoIngredientThatArrivesLater(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkError(c.newImport("north", compoundLine, formatDosedRequest("r", "5", "m")), nil)
	c.editRequestList(0, "4")
	c.checkError(c.newImport("north", formatMedication("m", "10mg")), nil)
	c.checkOrders(true, "4 of compound of unknown")
}

// s2import-13
func TestOrderOfAnEarlierReleaseFollowsNoReturnedMedication(t *testing.T) {
	for expected, importChange := range map[string]func(*testCluster){
		"5 of 1mg": func(c *testCluster) { // the deletion follows the upgrade
			c.dropFirstVersionedRun()
			c.checkError(c.newMedicationDeletion(), nil)
		},
		"5 of unknown": func(c *testCluster) {
			c.checkConflicts(c.newMedicationDeletion(), missingMedication)
			c.dropFirstVersionedRun()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			c := newClusterWithOrder(t, "5", "1mg")
			importChange(c)
			c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")), bothChanged)
			c.checkOrders(true, expected)
			c.resolveAll(merge.KeepStored)
			c.checkOrders(false, expected)
		})
	}
}

// s2import-13
func TestOrderThatRegainsItsVersionFollowsNoUnversionedMedication(t *testing.T) {
	c := newClusterWithOrder(t, "5", "1mg")
	c.dropFirstVersionedRun()
	c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "5", "m/_history/1")), bothChanged)
	c.checkOrders(true, "5 of 1mg")
}
