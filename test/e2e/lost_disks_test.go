package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// requireSuspended requires that no interface answers for key.
func (c editedCluster) requireSuspended(key string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	if _, err := c.client.Get(ctx, key); !errors.Is(err, maskstore.ErrUnavailable) {
		c.t.Fatalf("Get of %s returned %v, expected ErrUnavailable", key, err)
	}
	c.cli.requireExit(4, "get", key)
	c.cli.requireExitWithInput(4, strings.NewReader("edit"), "put", key)
	c.cli.requireExit(4, "export", filepath.Join(c.t.TempDir(), "partial.backup"))
	c.cli.requireExit(1, "status")
}

func (c editedCluster) exportBackup() (path string) {
	path = filepath.Join(c.t.TempDir(), "records.backup")
	c.cli.requireExit(0, "export", path)
	return path
}

func TestRecoveredPartitionsAwaitTheRestore(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	c.cli.putValue("stale", "none")
	c.cli.putValue("disputed", "none")
	firstBackup, copies := c.exportBackup(), c.copyDisks()
	c.cli.putValue("disputed", "latex")
	c.cli.putValue("rejected", "latex")
	// A catch-up gives the second server any write that it has missed.
	requireNoError(t, errors.Join(c.Servers[1].Stop(), c.Start(t.Context())))
	copies[1] = c.copyDisks()[1]
	for _, key := range []string{"stale", "disputed", "lost"} {
		c.cli.putValue(key, "penicillin")
	}
	latestBackup := c.exportBackup()

	c.recoverFromCopies(copies)
	c.requireSuspended("lost")
	c.requireNoAbsence("lost")
	var shown []recovery.Settlement
	requireNoError(t, json.Unmarshal([]byte(c.cli.requireExit(1, "settle", "--json", "--key", "disputed").stdout), &shown))
	c.cli.requireExit(0, "settle", "--key", "disputed", "--choose", shown[0].Candidates[0].ID)
	c.cli.requireExit(0, "settle", "--key", "rejected", "--delete")
	if output := c.cli.requireExit(0, "restore", firstBackup, "--key", "disputed").stdout; !strings.Contains(output, "stored 0") {
		t.Errorf("restore printed %q, expected it to keep a choice that is newer than the backup", output)
	}
	c.requireSuspended("stale")

	c.cli.requireExit(0, "restore", latestBackup)
	for key, expected := range map[string]string{"stale": "penicillin", "disputed": "penicillin", "lost": "penicillin", "rejected": "latex"} {
		if record, err := c.client.Get(t.Context(), key); err != nil || string(record.Value) != expected {
			t.Errorf("Get of %s returned %q, %v; expected %q", key, record.Value, err, expected)
		}
	}
}

func TestOnlyTheLatestBackupEndsTheSuspensionOfARecovery(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	c.cli.putValue("list", "none")
	firstBackup, copies := c.exportBackup(), c.copyDisks()
	c.cli.putValue("list", "penicillin")
	latestBackup := c.exportBackup()
	c.recoverFromCopies(copies)
	c.cli.requireExit(1, "restore", firstBackup)
	c.requireSuspended("list")
	c.cli.requireExit(0, "restore", latestBackup)
	c.cli.requireValue("list", "penicillin")
}

func TestSavedSuspensionBlocksNoLaterExport(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	c.cli.putValue("list", "penicillin")
	c.recoverFromCopies(c.copyDisks())
	mapPath := filepath.Join(c.Directory, "admin", "state", "cluster.map")
	suspendedMap, err := os.ReadFile(mapPath)
	requireNoError(t, err)
	c.cli.requireExit(0, "recover", "--accept-data-loss")
	requireNoError(t, os.WriteFile(mapPath, suspendedMap, 0o600))
	c.exportBackup()
}

// An edit after the first recovery has a lower version than the backup's value, which that recovery lost.
func TestBackupFromBeforeAnAcceptedLossReplacesNoEdit(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	copies := c.copyDisks()
	for range 3 {
		c.cli.putValue("list", "none")
	}
	backupPath := c.exportBackup()
	c.recoverFromCopies(copies, "--accept-data-loss")
	c.cli.putValue("list", "penicillin")
	requireNoError(t, errors.Join(c.Servers[0].Stop(), c.Servers[1].Stop(), c.Start(t.Context())))

	c.recoverFromCopies(c.copyDisks())
	c.cli.requireExit(1, "restore", backupPath)
	c.requireSuspended("list")
	c.cli.requireExit(0, "recover", "--accept-data-loss")
	c.cli.requireValue("list", "penicillin")
}

func TestEmptyClusterIsSuspendedUntilItsRestoreHasFinished(t *testing.T) {
	t.Parallel()
	t.Run("no record", func(t *testing.T) { checkSuspensionOfARestore(t, false) })
	t.Run("one tombstone", func(t *testing.T) { checkSuspensionOfARestore(t, true) })
}

func TestRestoreSuspendsNoClusterWhoseValuesItCannotDecrypt(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 0)
	c.cli.putValue("list", "latex")
	backupPath, secretsPath := c.exportBackup(), filepath.Join(c.Directory, "secrets.toml")
	outdatedSecrets, err := os.ReadFile(secretsPath)
	requireNoError(t, err)
	keyID := regexp.MustCompile(`\b[0-9a-f]{8}\b`).FindString(c.cli.requireExit(0, "key", "add").stdout)
	c.cli.requireExit(0, "key", "activate", keyID)
	c.cli.putValue("list", "penicillin")
	requireNoError(t, os.WriteFile(secretsPath, outdatedSecrets, 0o600))
	c.cli.requireExit(1, "restore", backupPath)
	c.cli.requireExit(3, "get", "absent")
}

