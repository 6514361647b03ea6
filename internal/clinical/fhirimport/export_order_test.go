package fhirimport

import (
	"os"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// setDay makes next an export of day, which was downloaded at once.
func (c *testCluster) setDay(next testImport, day int) testImport {
	for _, paths := range [][]string{next.input.Paths, next.input.DeletedPaths} {
		for _, path := range paths {
			requireNoError(c.t, os.Chtimes(path, time.Time{}, getDay(day)))
		}
	}
	next.ExportedAt = getDay(day)
	return next
}

// newDeletion returns an export that deletes the allergy a.
func (c *testCluster) newDeletion(day int) testImport {
	next := c.newImport("north")
	c.addDeletions(&next, "a")
	return c.setDay(next, day)
}

func TestLeftoverFileRevivesNoResource(t *testing.T) {
	for _, isCopied := range []bool{false, true} {
		c := newMemoryCluster(t)
		line := formatAllergy("a", 0, "latex")
		if isCopied { // only the line's date shows its age
			line = addLastUpdated(line, 1)
		}
		leftover := c.setDay(c.newImport("north", line), 1)
		c.checkConflicts(leftover)
		c.checkConflicts(c.newDeletion(2))
		if isCopied {
			c.setDay(leftover, 3)
		}
		next := c.setDay(c.newImport("north", formatAllergy("b", 1, "soy")), 3)
		next.input.Paths = append(next.input.Paths, leftover.input.Paths...)
		c.checkConflicts(next, unordered)
		c.CheckLists("", "soy")
	}
}

func TestDeletionInAnOlderFileOverridesNoResource(t *testing.T) {
	c := newMemoryCluster(t)
	next := c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 2)
	next.input.DeletedPaths = c.newDeletion(1).input.DeletedPaths
	c.checkRefusal(next, "import each export separately")
}

func TestOlderExportAddsNoResourceThatLeftItsPatient(t *testing.T) {
	const line = `{"resourceType":"Observation","id":"o","code":"MRSA","subject":{"reference":"Patient/0"}}`
	for _, corrected := range []string{strings.Replace(line, "Patient", "Location", 1), strings.Replace(line, "subject", "device", 1)} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.setDay(c.newImport("north", corrected), 3))
		c.checkConflicts(c.setDay(c.newImport("north", line), 2))
		c.checkCodes("Patient/0/Observation")
		c.checkConflicts(c.setDay(c.newImport("north", line), 4))
		c.checkCodes("Patient/0/Observation", "MRSA")
	}
}

func TestUndatedEmptyTypeRepeatsNoDatedOne(t *testing.T) {
	c := newMemoryCluster(t)
	emptied := c.setDay(c.newImport("north"), 1)
	emptied.input.EmptyTypes = []string{"AllergyIntolerance"}
	c.checkConflicts(emptied)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 2))
	c.checkConflicts(emptied.omitExportTime(), unordered)
	c.checkConflicts(c.setDay(emptied, 3))
	c.CheckLists("")
}

func TestRowOfTheFirstFormatKeepsItsFilesTime(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "stopped")), 2).omitExportTime())
	c.setRowExports(order.Export{MinTime: 1, Sequence: 1}) // as ledger.DecodeFirstList returns it
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "active")), 1), unordered)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "resumed")), 3))
	c.CheckLists("resumed")
}

func TestOlderUndatedExportRemovesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	older := c.newDatedImport(formatAllergy("a", 0, "mild"), 10)
	deletion := c.newDatedImport(formatAllergy("a", 0, "mild"), 10)
	c.addDeletions(&deletion, "c")
	c.checkConflicts(c.newImport("north", addLastUpdated(formatAllergy("a", 0, "severe"), 20),
		addLastUpdated(formatAllergy("b", 1, "joined"), 1), addLastUpdated(formatAllergy("c", 2, "reused"), 20)).omitExportTime())
	c.checkConflicts(older.markComplete(), unordered)
	c.checkConflicts(deletion, unordered, unordered)
	c.CheckLists("severe", "joined", "reused")
}

func TestOlderExportDoesNotOverrideAnUndatedOneWithoutFiles(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "draft")), 1))
	emptied := c.newImport("north").omitExportTime() // like a pipe, it has no modification time
	emptied.input.EmptyTypes = []string{"AllergyIntolerance"}
	c.checkConflicts(emptied, unordered)
	c.resolveAll(merge.TakeSource)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "active")), 2), unordered)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "resumed")))
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("b", 0, "unseen")), 2), unordered)
	c.CheckLists("resumed")
}

func TestLeftoverFileOfACompleteExportRemovesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	leftover := c.setDay(c.newImport("north", formatAllergy("a", 1, "egg")), 1).markComplete()
	c.checkConflicts(leftover)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("b", 0, "penicillin")), 2))
	next := c.setDay(c.newImport("north", formatPatient(0, "A", 1940)), 3).markComplete()
	next.input.Paths = append(next.input.Paths, leftover.input.Paths...)
	c.checkConflicts(next, unordered)
	c.CheckLists("penicillin", "egg")
}

// setRowExports replaces the export of each row of patient 0.
func (c *testCluster) setRowExports(export order.Export) {
	c.updateRows(formatKey(0), func(row *merge.Row) { row.State.Export = export })
}

// updateRows applies change to each of north's rows of the list with key.
func (c *testCluster) updateRows(key string, change func(*merge.Row)) {
	c.updateSourceRows("north", key, change)
}

func (c *testCluster) updateSourceRows(source, key string, change func(*merge.Row)) {
	store := &bulk.StateStore{Cluster: c.Connection}
	requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, formatShardKey(source, plan.GetShard(key)), func(shard *ledgerShard) error {
		rows := shard.Ledgers[key].Rows
		for name, row := range rows {
			change(&row)
			rows[name] = row
		}
		return nil
	}))
}

func TestDeletionOverridesNoResourceThatWasUpdatedAfterItsDownload(t *testing.T) {
	c := newMemoryCluster(t)
	next := c.newDeletion(2)
	next.input.Paths = c.writeLines(addLastUpdated(formatAllergy("a", 0, "reused"), 2))
	requireNoError(t, os.Chtimes(next.input.Paths[0], time.Time{}, getDay(2).Add(2*time.Minute)))
	requireNoError(t, os.Chtimes(next.input.DeletedPaths[0], time.Time{}, getDay(2).Add(-time.Minute)))
	c.checkRefusal(next, "may be reused")
	requireNoError(t, os.Chtimes(next.input.DeletedPaths[0], time.Time{}, getDay(2).Add(time.Minute)))
	c.checkRefusal(next, "may be reused")
}

func TestLeftoverPartOfACompleteExportRemovesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	leftover := c.setDay(c.newImport("north", formatAllergy("a", 0, "egg")), 1)
	c.checkConflicts(leftover)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("b", 0, "penicillin")), 2))
	next := c.setDay(c.newImport("north", formatAllergy("c", 1, "soy")), 3).markComplete()
	next.input.Paths = append(next.input.Paths, leftover.input.Paths...)
	c.checkConflicts(next, unordered)
	c.CheckLists("egg penicillin", "soy")
}
