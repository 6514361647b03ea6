package fhirimport

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func TestUndoRemembersABlindDeletionAfterTwoAttemptsOfOneRun(t *testing.T) {
	c := newMemoryCluster(t)
	writeBlindly := func(entries ...clientEntry) {
		c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return encodeEntries(entries, true) })
	}
	// The first attempt finds an empty list, which may hide a deletion. A client's write makes it fail.
	writeBlindly()
	c.runBeforeWrite(formatKey(0), func(write func() error) error {
		writeBlindly(newClientEntry("x", "sulfa"))
		return write()
	})
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.CheckLists("latex sulfa")
	writeBlindly(newClientEntry("x", "sulfa"))
	c.checkUndo("north-1", 0)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")), merge.ReasonBothChanged)
	c.CheckLists("sulfa")
}

func TestInterruptedFirstWriteClaimsNoEditedEntryOfAnotherSource(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	north := c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs()
	c.runBeforeWrite(formatKey(0), func(write func() error) error { return errors.Join(errKilled, write()) })
	c.checkError(north, errKilled)
	// The blind write drops north's entry and each fullUrl, and edits south's.
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte {
		return encodeEntries([]clientEntry{newClientEntry("a", "soy-edit")}, true)
	})
	c.checkConflicts(north, unknownHistory)
	c.resolveAll(merge.TakeSource, unknownHistory)
	c.CheckLists("soy-edit")
	c.restoreFullURL("soy-edit", "south")
	c.checkConflicts(north, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex soy-edit")
}

func TestUndoRemembersABlindDeletionAfterAResolution(t *testing.T) {
	c := newMemoryCluster(t)
	deleteBlindly := func() {
		c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return encodeEntries(nil, true) })
	}
	c.restoreLegacyList(formatAllergy("a", 0, "latex"))
	deleteBlindly()
	next := c.newImport("north", formatAllergy("a", 0, "latex"))
	c.checkConflicts(next, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex")
	deleteBlindly()
	c.checkUndo("north-1", 0)
	c.checkConflicts(next, merge.ReasonBothChanged)
	c.CheckLists("")
}

func TestTakeSourceRemovesItsOwnEntryBesideAnotherSourcesEdit(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
	var staleEntries []clientEntry
	c.Memory.EditValue(formatKey(0), false, func(value []byte) []byte {
		staleEntries = parseEntries(value)
		return value
	})
	move := c.newImport("north", formatAllergy("a", 1, "latex")).sharePatientIDs()
	c.checkConflicts(move)
	// The blind write brings back north's entry, after an edit of south's, and drops each fullUrl.
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte {
		return encodeEntries([]clientEntry{newClientEntry("a", "soy-edit"), staleEntries[0]}, true)
	})
	c.checkConflicts(move, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("soy-edit", "latex")
}

func TestTakeSourceOfUnknownOrderKeepsAnotherSourcesEdit(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")).sharePatientIDs())
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte {
		return encodeEntries([]clientEntry{newClientEntry("a", "soy-edit")}, true)
	})
	undated := c.newImport("north", formatAllergy("a", 0, "nickel")).sharePatientIDs().omitExportTime()
	conflicts := c.checkConflicts(undated, unknownHistory, merge.ReasonUnknownOrder)
	resolution := c.newImport("north")
	c.checkConflicts(resolution.resolveConflicts(merge.TakeSource, conflicts[1]), unknownHistory, merge.ReasonUnknownOrder)
	c.CheckLists("soy-edit")
	c.restoreFullURL("soy-edit", "south")
	conflicts = c.checkConflicts(resolution, unknownHistory, merge.ReasonUnknownOrder)
	// The other conflict is not among the resolutions.
	c.checkConflicts(resolution.resolveConflicts(merge.TakeSource, conflicts[1]), unknownHistory)
	c.CheckLists("nickel soy-edit")
}

// restoreFullURL gives the entry with code in patient 0's list the fullUrl of the resource a of source.
func (c *testCluster) restoreFullURL(code, source string) {
	c.Memory.EditValue(formatKey(0), false, func(value []byte) []byte {
		entries := parseEntries(value)
		index := slices.IndexFunc(entries, func(entry clientEntry) bool { return entry.GetCode() == code })
		entries[index].FullURL = fhir.FormatFullURL(source, "AllergyIntolerance/a")
		return encodeEntries(entries, false)
	})
}

func TestTakeSourceKeepsAConflictWhoseEntryMayBeAnotherSources(t *testing.T) {
	for owner, expected := range map[string]string{"north": "rubber", "south": "edited rubber"} {
		t.Run(owner, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
			c.ReplaceCode("latex", "")
			c.ReplaceCode("soy", "edited")
			next := c.newImport("north", formatAllergy("a", 0, "rubber")).sharePatientIDs()
			c.checkConflicts(next, merge.ReasonBothChanged)
			c.resolveAll(merge.TakeSource, merge.ReasonBothChanged)
			c.CheckLists("edited")
			c.restoreFullURL("edited", owner)
			c.checkConflicts(next, merge.ReasonBothChanged)
			c.resolveAll(merge.TakeSource)
			c.CheckLists(expected)
		})
	}
}

func TestEntryOfAnInterruptedWriteIsNotAnotherSourcesEdit(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "soy")))
	c.runBeforeWrite(formatKey(0), func(write func() error) error { return errors.Join(errKilled, write()) })
	c.checkError(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs(), errKilled)
	next := c.newImport("north", formatAllergy("a", 0, "rubber")).sharePatientIDs().markComplete()
	c.runBeforeWrite(formatKey(0), func(func() error) error { return errKilled })
	c.checkError(next, errKilled)
	c.Memory.EditValue(formatKey(0), true, func(value []byte) []byte { return encodeEntries(parseEntries(value), true) })
	c.checkConflicts(c.newImport("south", formatAllergy("a", 1, "soy")))
	c.checkConflicts(next, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("rubber", "soy")
}

func TestBlindWriteThatRevertsToAnInterruptedWriteIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.runBeforeWrite(formatKey(0), func(write func() error) error { return errors.Join(errKilled, write()) })
	c.checkError(c.newImport("north", formatAllergy("a", 0, "latex")), errKilled)
	stale, err := c.Records.Read(t.Context(), formatKey(0))
	requireNoError(t, err)
	next := c.newImport("north", formatAllergy("a", 0, "rubber")).markComplete()
	c.checkConflicts(next)
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return stale.Value })
	c.checkConflicts(next, unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("rubber")
}
