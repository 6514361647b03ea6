package fhirimport

import (
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/erasure"
	"pickett.example/maskstore/internal/knownbug"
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

func TestRestoreIntoANewClusterFinishesWithoutAnArchive(t *testing.T) {
	knownbug.ExpectFailure(t, "s3move-4", "repeat the erasures of the exported cluster", func(t *testing.T) {
		source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
		source.editChartNote("erased")
		source.eraseChart()
		target.Connection.Archives = newFailingArchiveClient
		if err := target.restoreNotes(source.exportNotes(), source.eraser.LogPath); err != nil && !erasure.NeedsOperator(err) {
			t.Errorf("error = %v, expected none that prolongs the suspension", err)
		}
	})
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
