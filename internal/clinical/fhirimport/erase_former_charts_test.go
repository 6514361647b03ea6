package fhirimport

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

const erasedPatientKey = "Patient/0/Patient"

func (c *testCluster) checkErasedPatientMark() {
	c.t.Helper()
	if types := provenance.Decode(c.Memory.Records[erasedPatientKey].Plaintext).ListTypes; !chart.HasListType(types, "Condition") {
		c.t.Errorf("the Patient has the list types %v, expected all", types)
	}
}

// newRestorer returns an empty cluster that knows the erasures of f.
func (f erasureFixture) newRestorer(t *testing.T) (*testCluster, *backup.Cluster) {
	target := newNamedCluster(t, "second")
	return target, &backup.Cluster{
		Cluster: target.Connection, Ledgers: target.Cluster,
		ErasureLogPath: filepath.Join(t.TempDir(), "erasures.json"), SourceLogPath: f.eraser.LogPath,
	}
}

// s1erase-1
func TestAdoptedErasureMarksThePatientThatRestoreHasSkipped(t *testing.T) {
	f := newUnsignedErasureFixture(t)
	target, restorer := f.newRestorer(t)
	earlier := f.beginBackup().Finish()
	f.erasePatient()
	_, err := restorer.Restore(t.Context(), earlier, backup.RestoreOptions{})
	requireNoError(t, err)
	target.checkErased()
	target.checkErasedPatientMark()

	f.Memory.EditValue(erasedPatientKey, true, func([]byte) []byte { return []byte("registered") })
	time.Sleep(time.Millisecond) // The backups of this fixture are ordered by their times.
	_, err = restorer.Restore(t.Context(), f.beginBackup().Finish(), backup.RestoreOptions{})
	if value := target.Memory.Records[erasedPatientKey].Value; err != nil || string(value) != "registered" {
		t.Errorf("the Patient is %q, error %v; expected the value of the later backup", value, err)
	}
}

// s1erase-1
func TestRepetitionMarksThePatientThatAnEarlierReleaseHasErased(t *testing.T) {
	for _, value := range []string{"", "registered"} {
		f := newUnsignedErasureFixture(t)
		f.erasePatient()
		unmarked := f.Memory.Records[erasedPatientKey]
		unmarked.Provenance, unmarked.Value, unmarked.Deleted = nil, []byte(value), value == ""
		f.Memory.Records[erasedPatientKey] = unmarked
		requireNoError(t, f.eraser.UpdateArchives(t.Context()))
		f.checkErasedPatientMark()
		if marked := f.Memory.Records[erasedPatientKey]; string(marked.Value) != value || marked.Deleted != unmarked.Deleted {
			t.Errorf("the Patient is %+v, expected the value %q", marked, value)
		}
	}
}

// checkFormerList requires that the archives are told to destroy the earlier values of a list of the chart 2.
func checkFormerList(t *testing.T, logPath string) {
	t.Helper()
	encoded, err := os.ReadFile(logPath)
	requireNoError(t, err)
	var log struct{ FormerLists map[string]any }
	requireNoError(t, json.Unmarshal(encoded, &log))
	if _, isLogged := log.FormerLists[formatKey(2)]; !isLogged {
		t.Errorf("the log lacks the former list %s: %v", formatKey(2), log.FormerLists)
	}
}

// s1erase-9
func TestRepetitionOfAnUnfinishedErasureFindsTheFormerChart(t *testing.T) {
	f := newErasureFixture(t)
	unfinished := bulk.Erasures{Patients: map[string]bulk.Erasure{"0": {StartedAt: time.Now().UnixMicro()}}}
	_, err := (&bulk.StateStore{Cluster: f.Connection}).MergeErasures(t.Context(), unfinished)
	requireNoError(t, err)
	requireNoError(t, f.eraser.RepeatErasures(t.Context()))
	f.erasePatient()
	checkFormerList(t, f.eraser.LogPath)
}

// s1erase-4
func TestErasureFindsTheFormerChartOfAMoveWithoutADeparture(t *testing.T) {
	f := newErasureFixture(t)
	delete(f.Memory.Records, records.FormatDeparturesKey("2")) // Release 0.6.0 wrote none.
	f.erasePatient()
	checkFormerList(t, f.eraser.LogPath)
}

// misfiledFixture has a patient in the chart 2, which has a client's list too, and a backup of that state.
type misfiledFixture struct {
	erasureFixture
	earlier *backup.Backup
}

var misfiledLines = []string{formatPatient(7, "secret-name", 1940), formatAllergy("a", 7, "secret-1")}

const clientListKey = "Patient/2/Condition"

func newMisfiledFixture(t *testing.T) misfiledFixture {
	f := misfiledFixture{erasureFixture: erasureFixture{testCluster: newNamedCluster(t, "first")}}
	f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,2"))
	f.Memory.EditValue(clientListKey, true, func([]byte) []byte { return []byte(conditionList) })
	f.earlier = f.beginBackup().Finish()
	return f
}

func (f misfiledFixture) movePatient() {
	move := f.addPatientMap(f.newImport("north", misfiledLines...).markComplete(), "7,0")
	move.ReviewedChartIDs = []string{"2"}
	f.checkConflicts(move.resolveConflicts(merge.ConfirmIdentity, f.checkConflicts(move, identityReason)...))
}

// s1erase-5
func TestRestoreSkipsAnErasedPatientsListsInTheFormerChart(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	if _, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{}); !errors.Is(err, backup.ErrMarkedLists) {
		t.Errorf("error = %v, expected ErrMarkedLists", err)
	}
	target.checkErased()
	target.checkIncompleteMark(formatKey(2), true)
	if value := target.Memory.Records[clientListKey].Value; string(value) != conditionList {
		t.Errorf("%s is %q, expected the client's list", clientListKey, value)
	}
	f.restoreUnlessOtherPerson(f.earlier)
	if _, err := f.Restore(t.Context(), f.earlier, backup.RestoreOptions{Overwrite: true}); !errors.Is(err, backup.ErrOtherPerson) {
		t.Errorf("error = %v, expected ErrOtherPerson", err)
	}
	f.checkErased()
}

