package bulk

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestKnownBugUndoLogHasNoLimitInBytes(t *testing.T) {
	knownbug.ExpectFailure(t, "KB34", `the undo log has \d+ bytes`, func(t *testing.T) {
		c := newMemoryCluster(t)
		const listBytes = 100_000
		for index := range maxRunCount {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, strings.Repeat(fmt.Sprint(index), listBytes))))
		}
		logBytes := 0
		for _, record := range c.memory.records {
			part, _, _ := decodeState[undoPart](record.Plaintext) // any other record has no Chunk
			logBytes += len(part.Chunk)
		}
		if 2*logBytes > 5*listBytes {
			t.Errorf("the undo log has %d bytes, expected at most 2.5 times the list's %d", logBytes, listBytes)
		}
	})
}

func TestKnownBugDryRunListsAPendingWriteThatNeverTakesEffect(t *testing.T) {
	knownbug.ExpectFailure(t, "import-30", "the dry run removes 1 entries, and the import 0", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.records = promisedStore{c.memory}
		c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1))
		c.killBeforeWrite(c.newDeletion(2), formatKey(0))
		next, removedCounts := c.newImport("north", formatAllergy("b", 1, "soy")), map[bool]int64{}
		for _, next.IsDryRun = range []bool{true, false} {
			result, _, err := c.runImport(t.Context(), next)
			requireNoError(t, err)
			removedCounts[next.IsDryRun] = result.Entries.Removed
		}
		if removedCounts[true] != removedCounts[false] {
			t.Errorf("the dry run removes %d entries, and the import %d", removedCounts[true], removedCounts[false])
		}
	})
}

// In each of the following cases, another history gives import the same input and needs the opposite result.

func TestKnownBugFirstImportWithholdsFromAnEmptyList(t *testing.T) {
	knownbug.ExpectFailure(t, "import-24", "Reason:unknown-history", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.putText(`{"resourceType":"Bundle"}`)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	})
}

func TestKnownBugRemovedPrecisionIsNoEdit(t *testing.T) {
	knownbug.ExpectFailure(t, "KB12", `conflicts = \[\], error <nil>`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", strings.Replace(formatAllergy("a", 0, "latex"), "1.0", "0.50", 1)))
		c.replaceText("0.50", "0.5")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")), bothChanged)
	})
}

func TestKnownBugUndatedDeletionOverridesAReusedID(t *testing.T) {
	knownbug.ExpectFailure(t, "KB13", `patient 0 has "", expected "reused"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		next := c.newImport("north", formatAllergy("a", 0, "reused"))
		c.addDeletions(&next, "a")
		c.checkListsUnlessReported(next, "reused")
	})
}

func TestKnownBugLateAndMisdatedExportLooksNew(t *testing.T) {
	knownbug.ExpectFailure(t, "KB14", `patient 0 has "active", expected "stopped"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		older := c.newImport("north", formatAllergy("a", 0, "active"))
		c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "stopped")), 2))
		c.checkListsUnlessReported(c.setDay(older, 3), "stopped")
	})
}

func TestKnownBugFileThatLostALineRemovesItsEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "KB14", `patient 0 has "", expected "latex"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		var lines []string
		for index := range 10 {
			lines = append(lines, formatAllergy(fmt.Sprint(index), 1, "dust"))
		}
		c.checkConflicts(c.newImport("north", append(lines, formatAllergy("last", 0, "latex"))...))
		c.checkListsUnlessReported(c.newImport("north", lines...).markComplete().limitRemovals(), "latex")
	})
}

func TestKnownBugSkippedIncrementalExportIsUnnoticed(t *testing.T) {
	knownbug.ExpectFailure(t, "KB14", `patient 0 has "active", expected "stopped"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "active")), 1))
		// The export of day 2, which is never imported, has the code stopped.
		c.checkListsUnlessReported(c.setDay(c.newImport("north", formatAllergy("b", 1, "soy")), 3), "stopped")
	})
}

func TestKnownBugOnlyListOfTheFirstReleaseGetsARemovedEntryBack(t *testing.T) {
	knownbug.ExpectFailure(t, "KB15", `patient 0 has "latex refuted", expected "latex"`, func(t *testing.T) {
		newMemoryCluster(t).checkBlindlyEditedLegacyList()
	})
}

// checkListsUnlessReported accepts a refusal or a conflict in place of the expected list of patient 0.
func (c *testCluster) checkListsUnlessReported(next testImport, expected string) {
	if _, conflicts, err := c.runImport(c.t.Context(), next); err == nil && len(conflicts) == 0 {
		c.checkLists(expected)
	}
}
