package e2e

import (
	"os"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// s1ops-11: a blind write under a fast clock is on b+1 old disks, as if a liar had vouched for it. An edit has excluded it.
func TestRestoreOrdersAnUncommittedSurvivorByItsBallot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startEditedCluster(t, 1)
	const key = "dose"
	c.cli.putValue(key, "original")
	writer := openProtocolClient(t, c.ClientConfigPath())
	record, prepared, clusterMap := writer.keyring.GetRecordID(key), writer.prepareBallot(key), writer.coordinator.Map()
	version := wire.Version{Counter: prepared.Base.Version.Counter + 1, UnixNano: time.Now().Add(time.Hour).UnixNano()}
	version, value, err := writer.keyring.SealVersion(clusterMap.ValueKeyID, record, version, envelope.Plaintext{Key: key, Value: []byte("failed")})
	requireNoError(t, err)
	version.RecordBallot = prepared.Ballot
	var copies []string
	for index, server := range c.Servers[:2] {
		store := wire.Request{Kind: wire.KindStore, Map: clusterMap.ID(), Record: record, Version: version, Value: value}
		_, err := writer.coordinator.Call(t.Context(), clusterMap.Servers[index], &store)
		requireNoError(t, err)
		requireNoError(t, server.Stop())
		copies = append(copies, t.TempDir())
		requireNoError(t, os.CopyFS(copies[index], os.DirFS(server.DataDirectory)))
		requireNoError(t, os.RemoveAll(server.DataDirectory))
	}
	requireNoError(t, c.Start(t.Context()))
	c.replaceValue(key, "acknowledged")
	backupPath := c.exportBackup()

	c.recoverFromCopies(copies)
	requireSubstrings(t, c.cli.run(nil, "restore", "--dry-run", backupPath).stdout, "unknown-history")
	c.cli.requireExit(1, "restore", backupPath)
	c.requireSuspended(key)
	c.cli.requireExit(0, "restore", "--overwrite", "--key", key, backupPath)
	c.cli.requireExit(0, "restore", backupPath)
	c.cli.requireValue(key, "acknowledged")
}
