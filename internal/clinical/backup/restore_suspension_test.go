package backup

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/daemon"
)

// s4ops-1: the latest backup is dated before the overwrite, because its export has overlapped that or has had a slower clock.
func TestRestoreReplacesAStaleCopyThatIsDatedAfterTheBackup(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.PutText("5 mg")
	first := c.beginBackupAt(time.Now().Add(-2*time.Hour), 1).Finish()
	c.PutTextConditionally("mistake")
	c.restoreBackups(RestoreOptions{Overwrite: true}, first)
	survivor := c.Memory.Records[formatKey(0)]
	c.PutTextConditionally("stopped")
	latest := c.beginBackupAt(time.Now().Add(-time.Hour), 1).Finish()
	c.SetRecovery(survivor, true)

	_, err := c.Restore(t.Context(), latest, RestoreOptions{})
	if value := c.Memory.Records[formatKey(0)].Value; string(value) != "stopped" && !errors.Is(err, ErrUnknownHistory) {
		t.Errorf("restore has kept %q with error %v, expected the backup's value or ErrUnknownHistory", value, err)
	}
}

// suspendAsRecovery signs a map in which partition 0 awaits a restore.
func suspendAsRecovery(t *testing.T, configPath string) {
	t.Helper()
	admin, err := config.LoadClient(configPath)
	requireNoError(t, err)
	connection, err := daemon.Connect(t.Context(), admin.Host, nil)
	requireNoError(t, err)
	defer connection.Close()
	publish, unlock, err := membership.LockRecovery(t.Context(), connection, admin, io.Discard)
	requireNoError(t, err)
	defer unlock()
	connection.RunTask(func() {
		err = publish(func(next *cluster.Map) error {
			next.Recovery.RecoveredEpoch = next.Epoch
			next.Recovery.SuspendPartitions([]uint32{0})
			return nil
		})
	})
	requireNoError(t, err)
}

// s4ops-6
func TestRefusedForeignRestoreProlongsNoSuspension(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	own, other := c.NewCommandRunner(), startCluster(t, 1).NewCommandRunner()
	c.importWithoutConflict(formatAllergies("latex")...)
	own.CheckCommand("export own.backup", 0, "exported")
	otherBackup := filepath.Join(t.TempDir(), "other.backup")
	other.CheckCommand("export "+otherBackup, 0, "exported")
	otherAdmin, err := config.LoadClient(other.ConfigPath)
	requireNoError(t, err)
	suspendAsRecovery(t, own.ConfigPath)

	own.CheckCommand("restore --key missing --secrets "+otherAdmin.SecretsFile+" "+otherBackup, 1, "no record was written")
	own.CheckCommand("restore own.backup", 0, "stored 0")
}
