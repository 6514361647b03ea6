package fhirimport

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

func (c noteCluster) eraseKey(key string) {
	c.t.Helper()
	_, err := c.eraser.Erase(c.t.Context(), erasure.Request{Keys: []string{key}, AllowsUnknown: true})
	requireNoError(c.t, err)
}

func TestArchivesDestroyAChosenUndoLogOfAnErasedPatient(t *testing.T) {
	c := newSigningNoteCluster(t, "own")
	c.checkConflicts(c.addPatientMap(c.newImport("north", misfiledLines...), "7,0"))
	survivors := maps.Clone(c.Memory.Records)
	c.eraseChart()
	saved := c.exportNotes()
	c.setRecovery(1, true)
	for key, survivor := range survivors {
		if strings.Contains(key, "/undo/") {
			choice := wire.Version{Counter: 100, UnixNano: 1}
			survivor.Provenance = provenance.AppendSourceVersion(survivor.Provenance, choice, survivor.Version)
			survivor.Version = choice
			c.Memory.Records[key] = survivor
		}
	}
	c.checkRestoreAsksArchive(saved)
}

// overwriteFormerList returns the copy that restore --overwrite makes of the chart 2's list from before an undo.
// A second restore has replaced that copy, and the patient is in the chart 0.
func overwriteFormerList(t *testing.T) (erasureFixture, records.Record) {
	f := erasureFixture{testCluster: newNamedCluster(t, "first")}
	f.eraser = f.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,2"))
	earlier := f.beginBackup().Finish()
	_, err := f.undoRun("north-1")
	requireNoError(t, err)
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,0"))
	later := f.beginBackup().Finish()
	options := backup.RestoreOptions{Overwrite: true, Keys: []string{formatKey(2)}}
	_, err = f.Restore(t.Context(), earlier, options)
	requireNoError(t, err)
	copied := f.Memory.Records[formatKey(2)]
	_, err = f.Restore(t.Context(), later, options)
	requireNoError(t, err)
	if !strings.Contains(string(copied.Value), "secret-1") {
		t.Fatalf("the copy is %q, expected the patient's entry", copied.Value)
	}
	return f, copied
}

func TestErasureDestroysACopyOfAListFromBeforeADeparture(t *testing.T) {
	knownbug.ExpectFailure(t, "s4erase-5", "the archives keep the copy", func(t *testing.T) {
		f, copied := overwriteFormerList(t)
		f.erasePatient()
		encoded, err := os.ReadFile(f.eraser.LogPath)
		requireNoError(t, err)
		var log struct{ FormerLists map[string]wire.Version }
		requireNoError(t, json.Unmarshal(encoded, &log))
		if first := log.FormerLists[formatKey(2)]; !copied.Version.Less(first) {
			t.Errorf("the archives keep the copy with the version %v, because the erased versions end at %v", copied.Version, first)
		}
	})
}

func TestArchivesDestroyAnErasedChoiceThatASecondChoiceReplaces(t *testing.T) {
	knownbug.ExpectFailure(t, "s4erase-7", "no archive was asked", func(t *testing.T) {
		c := newNoteCluster(t, "own")
		survivor := c.editChartNote("erased")
		c.eraseKey(chartNoteKey)
		tombstone := c.Memory.Records[chartNoteKey]
		saved := c.exportNotes()
		c.loseDisks()
		c.chooseSurvivor(survivor)
		c.chooseSurvivor(tombstone)
		c.checkRestoreAsksArchive(saved)
	})
}

// checkRestoreAsksArchive gives c a failing archive. A restore that asks it to destroy a value fails, or leaves that request pending.
func (c noteCluster) checkRestoreAsksArchive(saved *backup.Backup) {
	c.t.Helper()
	c.Connection.Archives = newFailingArchiveClient
	restoreErr := c.restoreNotes(saved, "")
	if err := c.eraser.CheckArchives(c.t.Context()); restoreErr == nil && (err == nil || !strings.Contains(err.Error(), "erase repeat")) {
		c.t.Errorf("no archive was asked to destroy a choice; the status is %v", err)
	}
}
