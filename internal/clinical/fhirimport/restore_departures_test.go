package fhirimport

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// losePersonRecords loses every record that names the person of chart 0, and the records with moreKeys.
func (c *testCluster) losePersonRecords(moreKeys ...string) {
	bindingKey := formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("0")))
	c.loseRecords(append(moreKeys, patientKey, formatChartShardKey(plan.GetShard("0")), bindingKey)...)
}

// restoreUnlessOtherPerson fails for every error but backup.ErrOtherPerson.
func (c *testCluster) restoreUnlessOtherPerson(saved *backup.Backup) {
	c.t.Helper()
	if _, err := c.Restore(c.t.Context(), saved, backup.RestoreOptions{}); !errors.Is(err, backup.ErrOtherPerson) {
		requireNoError(c.t, err)
	}
}

// checkAllergyIsNotEmpty fails if chart 0 has a Patient and an allergy list without entries.
func (c *testCluster) checkAllergyIsNotEmpty() {
	c.t.Helper()
	if slices.Contains(c.listEmptyLists(), formatKey(0)) {
		c.t.Errorf("%s reads as empty, expected its entry or no Patient", formatKey(0))
	}
}

// s1chart-5
func TestRestoreAfterLostDisksReturnsAChartWhoseEntriesWereReplaced(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("b", 0, "egg")).markComplete())
	c.losePersonRecords()
	c.restoreBackups(backup.RestoreOptions{}, saved)
	c.checkCodes(patientKey, "A")
	c.CheckLists("egg")
}

func TestRestoreAfterLostDisksReturnsAChartWhoseUnbindWasUndone(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	requireNoError(t, c.unbindUnderLock())
	c.checkUndo("north-2", 0)
	c.losePersonRecords()
	c.restoreBackups(backup.RestoreOptions{}, saved)
	c.checkCodes(patientKey, "A")
	c.CheckLists("latex")
}

// s1chart-4
func TestRestoreAfterLostDisksSkipsThePatientOfAVacatedList(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	requireNoError(t, c.unbindUnderLock())
	c.loseRecords(patientKey)
	for range 2 {
		c.restoreUnlessOtherPerson(saved)
		c.checkAllergyIsNotEmpty()
	}
}

// s1chart-3
func TestRestoreSkipsAPatientThatLeftDuringTheExport(t *testing.T) {
	t.Parallel()
	c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
	export := c.beginBackup()
	export.AddRecords(patientKey)
	requireNoError(t, c.unbindUnderLock())
	target.restoreUnlessOtherPerson(export.Finish())
	target.checkAllergyIsNotEmpty()
}

// exportDuringCommand runs command once the scan has read the record with triggerKey.
func (c *testCluster) exportDuringCommand(triggerKey string, command func() error) *backup.Backup {
	runOnce := sync.OnceValue(command)
	scanned := *c.Connection
	scanned.Records = scannedStore{c.Records, func(key string) {
		if key == triggerKey {
			_ = runOnce() // checked below
		}
	}}
	result, err := (&backup.Cluster{Cluster: &scanned, Ledgers: c.Cluster}).ExportFile(c.t.Context(), backup.FileOptions{
		Destination: atomicfile.Destination{Path: filepath.Join(c.t.TempDir(), "backup")}, StateDirectory: c.t.TempDir(),
	})
	requireNoError(c.t, err)
	requireNoError(c.t, runOnce())
	saved, err := backup.OpenBackup(c.t.Context(), result.Path, c.Keyring, nil)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { saved.Close() })
	return saved
}

// s1chart-3
func TestExportReadsAVacatedListAfterItsPatient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	lines := []string{formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")}
	c.checkConflicts(c.newImport("north", lines...))
	requireNoError(t, c.unbindUnderLock())
	saved := c.exportDuringCommand(formatKey(0), func() error {
		_, err := c.importUnderLock(c.newImport("north", lines...))
		return err
	})
	target := newNamedCluster(t, "new")
	target.restoreBackups(backup.RestoreOptions{}, saved)
	target.CheckLists("latex")
}

// s1chart-7
func TestOverwriteKeepsTheListTypesOfAPatient(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	saved := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return append(value, ' ') })
	c.restoreBackups(backup.RestoreOptions{Overwrite: true, Keys: []string{patientKey}}, saved)
	if types := envelope.FindListTypes(c.Memory.Records[patientKey].Provenance); !chart.HasListType(types, "AllergyIntolerance") {
		t.Errorf("ListTypes = %x, expected AllergyIntolerance", types)
	}
}

// s2client-17
func TestRestoreAfterLostDisksMarksAVacatedListWhosePatientHasReturned(t *testing.T) {
	t.Parallel()
	for _, lostKeys := range [][]string{{formatKey(0)}, {formatKey(0), formatNorthShardKey(), formatSourceKey("north")}} {
		c := newNamedChartOfA(t)
		requireNoError(t, c.unbindUnderLock())
		saved := c.beginBackup().Finish()
		c.checkUndo("north-2", 0)
		c.loseRecords(lostKeys...)
		for range 2 {
			c.restoreUnlessOtherPerson(saved)
			c.checkIncompleteMark(formatKey(0), true)
		}
		c.checkError(c.newImport("north", formatAllergy("b", 1, "soy")), nil)
		c.checkIncompleteMark(formatKey(0), true)
		c.checkError(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")).markComplete(), nil)
		c.restoreBackups(backup.RestoreOptions{KeepsStored: true, Prefixes: []string{"Patient/0/"}}, saved)
		c.checkIncompleteMark(formatKey(0), false)
		c.CheckLists("latex")
	}
}

// s2client-fuzzer: the list's ledger has survived, and so has no entry for the repeated unbind to remove.
func TestUnbindThatIsRepeatedAfterLostDisksLeavesItsGap(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	returning := c.newImport("north", formatAllergy("b", 0, "soy"))
	requireNoError(t, c.unbindUnderLock())
	c.checkError(returning, nil)
	c.checkIncompleteMark(formatKey(0), true)

	c.loseRecords(formatKey(0), formatSourceKey("north"), formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("0"))))
	c.restoreUnlessOtherPerson(saved)
	c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, c.listOpenConflicts("north")...), nil)
	requireNoError(t, c.unbindUnderLock())
	c.checkError(returning, nil)
	c.checkIncompleteMark(formatKey(0), true)
}
