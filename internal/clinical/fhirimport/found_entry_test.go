package fhirimport

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// addEntries is a client's conditional write.
func (c *testCluster) addEntries(patient int, entries ...clientEntry) {
	c.Memory.EditValue(formatKey(patient), false, func(value []byte) []byte {
		return encodeEntries(append(parseEntries(value), entries...), false)
	})
}

// replaceText is a client's conditional write of patient 0's list, which keeps all other bytes.
func (c *testCluster) replaceText(oldText, newText string) {
	c.Memory.EditValue(formatKey(0), false, func(value []byte) []byte {
		return bytes.Replace(value, []byte(oldText), []byte(newText), 1)
	})
}

func TestEntryWithAnotherFullURLIsNotTheSources(t *testing.T) {
	c := newMemoryCluster(t)
	entry := newClientEntry("17", "latex")
	entry.FullURL = "https://clinic.example/AllergyIntolerance/17"
	c.addEntries(0, entry)
	c.checkConflicts(c.newImport("north", formatAllergy("17", 0, "penicillin"), formatAllergy("18", 0, "peanut")))
	c.CheckLists("latex peanut penicillin")
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return encodeEntries([]clientEntry{entry}, false) })
	c.checkConflicts(c.newImport("north", formatAllergy("17", 0, "amoxicillin")), bothChanged)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("amoxicillin latex")
}

func TestEntryThatAClientMovedIsAConflictOnceItsSourceChanges(t *testing.T) {
	for _, isFoundEarlier := range []bool{false, true} {
		for line, expected := range map[string]string{"": "soy", formatAllergy("a", 1, "rubber"): "rubber soy"} {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
			c.replaceText("latex", "edit")
			c.addEntries(1, parseEntries(c.Memory.Records[formatKey(0)].Value)...)
			c.ReplaceCode("edit", "")
			soy := formatAllergy("b", 1, "soy")
			if isFoundEarlier {
				c.checkConflicts(c.newImport("north", soy))
			}
			c.checkConflicts(c.newImport("north", soy, line).markComplete(), unknownHistory)
			c.CheckLists("", "edit soy")
			c.resolveAll(merge.TakeSource)
			c.CheckLists("", expected)
		}
	}
}

func TestEntryThatARestoredLedgerLacksFollowsItsSource(t *testing.T) {
	c := newNamedCluster(t, "old")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "pollen"), formatAllergy("b", 1, "pollen")))
	c.addEntries(0, newClientEntry("x", "latex"))
	misfiled, moved := c.newImport("north", formatAllergy("c", 0, "soy")), c.newImport("north", formatAllergy("c", 1, "soy"))
	export := c.beginBackup()
	export.AddRecords(getLedgerKey(formatKey(0)))
	c.checkConflicts(misfiled)
	export.AddRecords(formatKey(0))
	c.checkConflicts(moved)
	c = restoreIntoNewCluster(t, export)
	c.checkConflicts(misfiled, unknownHistory, causeRestoredLedger)
	c.checkConflicts(moved, unknownHistory, causeRestoredLedger)
	c.resolveAll(merge.TakeSource, causeRestoredLedger)
	c.CheckLists("latex pollen", "pollen soy")
}

func TestConflictThatARestoredLedgerLacksIsFoundAgain(t *testing.T) {
	c := newNamedCluster(t, "old")
	line := formatAllergy("a", 0, "penicillin")
	c.checkConflicts(c.newImport("north", line))
	c.PutText(`{"resourceType":"Bundle"}`)
	export, next := c.beginBackup(), c.newImport("north", line)
	export.AddRecords(getLedgerKey(formatKey(0)))
	c.checkConflicts(next, unknownHistory)
	source := export.Finish()
	for _, isImportedAgain := range []bool{true, false} {
		c = newNamedCluster(t, "new")
		c.restoreBackups(backup.RestoreOptions{}, source)
		if isImportedAgain {
			c.checkConflicts(next, unknownHistory, causeRestoredLedger)
		}
		// The run that closes restored-ledger checks every list.
		restored := sourceProblem{Kind: problemRestoredLedger}.getConflict("north")
		c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, restored), unknownHistory)
		c.checkConflicts(next, unknownHistory)
	}
}

func TestUndoOfARunThatABackupOverlappedLeavesNothingUnreported(t *testing.T) {
	for _, hasOldLedger := range []bool{false, true} {
		c := newNamedCluster(t, "old")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "correct")))
		export, wrong := c.beginBackup(), c.newImport("north", formatAllergy("a", 0, "wrong"), formatAllergy("b", 0, "added"))
		export.AddRecords(formatSourceKey("north"))
		if hasOldLedger {
			export.AddRecords(getLedgerKey(formatKey(0)))
		}
		c.checkConflicts(wrong)
		c = restoreIntoNewCluster(t, export)
		result, _, err := c.runImport(t.Context(), wrong)
		requireNoError(t, err)
		if hasOldLedger {
			c.checkUndo(result.RunID, 3)
		} else {
			c.checkUndoRefusal(result.RunID, "backup")
		}
	}
}

