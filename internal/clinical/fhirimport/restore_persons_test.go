package fhirimport

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

func newNamedChartOfA(t *testing.T) *testCluster {
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	return c
}

// loseRecords imitates a recovery that awaits its restore, and has lost the records with keys.
func (c *testCluster) loseRecords(keys ...string) {
	c.SetRecovery(c.Memory.Records[formatKey(0)], true)
	for _, key := range keys {
		delete(c.Memory.Records, key)
	}
}

// checkOnePerson fails if chart 0 has one of A and B with the other's allergy.
func (c *testCluster) checkOnePerson() {
	c.t.Helper()
	content := strings.Join(slices.Concat(c.ListCodes(patientKey), c.ListCodes(formatKey(0))), " ")
	if content == "A soy" || content == "B latex" {
		c.t.Errorf("the chart has %q, expected one person", content)
	}
}

// 0.6 restore-8
func TestRestoreAfterLostDisksMixesNoPersons(t *testing.T) {
	t.Parallel()
	keys := []string{patientKey, formatKey(0), formatChartShardKey(plan.GetShard("0"))}
	for lostSet := range 1 << len(keys) {
		t.Run(fmt.Sprint(lostSet), func(t *testing.T) {
			c := newNamedChartOfA(t)
			saved := c.beginBackup().Finish()
			requireNoError(t, c.reassignUnderLock())
			for index, key := range keys {
				if lostSet&(1<<index) != 0 {
					c.loseRecords(key)
				}
			}
			for range 2 {
				if _, err := c.Restore(t.Context(), saved, backup.RestoreOptions{}); !errors.Is(err, backup.ErrOtherPerson) {
					requireNoError(t, err)
				}
				c.checkOnePerson()
			}
		})
	}
}

// restoreBesideNewList gives chart 0 to B, who has only a list that A lacked. It then loses B's Patient,
// the chart's shard and the records with moreKeys, and restores the backup of A.
func restoreBesideNewList(t *testing.T, moreKeys ...string) {
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	saved := c.beginBackup().Finish()
	requireNoError(t, c.reassignUnderLock())
	c.loseRecords(append(moreKeys, patientKey, formatChartShardKey(plan.GetShard("0")))...)
	if _, err := c.Restore(t.Context(), saved, backup.RestoreOptions{}); !errors.Is(err, backup.ErrOtherPerson) {
		requireNoError(t, err)
	}
	c.checkOnePerson()
}

func TestSurvivingBindingShowsAnotherPerson(t *testing.T) {
	t.Parallel()
	restoreBesideNewList(t)
}

// s1chart-1
func TestRestoreMixesNoPersonsAfterTheLossOfAllEvidence(t *testing.T) {
	t.Parallel()
	restoreBesideNewList(t, formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("0"))))
}

func TestRestoreAfterLostDisksReplacesAFormerPersonThatHasSurvived(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	survivors := maps.Clone(c.Memory.Records)
	requireNoError(t, c.reassignUnderLock())
	saved := c.beginBackup().Finish()
	c.Memory.Records = survivors
	c.loseRecords()
	c.restoreBackups(backup.RestoreOptions{}, saved)
	c.checkCodes(patientKey, "B")
	c.CheckLists("soy")
}

func TestRestoreAfterLostDisksReturnsThePatientOfAnExtendedList(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "egg")))
	c.loseRecords(patientKey, formatChartShardKey(plan.GetShard("0")))
	c.restoreBackups(backup.RestoreOptions{}, saved)
	c.checkCodes(patientKey, "A")
	c.CheckLists("egg latex")
}

// 0.6 restore-17
func TestRestoreSkipsEveryListOfAChartThatChangedItsPersonDuringTheExport(t *testing.T) {
	t.Parallel()
	c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
	export := c.beginBackup()
	export.AddRecords(formatKey(0))
	requireNoError(t, c.reassignUnderLock())
	if _, err := target.Restore(t.Context(), export.Finish(), backup.RestoreOptions{}); !errors.Is(err, backup.ErrOtherPerson) {
		t.Errorf("error = %v, expected ErrOtherPerson", err)
	}
	for _, key := range []string{patientKey, formatKey(0)} {
		if record := target.Memory.Records[key]; chart.HasEntries(record.Value) || !record.IsIncomplete() {
			t.Errorf("%s is %s, expected an incomplete list without entries", key, record.Value)
		}
	}
}
