package fhirimport

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

const (
	partialOutcome = `{"resourceType":"OperationOutcome","issue":[{"severity":"error","code":"timeout"}]}`
	unordered      = merge.ReasonUnknownOrder
	unknownHistory = merge.ReasonUnknownHistory
)

// listOpenConflicts returns them sorted by key and resource.
func (c *testCluster) listOpenConflicts(source string) (conflicts []merge.Conflict) {
	store := &bulk.StateStore{Cluster: c.Connection}
	requireNoError(c.t, visitConflicts(c.t.Context(), store, source, func(conflict merge.Conflict) error {
		conflicts = append(conflicts, conflict)
		return nil
	}))
	sortConflicts(conflicts)
	return conflicts
}

// resolveAll resolves the open conflicts of north without an export.
func (c *testCluster) resolveAll(resolution merge.Resolution, expectedRemaining ...merge.Reason) {
	c.t.Helper()
	c.checkConflicts(
		c.newImport("north").resolveConflicts(resolution, c.listOpenConflicts("north")...),
		expectedRemaining...)
}

// checkRefusal expects an error that contains expectedText, and no write of a list.
func (c *testCluster) checkRefusal(next testImport, expectedText string) {
	c.t.Helper()
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if strings.HasPrefix(key, "Patient/") || strings.Contains(key, "/ledger/") {
			c.t.Errorf("the refused import wrote %s", key)
		}
		return write()
	}
	if _, _, err := c.runImport(c.t.Context(), next); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("error = %v, expected it to contain %q", err, expectedText)
	}
	c.Memory.InterceptWrite = nil
}

func (c *testCluster) addPatientMap(next testImport, rows ...string) testImport {
	patientMap, err := fhir.LoadPatientMap(
		c.writeLines(append([]string{"source_id,patient_id,same_as"}, rows...)...)[0],
	)
	requireNoError(c.t, err)
	next.HasPatientMap, next.input.PatientMap = true, patientMap
	return next
}

func TestConflictIsReportedByEveryLaterImport(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.ReplaceCode("active", "annotated")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")), merge.ReasonBothChanged)
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")), merge.ReasonBothChanged)
	if open := c.listOpenConflicts("north"); !slices.Equal(open, conflicts) {
		t.Errorf("the open conflicts are %v, expected %v", open, conflicts)
	}
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "egg")).sharePatientIDs())
	c.resolveAll(merge.TakeSource)
	c.CheckLists("egg stopped", "soy")
}

func TestConflictsKeepABoundedAmountOfText(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.ReplaceCode("active", "annotated")
	longCode := strings.Repeat("x", maxConflictTextBytes)
	next := c.newImport("north", formatAllergy("a", 0, longCode))
	conflicts := c.checkConflicts(next, merge.ReasonBothChanged)
	c.resolveAll(merge.TakeSource, merge.ReasonBothChanged)
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, conflicts...))
	c.CheckLists(longCode)
}

func TestOnlyAgreeingEvidenceOrdersAnExport(t *testing.T) {
	// Each number is a day, or 0 if that evidence is missing.
	// The first export has the day 5 wherever the second has one.
	for _, test := range []struct {
		exportDay, updateDay, fileDay int
		expected                      string
	}{
		{6, 6, 6, "second"}, {6, 0, 6, "second"}, {0, 6, 6, "second"}, {6, 5, 6, "second"},
		{4, 4, 4, "first"}, {4, 0, 4, "first"}, {0, 4, 4, "first"},
		{6, 4, 6, "conflict"}, {0, 4, 6, "conflict"}, {4, 0, 6, "conflict"}, {4, 4, 6, "conflict"},
		{4, 6, 6, "conflict"}, {6, 6, 4, "conflict"}, {4, 6, 4, "conflict"},
		{0, 0, 6, "conflict"}, {0, 0, 4, "conflict"}, {0, 5, 6, "conflict"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newMemoryCluster(t)
			newExport := func(code string, exportDay, updateDay, fileDay int) testImport {
				line := formatAllergy("a", 0, code)
				if test.updateDay != 0 {
					line = addLastUpdated(line, updateDay)
				}
				next := c.newImport("north", line).omitExportTime()
				if test.exportDay != 0 {
					next.ExportedAt = getDay(exportDay)
				}
				requireNoError(t, os.Chtimes(next.input.Paths[0], time.Time{}, getDay(fileDay)))
				return next
			}
			first, second := newExport(
				"first",
				5,
				5,
				5,
			), newExport(
				"second",
				test.exportDay,
				test.updateDay,
				test.fileDay,
			)
			c.checkConflicts(first)
			if test.expected != "conflict" {
				c.checkConflicts(second)
				c.CheckLists(test.expected)
				return
			}
			c.checkConflicts(second, unordered)
			c.checkConflicts(first, unordered) // a repetition is no evidence
			c.CheckLists("first")
			c.resolveAll(merge.TakeSource)
			c.CheckLists("second")
		})
	}
}

