package fhirimport

import (
	"reflect"
	"testing"
)

// s1chart-6
func TestRepeatedUndoNamesTheRunThatFollowedIt(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	checkEarlierUndo := func(runID string, expected *EarlierUndo) {
		t.Helper()
		if result, err := c.undoRun(runID); err != nil || !reflect.DeepEqual(result.EarlierUndo, expected) {
			t.Fatalf("the undo of %s found the earlier undo %+v, error %v; expected %+v", runID, result.EarlierUndo, err, expected)
		}
	}
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
	_, err := c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	c.killAtKey(formatKey(0), func() (ImportResult, error) { return c.undoRun("north-2") })
	checkEarlierUndo("north-2", nil)
	checkEarlierUndo("north-2", &EarlierUndo{})
	_, err = c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	checkEarlierUndo("north-2", &EarlierUndo{LaterRunID: "north-3"})
	checkEarlierUndo("north-3", nil)
	c.CheckLists("penicillin")
}
