package e2e

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// editedCluster is a cluster with all three interfaces.
type editedCluster struct {
	*devcluster.Cluster
	t      *testing.T
	cli    commandLine
	client *maskstore.Client
	// hasLostWrites means that a request may be the copy of a write that took effect and was lost with its request ID.
	hasLostWrites bool
	// hasMoved means that a request may be the copy of a write that took effect under other secrets. A 412 would deny that.
	hasMoved bool
}

func startEditedCluster(t *testing.T, faults int) editedCluster {
	cluster := clustertest.Start(t, devcluster.Options{Faults: &faults, PartitionCount: 4})
	config, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(t, err)
	client, err := maskstore.Open(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return editedCluster{Cluster: cluster, t: t, cli: commandLine{t, cluster.AdminConfigPath()}, client: client}
}

func (c editedCluster) replaceValue(key, value string) maskstore.Version {
	c.t.Helper()
	record, err := c.client.Update(c.t.Context(), key, func([]byte, bool) ([]byte, error) { return []byte(value), nil })
	requireNoError(c.t, err)
	return record.Version
}

// requireNoMatch requires that the record has reused the slot of stale, and that no interface accepts stale for it.
func (c editedCluster) requireNoMatch(key string, stale maskstore.Version, expectedValue string) {
	t := c.t
	t.Helper()
	record, err := c.client.Get(t.Context(), key)
	requireNoError(t, err)
	slot := record.Version
	slot.Digest = stale.Digest
	if slot != stale {
		t.Fatalf("%s has version %v, expected another value in the slot of %v", key, record.Version, stale)
	}
	if _, err := c.client.PutIf(t.Context(), key, stale, []byte("lost")); !errors.Is(err, maskstore.ErrConflict) {
		t.Errorf("PutIf with version %v returned %v, expected ErrConflict", stale, err)
	}
	text := stale.String()
	textWithoutDigest := text[:strings.LastIndex(text, "-")]
	for _, text := range []string{text, textWithoutDigest} {
		c.cli.requireExitWithInput(6, strings.NewReader("lost"), "put", key, "--if-version", text)
		c.cli.requireExit(6, "delete", key, "--if-version", text)
		eTag := `"` + text + `"`
		requireGatewayStatus(t, c.Cluster, http.StatusOK, http.MethodGet, key, "", "If-None-Match", eTag)
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			response := callGateway(t, c.Cluster, method, key, "lost", "If-Match", eTag)
			isUnknown := c.hasLostWrites && method != http.MethodGet && response.status == http.StatusGatewayTimeout
			expected := http.StatusPreconditionFailed
			if c.hasMoved && method != http.MethodGet {
				expected = http.StatusGatewayTimeout
			}
			if response.status != expected && !isUnknown {
				t.Errorf("%s %s with the ETag %s returned %+v, expected status %d", method, key, eTag, response, expected)
			}
		}
	}
	c.cli.requireValue(key, expectedValue)
	c.cli.requireExitWithInput(0, strings.NewReader("next"), "put", key, "--if-version", record.Version.String())
}

func TestStaleVersionMatchesNothingInANewCluster(t *testing.T) {
	t.Parallel()
	source, target := startEditedCluster(t, 0), startEditedCluster(t, 0)
	first := source.replaceValue("restored", "latex")
	source.replaceValue("restored", "latex,penicillin")
	source.replaceValue("edited", "latex")
	second := source.replaceValue("edited", "latex,sulfa")

	backupPath := filepath.Join(t.TempDir(), "records.backup")
	source.cli.requireExit(0, "export", backupPath)
	target.cli.requireExit(0, "restore", backupPath, "--secrets", filepath.Join(source.Directory, "secrets.toml"))
	target.hasMoved = true
	target.requireNoMatch("restored", first, "latex,penicillin")
	target.replaceValue("edited", "latex,sulfa,egg")
	target.requireNoMatch("edited", second, "latex,sulfa,egg")
}

// copyDisks restarts the servers, and returns a copy of the data directories of the first two.
func (c editedCluster) copyDisks() (copies []string) {
	for _, server := range c.Servers[:2] {
		directory := c.t.TempDir()
		requireNoError(c.t, server.Stop())
		requireNoError(c.t, os.CopyFS(directory, os.DirFS(server.DataDirectory)))
		copies = append(copies, directory)
	}
	requireNoError(c.t, c.Start(c.t.Context()))
	return copies
}

// recoverFromCopies loses every disk, and with that every write since copyDisks.
func (c editedCluster) recoverFromCopies(copies []string, flags ...string) {
	for _, server := range c.Servers {
		requireNoError(c.t, server.Kill())
	}
	for index, server := range c.Servers {
		requireNoError(c.t, os.RemoveAll(server.DataDirectory))
		if index < len(copies) {
			requireNoError(c.t, os.CopyFS(server.DataDirectory, os.DirFS(copies[index])))
		}
		requireNoError(c.t, errors.Join(server.Start(), server.WaitUntilLive(c.t.Context())))
	}
	// A mark during a run counts as a restart, which needs another run. Each of two agents may mark one of the old disks.
	arguments := append([]string{"recover", "--allow-missing-records"}, flags...)
	last := c.cli.run(nil, arguments...)
	for runCount := 1; strings.Contains(last.stderr, "restarted") && runCount <= max(1, c.countMarkedDisks()); runCount++ {
		c.t.Logf("run %d of recover: %s", runCount, last.stderr)
		last = c.cli.run(nil, arguments...)
	}
	if last.exitCode != 0 {
		c.t.Fatalf("recover exited with %d: %s", last.exitCode, last.stderr)
	}
	requireNoError(c.t, c.WaitUntilActive(c.t.Context()))
}

// countMarkedDisks returns the number of servers whose log shows that an agent has marked their disk as an old copy.
func (c editedCluster) countMarkedDisks() (count int) {
	for _, server := range c.Servers {
		log, err := os.ReadFile(server.LogPath)
		requireNoError(c.t, err)
		if strings.Contains(string(log), "the data directory is an old copy") {
			count++
		}
	}
	return count
}

func TestStaleVersionMatchesNothingAfterRecover(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	c.cli.putValue("after-put", "none")
	keys, staleVersions := []string{"after-put", "after-absence"}, map[string]maskstore.Version{}
	copies := c.copyDisks()
	for _, key := range append(keys, "in-progress") {
		staleVersions[key] = c.replaceValue(key, "latex")
	}

	// This Update has read a version that the recovery loses, and writes after another value has taken its slot.
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.StartTimeout)
	defer cancel()
	_, err := c.client.Update(ctx, "in-progress", func(current []byte, _ bool) ([]byte, error) {
		if string(current) == "latex" {
			c.recoverFromCopies(copies, "--accept-data-loss")
			c.replaceValue("in-progress", "penicillin")
		}
		return append(current, ",egg"...), nil
	})
	requireNoError(t, err)

	c.hasLostWrites = true
	for _, key := range keys {
		c.replaceValue(key, "penicillin")
		c.requireNoMatch(key, staleVersions[key], "penicillin")
	}
	c.cli.requireValue("in-progress", "penicillin,egg")
}
