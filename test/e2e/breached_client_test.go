package e2e

import (
	"crypto/sha256"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/forensics"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// storeMalformedTable keeps the value of key.
func (c protocolClient) storeMalformedTable(key string) {
	prepared, table := c.prepareBallot(key), []byte{1, 0xff}
	options := register.StoreOptions{Version: prepared.Base.Version, Value: prepared.Base.Value, Table: table}
	options.Version.RecordBallot = prepared.Ballot
	options.Version.TableDigest = wire.ComputeTableDigest(table)
	_, err := c.coordinator.Store(c.t.Context(), c.keyring.GetRecordID(key), options)
	requireNoError(c.t, err)
}

// splitRecord commits another version of key on each server, so that no vote decides the record.
func (c protocolClient) splitRecord(key string) {
	clusterMap, ballot := c.coordinator.Map(), c.prepareBallot(key).Ballot
	for index, server := range clusterMap.Servers {
		value := []byte{byte(index)}
		version := wire.Version{RecordBallot: ballot, Counter: 100, Digest: sha256.Sum256(value)}
		version.RecordBallot.Round += uint64(100 * (index + 1))
		store := wire.Request{Kind: wire.KindStore, Map: clusterMap.ID(), Record: c.keyring.GetRecordID(key), Version: version, Value: value}
		_, err := c.coordinator.Call(c.t.Context(), server, &store)
		requireNoError(c.t, err)
		commit := wire.Request{Kind: wire.KindCommit, Map: store.Map, Record: store.Record, Version: version}
		c.coordinator.Engine.Call(server, &commit, nil, func(*wire.Reply, error) {})
	}
}

// 0.6 access-7
func TestDamagedRecordsStopNoInvestigation(t *testing.T) {
	f := startHistoryCluster(t, 10)
	admin, bundleDirectory := commandLine{t, f.cluster.AdminConfigPath()}, filepath.Join(t.TempDir(), "stolen")
	admin.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[4].Site, "--dir", bundleDirectory)
	thiefConfigPath, keys := filepath.Join(bundleDirectory, "client.toml"), []string{"malformed", "split"}
	for _, key := range keys {
		admin.putValue(key, "original")
	}
	since := time.Now().Format(time.RFC3339Nano)
	for _, key := range keys {
		commandLine{t, thiefConfigPath}.putValue(key, "wrong")
	}
	f.waitUntilCovered()
	thief := openProtocolClient(t, thiefConfigPath)
	thief.storeMalformedTable("malformed")
	thief.splitRecord("split")
	admin.requireExit(0, "cert", "revoke", "stolen")

	if rows := listRows(admin, "changes", "--client", "stolen", "--since", since); !slices.Contains(rows, "stolen write ") {
		t.Errorf("the rows are %q, expected a write without a key", rows)
	}
	output := admin.requireExit(6, "revert", "--client", "stolen", "--since", since, "--json")
	rows := decodeOutput[forensics.RevertReport](t, output).Records
	if len(rows) != 2 || rows[0].Outcome != forensics.OutcomeConflict || rows[1].Outcome != forensics.OutcomeRestored {
		t.Errorf("revert printed %s, expected a conflict and a restored record", output.stdout)
	}
	admin.requireValue("malformed", "original")
	admin.requireExit(0, "settle", rows[0].Record.String(), "--delete")
	admin.putValue("split", "original")
}