func checkSuspensionOfARestore(t *testing.T, hasTombstone bool) {
	source, target := startEditedCluster(t, 0), startEditedCluster(t, 0)
	for index := range 300 {
		_, err := source.client.Put(t.Context(), fmt.Sprint("list-", index), []byte("latex"))
		requireNoError(t, err)
	}
	if hasTombstone {
		target.cli.putValue("smoke-test", "latex")
		target.cli.requireExit(0, "delete", "smoke-test")
	}
	arguments := []string{"restore", source.exportBackup(), "--secrets", filepath.Join(source.Directory, "secrets.toml")}
	interrupted := target.cli.newCommand(append(arguments, "--rate", "1")...)
	requireNoError(t, interrupted.Start())
	for deadline := time.Now().Add(clustertest.StartTimeout); time.Now().Before(deadline); {
		if target.cli.run(nil, "get", "absent").exitCode != 3 {
			break
		}
	}
	requireNoError(t, interrupted.Process.Kill())
	_ = interrupted.Wait() // It reports the signal.
	target.requireSuspended("list-7")
	target.cli.requireExit(0, arguments...)
	target.cli.requireValue("list-7", "latex")
}

// deleteWithoutKey writes the tombstone of a settle that knows only the record's ID.
func (c editedCluster) deleteWithoutKey(key string) {
	admin, err := config.LoadClient(c.AdminConfigPath())
	requireNoError(c.t, err)
	credentials, store, err := admin.Open()
	requireNoError(c.t, err)
	keyring, err := admin.LoadKeyring(store.Map())
	requireNoError(c.t, err)
	connection, err := coordinator.Open(c.t.Context(), coordinator.Options{Credentials: credentials, Store: store})
	requireNoError(c.t, err)
	defer connection.Close()
	id := keyring.GetRecordID(key)
	version, stored, err := keyring.SealVersion(store.Map().ValueKeyID, id, wire.Version{Counter: 1 << 62, UnixNano: 1}, envelope.Plaintext{Deleted: true})
	requireNoError(c.t, err)
	bulktest.StoreSealedValue(c.t, connection, id, func(uint64) (wire.Version, []byte) { return version, stored })
}

func TestLaterBackupCarriesADeletionWithoutAKey(t *testing.T) {
	t.Parallel()
	checkKeylessDeletion(t, 0, 1)
}

func TestDeletionWithoutAKeyOutlastsTheRestoreOfAnOlderBackup(t *testing.T) {
	t.Parallel()
	checkKeylessDeletion(t, 1, 0)
}

// checkKeylessDeletion restores the backups from before (index 0) and after (index 1) such a deletion in the given order.
func checkKeylessDeletion(t *testing.T, backupIndexes ...int) {
	source, target := startEditedCluster(t, 0), startEditedCluster(t, 0)
	source.replaceValue("prescription", "warfarin")
	source.cli.putValue("kept", "latex")
	backupPaths := []string{source.exportBackup()}
	source.deleteWithoutKey("prescription")
	backupPaths = append(backupPaths, source.exportBackup())
	for _, index := range backupIndexes {
		target.cli.requireExit(0, "restore", backupPaths[index], "--secrets", filepath.Join(source.Directory, "secrets.toml"))
	}
	target.cli.requireExit(3, "get", "prescription")
	target.cli.requireValue("kept", "latex")
}

func TestExportThatStartedEarlierIsNotTheLatest(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	for index := range 5 {
		c.cli.putValue(fmt.Sprint("list-", index), "none")
	}
	copies, directory := c.copyDisks(), t.TempDir()
	slowBackup := filepath.Join(directory, "slow.backup")
	slowExport := c.cli.newCommand("export", slowBackup, "--rate", "1")
	requireNoError(t, slowExport.Start())
	for deadline := time.Now().Add(clustertest.StartTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			break
		}
	}
	c.cli.putValue("list-0", "penicillin")
	c.exportBackup()
	requireNoError(t, slowExport.Wait())
	c.recoverFromCopies(copies)
	c.cli.requireExit(1, "restore", slowBackup)
}

func TestSilentServerHidesNoLaterBackup(t *testing.T) {
	t.Parallel()
	c := startEditedCluster(t, 1)
	c.cli.putValue("list", "none")
	firstBackup, copies := c.exportBackup(), c.copyDisks()
	c.cli.putValue("list", "penicillin")
	c.exportBackup()
	c.recoverFromCopies(copies)
	requireNoError(t, c.Servers[0].Stop())
	message := c.cli.requireExit(1, "restore", firstBackup).stderr
	if !strings.Contains(message, "a later backup") || !strings.Contains(message, "no answer from") {
		t.Errorf("restore printed %q, expected the later backup and the silent server", message)
	}
}

// requireNoAbsence requires that the administrator's commands do not call a suspended record absent (s1ops-9).
func (c editedCluster) requireNoAbsence(key string) {
	c.t.Helper()
	admin := commandLine{c.t, c.AdminConfigPath()}
	requireSubstrings(c.t, admin.requireExit(4, "inspect", key).stderr, "restore")
	requireSubstrings(c.t, admin.requireExit(0, "settle", "--key", key).stdout, "awaits a restore")
}
