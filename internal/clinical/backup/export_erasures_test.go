package backup

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
)

// 0.6 core-5
func TestBackupFollowsOnlyTheErasuresThatPrecedeItsScan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	store := &bulk.StateStore{Cluster: c.Connection}
	addErasure := func(key string, startedAt int64) bulk.Erasures {
		all, err := store.MergeErasures(t.Context(), bulk.Erasures{Keys: map[string]bulk.Erasure{key: {StartedAt: startedAt, FinishedAt: startedAt + 1}}})
		requireNoError(t, err)
		return all
	}
	addErasure("earlier", 100)
	snapshotErasures := (&Cluster{Cluster: c.Connection}).beginErasureSnapshot(t.Context(), bulk.Options{})
	all := addErasure("during the scan", 200)
	scanned, err := c.Connection.Records.Read(t.Context(), bulk.ErasuresKey)
	requireNoError(t, err)
	saved, _, err := bulk.DecodeState[bulk.Erasures](snapshotErasures(bulk.NewRecord(scanned)).Plaintext)
	requireNoError(t, err)
	for _, backupTime := range []int64{1, 1000} {
		if later := all.SelectAfterBackup(saved, backupTime); later.HasKey("earlier") || !later.HasKey("during the scan") {
			t.Errorf("at the time %d the later erasures are %+v, expected only that during the scan", backupTime, later)
		}
	}
}
