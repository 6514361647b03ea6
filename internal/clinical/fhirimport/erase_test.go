package fhirimport

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// erasureFixture has the patient 7 of north in the chart 0, which the tests erase, and the patient 8 in the chart 1.
// Every code and ID of the former contains "secret". It was in the chart 2 before, and has an open conflict.
type erasureFixture struct {
	*testCluster
	eraser *erasure.Eraser
	last   testImport // north-3
}

var patientRequest = erasure.Request{PatientIDs: []string{"0"}}

func newErasureFixture(t *testing.T) erasureFixture {
	f := erasureFixture{testCluster: newNamedCluster(t, "first")}
	f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	lines := []string{formatPatient(7, "secret-name", 1940), formatAllergy("a", 7, "secret-1"), formatAllergy("b", 8, "latex")}
	f.checkConflicts(f.addPatientMap(f.newImport("north", lines...), "7,2", "8,1"))
	move := f.addPatientMap(f.newImport("north", lines...).markComplete(), "7,0", "8,1")
	f.checkConflicts(move.resolveConflicts(merge.ConfirmIdentity, f.checkConflicts(move, identityReason)...))
	f.ReplaceCode("secret-1", "secret-edit")
	f.last = f.newExport("secret-2", "rubber")
	f.checkConflicts(f.last, bothChanged)
	f.Memory.EditValue("Patient/0/note", true, func([]byte) []byte { return []byte("secret-note") })
	return f
}

func (c *testCluster) newEraser(logPath string) *erasure.Eraser {
	return &erasure.Eraser{Cluster: c.Connection, Ledgers: c.Cluster, LogPath: logPath, Options: bulk.Options{Concurrency: 1}}
}

func (f erasureFixture) newExport(erasedCode, otherCode string) testImport {
	lines := []string{formatPatient(7, "secret-name", 1940), formatAllergy("a", 7, erasedCode), formatAllergy("b", 8, otherCode), formatDispense(
		`,"code":"secret-dispense","subject":{"reference":"Patient/7"}`)}
	next := f.addPatientMap(f.newImport("north", lines...).markComplete(), "7,0", "8,1")
	next.Concurrency = 1
	return next
}

func (f erasureFixture) erasePatient() {
	f.t.Helper()
	_, err := f.eraser.Erase(f.t.Context(), patientRequest)
	requireNoError(f.t, err)
}

// checkErased searches every record, including import's own.
func (c *testCluster) checkErased() {
	c.t.Helper()
	decompressor, err := zstd.NewReader(nil)
	requireNoError(c.t, err)
	defer decompressor.Close()
	for key, record := range c.Memory.Records {
		value := record.Value
		if bulk.IsStateKey(key) && len(value) > 0 {
			value, _ = decompressor.DecodeAll(value[1:], nil) // a Medication's record is no state
		}
		if bytes.Contains(value, []byte("secret")) || (strings.HasPrefix(key, "Patient/0/") && (record.Exists() || record.IsIncomplete())) {
			c.t.Fatalf("%s has %.200q, expected nothing of the erased patient", key, value)
		}
	}
	charts, _, err := bulk.ReadState[chartShard](c.t.Context(), &bulk.StateStore{Cluster: c.Connection}, formatChartShardKey(plan.GetShard("0")))
	if _, hasChart := charts.Charts["0"]; hasChart || err != nil {
		c.t.Fatalf("the charts are %v, error %v; expected none with the ID 0", charts, err)
	}
}

func TestNoImportOrUndoReturnsAnErasedChart(t *testing.T) {
	f := newErasureFixture(t)
	conflicts := f.listOpenConflicts("north")
	result, err := f.eraser.Erase(t.Context(), patientRequest)
	if expected := "[Patient/0/AllergyIntolerance Patient/0/MedicationDispense Patient/0/Patient Patient/0/note]"; err != nil || fmt.Sprint(result.Keys) != expected {
		t.Fatalf("keys = %v, error %v; expected %s", result.Keys, err, expected)
	}
	f.checkErased()
	f.checkConflicts(f.newImport("north").resolveConflicts(merge.TakeSource, conflicts...))
	f.checkConflicts(f.newExport("secret-3", "soy"))
	f.checkConflicts(f.addPatientMap(f.newImport("south", formatAllergy("c", 5, "secret-4")), "5,0"))
	f.checkErased()
	f.checkCodes(formatKey(1), "soy")
	for _, runID := range []string{"north-5", "north-4", "north-3", "north-2"} {
		_, err := f.undoRun(runID)
		requireNoError(t, err)
		f.checkErased()
	}
	f.checkCodes(formatKey(1), "latex")
}

