package fhirimport

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// saveLog returns a function that returns the administrator's log to its present content.
func (c noteCluster) saveLog() (restoreLog func()) {
	content, err := os.ReadFile(c.eraser.LogPath)
	requireNoError(c.t, err)
	return func() { requireNoError(c.t, os.WriteFile(c.eraser.LogPath, content, 0o600)) }
}

// s4ops-7: the archive fails, so a restore that asks it to destroy the choice fails too, or leaves that request pending.
func TestArchivesDestroyAnErasedChoiceThatALaterBackupReplaces(t *testing.T) {
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	c.eraseChart()
	saved := c.exportNotes()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	c.Connection.Archives = newFailingArchiveClient
	restoreErr := c.restoreNotes(saved, "")
	c.checkChartNote("")
	requireErrorNamingNote(t, restoreErr, erasure.ErrReplacedValue)
	knownbug.ExpectFailure(t, "s4ops-7", "no archive was asked", func(t *testing.T) {
		if err := c.eraser.CheckArchives(t.Context()); err == nil || !strings.Contains(err.Error(), "erase repeat") {
			t.Errorf("no archive was asked to destroy the choice; the status is %v", err)
		}
	})
}

// s4erase-1: the archive fails, so a restore that asks it to destroy a value fails too, or leaves that request pending.
func TestRestoreKeepsTheHistoryOfANewValueThatSettleHasChosen(t *testing.T) {
	c := newNoteCluster(t, "own")
	c.editChartNote("erased")
	c.eraseKey(chartNoteKey)
	survivor := c.editChartNote("first")
	c.editChartNote("second")
	saved := c.exportNotes()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	c.Connection.Archives = newFailingArchiveClient
	err := c.restoreNotes(saved, "")
	requireErrorNamingNote(t, err, erasure.ErrReplacedValue)
	if !erasure.NeedsOperator(err) {
		t.Errorf("error = %v, expected one that ends the suspension", err)
	}
	c.checkChartNote("second")
	if err := c.eraser.CheckArchives(t.Context()); err != nil && strings.Contains(err.Error(), "erase repeat") {
		t.Errorf("the status is %v, expected no pending key", err)
	}
	c.setRecovery(1, false)
	requireNoError(t, c.eraser.RepeatErasures(t.Context()))
}

// s4erase-1: the copy of a chart's note follows a placeholder, and has a lower version than the tombstone.
func TestRestoreWithoutASurvivorNamesNoErasedKey(t *testing.T) {
	c := newNoteCluster(t, "own")
	for _, text := range []string{"first", "second", "erased"} {
		c.editChartNote(text)
	}
	c.eraseKey(chartNoteKey)
	c.editChartNote("new")
	saved := c.exportNotes()
	c.loseDisks()
	clear(c.Memory.LastSlots)
	c.Connection.Archives = newFailingArchiveClient
	requireNoError(t, c.restoreNotes(saved, ""))
	c.checkChartNote("new")
}

// s4erase-2
func TestErasedKeyHidesNoMissedErasureOfItsChart(t *testing.T) {
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	c.eraseKey("Patient/0/other")
	saved := c.exportNotes()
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
}

// s4erase-6
func TestOverwriteWithAListFromBeforeADepartureIsWithheld(t *testing.T) {
	f, copied := overwriteFormerList(t)
	isWithheld, err := records.DepartureEvidence{
		ClusterID:     f.ClusterID,
		GetGeneration: func(string) uint64 { return 0 },
		ReadRecord:    func(key string) (records.Record, error) { return f.Memory.Read(t.Context(), key) },
	}.MayPrecedeDeparture(copied, 1)
	requireNoError(t, err)
	if !isWithheld {
		t.Error("the copy is served, expected it to be withheld")
	}
}

// s4ops-2: the cluster's list has the erasure, and the administrator's log precedes it.
func TestErasedValueWithoutALoggedTombstoneIsErasedOrNamed(t *testing.T) {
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
}

// s4ops-5: the log of the last command has the erasure, but not the restore.
func TestNewValueThatAnotherDirectoryHasRestoredIsKeptOrNamed(t *testing.T) {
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
}

// s4ops-7: a restore that replaces no returned value needs no archive, so the history of the new data stays.
func TestRestoreOfNewDataAsksNoArchiveToErase(t *testing.T) {
	for _, hasSurvivor := range []bool{false, true} {
		c := newNoteCluster(t, "own")
		c.editChartNote("erased")
		_, err := c.eraser.Erase(t.Context(), erasure.Request{Keys: []string{chartNoteKey}})
		requireNoError(t, err)
		survivor := c.editChartNote("first")
		c.editChartNote("second")
		saved := c.exportNotes()
		c.loseDisks()
		clear(c.Memory.LastSlots)
		if hasSurvivor {
			c.Memory.Records[chartNoteKey] = survivor
		}
		c.Connection.Archives = newFailingArchiveClient
		requireNoError(t, c.restoreNotes(saved, ""))
		c.checkChartNote("second")
	}
}

