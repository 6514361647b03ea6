package bulk

import (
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
