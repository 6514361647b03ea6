package fhirimport

import (
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func checkRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected one with %q", err, expected)
	}
}

// killAtKey makes the first write of key, and every later write, fail while command runs.
func (c *testCluster) killAtKey(key string, command func() (ImportResult, error)) {
	c.t.Helper()
	isKilled := false
	c.Memory.InterceptWrite = func(writtenKey string, write func() error) error {
		if isKilled = isKilled || writtenKey == key; isKilled {
			return errKilled
		}
		return write()
	}
	_, err := command()
	c.Memory.InterceptWrite = nil
	if !errors.Is(err, errKilled) {
		c.t.Fatalf("error = %v, expected %v", err, errKilled)
	}
}

func (c *testCluster) unbindPatientOfNorth(sourceID string) (ImportResult, error) {
	return c.Unbind(c.t.Context(), "north", []string{sourceID}, "", ImportOptions{Options: bulk.Options{Concurrency: 1}})
}

// newInterruptedUnbinding returns a cluster in which north-2 was killed before it removed patient 7 from chart 0.
func newInterruptedUnbinding(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "7,0"))
	c.killAtKey(formatKey(0), func() (ImportResult, error) { return c.unbindPatientOfNorth("7") })
	return c
}

func TestInterruptedBindingChangeAdmitsOnlyItsRepetitionOrUndo(t *testing.T) {
	t.Parallel()
	for _, isUndone := range []bool{false, true} {
		c := newInterruptedUnbinding(t)
		next := c.addPatientMap(c.newImport("north", formatAllergy("b", 8, "soy")), "8,1")
		for _, refused := range []testImport{next, next.markComplete(), c.dismissUnfinishedRuns(next), c.newImport("north")} {
			_, _, err := c.runImport(t.Context(), refused)
			checkRefusal(t, err, "run north-2 was interrupted while it confirmed or ended a binding")
		}
		c.CheckLists("latex", "")
		expected := "latex"
		if isUndone {
			c.checkUndo("north-2", 0)
		} else {
			_, err := c.unbindPatientOfNorth("7")
			requireNoError(t, err)
			expected = ""
		}
		c.checkConflicts(next)
		c.CheckLists(expected, "soy")
	}
}

func TestPatientThatReturnsAfterAnInterruptedUnbindingKeepsItsChart(t *testing.T) {
	t.Parallel()
	c := newInterruptedUnbinding(t)
	complete := c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "7,0").markComplete()
	c.checkConflicts(c.dismissUnfinishedRuns(complete))
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("b", 8, "soy")), "8,0"), identityReason)
	c.CheckLists("latex")
}

func TestUndoDoesNotReturnToAnInterruptedBindingChange(t *testing.T) {
	t.Parallel()
	c := newInterruptedUnbinding(t)
	complete := c.addPatientMap(c.newImport("north", formatAllergy("b", 8, "soy")), "8,1").markComplete()
	c.checkConflicts(c.dismissUnfinishedRuns(complete))
	_, err := c.undoRun("north-3")
	checkRefusal(t, err, "it has finished an interrupted run")
	c.CheckLists("", "soy")
}

func TestNoBindingChangeOverlapsAnInterruptedUndo(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "soy")))
	c.killAtKey(formatKey(0), func() (ImportResult, error) { return c.undoRun("north-2") })
	_, err := c.unbindPatientOfNorth("0")
	checkRefusal(t, err, "the undo of run north-2 was interrupted")
	c.checkUndo("north-2", 0)

	_, err = c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	c.killAtKey(formatKey(0), func() (ImportResult, error) { return c.undoRun("north-3") })
	_, err = c.undoRun("north-1")
	checkRefusal(t, err, "the undo of run north-3 was interrupted")
	south := c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990), formatAllergy("c", 7, "latex")), "7,0")
	south = south.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(south, identityReason)...)
	_, _, err = c.runImport(t.Context(), south)
	checkRefusal(t, err, "the undo of run north-3 was interrupted")
	c.checkUndo("north-3", 0)
	c.CheckLists("penicillin")
}

func TestPatientLeavesWithTheEntriesThatItsLedgerLacks(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	// The restore of an older shard has the same effect.
	requireNoError(t, bulk.UpdateState(t.Context(), &bulk.StateStore{Cluster: c.Connection}, getLedgerKey(requestKey), func(shard *ledgerShard) error {
		delete(shard.Ledgers, requestKey)
		return nil
	}))
	_, err := c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	c.checkRequests(0, "")
}

func TestUndoReturnsNoPatientToAChartThatIsTakenMeanwhile(t *testing.T) {
	t.Parallel()
	c := newChartOfA(t)
	_, err := c.unbindPatientOfNorth("0")
	requireNoError(t, err)
	south := c.addPatientMap(c.newImport("south", formatPatient(7, "B", 1990), formatAllergy("c", 7, "latex")), "7,0")
	south = south.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(south, identityReason)...)
	stateWriteCount := 0
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == formatSourceKey("north") {
			if stateWriteCount++; stateWriteCount == 2 { // it follows the undo's checks
				c.checkConflicts(south)
			}
		}
		return write()
	}
	_, err = c.undoRun("north-2")
	checkRefusal(t, err, "another source has since bound another person")
	c.CheckLists("latex")
}
