package fhirimport

import (
	"errors"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/erasure"
)

func namesChartNote(err error) bool {
	return erasure.NeedsOperator(err) && strings.Contains(err.Error(), chartNoteKey)
}

func TestMoveServesNoValueThatAnUnfinishedErasureHasDeleted(t *testing.T) {
	source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
	source.editChartNote("erased")
	requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
	source.Connection.Archives = newFailingArchiveClient
	if _, err := source.eraser.Erase(t.Context(), erasure.Request{Keys: []string{chartNoteKey}}); err == nil {
		t.Fatal("the erasure has finished without its archive")
	}
	source.editChartNote("new")
	err := target.restoreNotes(source.exportNotes(), source.eraser.LogPath)
	if !namesChartNote(err) && string(target.Memory.Records[chartNoteKey].Value) == "erased" {
		t.Error("the target serves the erased note, expected the new one, none, or an error of restore")
	}
}

func TestMoveKeepsAValueThatFollowsTheErasuresOfBothClusters(t *testing.T) {
	source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
	source.editChartNote("erased")
	requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
	target.eraseChart()
	time.Sleep(time.Millisecond) // The source's erasure must have the later start.
	source.eraseChart()
	source.editChartNote("new")
	if err := target.restoreNotes(source.exportNotes(), source.eraser.LogPath); !namesChartNote(err) {
		target.checkChartNote("new")
	}
}

// s3move-4
func TestRestoreIntoANewClusterFinishesWithoutAnArchive(t *testing.T) {
	for _, followsErasure := range []bool{true, false} {
		f := newErasureFixture(t)
		saved := f.beginBackup().Finish()
		f.erasePatient()
		if followsErasure {
			time.Sleep(time.Millisecond) // This export is ordered with the erasure by its time.
			saved = f.beginBackup().Finish()
		}
		target, restorer := f.newRestorer(t)
		target.Connection.Keyring = bulktest.GenerateKeyring(t)
		target.setRecovery(0, true)
		target.Connection.Archives = newFailingArchiveClient
		if _, err := restorer.Restore(t.Context(), saved, backup.RestoreOptions{}); !errors.Is(err, erasure.ErrOutdatedArchives) {
			t.Fatalf("followsErasure %t: error = %v, expected ErrOutdatedArchives", followsErasure, err)
		}
		target.checkErased()
		if err := target.newEraser(restorer.ErasureLogPath).CheckArchives(t.Context()); err == nil || !strings.Contains(err.Error(), "erase repeat") {
			t.Errorf("followsErasure %t: the status is %v, expected a request for erase repeat", followsErasure, err)
		}
	}
}

func TestRestoreKeepsOrNamesAChosenWriteOfASlowClient(t *testing.T) {
	c := newNoteCluster(t, "own")
	c.editChartNote("erased")
	saved := c.exportNotes()
	c.eraseChart()
	c.loseDisks()
	c.chooseSurvivor(newBlindNote("new", time.Now().Add(-time.Hour)))
	if err := c.restoreNotes(saved, ""); err == nil || !strings.Contains(err.Error(), chartNoteKey) {
		c.checkChartNote("new")
	}
}