func TestRestoredListOfTheFirstReleaseRevivesNoEntrySilently(t *testing.T) {
	c := newMemoryCluster(t)
	lines := []string{formatAllergy("a", 0, "kept"), formatAllergy("b", 0, "deleted"), formatAllergy("c", 0, "moved")}
	c.storeLegacyList(0, lines...)
	saved, backupTime := bulk.GetPlaintext(c.Memory.Records[formatKey(0)]), time.Now().UnixMicro()
	c.checkConflicts(c.newImport("north", lines...))
	next := c.newImport("north", formatAllergy("c", 1, "moved"))
	c.addDeletions(&next, "b")
	c.checkConflicts(next)
	_, err := c.restoreRecord(t.Context(), saved, backupTime)
	requireNoError(t, err)
	c.checkConflicts(c.newImport("north", lines[0]), merge.ReasonOutOfDate, merge.ReasonOutOfDate)
	c.checkConflicts(next)
	c.CheckLists("kept", "moved")

	// Without a resource in common, the list is not adopted again.
	_, err = c.restoreRecord(t.Context(), saved, backupTime)
	requireNoError(t, err)
	c.checkConflicts(next, unknownHistory, unknownHistory)
}

func TestAddedPrecisionIsAnEdit(t *testing.T) {
	for dose, expected := range map[string][]merge.Reason{"1.00": {bothChanged}, "1": nil, "1e0": nil} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "levels: 0.50, 0.75")))
		c.replaceText("1.0", dose)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")), expected...)
	}
}

func TestAddedPrecisionSurvivesAChangeOfOnlyPrecisionOrMeta(t *testing.T) {
	line := formatAllergy("a", 0, "latex")
	for members, expected := range map[string][]merge.Reason{"1.000": {bothChanged}, `1.0,"meta":{"versionId":"2"}`: nil, "1.00": nil} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", line))
		c.replaceText("1.0", "1.00")
		c.checkConflicts(c.newImport("north", strings.Replace(line, "1.0", members, 1)), expected...)
		if value := string(c.Memory.Records[formatKey(0)].Value); !strings.Contains(value, "1.00}") {
			t.Errorf("the list is %s, expected the dose 1.00", value)
		}
	}
}

func TestMemberBesideAResourcePreventsASilentRemoval(t *testing.T) {
	c := newMemoryCluster(t)
	const member = `"extension":[{"url":"note"}],`
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.replaceText(`"fullUrl"`, member+`"fullUrl"`)
	deletion := c.newImport("north")
	c.addDeletions(&deletion, "a")
	c.checkConflicts(deletion, bothChanged)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("")
	c.checkUndo("north-3", 1)
	c.checkUndo("north-2", 0)
	c.checkUndo("north-1", 1)
	if value := string(c.Memory.Records[formatKey(0)].Value); !strings.Contains(value, strings.TrimSuffix(member, ",")) {
		t.Errorf("the list is %s, expected it to contain %s", value, member)
	}
}

func TestRemovalFromAValueThatIsNotABundleIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.replaceText("{", "\ufeff{")
	move := c.newImport("north", formatAllergy("a", 1, "latex"))
	c.checkConflicts(move, causeNotBundle)
	c.replaceText("\ufeff", "")
	c.checkConflicts(move)
	c.CheckLists("", "latex")
}

func TestSameChangeOfSourceAndClientIsNoConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "active"), 1))
	c.replaceText("active", "stopped")
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "stopped"), 2))
	c.checkConflicts(c.newDatedImport(formatAllergy("a", 0, "resumed"), 3))
	c.CheckLists("resumed")
}

func TestRestoredListOfAKilledImportFollowsItsSourceAfterAnEdit(t *testing.T) {
	c := newNamedCluster(t, "old")
	export, next := c.beginBackup(), c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1)
	c.runBeforeWrite(formatKey(0), func(write func() error) error { return errors.Join(errKilled, write()) })
	c.checkError(next, errKilled)
	export.AddRecords(formatKey(0))
	c.checkConflicts(next)
	c = restoreIntoNewCluster(t, export)
	c.checkConflicts(next, causeRestoredLedger)
	c.resolveAll(merge.KeepStored)
	c.addEntries(0, newClientEntry("x", "soy"))
	c.checkConflicts(c.newDeletion(2))
	c.CheckLists("soy")
}

