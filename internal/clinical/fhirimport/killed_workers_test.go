package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

// TestImportsWithSeveralWorkersAreKilledAtEveryWrite repeats the tests of killAfterWrites, whose assertions hold for every schedule.
// It must not be parallel, because it sets killedWorkerCount.
func TestImportsWithSeveralWorkersAreKilledAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	previousCount := *killedWorkerCount
	*killedWorkerCount = 16
	t.Cleanup(func() { *killedWorkerCount = previousCount })
	for index, runTest := range []func(*testing.T){
		TestPatientWhoJoinsAGroupHasAGapUntilACompleteExport,
		TestKilledImportHoldsNoChartThatAnotherSourceThenTakes,
		TestKilledConfirmationCanBeUndoneAndAdmitsNoThirdPerson,
		TestKilledImportHidesNoReusedID,
		TestUndoBindsNoPatientThatTheChartNeverAdmitted,
		TestLaterImportsNameTheirListsAlsoAfterAKill,
		TestSourceThatTheRegistryHasLostGetsAConflict,
		TestSurvivorOfAnOpenPatientMergeHasNoEmptyList,
		TestParticipantOfAnUnknownTypeWithholdsOnlyTheRemoval,
		TestRepeatedRemovalOfAnEditedPatientEndsTheMark,
		TestRestoredPatientLeavesItsFormerChartBeforeTheMark,
		TestChangeOfTheSourceKeepsAppendedNotes,
	} {
		t.Run(fmt.Sprint(index), runTest)
	}
}
