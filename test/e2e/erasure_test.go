package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestErasureThroughEveryInterface(t *testing.T) {
	f := startHistoryCluster(t, 10)
	cli, admin := commandLine{t, f.cluster.ClientConfigPath()}, commandLine{t, f.cluster.AdminConfigPath()}
	const listKey, shardPrefix = "Patient/42/AllergyIntolerance", "maskstore/import/north/"
	exportPath, backupPath := filepath.Join(t.TempDir(), "export.ndjson"), filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(exportPath, []byte(`{"resourceType":"Patient","id":"42"}
{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/42"},"code":{"text":"peanut"}}
{"resourceType":"AllergyIntolerance","id":"b","patient":{"reference":"Patient/421"},"code":{"text":"latex"}}`), 0o600))
	cli.requireExit(0, "import", "--source", "north", "--complete", exportPath)
	for _, key := range []string{"Patient/42/note", "Patient/42/deleted", "letter"} {
		cli.putValue(key, "first")
	}
	cli.requireExit(0, "delete", "Patient/42/deleted")
	first, err := f.client.Get(t.Context(), listKey)
	requireNoError(t, err)
	admin.requireExit(0, "export", backupPath)
	_, err = f.client.GetVersion(t.Context(), listKey, first.Version)
	requireNoError(t, err)

	request := []string{"erase", "--patient", "42", "--key", "letter"}
	requireSubstrings(t, admin.requireExit(2, "erase", "--key", listKey, "--yes").stderr, "--patient 42")
	requireSubstrings(t, cli.requireExit(1, append(request, "--yes")...).stderr, "admin.toml")
	requireSubstrings(t, admin.requireExit(2, request...).stdout, `would erase "Patient/42/deleted"`)
	cli.requireValue("letter", "first")
	requireNoError(t, f.cluster.RepairAgents[1].Stop())
	requireSubstrings(t, admin.run(nil, append(request, "--yes")...).stderr, "an archive may keep")
	requireSubstrings(t, admin.requireExit(1, "erase", "status").stdout, "unfinished")
	requireNoError(t, f.cluster.RepairAgents[1].Start())
	waitUntilMonitorStatus(t, f.cluster.RepairAgents[1], "/readyz", http.StatusOK)
	requireSubstrings(t, admin.requireExit(0, append(request, "--yes")...).stdout, "erased 5 records, and their history in 2 archives")
	requireSubstrings(t, admin.requireExit(0, "erase", "status").stdout, `patient  "42"`, `"letter"`)

	cli.requireExit(0, "import", "--source", "north", "--complete", exportPath)
	requireSubstrings(t, cli.requireExit(1, "restore", "--prefix", shardPrefix, "--overwrite", backupPath).stderr, "admin.toml")
	requireSubstrings(t, admin.requireExit(0, "restore", "--overwrite", backupPath).stdout, "5 stay erased")
	if _, err := f.client.GetVersion(t.Context(), listKey, first.Version); !errors.Is(err, maskstore.ErrVersionNotKept) {
		t.Errorf("GetVersion: error = %v, expected ErrVersionNotKept", err)
	}
	for _, key := range []string{listKey, "Patient/42/Patient", "Patient/42/note", "Patient/42/deleted", "letter"} {
		requireSubstrings(t, cli.requireExit(1, "delete", key).stderr, "is erased")
		if _, err := f.client.Put(t.Context(), key, []byte("{}")); !errors.Is(err, maskstore.ErrErased) {
			t.Errorf("Put of %s: error = %v, expected ErrErased", key, err)
		}
		cli.requireExit(3, "get", key)
		for _, entry := range f.readWholeHistory(key).Entries {
			if entry.Content == maskstore.ContentValue {
				t.Errorf("the history of %s has %+v, expected no value", key, entry)
			}
		}
	}
	if other, err := f.client.Get(t.Context(), "Patient/421/AllergyIntolerance"); err != nil || !strings.Contains(string(other.Value), "latex") {
		t.Errorf("the other patient has %s, error %v; expected latex", other.Value, err)
	}
}

