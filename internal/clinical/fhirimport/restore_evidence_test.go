package fhirimport

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

const (
	conditionKey  = "Patient/0/Condition"
	conditionList = `{"resourceType":"Bundle","type":"collection","entry":[{"resource":{"resourceType":"Condition","id":"c"}}]}`
)

func (c *testCluster) putConditionList() {
	c.Memory.EditValue(conditionKey, true, func([]byte) []byte { return []byte(conditionList) })
}

func (c *testCluster) checkIncompleteMark(key string, expected bool) {
	c.t.Helper()
	if record := c.Memory.Records[key]; record.IsIncomplete() != expected {
		c.t.Errorf("%s is %q with IsIncomplete = %t, expected %t", key, record.Value, record.IsIncomplete(), expected)
	}
}

// removeDepartureTime imitates a list that release 0.6.0 has emptied.
func (c *testCluster) removeDepartureTime(key string) {
	record := c.Memory.Records[key]
	stored := provenance.Decode(record.Plaintext)
	stored.SetDepartureTime(0)
	record.Plaintext = stored.AttachTo(record.Plaintext)
	c.Memory.Records[key] = record
}

// restoreUnboundChart returns a cluster that has lost a client's list, and every record of the person of its chart.
func restoreUnboundChart(t *testing.T) (*testCluster, *backup.Backup) {
	c := newNamedChartOfA(t)
	c.putConditionList()
	saved := c.beginBackup().Finish()
	requireNoError(t, c.unbindUnderLock())
	c.losePersonRecords(conditionKey)
	for range 2 {
		c.restoreUnlessOtherPerson(saved)
		c.checkIncompleteMark(conditionKey, true)
	}
	return c, saved
}

// s1chart-5
func TestSkippedListStaysIncompleteUntilItIsRestored(t *testing.T) {
	t.Parallel()
	c, saved := restoreUnboundChart(t)
	_, err := c.importUnderLock(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")).markComplete())
	requireNoError(t, err)
	c.checkCodes(patientKey, "A")
	c.checkIncompleteMark(patientKey, false)
	c.checkIncompleteMark(conditionKey, true)

	c.restoreBackups(backup.RestoreOptions{Prefixes: []string{"Patient/0/"}}, saved)
	c.checkIncompleteMark(conditionKey, false)
	if value := c.Memory.Records[conditionKey].Value; string(value) != conditionList {
		t.Errorf("%s is %q, expected the client's list", conditionKey, value)
	}
}

func TestKeepStoredRemovesOnlyTheMarkOfARestore(t *testing.T) {
	t.Parallel()
	c, saved := restoreUnboundChart(t)
	c.restoreBackups(backup.RestoreOptions{KeepsStored: true, Prefixes: []string{"Patient/0/"}}, saved)
	c.checkIncompleteMark(conditionKey, false)
	c.checkIncompleteMark(patientKey, true)
	c.checkCodes(conditionKey)
}

// 0.6 restore-17
func TestBackupThatOverlappedAChangeOfPersonEndsTheSuspension(t *testing.T) {
	t.Parallel()
	c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
	export := c.beginBackup()
	export.AddRecords(formatKey(0))
	requireNoError(t, c.reassignUnderLock())
	saved := export.Finish()
	for range 2 {
		counts, err := target.Restore(t.Context(), saved, backup.RestoreOptions{})
		if !errors.Is(err, backup.ErrMarkedLists) {
			t.Fatalf("error = %v, expected ErrMarkedLists", err)
		}
		requireNoError(t, saved.CheckRecovery(&cluster.Map{ClusterID: "new"}, counts, backup.ExportHistory{}))
		target.checkIncompleteMark(formatKey(0), true)
	}
	target.restoreBackups(backup.RestoreOptions{}, c.beginBackup().Finish())
	target.checkIncompleteMark(formatKey(0), c.Memory.Records[formatKey(0)].IsIncomplete())
	target.checkIncompleteMark(patientKey, c.Memory.Records[patientKey].IsIncomplete())
	target.CheckLists("soy")
}

// s1chart-1
func TestRestoreMixesNoPersonsIfOnlyALaterListSurvives(t *testing.T) {
	t.Parallel()
	for _, losesSourceState := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
		saved := c.beginBackup().Finish()
		requireNoError(t, c.unbindUnderLock())
		next := c.newImport("north", formatPatient(0, "B", 1990)).markComplete()
		conflicts, err := c.importUnderLock(next)
		requireNoError(t, err)
		_, err = c.importUnderLock(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
		requireNoError(t, err)
		_, err = c.importUnderLock(c.newImport("north", formatAllergy("b", 0, "soy")))
		requireNoError(t, err)
		c.putConditionList()
		c.losePersonRecords()
		if losesSourceState {
			c.loseRecords(formatSourceKey("north"))
		}
		c.restoreUnlessOtherPerson(saved)
		if !c.Memory.Records[formatKey(0)].IsIncomplete() { // Reads of a marked list fail.
			c.checkOnePerson()
		}
		c.checkIncompleteMark(conditionKey, true)
	}
}

func TestOneWitnessOfAnUnchangedBindingKeepsNewListsReadable(t *testing.T) {
	t.Parallel()
	witnesses := []string{
		patientKey, formatChartShardKey(plan.GetShard("0")), formatKey(0), formatSourceKey("north"),
		formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("0"))),
	}
	for index, witness := range witnesses {
		t.Run(witness, func(t *testing.T) {
			c := newNamedChartOfA(t)
			saved := c.beginBackup().Finish()
			c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "egg")))
			c.putConditionList()
			c.loseRecords(slices.Delete(slices.Clone(witnesses), index, index+1)...)
			c.restoreBackups(backup.RestoreOptions{}, saved)
			c.checkCodes(patientKey, "A")
			c.checkIncompleteMark(conditionKey, false)
		})
	}
}

