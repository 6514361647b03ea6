package fhirimport

import (
	"errors"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

func newImportedCluster(t *testing.T) *testCluster {
	c := newNamedCluster(t, "old")
	for _, source := range []string{"north", "south"} {
		c.checkConflicts(c.newImport(source, formatAllergy("a", 0, source)).sharePatientIDs())
	}
	return c
}

func formatNorthShardKey() string { return formatShardKey("north", plan.GetShard(formatKey(0))) }

func TestBackupThatOverlappedAnImportRestoresWithAConflict(t *testing.T) {
	for _, earlyKey := range []string{formatSourceKey("north"), formatNorthShardKey(), formatKey(0)} {
		source, target := newImportedCluster(t), newNamedCluster(t, "new")
		export := source.beginBackup()
		export.AddRecords(earlyKey)
		source.checkConflicts(source.newImport("north", formatAllergy("b", 0, "latex")))
		overlapped := export.Finish()
		target.restoreBackups(backup.RestoreOptions{}, overlapped, overlapped)
		target.checkSourceReasons("north", causeRestoredLedger)
		target.checkSourceReasons("south")

		// The last backup of a move overlaps no import.
		target.restoreBackups(backup.RestoreOptions{}, source.beginBackup().Finish())
		target.checkSourceReasons("north")
		target.CheckLists("latex north south")
	}
}

func TestIncompleteBackupRestoresWithAConflict(t *testing.T) {
	target, export := newNamedCluster(t, "new"), newImportedCluster(t).beginBackup()
	export.IsAdded[formatKey(0)] = true
	requireNoError(t, export.Writer.WriteRecord(bulk.Record{IsOmitted: true}))
	target.restoreBackups(backup.RestoreOptions{}, export.Finish())
	target.checkSourceReasons("north", causeRestoredLedger)
}

func TestInterruptedRestoreKeepsAConflictUntilItIsRepeated(t *testing.T) {
	target, latest := newNamedCluster(t, "new"), newImportedCluster(t).beginBackup()
	latest.AddRecords(registryKey)
	source := latest.Finish()
	target.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == formatKey(0) {
			return errKilled
		}
		return write()
	}
	if _, err := target.Restore(t.Context(), source, backup.RestoreOptions{Options: bulk.Options{Concurrency: 1}}); !errors.Is(err, errKilled) {
		t.Fatalf("error = %v, expected %v", err, errKilled)
	}
	target.checkSourceReasons("north", causeRestoredLedger)
	target.Memory.InterceptWrite = nil
	target.restoreBackups(backup.RestoreOptions{}, source)
	target.checkSourceReasons("north")
}

func TestRestoredListIsAConflictOfTheSourcesThatImportedSince(t *testing.T) {
	c := newImportedCluster(t)
	source := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
	c.restoreBackups(backup.RestoreOptions{}, source)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, IsDryRun: true}, source)
	c.checkSourceReasons("north")
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, source)
	c.checkSourceReasons("north", causeRestoredLists)
	c.checkSourceReasons("south")
}

func TestLostLedgerRecordRestoresWithAConflict(t *testing.T) {
	for _, lostKey := range []string{formatSourceKey("north"), formatNorthShardKey()} {
		c := newImportedCluster(t)
		source := c.beginBackup().Finish()
		c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
		delete(c.Memory.Records, lostKey)
		c.restoreBackups(backup.RestoreOptions{}, source)
		c.checkSourceReasons("north", causeRestoredLedger)
		c.checkSourceReasons("south")
	}
}

func TestNextImportChecksEveryRestoredList(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.ReplaceCode("active", "active-edit")
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")), merge.ReasonBothChanged)
	source := c.beginBackup().Finish()
	resolution := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...)
	c.checkConflicts(resolution)
	c.restoreBackups(backup.RestoreOptions{Overwrite: true}, source)
	c.checkConflicts(c.newImport("north"), merge.ReasonBothChanged)
}

func TestImportDuringARestoreDoesNotCloseItsConflict(t *testing.T) {
	c := newImportedCluster(t)
	source := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == formatKey(0) {
			_, _, err := c.runImport(t.Context(), c.newImport("north"))
			return errors.Join(err, write())
		}
		return write()
	}
	c.restoreBackups(backup.RestoreOptions{Overwrite: true}, source)
	c.checkSourceReasons("north", causeRestoredLists)
}

func TestOwnBackupKeepsAListThatReplacedAnInvalidValue(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.PutText("no known allergies")
	latest := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "penicillin")), causeNotBundle)
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return nil })
	c.checkConflicts(c.newImport("north"), merge.ReasonOutOfDate)
	c.resolveAll(merge.TakeSource)
	c.restoreBackups(backup.RestoreOptions{}, latest)
	c.CheckLists("penicillin")
}

func TestWriteAfterARecoveryIsNotOrderedByItsVersion(t *testing.T) {
	for importCount := 1; importCount <= 3; importCount++ {
		c := newNamedCluster(t, "own")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		c.ReplaceCode("latex", "penicillin")
		latest := c.beginBackup().Finish()
		c.LoseAllRecords()
		for index := range importCount {
			c.checkConflicts(c.newImport("north", formatAllergy("b", 0, fmt.Sprint("egg-", 1+index))))
		}
		if _, err := c.Restore(t.Context(), latest, backup.RestoreOptions{}); !errors.Is(err, backup.ErrUnknownHistory) {
			t.Errorf("error after %d imports = %v, expected ErrUnknownHistory", importCount, err)
		}
		c.CheckLists(fmt.Sprint("egg-", importCount))
		c.restoreBackups(backup.RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, latest)
		c.CheckLists("penicillin")
		c.checkSourceReasons("north", causeRestoredLedger) // the new ledger lacks the restored entry
	}
}

func TestWholeRestoreKeepsTheConflictOfAListFromAnotherBackup(t *testing.T) {
	source := newImportedCluster(t)
	first := source.beginBackup().Finish()
	source.checkConflicts(source.newImport("north", formatAllergy("b", 1, "penicillin")))
	second := source.beginBackup().Finish()
	target := newNamedCluster(t, "new")
	target.restoreBackups(backup.RestoreOptions{Keys: []string{formatKey(1)}}, second)
	target.restoreBackups(backup.RestoreOptions{}, first, first)
	target.checkSourceReasons("north", causeRestoredLedger)
	target.restoreBackups(backup.RestoreOptions{}, second)
	target.checkSourceReasons("north")
}