// startArchivedCluster returns a small cluster without liars, once its archives cover the present.
func startArchivedCluster(t *testing.T) (editedCluster, historyFixture) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 4, RepairAgentCount: 2, ArchiveCount: 2})
	f := historyFixture{T: t, cluster: cluster}
	f.client = f.openClient()
	f.waitUntilCovered()
	return editedCluster{Cluster: cluster, t: t, cli: commandLine{t, cluster.AdminConfigPath()}, client: f.client}, f
}

// eraseWithoutSignature erases as release 0.7.0 did, so that clients can write the keys again.
func (c commandLine) eraseWithoutSignature(request erasure.Request) {
	configuration, err := config.LoadClient(c.configPath)
	requireNoError(c.t, err)
	admin, err := bulk.Open(c.t.Context(), configuration, bulk.Options{}, coordinator.Options{})
	requireNoError(c.t, err)
	defer admin.Close()
	bulktest.UseUnsignedTombstones(admin)
	eraser := erasure.Eraser{Cluster: admin, Ledgers: &fhirimport.Cluster{Cluster: admin}, LogPath: erasure.GetLogPath(configuration)}
	_, err = eraser.Erase(c.t.Context(), request)
	requireNoError(c.t, err)
}

// countEarlierValues returns the number of values in the history of key, without the current one.
func (f historyFixture) countEarlierValues(key string) (count int) {
	current, _ := f.client.Get(f.Context(), key)
	for _, entry := range f.readWholeHistory(key).Entries {
		if entry.Content == maskstore.ContentValue && entry.Version != current.Version {
			count++
		}
	}
	return count
}

func TestErasureCoversWhatOnlyTheArchivesHave(t *testing.T) {
	c, f := startArchivedCluster(t)
	exportPath := filepath.Join(t.TempDir(), "export.ndjson")
	requireNoError(t, os.WriteFile(exportPath, []byte(`{"resourceType":"Patient","id":"42","birthDate":"1940-01-01"}`), 0o600))
	c.cli.requireExit(0, "import", "--source", "north", "--complete", exportPath)
	c.cli.requireExit(0, "import", "undo", "north-1")
	var changes struct{ Rows []struct{ Key string } }
	requireNoError(t, json.Unmarshal([]byte(c.cli.run(nil, "changes", "--client", "admin", "--since", "1h", "--json").stdout), &changes))
	earlierCounts := map[string]int{}
	for _, row := range changes.Rows {
		if _, isCounted := earlierCounts[row.Key]; !isCounted && strings.Contains(row.Key, "/ledger/") {
			earlierCounts[row.Key] = f.countEarlierValues(row.Key)
		}
	}
	if len(earlierCounts) < 2 {
		t.Fatalf("the ledger records are %v, expected those of the list and of the binding", earlierCounts)
	}

	copies := c.copyDisks()
	const lostKey, otherKey = "Patient/42/note", "Patient/421/note"
	for _, key := range []string{lostKey, otherKey} {
		c.cli.putValue(key, "lost")
		f.readWholeHistory(key) // The archives then have the value.
	}
	c.recoverFromCopies(copies, "--accept-data-loss")
	c.cli.requireExit(3, "get", lostKey)
	earlierCounts[lostKey] = f.countEarlierValues(lostKey)

	requireSubstrings(t, c.cli.requireExit(2, "erase", "--patient", "42").stdout, lostKey)
	requireSubstrings(t, c.cli.requireExit(0, "erase", "--patient", "42", "--yes").stdout, lostKey)
	for key, earlierCount := range earlierCounts {
		if count := f.countEarlierValues(key); count != 0 || earlierCount == 0 {
			t.Errorf("%s has %d earlier values before the erasure and %d after it, expected some and none", key, earlierCount, count)
		}
	}
	if count := f.countEarlierValues(otherKey); count != 1 {
		t.Errorf("another patient's key has %d earlier values, expected the lost one", count)
	}
}