// s4ops-5: the log does not know the backup either, but that precedes the erasure.
func TestReturnedCopyFromAnEarlierBackupIsDeleted(t *testing.T) {
	for _, sourceID := range []string{"own", "other"} {
		source, c := newNoteCluster(t, sourceID), newNoteCluster(t, "own")
		source.editChartNote("erased")
		requireNoError(t, c.restoreNotes(source.exportNotes(), source.eraser.LogPath))
		survivor := c.Memory.Records[chartNoteKey]
		c.eraseChart()
		c.loseDisks()
		c.Memory.Records[chartNoteKey] = survivor
		requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
		c.checkChartNote("")
	}
}

// s4ops-2: the log is empty, or has only the tombstone of an earlier erasure of the same chart.
func TestRecoverNamesAValueOfAnErasureThatTheLogHasMissed(t *testing.T) {
	for name, hasEarlierErasure := range map[string]bool{"empty log": false, "earlier erasure": true} {
		t.Run(name, func(t *testing.T) {
			c := newNoteCluster(t, "own")
			requireNoError(t, c.eraser.UpdateArchives(t.Context())) // It saves an empty log.
			if hasEarlierErasure {
				c.editChartNote("first")
				c.eraseChart()
			}
			survivor := c.editChartNote("erased")
			restoreLog := c.saveLog()
			c.eraseChart()
			restoreLog()
			c.setRecovery(1, true)
			c.chooseSurvivor(survivor)
			requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
			c.setRecovery(1, false)
			requireErrorNamingNote(t, c.eraser.RepeatAfterRecovery(t.Context()), erasure.ErrUnloggedErasure)
			knownbug.ExpectFailure(t, "s4ops-2", `the note is "erased"`, func(*testing.T) { c.checkChartNote("") })
			if err := c.eraser.CheckRecovery(t.Context()); err == nil || !strings.Contains(err.Error(), `--patient "0"`) {
				t.Errorf("the status is %v, expected an error that names the patient", err)
			}
			c.eraseChart()
			requireNoError(t, c.eraser.CheckRecovery(t.Context()))
		})
	}
}

// erase-status
func TestErasureStatusFailsDuringTheSuspensionOfARecovery(t *testing.T) {
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	c.eraseChart()
	c.setRecovery(1, true)
	c.chooseSurvivor(survivor)
	if err := c.eraser.CheckRecovery(t.Context()); err == nil {
		t.Error("the status has no error, although the note has its erased value")
	}
	requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
	c.setRecovery(1, false)
	requireNoError(t, c.eraser.CheckRecovery(t.Context()))
}

// unlisted-agent
func TestRepetitionKeepsTheSuspensionWhileAnAgentIsUnlisted(t *testing.T) {
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	saved := c.exportNotes()
	c.eraseChart()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	errUnlisted := errors.New("an agent is unlisted")
	c.eraser.CheckAgents = func() error { return errUnlisted }
	restorer := &backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster, ErasureLogPath: c.eraser.LogPath, CheckAgents: c.eraser.CheckAgents}
	if _, err := restorer.Restore(t.Context(), saved, backup.RestoreOptions{}); !errors.Is(err, errUnlisted) || erasure.NeedsOperator(err) {
		t.Errorf("restore: error = %v, expected %q", err, errUnlisted)
	}
	if err := c.eraser.RepeatBeforeResumption(t.Context()); !errors.Is(err, errUnlisted) {
		t.Errorf("recover: error = %v, expected %q", err, errUnlisted)
	}
	c.eraser.CheckAgents = nil
	requireNoError(t, c.restoreNotes(saved, ""))
}

// omitted-erasures
func TestRestoreNamesTheValuesThatItSkipsWithoutTheBackupsListOfErasures(t *testing.T) {
	for _, isOmitted := range []bool{true, false} {
		c := newNoteCluster(t, "own")
		c.eraseChart()
		c.editChartNote("new")
		header := archive.Header{ClusterID: c.ClusterID, StartedAt: time.Now(), Epoch: c.Store.Map().Epoch}
		export := bulktest.BeginExport(c.Fixture, c.Cluster, header, backup.OpenBackup)
		list := bulk.Record{Plaintext: envelope.Plaintext{Key: bulk.ErasuresKey, Value: []byte("damaged")}}
		if isOmitted {
			list = bulk.Record{Plaintext: envelope.Plaintext{Key: c.Keyring.GetRecordID(bulk.ErasuresKey).String()}, IsOmitted: true}
		}
		requireNoError(t, export.Writer.WriteRecord(list))
		export.IsAdded[bulk.ErasuresKey] = true
		saved := export.Finish()
		c.loseDisks()
		requireErrorNamingNote(t, c.restoreNotes(saved, ""), erasure.ErrBackupLacksErasures)
	}
}
