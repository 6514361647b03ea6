package backup

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/cluster"
)

func TestOlderBackupEndsASuspensionOnlyAfterTheLaterRestore(t *testing.T) {
	c := newNamedCluster(t, "source")
	c.PutText("latex")
	older, newer := c.beginBackupAt(getDay(1), 1).Finish(), c.beginBackupAt(getDay(2), 1).Finish()
	for name, suspended := range map[string]*cluster.Map{
		"new cluster": {ClusterID: "target"}, "recovery": {ClusterID: "source", Recovery: cluster.Recovery{RecoveredEpoch: 3}},
	} {
		var history ExportHistory
		checkResult := func(source *Backup, step string, isAccepted bool) {
			if err := source.CheckRecovery(suspended, bulk.Counts{}, history); (err == nil) != isAccepted {
				t.Errorf("%s, %s: error = %v, expected acceptance: %t", name, step, err, isAccepted)
			}
		}
		history.AddExport(newer.Summary.Header, history.ReserveNumber())
		history.Restores.AddRestore(suspended, older.Summary.Header, false)
		checkResult(newer, "after an interrupted older restore", true)
		history.Restores.AddRestore(suspended, newer.Summary.Header, false)
		checkResult(older, "after an interrupted newer restore", false)
		history.Restores.AddRestore(suspended, newer.Summary.Header, true)
		checkResult(older, "after a finished newer restore", true)
		suspended = &cluster.Map{ClusterID: "source", Recovery: cluster.Recovery{RecoveredEpoch: 5}}
		checkResult(older, "after another recovery", false)
	}
}

func TestRecoveryDoesNotDemandTheRepetitionOfAForeignRestore(t *testing.T) {
	c := newNamedCluster(t, "source")
	c.PutText("latex")
	older, latest := c.beginBackupAt(getDay(1), 1).Finish(), c.beginBackupAt(getDay(2), 1).Finish()
	foreign := newNamedCluster(t, "other").beginBackupAt(getDay(3), 1).Finish()
	suspended := &cluster.Map{ClusterID: "source", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	var history ExportHistory
	history.AddExport(latest.Summary.Header, history.ReserveNumber())
	history.Restores.AddRestore(suspended, foreign.Summary.Header, false)
	for expected, source := range map[string]*Backup{"a later backup was exported": older, "--overwrite": latest} {
		err := source.CheckRecovery(suspended, bulk.Counts{}, history)
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "repeat it") {
			t.Errorf("error = %v, expected %q and no demand to repeat the foreign restore", err, expected)
		}
	}
}

func TestForeignRestoreKeepsARecoverysSuspension(t *testing.T) {
	c := newNamedCluster(t, "source")
	c.PutText("latex")
	own := c.beginBackupAt(getDay(2), 1).Finish()
	for _, day := range []int{1, 3} {
		foreign := newNamedCluster(t, "other").beginBackupAt(getDay(day), 1).Finish()
		suspended := &cluster.Map{ClusterID: "source", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
		var history ExportHistory
		for _, isFinished := range []bool{false, true} {
			history.Restores.AddRestore(suspended, foreign.Summary.Header, isFinished)
			if err := own.CheckRecovery(suspended, bulk.Counts{}, history); err == nil || !strings.Contains(err.Error(), "the other cluster") {
				t.Errorf("foreign backup of day %d, isFinished %t: error = %v, expected a refusal", day, isFinished, err)
			}
		}
		suspended.Recovery.RecoveredEpoch, suspended.Recovery.ResumedEpoch = 5, 4
		if err := own.CheckRecovery(suspended, bulk.Counts{}, history); err != nil {
			t.Errorf("in a later suspension, error = %v, expected none", err)
		}
	}
}

func TestSecondRecoveryKeepsTheRecordOfAForeignRestore(t *testing.T) {
	c := newNamedCluster(t, "source")
	c.PutText("latex")
	own, foreign := c.beginBackupAt(getDay(1), 1).Finish(), newNamedCluster(t, "other").beginBackupAt(getDay(2), 1).Finish()
	suspended := &cluster.Map{ClusterID: "source", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	var history ExportHistory
	history.Restores.AddRestore(suspended, foreign.Summary.Header, false)
	suspended.Recovery.RecoveredEpoch = 5
	history.Restores.AddRestore(suspended, own.Summary.Header, false)
	if err := own.CheckRecovery(suspended, bulk.Counts{}, history); err == nil || !strings.Contains(err.Error(), "the other cluster") {
		t.Errorf("error = %v, expected a refusal", err)
	}
}

func TestAdviceAfterAForeignRestoreKeepsTheSurvivingWrites(t *testing.T) {
	c, other := newNamedCluster(t, "own"), newNamedCluster(t, "other")
	c.PutText("none")
	other.Memory.EditValue(formatKey(1), true, func([]byte) []byte { return []byte("foreign") })
	c.Memory.EditValue(formatKey(1), true, func([]byte) []byte { return []byte("latex") })
	own, foreign := c.beginBackupAt(getDay(1), 1).Finish(), other.beginBackupAt(getDay(2), 1).Finish()
	c.PutText("penicillin")
	delete(c.Memory.Records, formatKey(1))
	suspended := &cluster.Map{ClusterID: "own", Epoch: 2, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 2}}
	c.Store = cluster.NewMemoryStore(suspended)
	var history ExportHistory
	history.Restores.AddRestore(suspended, foreign.Summary.Header, false)
	c.restoreBackups(RestoreOptions{}, foreign)
	if err := own.CheckRecovery(suspended, bulk.Counts{}, history); err == nil || !strings.Contains(err.Error(), "--overwrite --key") {
		t.Errorf("error = %v, expected advice with a selection", err)
	}
	var keys []string
	c.restoreBackups(RestoreOptions{IsDryRun: true, OnDifference: func(difference Difference) error {
		if difference.Reason == "restored" {
			keys = append(keys, difference.Key)
		}
		return nil
	}}, own)
	c.restoreBackups(RestoreOptions{Overwrite: true, Keys: keys}, own)
	c.CheckText("penicillin")
	if value := c.Memory.Records[formatKey(1)].Value; string(value) != "latex" {
		t.Errorf("value = %q, expected %q", value, "latex")
	}
}