// s1erase-5
func TestAdoptedErasureCoversAFormerChartThatWasRestoredEarlier(t *testing.T) {
	f := newMisfiledFixture(t)
	target, restorer := f.newRestorer(t)
	_, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{})
	requireNoError(t, err)
	f.movePatient()
	f.erasePatient()
	if _, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{}); !errors.Is(err, erasure.ErrUnadopted) {
		t.Errorf("error = %v, expected ErrUnadopted while the former chart has the patient", err)
	}
	_, err = restorer.Restore(t.Context(), f.beginBackup().Finish(), backup.RestoreOptions{})
	requireNoError(t, err)
	target.checkErased()
	checkFormerList(t, restorer.ErasureLogPath)
}

func TestRestoreReturnsTheFormerChartFromABackupThatFollowsTheMove(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	later := f.beginBackup().Finish()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	_, err := restorer.Restore(t.Context(), later, backup.RestoreOptions{})
	requireNoError(t, err)
	target.checkErased()
	target.checkIncompleteMark(formatKey(2), false)
}

// s1erase-5
func TestRestoredUndoLogHasNoErasedPatientInTheFormerChart(t *testing.T) {
	f := newMisfiledFixture(t)
	f.checkConflicts(f.addPatientMap(f.newImport("north", formatAllergy("a", 7, "secret-2")), "7,2")) // Its undo log has the former entry.
	earlier := f.beginBackup().Finish()
	f.movePatient()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	if _, err := restorer.Restore(t.Context(), earlier, backup.RestoreOptions{}); !errors.Is(err, backup.ErrMarkedLists) {
		requireNoError(t, err)
	}
	target.checkErased()

	_, err := target.unbindPatientOfNorth("7")
	requireNoError(t, err)
	_, err = target.newEraser(restorer.ErasureLogPath).Erase(t.Context(), patientRequest)
	requireNoError(t, err)
	target.checkNoBinding()
}

func (c *testCluster) checkNoBinding() {
	c.t.Helper()
	key := formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID("7")))
	shard, _, err := bulk.DecodeState[ledgerShard](c.Memory.Records[key].Plaintext)
	if len(shard.Bindings) > 0 || err != nil {
		c.t.Errorf("the bindings are %v, error %v; expected no binding", shard.Bindings, err)
	}
}

func TestRestoredLedgerHasNoErasedPatientInTheFormerChart(t *testing.T) {
	knownbug.ExpectFailure(t, "s1erase-5", "expected no binding", func(t *testing.T) {
		f := newMisfiledFixture(t)
		f.movePatient()
		f.erasePatient()
		target, restorer := f.newRestorer(t)
		if _, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{}); !errors.Is(err, backup.ErrMarkedLists) {
			requireNoError(t, err)
		}
		target.checkNoBinding()
	})
}

// s2ops-2
func TestRestoreReturnsNoErasedPatientToTheFormerChartOfTheSameCluster(t *testing.T) {
	for _, losesDisks := range []bool{false, true} {
		f := newMisfiledFixture(t)
		f.movePatient()
		f.erasePatient()
		if losesDisks {
			f.LoseAllRecords()
		}
		restorer := &backup.Cluster{Cluster: f.Connection, Ledgers: f.Cluster, ErasureLogPath: f.eraser.LogPath}
		if _, err := restorer.Restore(t.Context(), f.earlier, backup.RestoreOptions{Overwrite: !losesDisks}); !errors.Is(err, backup.ErrOtherPerson) {
			t.Errorf("error = %v, expected ErrOtherPerson", err)
		}
		f.checkCodes(formatKey(2))
		f.checkCodes(formatListKey(2, patientType))
	}
}

// s2ops-6
func TestEveryRepetitionMarksAnErasedPatient(t *testing.T) {
	f := newUnsignedErasureFixture(t)
	f.erasePatient()
	unmarked := f.Memory.Records[erasedPatientKey]
	unmarked.Provenance = nil
	f.Memory.Records[erasedPatientKey] = unmarked
	requireNoError(t, f.eraser.RepeatAfterRecovery(t.Context()))
	f.checkErasedPatientMark()
}

// s2ops-3
func TestErasureOfAnUnboundPatientCoversTheFormerChart(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	_, err := f.unbindPatientOfNorth("7")
	requireNoError(t, err)
	f.erasePatient()
	f.checkErased()
	checkFormerList(t, f.eraser.LogPath)
}

func TestErasureOfAFormerChartKeepsThePatientWhoWasUnboundLater(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	unbinding, err := f.unbindPatientOfNorth("7")
	requireNoError(t, err)
	_, err = f.eraser.Erase(t.Context(), erasure.Request{PatientIDs: []string{"2"}})
	requireNoError(t, err)
	_, err = f.undoRun(unbinding.RunID)
	requireNoError(t, err)
	f.checkCodes(formatKey(0), "secret-1")
}

// erasure-fuzzer-1
func TestErasureCoversTheUndoLogsOfUndoneRunsInAnotherChart(t *testing.T) {
	f := newMisfiledFixture(t)
	f.checkConflicts(f.addPatientMap(f.newImport("north", formatAllergy("a", 7, "secret-2")), "7,2"))
	for _, runID := range []string{"north-2", "north-1"} {
		_, err := f.undoRun(runID)
		requireNoError(t, err)
	}
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,0"))
	f.erasePatient()
	f.checkErased()
}