func TestListThatARestoreSkipsIsAConflictOfACopiedSource(t *testing.T) {
	c := newNamedCluster(t, "old")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "egg")))
	target := restoreIntoNewCluster(t, c.beginBackup())
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "penicillin")))
	target.addEntries(0, newClientEntry("x", "soy"))
	target.restoreBackups(backup.RestoreOptions{}, c.beginBackup().Finish())
	target.checkConflicts(target.newImport("north", formatAllergy("c", 1, "fish")), merge.ReasonOutOfDate)
}

func TestOlderExportSkipsAnEntryThatOnlyARestoredListHas(t *testing.T) {
	c := newNamedCluster(t, "old")
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("b", 0, "soy")), 1))
	export := c.beginBackup()
	export.AddRecords(getLedgerKey(formatKey(0)))
	older := c.setDay(c.newImport("north", formatAllergy("a", 0, "mild"), formatAllergy("b", 0, "soy")), 2)
	c.checkConflicts(older)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "severe"), formatAllergy("b", 0, "soy")), 3).markComplete())
	c = restoreIntoNewCluster(t, export)
	for range 2 { // the first import gives the entry a row
		c.checkConflicts(older, causeRestoredLedger)
		c.CheckLists("severe soy")
	}
}

func TestEntryWithAnotherFullURLIsNoSideOfAnUnknownHistory(t *testing.T) {
	c := newMemoryCluster(t)
	entry, line := newClientEntry("a", "latex"), formatAllergy("a", 0, "penicillin")
	entry.FullURL = "https://clinic.example/AllergyIntolerance/a"
	c.checkConflicts(c.newImport("north", line))
	c.PutText(`{"resourceType":"Bundle"}`)
	conflicts := c.checkConflicts(c.newImport("north", line), unknownHistory)
	c.addEntries(0, entry)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...))
	c.CheckLists("latex penicillin")
}

func TestRestoredEntryOfAKilledImportIsAConflictAfterItsRemoval(t *testing.T) {
	c := newNamedCluster(t, "old")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "pollen")))
	c.addEntries(0, newClientEntry("x", "latex"))
	misfiled, moved := c.newImport("north", formatAllergy("c", 0, "soy")), c.newImport("north", formatAllergy("c", 1, "soy"))
	export := c.beginBackup()
	c.runBeforeWrite(formatKey(0), func(write func() error) error { return errors.Join(errKilled, write()) })
	c.checkError(misfiled, errKilled)
	export.AddRecords(formatKey(0))
	c.checkConflicts(misfiled)
	c.checkConflicts(moved)
	c = restoreIntoNewCluster(t, export)
	c.checkError(misfiled, nil)
	c.checkConflicts(moved, unknownHistory, causeRestoredLedger)
	c.resolveAll(merge.TakeSource, causeRestoredLedger)
	c.CheckLists("latex pollen", "soy")
}

func TestEntryThatARestoredLedgerOnlyAnnouncesIsAConflictAfterItsRemoval(t *testing.T) {
	c := newNamedCluster(t, "old")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "pollen")))
	c.addEntries(0, newClientEntry("x", "latex"))
	misfiled, export := c.newImport("north", formatAllergy("c", 0, "soy")), c.beginBackup()
	c.killBeforeWrite(misfiled, formatKey(0))
	export.AddRecords(getLedgerKey(formatKey(0)))
	c.checkConflicts(misfiled)
	c = restoreIntoNewCluster(t, export)
	c.checkConflicts(c.newImport("north", formatAllergy("c", 1, "soy")), unknownHistory, causeRestoredLedger)
	c.resolveAll(merge.TakeSource, causeRestoredLedger)
	c.CheckLists("latex pollen", "soy")
}

func TestOutdatedReplayReportsAMovedEntry(t *testing.T) {
	c := newChartOfA(t)
	c.replaceText("penicillin", "edit")
	saved := c.beginBackup().Finish()
	lost := c.newImport("north", formatAllergy("c", 0, "soy"))
	c.checkConflicts(lost)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, Prefixes: []string{"maskstore/import/north/"}}, saved)
	c.checkError(c.newImport("north", formatAllergy("c", 1, "soy")), nil)
	c.checkError(lost, nil)
	if !slices.ContainsFunc(c.listOpenConflicts("north"), func(open merge.Conflict) bool { return getCause(open) == unknownHistory }) {
		t.Fatalf("the conflicts are %v, expected %s", c.listOpenConflicts("north"), unknownHistory)
	}
	c.resolveAll(merge.TakeSource, causeRestoredLedger)
	c.CheckLists("edit", "soy")
}
