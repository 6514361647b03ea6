package fhirimport

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/backup"
	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/admin/erasure"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/chart"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/records"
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
	f := newErasureFixture(t)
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
		f := newErasureFixture(t)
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

func TestErasureFindsTheFormerChartOfAMoveWithoutADeparture(t *testing.T) {
	knownbug.ExpectFailure(t, "s1erase-4", "the log lacks the former list", func(t *testing.T) {
		f := newErasureFixture(t)
		delete(f.Memory.Records, records.FormatDeparturesKey("2")) // Release 0.6.0 wrote none.
		f.erasePatient()
		checkFormerList(t, f.eraser.LogPath)
	})
}

func TestAdoptedErasureCoversTheFormerChartInAnEarlierBackup(t *testing.T) {
	knownbug.ExpectFailure(t, "s1erase-5", "expected nothing of the erased patient", func(t *testing.T) {
		f := erasureFixture{testCluster: newNamedCluster(t, "first")}
		f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
		lines := []string{formatPatient(7, "secret-name", 1940), formatAllergy("a", 7, "secret-1")}
		f.checkConflicts(f.addPatientMap(f.newImport("north", lines...), "7,2"))
		earlier := f.beginBackup().Finish()
		move := f.addPatientMap(f.newImport("north", lines...).markComplete(), "7,0")
		f.checkConflicts(move.resolveConflicts(merge.ConfirmIdentity, f.checkConflicts(move, identityReason)...))
		f.erasePatient()
		target, restorer := f.newRestorer(t)
		if _, err := restorer.Restore(t.Context(), earlier, backup.RestoreOptions{}); !errors.Is(err, erasure.ErrUnadopted) {
			requireNoError(t, err)
			target.checkErased()
		}
	})
}
