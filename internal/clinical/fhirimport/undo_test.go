package fhirimport

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (c *testCluster) undoRun(runID string) (ImportResult, error) {
	return c.undoReviewedRun(runID, modelChartIDs)
}

func (c *testCluster) checkUndo(runID string, expectedConflictCount int64) {
	c.t.Helper()
	if result, err := c.undoRun(runID); err != nil || result.ConflictCount != expectedConflictCount {
		c.t.Fatalf(
			"the undo left %d conflicts, error %v; expected %d",
			result.ConflictCount,
			err,
			expectedConflictCount,
		)
	}
}

func (c *testCluster) checkUndoRefusal(runID, expectedText string) {
	c.t.Helper()
	if _, err := c.undoRun(runID); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("error = %v, expected it to contain %q", err, expectedText)
	}
}

// importByMistake returns north's second export, which is incremental, after it was imported as complete.
func (c *testCluster) importByMistake() testImport {
	c.checkConflicts(
		c.newImport(
			"north",
			formatAllergy("a", 0, "penicillin"),
			formatAllergy("b", 1, "latex"),
			formatAllergy("c", 2, "active"),
		),
	)
	incremental := c.newImport("north", formatAllergy("d", 0, "peanut"), formatAllergy("c", 2, "stopped"))
	c.checkConflicts(incremental.markComplete())
	c.CheckLists("peanut", "", "stopped")
	return incremental
}

func TestUndoKeepsLaterWritesAndIsNotReverted(t *testing.T) {
	c := newMemoryCluster(t)
	incremental := c.importByMistake()
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "egg")).sharePatientIDs())
	c.checkConflicts(c.newImport("north", formatAllergy("e", 1, "fish")))
	c.Memory.EditValue(formatKey(1), false, func(value []byte) []byte {
		return encodeEntries(append(parseEntries(value), newClientEntry("x", "sulfa")), true)
	})
	for range 2 {
		c.checkUndo("north-2", 0)
		c.CheckLists("egg penicillin", "fish latex sulfa", "active")
	}
	c.checkConflicts(incremental)
	c.checkConflicts(c.newImport("north", formatAllergy("f", 1, "milk")))
	c.CheckLists("egg peanut penicillin", "fish latex milk sulfa", "stopped")
}

func TestUndoSurvivesAKillAtEveryWrite(t *testing.T) {
	for killedIndex, isKilled := 0, true; isKilled; killedIndex++ {
		for _, isWritten := range []bool{false, true} {
			c := newMemoryCluster(t)
			c.importByMistake()
			remainingCount := killedIndex + 1
			c.Memory.InterceptWrite = func(_ string, write func() error) error {
				if remainingCount--; remainingCount > 0 {
					return write()
				} else if remainingCount == 0 && isWritten {
					return errors.Join(errKilled, write())
				}
				return errKilled
			}
			_, err := c.undoRun("north-2")
			isKilled, c.Memory.InterceptWrite = errors.Is(err, errKilled), nil
			_, conflicts, err := c.runImport(t.Context(), c.newImport("north", formatAllergy("e", 3, "fish")))
			requireNoError(t, err)
			lists := fmt.Sprint(c.ListCodes(formatKey(0)), c.ListCodes(formatKey(1)), c.ListCodes(formatKey(2)))
			if len(conflicts) == 0 && lists != "[peanut] [] [stopped]" &&
				lists != "[penicillin] [latex] [active]" {
				t.Fatalf("after a kill at write %d the lists are %s, expected a conflict", killedIndex, lists)
			}
			c.checkUndo("north-2", 0)
			c.CheckLists("penicillin", "latex", "active", "fish")
		}
	}
}

func TestUndoOfAnEditedEntryIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "a1"), formatAllergy("b", 0, "b1")))
	c.ReplaceCode("b1", "b-edit")
	next := c.newImport("north", formatAllergy("a", 0, "a2"), formatAllergy("b", 0, "b2"))
	c.checkConflicts(next.resolveConflicts(merge.TakeSource, c.checkConflicts(next, merge.ReasonBothChanged)...))
	c.ReplaceCode("a2", "a-edit")
	c.checkUndo("north-2", 1)
	c.CheckLists("a-edit b-edit")
	c.resolveAll(merge.TakeSource)
	c.CheckLists("a1 b-edit")
}

func TestUndoFreesASourceFromAWrongDate(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "a1")))
	misdated := c.newImport("north", formatAllergy("a", 0, "a2")).markComplete()
	misdated.ExportedAt = misdated.ExportedAt.AddDate(10, 0, 0)
	c.checkConflicts(misdated)
	next := c.newImport("north", formatAllergy("a", 0, "a3"))
	c.checkConflicts(next, unordered)
	c.checkUndoRefusal("north-2", "run north-3 was interrupted, or dealt with exports out of order")
	c.checkUndoRefusal("north-4", "has no run north-4")
	c.checkUndoRefusal("south-1", `no source "south"`)
	c.checkUndo("north-3", 0)
	c.checkUndo("north-2", 0)
	c.CheckLists("a1")
	c.checkConflicts(next)
	c.CheckLists("a3")
}

func TestUndoRevertsAMedicationInTheListsOfLaterRuns(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r1", 0, "1"), formatMedication("1", "warfarin")))
	c.checkConflicts(
		c.newImport(
			"north",
			formatMedication("1", "wrong"),
			formatRequest("r2", 0, "2"),
			formatMedication("2", "insulin"),
		),
	)
	c.checkConflicts(c.newImport("north", formatRequest("r3", 1, "1"), formatRequest("r4", 1, "2")))
	c.checkUndo("north-2", 1) // r3 may have been written for the undone version
	c.resolveAll(merge.TakeSource)
	c.checkRequests(0, "r1 warfarin")
	c.checkRequests(1, "insulin r3 r4 warfarin")
}

func TestUndoRestoresAListOfTheLargestSize(t *testing.T) {
	c := newMemoryCluster(t)
	longCode := strings.Repeat("x", wire.MaxValueBytes-1000)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, longCode)))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "short")))
	c.checkUndo("north-2", 0)
	c.CheckLists(longCode)
}

func TestUndoLogsAreBounded(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "withdrawn")))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "latex")))
	for index := range 3 * maxRunCount {
		c.checkConflicts(c.newImport("north", formatAllergy("b", 0, fmt.Sprint("b", index))))
	}
	keyCount := 0
	for key, record := range c.Memory.Records {
		part, _, _ := bulk.DecodeState[undoPart](record.Plaintext)
		if strings.Contains(key, "/undo/") {
			keyCount++
		}
		if bytes.Contains(part.Chunk, []byte("withdrawn")) {
			t.Errorf("%s still has a resource that was replaced %d runs ago", key, 3*maxRunCount)
		}
	}
	if keyCount != maxRunCount+2 {
		t.Errorf("the undo logs have %d keys, expected %d and 2 tombstones", keyCount, maxRunCount)
	}
	c.checkUndoRefusal("north-22", "can no longer be undone")
	for number := 23; number <= 32; number++ {
		c.checkUndo(formatRunID("north", int64(number)), 0)
	}
	c.CheckLists("b19", "latex")
}

func TestRestoredListKeepsWhatAnImportRemoved(t *testing.T) {
	c := newMemoryCluster(t)
	penicillin := formatAllergy("a", 0, "penicillin")
	c.checkConflicts(c.newImport("north", penicillin).markComplete())
	saved, backupTime := c.Memory.Records[formatKey(0)].Plaintext, time.Now().UnixMicro()
	incremental := c.newImport("north", formatAllergy("b", 0, "peanut"))
	c.checkConflicts(incremental.markComplete())
	_, err := c.restoreRecord(t.Context(), saved, backupTime)
	requireNoError(t, err)
	c.checkConflicts(incremental, merge.ReasonOutOfDate)
	c.checkConflicts(c.newImport("north", formatAllergy("c", 0, "fish")), merge.ReasonOutOfDate)
	c.CheckLists("fish peanut penicillin")
	c.checkConflicts(c.newImport("north", penicillin))
}

