package bulk

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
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
		export.addRecords(earlyKey)
		source.checkConflicts(source.newImport("north", formatAllergy("b", 0, "latex")))
		overlapped := export.finish()
		target.restoreBackups(RestoreOptions{}, overlapped, overlapped)
		target.checkSourceReasons("north", ReasonRestoredLedger)
		target.checkSourceReasons("south")

		// The last backup of a move overlaps no import.
		target.restoreBackups(RestoreOptions{}, source.beginBackup().finish())
		target.checkSourceReasons("north")
		target.checkLists("latex north south")
	}
}

func TestIncompleteBackupRestoresWithAConflict(t *testing.T) {
	target, export := newNamedCluster(t, "new"), newImportedCluster(t).beginBackup()
	export.isAdded[formatKey(0)] = true
	requireNoError(t, export.writer.WriteRecord(backup.Record{IsOmitted: true}))
	target.restoreBackups(RestoreOptions{}, export.finish())
	target.checkSourceReasons("north", ReasonRestoredLedger)
}

func TestInterruptedRestoreKeepsAConflictUntilItIsRepeated(t *testing.T) {
	target, latest := newNamedCluster(t, "new"), newImportedCluster(t).beginBackup()
	latest.addRecords(registryKey)
	source := latest.finish()
	target.memory.interceptWrite = func(key string, write func() error) error {
		if key == formatKey(0) {
			return errKilled
		}
		return write()
	}
	if _, err := target.Restore(t.Context(), source, RestoreOptions{Options: Options{Concurrency: 1}}); !errors.Is(err, errKilled) {
		t.Fatalf("error = %v, expected %v", err, errKilled)
	}
	target.checkSourceReasons("north", ReasonRestoredLedger)
	target.memory.interceptWrite = nil
	target.restoreBackups(RestoreOptions{}, source)
	target.checkSourceReasons("north")
}

func TestRestoredListIsAConflictOfTheSourcesThatImportedSince(t *testing.T) {
	c := newImportedCluster(t)
	source := c.beginBackup().finish()
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
	c.restoreBackups(RestoreOptions{}, source)
	c.restoreBackups(RestoreOptions{Overwrite: true, IsDryRun: true}, source)
	c.checkSourceReasons("north")
	c.restoreBackups(RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, source)
	c.checkSourceReasons("north", ReasonRestoredLists)
	c.checkSourceReasons("south")
}

func TestLostLedgerRecordRestoresWithAConflict(t *testing.T) {
	for _, lostKey := range []string{formatSourceKey("north"), formatNorthShardKey()} {
		c := newImportedCluster(t)
		source := c.beginBackup().finish()
		c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
		delete(c.memory.records, lostKey)
		c.restoreBackups(RestoreOptions{}, source)
		c.checkSourceReasons("north", ReasonRestoredLedger)
		c.checkSourceReasons("south")
	}
}

func TestNextImportChecksEveryRestoredList(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.replaceCode("active", "active-edit")
	conflicts := c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "stopped")), merge.ReasonBothChanged)
	source := c.beginBackup().finish()
	resolution := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts...)
	c.checkConflicts(resolution)
	c.restoreBackups(RestoreOptions{Overwrite: true}, source)
	c.checkConflicts(c.newImport("north"), merge.ReasonBothChanged)
}

func TestImportDuringARestoreDoesNotCloseItsConflict(t *testing.T) {
	c := newImportedCluster(t)
	source := c.beginBackup().finish()
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "latex")))
	c.memory.interceptWrite = func(key string, write func() error) error {
		if key == formatKey(0) {
			_, _, err := c.runImport(t.Context(), c.newImport("north"))
			return errors.Join(err, write())
		}
		return write()
	}
	c.restoreBackups(RestoreOptions{Overwrite: true}, source)
	c.checkSourceReasons("north", ReasonRestoredLists)
}