func TestUndatedExportAddsNothingThatACompleteOneLacked(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).omitExportTime())
	c.checkConflicts(
		c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")).
			omitExportTime().
			markComplete(),
	)
	late := c.newImport("north", formatAllergy("c", 0, "egg"))
	c.checkConflicts(late.omitExportTime(), unordered)
	c.CheckLists("latex soy")
	c.checkConflicts(late)
	c.CheckLists("egg latex soy")
}

func TestInterruptedImportIsAConflictUntilItIsFinished(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		c := newMemoryCluster(t)
		killed := c.newImport("north", formatAllergy("a", 0, "latex"))
		c.runBeforeWrite(
			formatShardKey("north", plan.GetShard(formatKey(0))),
			func(func() error) error { return errKilled },
		)
		c.checkError(killed, errKilled)
		c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")), causeInterruptedImport)
		if !isRepeated {
			killed = c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "soy")).markComplete()
		}
		c.checkConflicts(killed)
		c.CheckLists("latex", "soy")
	}
}

func TestBlindWriteOfAStaleListIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(
		c.newImport(
			"north",
			formatAllergy("a", 0, "active"),
			formatAllergy("b", 0, "withdrawn"),
			formatAllergy("d", 0, "egg"),
		),
	)
	stale := c.Memory.Records[formatKey(0)].Value
	lines := []string{
		formatAllergy("a", 0, "stopped"),
		formatAllergy("c", 0, "penicillin"),
		formatAllergy("d", 0, "egg"),
	}
	c.checkConflicts(c.newImport("north", lines...).markComplete())
	c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return stale })
	conflicts := c.checkConflicts(
		c.newImport("north", lines...).markComplete(),
		unknownHistory,
		unknownHistory,
		unknownHistory,
	)
	c.CheckLists("active egg withdrawn")
	c.checkConflicts(
		c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[1]),
		unknownHistory,
		unknownHistory,
	)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("egg penicillin stopped withdrawn")

	// Neither an accepted difference nor the edit of an entry that has had one version is a conflict.
	c.Memory.EditValue(
		formatKey(0),
		true,
		func(value []byte) []byte { return bytes.Replace(value, []byte("egg"), []byte("eggs"), 1) },
	)
	c.checkConflicts(c.newImport("north", lines...).markComplete())
	c.CheckLists("eggs penicillin stopped withdrawn")
}

func TestReturningResourceDoesNotUndoADeletion(t *testing.T) {
	c := newMemoryCluster(t)
	latex, soy := formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")
	c.checkConflicts(c.newImport("north", latex, soy))
	c.ReplaceCode("latex", "")
	c.checkConflicts(c.newImport("north", soy).markComplete())
	c.checkConflicts(c.newImport("north", latex, soy).markComplete(), merge.ReasonBothChanged)
	c.CheckLists("soy")
}

