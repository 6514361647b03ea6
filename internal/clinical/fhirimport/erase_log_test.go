package fhirimport

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/cluster"
)

// setRecovery installs a map with recoveryCount recoveries. Each takes one epoch for its suspension, and one to end that.
func (c *testCluster) setRecovery(recoveryCount int, isSuspended bool) {
	next := &cluster.Map{ClusterID: c.ClusterID, Epoch: uint64(2*recoveryCount + 1), PartitionCount: 16, Release8Epoch: 1}
	for id := range recoveryCount {
		next.Recovery.AddRecoveryIDs(uint64(id))
		next.Recovery.RecoveredEpoch = uint64(2*id + 2)
		if id < recoveryCount-1 || !isSuspended {
			next.Recovery.ResumedEpoch = next.Recovery.RecoveredEpoch + 1
		}
	}
	if isSuspended {
		next.Epoch--
		next.Recovery.SuspendedPartitions = []byte{0xff, 0xff}
	}
	c.Connection.Store = cluster.NewMemoryStore(next)
}

func (c *testCluster) putNote(text string) {
	c.Memory.EditValue("note", true, func([]byte) []byte { return []byte(text) })
}

// erasure-log
func TestSecondRecoveryWithAnOutdatedLogDeletesNoNewValue(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.useUnsignedTombstones()
	eraser := c.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	c.setRecovery(0, false)
	for range 3 {
		c.putNote("erased")
	}
	_, err := eraser.Erase(t.Context(), erasure.Request{Keys: []string{"note"}})
	requireNoError(t, err)
	outdatedLog, err := os.ReadFile(eraser.LogPath)
	requireNoError(t, err)
	delete(c.Memory.Records, "note")
	c.setRecovery(1, true)
	requireNoError(t, eraser.RepeatBeforeResumption(t.Context()))
	c.setRecovery(1, false)
	saved := c.beginBackup().Finish()
	c.putNote("new")

	c.setRecovery(2, true)
	requireNoError(t, os.WriteFile(eraser.LogPath, outdatedLog, 0o600))
	restorer := &backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster, ErasureLogPath: eraser.LogPath}
	if _, err := restorer.Restore(t.Context(), saved, backup.RestoreOptions{Prefixes: []string{"maskstore/"}}); !errors.Is(err, erasure.ErrOutdatedLog) {
		t.Errorf("restore: error = %v, expected ErrOutdatedLog", err)
	}
	requireNoError(t, eraser.RepeatBeforeResumption(t.Context()))
	c.setRecovery(2, false)
	if err := eraser.RepeatAfterRecovery(t.Context()); !errors.Is(err, erasure.ErrOutdatedLog) {
		t.Errorf("recover: error = %v, expected ErrOutdatedLog", err)
	}
	if value := c.Memory.Records["note"].Value; string(value) != "new" {
		t.Errorf("the value is %q, expected the new one", value)
	}
}

func TestEveryRecoveryWithTheCurrentLogDeletesAReturnedValue(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.useUnsignedTombstones()
	eraser := c.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
	c.setRecovery(0, false)
	c.putNote("erased")
	survivor := c.Memory.Records["note"]
	_, err := eraser.Erase(t.Context(), erasure.Request{Keys: []string{"note"}})
	requireNoError(t, err)
	for recoveryCount := 1; recoveryCount <= 4; recoveryCount++ {
		if recoveryCount%2 == 0 {
			c.Memory.Records["note"] = survivor
		}
		c.setRecovery(recoveryCount, true)
		requireNoError(t, eraser.RepeatBeforeResumption(t.Context()))
		if record := c.Memory.Records["note"]; record.Exists() {
			t.Fatalf("after recovery %d the value is %q, expected none", recoveryCount, record.Value)
		}
	}
}