func TestRestoreOverwritesALedgerOnlyWithACauseAndAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	for _, source := range []string{"north", "south"} {
		c.checkConflicts(c.newImport(source, formatAllergy("a", 0, source)).sharePatientIDs())
	}
	saved := c.beginBackup().Finish()
	restorePrefix := func(prefix string) {
		c.restoreBackups(backup.RestoreOptions{Overwrite: true, Prefixes: []string{prefix}}, saved)
	}
	for _, source := range []string{"north", "south"} {
		c.checkConflicts(c.newImport(source, formatAllergy("b", 0, source+"-later")).sharePatientIDs())
	}
	c.Memory.EditValue(
		formatShardKey("north", plan.GetShard(formatKey(0))),
		true,
		func([]byte) []byte { return []byte("junk") },
	)
	restorePrefix(bulk.StatePrefix)
	deletion := c.newImport("south")
	c.addDeletions(&deletion, "b")
	c.checkConflicts(deletion)
	c.CheckLists("north north-later south")
	c.checkConflicts(c.newImport("north"), causeRestoredLedger)
	c.resolveAll(merge.KeepStored)
	restorePrefix(bulk.StatePrefix + "south/")
	c.checkConflicts(c.newImport("south"), causeRestoredLedger)
}

func TestUndoCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner().UseConfig(c.Processes.ClientConfigPath())
	r.WriteFile("complete", formatAllergy("a", 0, "penicillin"), formatAllergy("b", 1, "latex"))
	r.WriteFile("incremental", formatAllergy("c", 0, "peanut"))
	r.CheckCommand("import --source north --request $export --complete --exported-at 2026-01-01T00:00:00Z complete", 0, "run north-1")
	const mistake = "import --source north --complete --exported-at 2026-01-02T00:00:00Z incremental "
	r.CheckCommand(mistake, 1, "--max-removals 2")
	r.CheckCommand(mistake+"--dry-run", 1, "would remove Patient/1/AllergyIntolerance AllergyIntolerance/b")
	output, err := r.NewCommand(mistake + "--dry-run --json --max-removals 2").Output()
	var report struct{ Changes []merge.EntryChange }
	if err := errors.Join(err, json.Unmarshal(output, &report)); err != nil || len(report.Changes) != 3 {
		t.Errorf("the report is %s, error %v; expected 3 changes", output, err)
	}
	c.CheckLists("penicillin", "latex")
	r.CheckCommand(mistake+"--max-removals 2 --json", 0, `"run": "north-2"`)
	requireNoError(t, c.AppendEntry(1, "sulfa"))
	r.CheckCommand("import undo north", 2, "such as north-12")
	r.CheckCommand("import undo --dry-run north-2", 0, "would add Patient/0/AllergyIntolerance AllergyIntolerance/a")
	c.CheckLists("peanut", "sulfa")
	r.CheckCommand("import undo north-2", 0, "2 added, 0 updated, 1 removed")
	c.CheckLists("penicillin", "latex sulfa")

	r.CheckCommand("import conflicts", 0, "no open conflicts")
	r.WriteFile("undated", formatAllergy("a", 0, "amoxicillin"))
	r.CheckCommand("import --source north --allow-gap undated", 6, "--exported-at")
	r.CheckCommand("import --source north --since 2026-01-01T00:00:00Z --exported-at 2026-01-02T00:00:00Z incremental", 6, "1 added")
	r.CheckCommand("import conflicts --source nort", 1, `no source "nort"`)
	r.CheckCommand(
		"import conflicts",
		6,
		"north: conflict (unknown-order): Patient/0/AllergyIntolerance AllergyIntolerance/a",
	)
	output, _ = r.NewCommand("import conflicts --source north --json").Output() // it exits with 6
	requireNoError(t, os.WriteFile(filepath.Join(r.Directory, "lines"), output, 0o600))
	r.CheckCommand("import --source north --take-source lines", 0, "1 updated")
	c.CheckLists("amoxicillin peanut", "latex sulfa")
}