func TestPatientMergeIsAConflictUntilItIsAccepted(t *testing.T) {
	const format = `{"resourceType":"Patient","id":"%d","gender":%q,` +
		`"link":[{"other":{"reference":"Patient/%d"},"type":%q}]}`
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, 0, "male", 1, "seealso"), formatAllergy("a", 0, "latex")))
	const merged = merge.ReasonPatientMerged
	c.checkConflicts(
		c.newImport("north", fmt.Sprintf(format, 0, "male", 1, "replaced-by"), formatAllergy("a", 1, "latex")),
		merged,
	)
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, 2, "male", 3, "replaces")), merged, merged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, 0, "other", 1, "replaced-by")))
	c.CheckLists("", "latex")

	// With same_as, both patients have one chart.
	south := c.newImport(
		"south",
		fmt.Sprintf(format, 7, "male", 8, "replaced-by"),
		fmt.Sprintf(format, 8, "male", 7, "replaces"),
		formatAllergy("a", 7, "egg"),
		formatAllergy("b", 8, "soy"),
	)
	c.checkConflicts(c.addPatientMap(south, "7,4,8", "8,4"))
	c.CheckLists("", "latex", "", "", "egg soy")
}

func TestTwoPeopleUnderOneIDAreAConflict(t *testing.T) {
	const format = `{"resourceType":"Patient","id":"%d","name":[{"family":%q,"given":["G"]}],"birthDate":%q}`
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, 0, "A", "1950-01-01")))
	c.checkConflicts(c.addPatientMap(c.newImport("east", fmt.Sprintf(format, 7, "A.", "1950-01-01")), "7,0"))
	south := c.addPatientMap(c.newImport("south", fmt.Sprintf(format, 8, "B", "2015-05-05")), "8,0")
	c.checkConflicts(south, identityReason)
}

func TestEntryOfTheFirstReleaseIsReportedOnceItsResourceLeaves(t *testing.T) {
	c := newMemoryCluster(t)
	moved, later := formatAllergy("a", 1, "latex"), formatAllergy("b", 2, "soy")
	c.storeLegacyList(0, formatAllergy("a", 0, "latex"))
	c.storeLegacyList(1, moved)
	c.storeLegacyList(2, later)
	c.storeLegacyList(3, formatAllergy("c", 3, "egg"))
	ScanRecords := c.ScanRecords
	c.ScanRecords = nil // a client's certificate
	c.checkConflicts(c.newImport("north", moved), causeLegacyLists)
	c.ScanRecords = ScanRecords
	c.checkConflicts(c.newImport("north", moved), unknownHistory)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("", "latex", "soy", "egg")

	c.ScanRecords = nil
	conflicts := c.checkConflicts(
		c.newImport("north", moved, formatAllergy("b", 1, "soy")).markComplete(),
		unknownHistory,
		unknownHistory,
	)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[0]), unknownHistory)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", moved, formatAllergy("b", 1, "soy")).markComplete())
	c.CheckLists("", "latex soy", "", "egg")
}

func TestResumedMoveDoesNotRevertALaterDeletion(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	deletion := c.newImport("north") // the newest export, although its date precedes that of the move
	move := c.newImport("north", formatAllergy("a", 1, "latex"))
	c.addDeletions(&deletion, "a")
	move.Concurrency = 1
	newShard := fmt.Sprint("/ledger/", plan.GetShard(formatKey(1)))
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if strings.HasSuffix(key, newShard) {
			return errKilled
		}
		return write()
	}
	c.checkError(move, errKilled)
	c.Memory.InterceptWrite = nil
	c.CheckLists("", "")
	c.checkConflicts(deletion, causeInterruptedImport)
	c.checkConflicts(move, unordered)
	c.CheckLists("", "")
}

func TestCompleteExportFinishesAnInterruptedUndatedDeletion(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "latex"), 1))
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 1, "latex"), 2))
	deletion := c.newDatedImport(formatAllergy("b", 0, "soy"), 3)
	c.addDeletions(&deletion, "a")
	deletion.Concurrency = 1 // so that only the ledger of patient 0 records the deletion
	c.runBeforeWrite(formatKey(0), func(func() error) error { return errKilled })
	c.checkError(deletion, errKilled)
	c.CheckLists("", "latex")
	// Without an export time, the interrupted run itself stays a conflict.
	c.checkConflicts(c.newDatedImport(formatAllergy("b", 0, "soy"), 4).markComplete(), causeInterruptedImport)
	c.CheckLists("soy", "")
}
