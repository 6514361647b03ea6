package bulk

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
)

func TestUndoRemembersABlindDeletionAfterTwoAttemptsOfOneRun(t *testing.T) {
	c := newMemoryCluster(t)
	writeBlindly := func(entries ...clientEntry) {
		c.memory.editValue(formatKey(0), true, func([]byte) []byte { return encodeEntries(entries, true) })
	}
	// The first attempt finds an empty list, which may hide a deletion. A client's write makes it fail.
	writeBlindly()
	c.runBeforeWrite(formatKey(0), func(write func() error) error {
		writeBlindly(newClientEntry("x", "sulfa"))
		return write()
	})
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.checkLists("latex sulfa")
	writeBlindly(newClientEntry("x", "sulfa"))
	c.checkUndo("north-1", 0)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")), merge.ReasonBothChanged)
	c.checkLists("sulfa")
}

func TestInterruptedFirstWriteClaimsNoEditedEntryOfAnotherSource(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	north := c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs()
	c.runBeforeWrite(formatKey(0), func(write func() error) error { return errors.Join(errKilled, write()) })
	c.checkError(north, errKilled)
	// The blind write drops north's entry and each fullUrl, and edits south's.
	c.memory.editValue(formatKey(0), true, func([]byte) []byte {
		return encodeEntries([]clientEntry{newClientEntry("a", "soy-edit")}, true)
	})
	c.checkConflicts(north, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.checkLists("latex soy-edit")
}

func TestUndoRemembersABlindDeletionAfterAResolution(t *testing.T) {
	c := newMemoryCluster(t)
	deleteBlindly := func() {
		c.memory.editValue(formatKey(0), true, func([]byte) []byte { return encodeEntries(nil, true) })
	}
	deleteBlindly()
	next := c.newImport("north", formatAllergy("a", 0, "latex"))
	c.checkConflicts(next, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.checkLists("latex")
	deleteBlindly()
	c.checkUndo("north-1", 0)
	c.checkConflicts(next, merge.ReasonBothChanged)
	c.checkLists("")
}

func TestTakeSourceRemovesItsOwnEntryBesideAnotherSourcesEdit(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
	var staleEntries []clientEntry
	c.memory.editValue(formatKey(0), false, func(value []byte) []byte {
		staleEntries = parseEntries(value)
		return value
	})
	move := c.newImport("north", formatAllergy("a", 1, "latex")).sharePatientIDs()
	c.checkConflicts(move)
	// The blind write brings back north's entry, after an edit of south's, and drops each fullUrl.
	c.memory.editValue(formatKey(0), true, func([]byte) []byte {
		return encodeEntries([]clientEntry{newClientEntry("a", "soy-edit"), staleEntries[0]}, true)
	})
	c.checkConflicts(move, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.checkLists("soy-edit", "latex")
}

func TestTakeSourceOfUnknownOrderKeepsAnotherSourcesEdit(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")).sharePatientIDs())
	c.memory.editValue(formatKey(0), true, func([]byte) []byte {
		return encodeEntries([]clientEntry{newClientEntry("a", "soy-edit")}, true)
	})
	undated := c.newImport("north", formatAllergy("a", 0, "nickel")).sharePatientIDs().omitExportTime()
	_, conflicts, err := c.runImport(t.Context(), undated)
	requireNoError(t, err)
	resolution := c.newImport("north")
	resolution.Resolutions = map[merge.Conflict]merge.Resolution{}
	for _, conflict := range conflicts {
		if conflict.Reason == merge.ReasonUnknownOrder {
			resolution.Resolutions[conflict] = merge.TakeSource
		}
	}
	c.checkConflicts(resolution, unknownHistory) // that conflict was not among the resolutions
	c.checkLists("nickel soy-edit")
}
