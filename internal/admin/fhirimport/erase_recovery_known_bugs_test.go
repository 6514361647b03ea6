package fhirimport

import (
	"os"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/knownbug"
)

// saveLog returns a function that returns the administrator's log to its present content.
func (c noteCluster) saveLog() (restoreLog func()) {
	content, err := os.ReadFile(c.eraser.LogPath)
	requireNoError(c.t, err)
	return func() { requireNoError(c.t, os.WriteFile(c.eraser.LogPath, content, 0o600)) }
}

// s4ops-7: the archive fails, so a restore that asks it to destroy the choice fails too, or leaves that request pending.
func TestArchivesDestroyAnErasedChoiceThatALaterBackupReplaces(t *testing.T) {
	knownbug.ExpectFailure(t, "s4ops-7", "no archive was asked to destroy the choice", func(t *testing.T) {
		c := newNoteCluster(t, "own")
		survivor := c.editChartNote("erased")
		c.eraseChart()
		saved := c.exportNotes()
		c.loseDisks()
		c.chooseSurvivor(survivor)
		c.Connection.Archives = newFailingArchiveClient
		restoreErr := c.restoreNotes(saved, "")
		c.checkChartNote("")
		if err := c.eraser.CheckArchives(t.Context()); restoreErr == nil && (err == nil || !strings.Contains(err.Error(), "erase repeat")) {
			t.Errorf("no archive was asked to destroy the choice; the status is %v", err)
		}
	})
}

// s4ops-2: the cluster's list has the erasure, and the administrator's log precedes it.
func TestErasedValueWithoutALoggedTombstoneIsErasedOrNamed(t *testing.T) {
	knownbug.ExpectFailure(t, "s4ops-2", `the note is "erased"`, func(t *testing.T) {
		c := newNoteCluster(t, "own")
		survivor := c.editChartNote("erased")
		saved := c.exportNotes()
		requireNoError(t, os.WriteFile(c.eraser.LogPath, []byte(`{"format": 1, "clusterId": "own"}`), 0o600))
		restoreLog := c.saveLog()
		c.eraseChart()
		restoreLog()
		list := c.Memory.Records[bulk.ErasuresKey]
		c.loseDisks()
		c.Memory.Records[bulk.ErasuresKey] = list
		c.chooseSurvivor(survivor)
		if err := c.restoreNotes(saved, ""); err == nil || !strings.Contains(err.Error(), chartNoteKey) {
			c.checkChartNote("")
		}
	})
}

// s4ops-5: the log of the last command has the erasure, but not the restore.
func TestNewValueThatAnotherDirectoryHasRestoredIsKeptOrNamed(t *testing.T) {
	knownbug.ExpectFailure(t, "s4ops-5", `the note is "", expected "new"`, func(t *testing.T) {
		c := newNoteCluster(t, "own")
		for _, text := range []string{"first", "second", "erased"} {
			c.editChartNote(text)
		}
		c.eraseChart()
		c.editChartNote("new")
		saved := c.exportNotes()
		restoreLog := c.saveLog()
		c.loseDisks()
		clear(c.Memory.LastSlots)
		requireNoError(t, c.restoreNotes(saved, ""))
		restoreLog()
		requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
		c.setRecovery(1, false)
		if err := c.eraser.RepeatAfterRecovery(t.Context()); err == nil || !strings.Contains(err.Error(), chartNoteKey) {
			c.checkChartNote("new")
		}
	})
}