func TestEntryOfTheFirstReleaseIsReportedAgainAfterAnUndo(t *testing.T) {
	for _, isResolved := range []bool{false, true} {
		c := newMemoryCluster(t)
		moved := formatAllergy("a", 1, "latex")
		c.storeLegacyList(0, formatAllergy("a", 0, "latex"))
		c.storeLegacyList(1, moved)
		c.storeLegacyList(2, formatAllergy("b", 2, "soy")) // the source has removed b
		adoption := c.newImport("north", moved).markComplete()
		c.checkConflicts(adoption, unknownHistory, unknownHistory)
		if isResolved {
			c.resolveAll(merge.TakeSource)
			c.checkUndo("north-2", 2)
		}
		c.checkUndo("north-1", 0)
		c.CheckLists("latex", "latex", "soy")
		c.checkConflicts(adoption, unknownHistory, unknownHistory)
		c.resolveAll(merge.TakeSource)
		c.CheckLists("", "latex", "")
	}
}

func TestUndoRefusesAfterARepetitionOfAnOlderEqualVersion(t *testing.T) {
	c := newMemoryCluster(t)
	latex, soy := formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "soy")
	first := c.newImport("north", latex).omitExportTime()
	c.checkConflicts(first)
	c.checkConflicts(c.newImport("north", soy).markComplete())
	c.checkConflicts(c.newImport("north", latex, soy).markComplete())
	c.checkConflicts(first)
	c.checkUndoRefusal("north-3", "undo it first")
	c.checkUndo("north-4", 0)
	c.checkUndo("north-3", 0)
	c.CheckLists("", "soy")
}

func TestImportThatYieldsToAnUndoneStateStaysUnfinished(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "mild")), 1))
	c.checkConflicts(c.newDeletion(3))
	c.runBeforeWrite(getLedgerKey(formatKey(0)), func(func() error) error { return errKilled })
	if _, err := c.undoRun("north-2"); err == nil {
		t.Fatal("the undo finished, expected an interruption")
	}
	skipped := c.setDay(c.newImport("north", formatAllergy("a", 0, "severe")), 2)
	c.checkError(skipped, nil)
	c.checkError(c.newImport("north", formatAllergy("b", 1, "soy")), nil)
	c.checkUndo("north-4", 1) // which finishes the first undo
	c.checkConflicts(skipped)
	c.CheckLists("severe")
}

func TestKilledUndoCanFinishAfterAnImportThatWaitsForIt(t *testing.T) {
	for _, isUnordered := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "mild")), 1))
		c.checkConflicts(c.newDeletion(3))
		c.runBeforeWrite(getLedgerKey(formatKey(0)), func(func() error) error { return errKilled })
		c.checkUndoRefusal("north-2", errKilled.Error())
		next := c.newImport("north", formatAllergy("a", 0, "severe"))
		if isUnordered {
			c.checkConflicts(next.omitExportTime(), unordered, causeInterruptedUndo)
			c.checkUndoRefusal("north-2", "undo it first")
			continue
		}
		next = c.setDay(next, 2)
		c.checkConflicts(next, causeInterruptedUndo, causeInterruptedImport)
		c.checkUndoRefusal("north-1", "undo it first")
		c.checkUndo("north-2", 1)
		c.checkConflicts(next)
		c.CheckLists("severe")
		c.checkUndo("north-3", 0)
		c.CheckLists("mild")
	}
}