func TestWrongMapToAnErasedChartRemovesNoEntry(t *testing.T) {
	f := newErasureFixture(t)
	f.erasePatient()
	wrong := f.addPatientMap(f.newImport("north", formatAllergy("b", 8, "rubber")).markComplete(), "8,0")
	conflicts := f.checkConflicts(wrong, identityReason)
	f.checkError(wrong.resolveConflicts(merge.ConfirmIdentity, conflicts...), ErrConfirmation)
	f.checkCodes(formatKey(1), "rubber")
}

func TestKilledErasureCanBeRepeatedAfterAnImport(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		f := newErasureFixture(t)
		f.limitWrites(writeCount)
		_, err := f.eraser.Erase(t.Context(), patientRequest)
		f.Memory.InterceptWrite = nil
		if isKilled = errors.Is(err, errKilled); isKilled && writeCount > 0 {
			f.checkUndoRefusal("north-3", "erasure of a patient is unfinished")
		}
		if emptyKeys := f.listEmptyLists(); strings.Contains(fmt.Sprint(emptyKeys), formatKey(0)) {
			t.Fatalf("after %d writes the empty lists are %v, expected the patient to be unknown first", writeCount, emptyKeys)
		}
		statuses, statusErr := f.eraser.ListStatuses(t.Context())
		if statusErr != nil || len(statuses) != 1 || (erasure.CheckFinished(statuses) != nil) != isKilled {
			t.Fatalf("after %d writes the statuses are %v, error %v; expected one that is unfinished only after a kill", writeCount, statuses, statusErr)
		}
		f.checkError(f.newExport("secret-3", "soy"), nil)
		f.erasePatient()
		f.checkErased()
		f.checkUndo("north-4", 0)
		f.checkCodes(formatKey(1), "rubber")
	}
}

func TestImportThatPausesDuringAnErasureWritesNoErasedList(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, source := range []string{"north", "south"} {
		for writeCount, hasPaused := 0, true; hasPaused; writeCount++ {
			f := newErasureFixture(t)
			next := f.newExport("secret-3", "soy")
			next.input.Source = source
			remainingCount := writeCount
			var pausedKey string
			f.Memory.InterceptWrite = func(key string, write func() error) error {
				if remainingCount--; remainingCount == -1 {
					pausedKey = key
					f.erasePatient()
				}
				return write()
			}
			_, _, err := f.runImport(t.Context(), next)
			if hasPaused = remainingCount < 0; !hasPaused {
				continue
			}
			if err != nil && !errors.Is(err, ErrSuperseded) && !errors.Is(err, ErrErasure) && !errors.Is(err, register.ErrErased) {
				t.Fatal(err)
			}
			t.Logf("%s paused at %s", source, pausedKey)
			f.checkErased()
			f.checkError(next, nil)
			f.checkErased()
		}
	}
}

func TestNoRestoreReturnsAnErasedChart(t *testing.T) {
	t.Run("signed", func(t *testing.T) { checkRestoresOfErasedChart(t, newErasureFixture, "") })
	t.Run("unsigned", func(t *testing.T) { checkRestoresOfErasedChart(t, newUnsignedErasureFixture, "written again") })
}

// checkRestoresOfErasedChart takes the value that the note has after a write which follows its erasure.
func checkRestoresOfErasedChart(t *testing.T, newFixture func(*testing.T) erasureFixture, expectedNote string) {
	for _, target := range []string{"own", "new with the log", "new after a later backup"} {
		f := newFixture(t)
		earlier := f.beginBackup().Finish()
		f.erasePatient()
		f.Memory.EditValue("Patient/0/note", true, func([]byte) []byte { return []byte("written again") })
		later := f.beginBackup().Finish()
		c, options := f.testCluster, backup.RestoreOptions{Overwrite: true, Prefixes: []string{"Patient/", bulk.StatePrefix + "north/"}}
		restorer := backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster}
		if target != "own" {
			c, options.Prefixes = newNamedCluster(t, "second"), nil
			restorer = backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster, ErasureLogPath: f.eraser.LogPath}
		}
		if target == "new after a later backup" {
			restorer.ErasureLogPath = ""
			c.restoreBackups(backup.RestoreOptions{}, later)
		}
		counts, err := restorer.Restore(t.Context(), earlier, options)
		if err != nil || counts.SkippedErased != 4 {
			t.Fatalf("%s: counts = %+v, error %v; expected 4 erased records", target, counts, err)
		}
		c.restoreBackups(backup.RestoreOptions{}, later)
		if value := c.Memory.Records["Patient/0/note"].Value; string(value) != expectedNote {
			t.Errorf("%s: the note is %q, expected %q", target, value, expectedNote)
		}
		delete(c.Memory.Records, "Patient/0/note")
		c.checkErased()
		c.checkCodes(formatKey(1), "rubber")
	}
}