// s1chart-3
func TestRestoreAddsNoPatientBesideAListThatAnEarlierReleaseHasVacated(t *testing.T) {
	t.Parallel()
	t.Run("lost disks", func(t *testing.T) {
		c := newNamedChartOfA(t)
		saved := c.beginBackup().Finish()
		requireNoError(t, c.unbindUnderLock())
		c.removeDepartureTime(formatKey(0))
		c.loseRecords(patientKey)
		c.restoreUnlessOtherPerson(saved)
		c.checkAllergyIsNotEmpty()
	})
	t.Run("unbind during the export", func(t *testing.T) {
		c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
		export := c.beginBackup()
		export.AddRecords(patientKey)
		requireNoError(t, c.unbindUnderLock())
		c.removeDepartureTime(formatKey(0))
		target.restoreUnlessOtherPerson(export.Finish())
		target.checkAllergyIsNotEmpty()
	})
	t.Run("return during the export", func(t *testing.T) {
		c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
		requireNoError(t, c.unbindUnderLock())
		c.removeDepartureTime(formatKey(0))
		export := c.beginBackup()
		export.AddRecords(formatKey(0))
		_, err := c.importUnderLock(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
		requireNoError(t, err)
		target.restoreUnlessOtherPerson(export.Finish())
		target.checkAllergyIsNotEmpty()
	})
}

// 0.6 listed-11
func TestNoClockOrdersABackupAndAChangeOfPerson(t *testing.T) {
	t.Parallel()
	options := backup.RestoreOptions{Overwrite: true, Prefixes: []string{chart.FormatKey("0", "")}}
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := newNamedChartOfA(t)
			earlier := c.beginBackupAt(time.Now().Add(skew)).Finish()
			requireNoError(t, c.reassignUnderLock())
			later := c.beginBackupAt(time.Now().Add(skew)).Finish()
			if _, err := c.Restore(t.Context(), earlier, options); !errors.Is(err, backup.ErrOtherPerson) {
				t.Errorf("error = %v, expected ErrOtherPerson", err)
			}
			c.CheckLists("soy")
			c.ReplaceCode("soy", "wrong")
			counts, err := c.Restore(t.Context(), later, options)
			c.CheckCounts(counts, err, bulk.Counts{Stored: 1, SkippedIdentical: 1})
		})
	}
}

// 0.6 listed-11
func TestNoClockHidesAChangeOfPersonDuringAKeptExport(t *testing.T) {
	t.Parallel()
	checkRestore := func(t *testing.T, markers ...string) {
		c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
		export := c.beginBackupAt(time.Now().Add(time.Hour))
		export.Markers = markers
		export.AddRecords(formatKey(0))
		requireNoError(t, c.reassignUnderLock())
		target.restoreUnlessOtherPerson(export.Finish())
		target.checkOnePerson()
	}
	checkRestore(t, archive.ReassignmentMarker)
	t.Run("by an earlier release", func(t *testing.T) {
		knownbug.ExpectFailure(t, "listed-11", "expected one person", func(t *testing.T) { checkRestore(t) })
	})
}

func TestPartWithMarkedListsReleasesTheLock(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	saved := c.beginBackup().Finish()
	requireNoError(t, c.unbindUnderLock())
	c.losePersonRecords()
	c.Connection.Identity.Role = pki.RoleAdmin
	options := backup.RestoreOptions{Part: backup.Part{Number: 1, Count: 1}}
	if _, err := c.Restore(t.Context(), saved, options); !errors.Is(err, backup.ErrMarkedLists) {
		t.Fatalf("error = %v, expected ErrMarkedLists", err)
	}
	if lock, err := commandlock.ReadState(t.Context(), c.Records); lock.Holder != nil || err != nil {
		t.Errorf("the lock's holder is %v, error %v; expected none", lock.Holder, err)
	}
}
