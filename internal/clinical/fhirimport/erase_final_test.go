package fhirimport

import (
	"os"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/erasure"
)

func (c noteCluster) checkFinal(keys ...string) {
	c.t.Helper()
	for _, key := range keys {
		if record := c.Memory.Records[key]; !record.IsErased() {
			c.t.Errorf("%s is %q at version %v, expected a signed tombstone", key, record.Value, record.Version)
		}
	}
}

func TestRecoveryErasesAFailedWriteThatSettleHasChosen(t *testing.T) {
	c := newSigningNoteCluster(t, "own")
	c.editChartNote("erased")
	c.eraseChart()
	c.loseDisks()
	c.chooseSurvivor(newBlindNote("failed", time.Now().Add(time.Hour)))
	requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
	c.checkFinal(chartNoteKey, erasedPatientKey, formatKey(0))
}

func TestOneTombstoneRepeatsAnErasureThatTheLogHasMissed(t *testing.T) {
	c := newSigningNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	c.eraseChart()
	list, tombstone := c.Memory.Records[bulk.ErasuresKey], c.Memory.Records[formatKey(0)]
	c.loseDisks()
	c.Memory.Records[bulk.ErasuresKey], c.Memory.Records[formatKey(0)] = list, tombstone
	c.chooseSurvivor(survivor)
	requireNoError(t, os.Remove(c.eraser.LogPath))
	requireNoError(t, os.Remove(c.eraser.LogPath+".own"))
	requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
	c.checkFinal(chartNoteKey, erasedPatientKey)
	c.setRecovery(1, false)
	requireNoError(t, c.eraser.CheckRecovery(t.Context()))
}

func TestTargetThatAClientHasListedGetsNoSignedTombstone(t *testing.T) {
	c := newSigningNoteCluster(t, "own")
	c.editChartNote("kept")
	c.Memory.EditValue("Patient/0/other", false, func([]byte) []byte { return []byte("erased") })
	c.eraseKey("Patient/0/other")
	forged := bulk.Erasures{Patients: map[string]bulk.Erasure{"0": {StartedAt: 1, FinishedAt: 2}}}
	requireNoError(t, bulk.UpdateState(t.Context(), &bulk.StateStore{Cluster: c.Connection}, bulk.ErasuresKey,
		func(list *bulk.Erasures) error {
			*list = list.Merge(forged)
			list.FinalPatients = []string{"0"}
			return nil
		}))
	c.setRecovery(1, true)
	requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
	c.checkChartNote("kept")
}

func TestMoveSignsTheErasuresOfTheFormerCluster(t *testing.T) {
	for _, isFinished := range []bool{true, false} {
		source, target := newSigningNoteCluster(t, "source"), newSigningNoteCluster(t, "target")
		source.editChartNote("erased")
		requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
		if !isFinished {
			source.Connection.Archives = newFailingArchiveClient
		}
		_, err := source.eraser.Erase(t.Context(), erasure.Request{Keys: []string{chartNoteKey}})
		if (err == nil) != isFinished {
			t.Fatalf("error = %v, expected one only without the archive", err)
		}
		requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
		target.checkFinal(chartNoteKey)
	}
}

func TestSecondErasureMakesThatOfAnEarlierReleaseFinal(t *testing.T) {
	c := newNoteCluster(t, "own")
	c.editChartNote("erased")
	c.eraseChart()
	c.Connection.EraseRecord = c.Memory.Erase
	c.editChartNote("new")
	requireNoError(t, c.eraser.UpdateArchives(t.Context()))
	c.checkChartNote("new")
	c.eraseChart()
	c.checkFinal(chartNoteKey, erasedPatientKey)
}
