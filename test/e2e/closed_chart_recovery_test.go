package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func requireOnlyFirstChartClosed(t *testing.T, client *maskstore.Client, step string) {
	t.Helper()
	for _, key := range []string{"Patient/1/Patient", "Patient/1/AllergyIntolerance", "Patient/1/Goal", "Patient/1/note"} {
		if _, err := client.Get(t.Context(), key); !errors.Is(err, maskstore.ErrClosed) {
			t.Errorf("%s: Get of %s returned %v, expected ErrClosed", step, key, err)
		}
	}
	if record, err := client.Get(t.Context(), "Patient/2/note"); string(record.Value) != "open" {
		t.Errorf("%s: the other chart's note is %q with error %v, expected its value", step, record.Value, err)
	}
}

// closeChartAfterBackup returns a backup and copies of disks that precede the closing.
func (c editedCluster) closeChartAfterBackup() (backupPath string, copies []string) {
	c.importFixedPerson("soy", "2024-01-01T00:00:00Z")
	c.cli.putValue("Patient/1/note", "mixed")
	c.cli.putValue("Patient/2/note", "open")
	backupPath = filepath.Join(c.t.TempDir(), "backup")
	c.cli.requireExit(0, "export", backupPath)
	copies = c.copyDisks()
	c.cli.requireExit(0, "close-chart", "1", "--yes")
	return backupPath, copies
}

// lost-closure
func TestRestoreOfAnEarlierBackupOpensNoClosedChart(t *testing.T) {
	c, _ := startArchivedCluster(t)
	backupPath, copies := c.closeChartAfterBackup()

	target := historyFixture{T: t, cluster: clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 4})}
	commandLine{t, target.cluster.AdminConfigPath()}.requireExit(0,
		"restore", "--secrets", filepath.Join(c.Directory, "secrets.toml"), backupPath)
	requireOnlyFirstChartClosed(t, target.openClient(), "restore into a new cluster")

	c.recoverFromCopies(copies)
	c.cli.requireExit(0, "restore", backupPath)
	requireOnlyFirstChartClosed(t, c.client, "restore after lost disks")
	requireSubstrings(t, c.cli.requireExit(0, "get", "--allow-incomplete", "Patient/1/AllergyIntolerance").stdout, "soy")
}

func TestAcceptedDataLossOpensNoClosedChart(t *testing.T) {
	c, _ := startArchivedCluster(t)
	_, copies := c.closeChartAfterBackup()
	c.recoverFromCopies(copies, "--accept-data-loss")
	requireOnlyFirstChartClosed(t, c.client, "recover --accept-data-loss")
}
