package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// undoMisfiledCondition imports south's patient into the chart 3, undoes that, and returns the misfiled version.
func (c editedCluster) undoMisfiledCondition(f historyFixture) maskstore.Version {
	c.importMisfiledCondition("first")
	misfiled := f.readWholeHistory(misfiledListKey).Entries[0].Version
	c.cli.requireExit(0, "import", "undo", "south-1")
	f.readWholeHistory(misfiledListKey)
	return misfiled
}

// moveToNewCluster restores a backup of c into a cluster with an archive.
func (c editedCluster) moveToNewCluster() (commandLine, historyFixture) {
	cluster := clustertest.Start(c.t, devcluster.Options{Faults: new(1), PartitionCount: 4, ArchiveCount: 1})
	target := historyFixture{T: c.t, cluster: cluster}
	target.client = target.openClient()
	target.waitUntilCovered()
	cli, backupPath := commandLine{c.t, cluster.AdminConfigPath()}, filepath.Join(c.t.TempDir(), "backup")
	c.cli.requireExit(0, "export", backupPath)
	cli.requireExit(0, "restore", "--secrets", filepath.Join(c.Directory, "secrets.toml"), backupPath)
	return cli, target
}

// putArchivedValues returns the versions of the values "one", "two" and "three" of key.
func (f historyFixture) putArchivedValues(key string) (versions []maskstore.Version) {
	for _, value := range []string{"one", "two", "three"} {
		versions = append(versions, f.putArchivedValue(key, value))
	}
	return versions
}

func (c commandLine) requireArchivedValues(key string, versions []maskstore.Version) {
	for _, version := range versions {
		c.requireExit(0, "get", "--version", version.String(), key)
	}
}

// s2ops-4 and s2ops-5
func TestDepartureOutlastsARecovery(t *testing.T) {
	for name, losesDeparture := range map[string]bool{"lost": true, "kept": false} {
		t.Run(name, func(t *testing.T) {
			c, f := startArchivedCluster(t)
			c.cli.putValue("other", "value")
			copies := c.copyDisks()
			misfiled := c.undoMisfiledCondition(f)
			later := f.putArchivedValues(misfiledListKey)
			if !losesDeparture {
				copies = c.copyDisks()
			}
			c.recoverFromCopies(copies, "--accept-data-loss")
			c.requireWithheldVersion(misfiled)
			c.importCondition("second", "9")
			c.cli.requireExit(0, "erase", "--patient", "9", "--yes")
			c.cli.requireExit(1, "get", "--version", misfiled.String(), misfiledListKey)
			c.cli.requireArchivedValues(misfiledListKey, later)
		})
	}
}

// s2ops-5
func TestErasureAfterAMoveKeepsTheNewHistoryOfTheFormerChart(t *testing.T) {
	c, f := startArchivedCluster(t)
	c.undoMisfiledCondition(f)
	c.importCondition("second", "9")
	cli, target := c.moveToNewCluster()
	later := target.putArchivedValues(misfiledListKey)
	cli.requireExit(0, "erase", "--patient", "9", "--yes")
	cli.requireArchivedValues(misfiledListKey, later)
}

// s2ops-12
func TestRepetitionAdoptsAnErasureThatPrecedesEveryValue(t *testing.T) {
	const key = "note"
	c, _ := startArchivedCluster(t)
	c.cli.putValue(key, "erased")
	c.cli.eraseWithoutSignature(erasure.Request{Keys: []string{key}})
	cli, target := c.moveToNewCluster()
	// Release 0.6.0 has left the old cluster's erasures without tombstones, and the archives without a digest.
	logPath := filepath.Join(target.cluster.Directory, "admin", "erasures.json")
	copyPaths, err := filepath.Glob(logPath + "*")
	requireNoError(t, err)
	for _, path := range copyPaths {
		requireNoError(t, os.Remove(path))
	}
	erasureFixture{historyFixture: target}.restartArchive(0, func(directory string) { requireNoError(t, os.RemoveAll(directory)) })
	var later []maskstore.Version
	target.waitUntilCovered()
	for _, value := range []string{"one", "two"} {
		version, err := target.client.Put(t.Context(), key, []byte(value))
		requireNoError(t, err)
		later = append(later, version)
		cli.run(nil, "history", key) // It returns once the archive has the version.
	}
	cli.requireExit(1, "erase", "status")
	cli.requireExit(0, "erase", "repeat")
	cli.requireArchivedValues(key, later)
}

// s2ops-12: the erasures' own times precede the erased values, and their log is lost.
func TestRepetitionAdoptsNoErasureOfASlowClock(t *testing.T) {
	c, f := startArchivedCluster(t)
	store := &bulk.StateStore{Cluster: c.openAdminCluster()}
	startedAt := time.Now().Add(-time.Hour).UnixMicro()
	started, finished := bulk.Erasure{StartedAt: startedAt}, bulk.Erasure{StartedAt: startedAt, FinishedAt: startedAt + 1}
	for key, states := range map[string][]bulk.Erasure{"observed": {started, finished}, "unobserved": {finished}} {
		f.putArchivedValue(key, "erased")
		for _, erasure := range states {
			_, err := store.MergeErasures(t.Context(), bulk.Erasures{Keys: map[string]bulk.Erasure{key: erasure}})
			requireNoError(t, err)
			c.cli.requireExit(0, "history", bulk.ErasuresKey) // It returns once the archive has the version.
		}
		f.putArchivedValue(key, "new")
	}
	refusal := c.cli.requireExit(1, "erase", "repeat").stderr
	requireSubstrings(t, refusal, "lacks the tombstones", `--key "observed"`)
	knownbug.ExpectFailure(t, "s2ops-12", "has adopted", func(t *testing.T) {
		if !strings.Contains(refusal, `--key "unobserved"`) {
			t.Errorf("the repetition has adopted the erasure whose start no archive has: %s", refusal)
		}
	})
}

func (c editedCluster) openAdminCluster() *bulk.Cluster {
	configuration, err := config.LoadClient(c.cli.configPath)
	requireNoError(c.t, err)
	admin, err := bulk.Open(c.t.Context(), configuration, bulk.Options{}, coordinator.Options{})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { admin.Close() })
	return admin
}