func TestErasureDuringARestoreMustBeRepeated(t *testing.T) {
	f := newErasureFixture(t)
	source := f.beginBackup().Finish()
	f.testCluster = newNamedCluster(t, "second")
	f.eraser = f.newEraser(f.eraser.LogPath)
	f.Memory.InterceptWrite = func(key string, write func() error) error {
		if key != commandlock.Key {
			f.Memory.InterceptWrite = nil
			// It runs without the lock, as an earlier release does, and before the patient's first record exists.
			_, err := f.eraser.Erase(t.Context(), erasure.Request{PatientIDs: patientRequest.PatientIDs, AllowsUnknown: true})
			requireNoError(t, err)
		}
		return write()
	}
	_, err := f.Restore(t.Context(), source, backup.RestoreOptions{Options: bulk.Options{Concurrency: 1}})
	statuses, statusErr := f.eraser.ListStatuses(t.Context())
	if err == nil || statusErr != nil || erasure.CheckFinished(statuses) == nil {
		t.Fatalf("error = %v, and the statuses are %v with %v; expected an error and an unfinished erasure", err, statuses, statusErr)
	}
}

func TestErasureIsRepeatedAfterARecoveryButKeepsLaterWrites(t *testing.T) {
	f := newUnsignedErasureFixture(t)
	survivors := maps.Clone(f.Memory.Records)
	f.erasePatient()
	f.Memory.EditValue("Patient/0/note", true, func([]byte) []byte { return []byte("written again") })
	survivors["Patient/0/note"] = f.Memory.Records["Patient/0/note"]
	f.Memory.Records = survivors
	requireNoError(t, f.eraser.RepeatAfterRecovery(t.Context()))
	if value := f.Memory.Records["Patient/0/note"].Value; string(value) != "written again" {
		t.Errorf("the note is %q, expected the value from after the erasure", value)
	}
	delete(f.Memory.Records, "Patient/0/note")
	f.checkConflicts(f.last)
	f.checkErased()
}

func TestRestoreAfterLostDisksKeepsAValueFromAfterTheErasure(t *testing.T) {
	f := newUnsignedErasureFixture(t)
	f.erasePatient()
	f.Memory.EditValue("Patient/0/note", true, func([]byte) []byte { return []byte("written again") })
	later := f.beginBackup().Finish()
	clear(f.Memory.Records)
	restorer := backup.Cluster{Cluster: f.Connection, Ledgers: f.Cluster, ErasureLogPath: f.eraser.LogPath}
	_, err := restorer.Restore(t.Context(), later, backup.RestoreOptions{})
	requireNoError(t, err)
	requireNoError(t, f.eraser.RepeatAfterRecovery(t.Context()))
	if value := f.Memory.Records["Patient/0/note"].Value; string(value) != "written again" {
		t.Errorf("the note is %q, expected the value from after the erasure", value)
	}
}

func TestErasureFencesTheListsThatWereNeverWritten(t *testing.T) {
	f := newErasureFixture(t)
	f.erasePatient()
	if record := f.Memory.Records["Patient/0/Account"]; record.Version.IsZero() || !record.Deleted {
		t.Errorf("the unused list is %+v, expected a tombstone that excludes a failed write", record)
	}
}

func TestErasureRewritesAnUndoLogOfSeveralParts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	otherID := 1
	for plan.GetShard(formatKey(otherID)) != plan.GetShard(formatKey(0)) {
		otherID++
	}
	large := strings.Repeat("x", maxChunkBytes*3/4)
	for writeCount, isKilled := 1, true; isKilled; writeCount++ {
		f := erasureFixture{testCluster: newNamedCluster(t, "first")}
		f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
		f.checkConflicts(f.newImport("north", formatAllergy("a", 0, large+"secret"), formatAllergy("b", otherID, large)))
		f.checkConflicts(f.newImport("north", formatAllergy("a", 0, "secret"), formatAllergy("b", otherID, "latex")))
		f.limitWrites(writeCount)
		_, err := f.eraser.Erase(t.Context(), patientRequest)
		f.Memory.InterceptWrite = nil
		isKilled = errors.Is(err, errKilled)
		f.erasePatient()
		f.checkErased()
		f.checkUndo("north-2", 0)
		if codes := f.ListCodes(formatKey(otherID)); len(codes) != 1 || codes[0] != large {
			t.Fatalf("after %d writes the other patient has %d entries, expected the large one", writeCount, len(codes))
		}
	}
}
