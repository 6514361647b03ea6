package fhirimport

import (
	"errors"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

// killUndoAfterWrites runs the undo for writeCount writes, and reports whether it needed more.
func (c *testCluster) killUndoAfterWrites(runID string, writeCount int) bool {
	c.Memory.InterceptWrite = func(_ string, write func() error) error {
		if writeCount--; writeCount < 0 {
			return errKilled
		}
		return write()
	}
	_, err := c.undoRun(runID)
	c.Memory.InterceptWrite = nil
	if !errors.Is(err, errKilled) {
		requireNoError(c.t, err)
	}
	return err != nil
}

func TestTwoInterruptedUndosCanBeRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, runIDs := range [][2]string{{"north-3", "north-2"}, {"north-2", "north-3"}} {
		for firstCount, isFirstKilled := 0, true; isFirstKilled; firstCount++ {
			for secondCount, isSecondKilled := 0, true; isSecondKilled; secondCount++ {
				isFirstKilled, isSecondKilled = false, false
				t.Run(fmt.Sprint(runIDs, firstCount, secondCount), func(t *testing.T) {
					c := newMemoryCluster(t)
					c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "mild"), formatAllergy("b", 0, "latex")))
					c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "severe"), formatAllergy("c", 0, "soy")).markComplete())
					c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped"), formatAllergy("d", 0, "egg")).markComplete())
					isFirstKilled = c.killUndoAfterWrites(runIDs[0], firstCount)
					isSecondKilled = c.killUndoAfterWrites(runIDs[1], secondCount)
					for _, runID := range runIDs {
						c.checkUndo(runID, 0)
					}
					c.CheckLists("latex mild")
				})
			}
		}
	}
}

func TestUndoBindsNoPatientThatTheChartNeverAdmitted(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 1, true; isKilled; writeCount++ {
		c := newMemoryCluster(t)
		newSouthImport := func() testImport {
			return c.newImport("south", formatPerson(0, "A"), formatAllergy("a", 0, "latex")).sharePatientIDs().markComplete()
		}
		runImport := func(next testImport) string {
			result, _, err := c.runImport(t.Context(), next)
			requireNoError(t, err)
			return result.RunID
		}
		killed := c.newImport("south", formatPerson(0, "A")).sharePatientIDs()
		isKilled = c.killAfterWrites(killed, writeCount)
		runImport(c.newSharedImport(formatPerson(0, "nameless"), formatAllergy("b", 0, "soy")))
		_, err := c.undoRun(runImport(newSouthImport()))
		requireNoError(t, err)
		runImport(newSouthImport())
		if codes := c.ListCodes(formatKey(0)); len(codes) != 1 {
			t.Fatalf("after a kill at write %d the chart has %q, expected one person's allergy", writeCount, codes)
		}
	}
}
