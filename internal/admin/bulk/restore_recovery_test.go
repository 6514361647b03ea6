package bulk

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// loseAllRecords imitates a recovery in epoch 2 whose suspension has ended.
func (c *testCluster) loseAllRecords() {
	clear(c.memory.records)
	clear(c.memory.lastSlots)
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	requireNoError(c.t, err)
	c.keyring = keyring
	c.store = cluster.NewMemoryStore(&cluster.Map{
		ClusterID: c.clusterID, Epoch: 3, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 2, ResumedEpoch: 3},
	})
}

func TestOwnBackupsKeepTheirOrderAfterARecovery(t *testing.T) {
	for _, epoch := range []uint64{0, 1} { // a backup of release 0.3.0 has epoch 0
		c := newNamedCluster(t, "own")
		var backups []*Backup
		for index, value := range []string{"none known", "penicillin", "latex"} {
			c.memory.editValue(formatKey(0), false, func([]byte) []byte { return []byte(value) })
			backups = append(backups, c.beginBackupAt(getDay(1+index), epoch).finish())
		}
		c.loseAllRecords()
		c.restoreBackups(RestoreOptions{}, backups[0], backups[1], backups[0])
		c.checkText("penicillin")
		_, err := c.Restore(t.Context(), backups[2], RestoreOptions{})
		if epoch != 0 {
			requireNoError(t, err)
			c.checkText("latex")
		} else if !errors.Is(err, ErrUnknownHistory) { // release 0.3.0 may have written the value with --overwrite
			t.Errorf("error = %v, expected ErrUnknownHistory", err)
		}
	}
}

func TestWriteAfterARecoveryIsNotOrderedByItsVersion(t *testing.T) {
	for importCount := 1; importCount <= 3; importCount++ {
		c := newNamedCluster(t, "own")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		c.replaceCode("latex", "penicillin")
		latest := c.beginBackup().finish()
		c.loseAllRecords()
		for index := range importCount {
			c.checkConflicts(c.newImport("north", formatAllergy("b", 0, fmt.Sprint("egg-", 1+index))))
		}
		if _, err := c.Restore(t.Context(), latest, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
			t.Errorf("error after %d imports = %v, expected ErrUnknownHistory", importCount, err)
		}
		c.checkLists(fmt.Sprint("egg-", importCount))
		c.restoreBackups(RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, latest)
		c.checkLists("penicillin")
		c.checkSourceReasons("north", ReasonRestoredLedger) // the new ledger lacks the restored entry
	}
}

func TestWholeRestoreKeepsTheConflictOfAListFromAnotherBackup(t *testing.T) {
	source := newImportedCluster(t)
	first := source.beginBackup().finish()
	source.checkConflicts(source.newImport("north", formatAllergy("b", 1, "penicillin")))
	second := source.beginBackup().finish()
	target := newNamedCluster(t, "new")
	target.restoreBackups(RestoreOptions{Keys: []string{formatKey(1)}}, second)
	target.restoreBackups(RestoreOptions{}, first, first)
	target.checkSourceReasons("north", ReasonRestoredLedger)
	target.restoreBackups(RestoreOptions{}, second)
	target.checkSourceReasons("north")
}

func TestSecondRecoveryKeepsAValueThatWasRestoredAfterTheBackup(t *testing.T) {
	for _, resumedEpoch := range []uint64{3, 5} { // during and after the second suspension
		c := newNamedCluster(t, "own")
		var backups []*Backup
		for index, value := range []string{"none known", "penicillin"} {
			c.memory.editValue(formatKey(0), false, func([]byte) []byte { return []byte(value) })
			backups = append(backups, c.beginBackupAt(getDay(1+index), 1).finish())
		}
		c.loseAllRecords()
		c.restoreBackups(RestoreOptions{}, backups[0])
		latest := c.beginBackupAt(getDay(3), 3).finish()
		c.restoreBackups(RestoreOptions{}, backups[1])
		c.store = cluster.NewMemoryStore(&cluster.Map{
			ClusterID: c.clusterID, Epoch: 5, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 4, ResumedEpoch: resumedEpoch},
		})
		c.restoreBackups(RestoreOptions{}, latest)
		c.checkText("penicillin")
	}
}

func TestOldEmptyOrForeignBackupEndsNoSuspensionOfARecovery(t *testing.T) {
	own, other := newNamedCluster(t, "own"), newNamedCluster(t, "other")
	empty := own.beginBackupAt(getDay(3), 1).finish()
	own.putText("latex")
	other.putText("latex")
	latest := own.beginBackupAt(getDay(2), 1).finish()
	recovered := &cluster.Map{ClusterID: "own", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	var history ExportHistory
	history.AddExport(latest.Summary.Header, history.ReserveNumber())
	requireNoError(t, latest.CheckRecovery(recovered, Counts{}, history))
	for name, source := range map[string]*Backup{
		"old": own.beginBackupAt(getDay(1), 1).finish(), "empty": empty, "foreign": other.beginBackupAt(getDay(3), 1).finish(),
	} {
		if source.CheckRecovery(recovered, Counts{}, history) == nil {
			t.Errorf("the %s backup ends the suspension", name)
		}
		requireNoError(t, source.CheckRecovery(&cluster.Map{ClusterID: "own"}, Counts{}, history))
	}
}

func TestFailedReadIsNoEvidenceOfAValue(t *testing.T) {
	c := newNamedCluster(t, "new")
	c.scanRecords = func(context.Context, Options, func(envelope.Plaintext) error) error { return register.ErrUnavailable }
	if _, err := c.HasValue(t.Context(), 0); !errors.Is(err, register.ErrUnavailable) {
		t.Errorf("error = %v, expected ErrUnavailable", err)
	}
}

// newKeylessDeletion returns an empty cluster, and the backups from before and after the deletion of another cluster's record.
func newKeylessDeletion(t *testing.T) (target *testCluster, older, newer *Backup) {
	source, target := newNamedCluster(t, "old"), newNamedCluster(t, "new")
	newer = source.beginBackupAt(getDay(2), 3).finish()
	source.putText("warfarin")
	older = source.beginBackupAt(getDay(1), 1).finish()
	tombstone := envelope.Plaintext{Key: older.keyring.GetRecordID(formatKey(0)).String(), Deleted: true}
	newer.keylessTombstones = []backup.Record{{Plaintext: tombstone, Slot: wire.Version{Counter: 1 << 62}, IsKeyless: true}}
	target.scanRecords = func(context.Context, Options, func(envelope.Plaintext) error) error { return nil }
	return target, older, newer
}

func TestKeylessDeletionYieldsOnlyToOverwrite(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.restoreBackups(RestoreOptions{}, newer, older, newer)
	target.restoreBackups(RestoreOptions{Keys: []string{formatKey(0)}}, older)
	target.checkText("")
	target.restoreBackups(RestoreOptions{Overwrite: true}, older)
	target.restoreBackups(RestoreOptions{}, older)
	target.checkText("warfarin")
}

func TestRestoreReportsAConcurrentKeylessDeletion(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	_, err := target.Restore(t.Context(), older, RestoreOptions{OnDifference: func(Difference) error {
		_, err := target.Restore(t.Context(), newer, RestoreOptions{})
		return err
	}})
	if err == nil || !strings.Contains(err.Error(), "a concurrent restore") {
		t.Errorf("error = %v, expected one that names the concurrent restore", err)
	}
}

func TestOverwriteReplacesDamagedKeylessDeletions(t *testing.T) {
	target, older, _ := newKeylessDeletion(t)
	if _, err := target.records.Replace(t.Context(), wire.Version{}, envelope.Plaintext{Key: keylessDeletionsKey, Value: []byte("wrong")}); err != nil {
		t.Fatal(err)
	}
	if _, err := target.Restore(t.Context(), older, RestoreOptions{}); err == nil || !strings.Contains(err.Error(), "maskstore delete") {
		t.Errorf("error = %v, expected one that names the remedy", err)
	}
	for _, options := range []RestoreOptions{{IsDryRun: true}, {Overwrite: true}, {}} {
		target.restoreBackups(options, older)
	}
	target.checkText("warfarin")
}

func TestBackupCarriesTheKeylessDeletionsOfItsCluster(t *testing.T) {
	second, older, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	third := newNamedCluster(t, "third")
	third.restoreBackups(RestoreOptions{}, second.beginBackupAt(getDay(3), 1).finish(), older)
	third.checkText("")
}

func TestCarriedKeylessDeletionAppliesAfterAnOlderBackup(t *testing.T) {
	second, older, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	third := newNamedCluster(t, "third")
	third.restoreBackups(RestoreOptions{}, older, second.beginBackupAt(getDay(3), 1).finish())
	third.checkText("")
}

func TestClockSetbackKeepsTheOrderOfExports(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.putText("none")
	older := c.beginBackupAt(getDay(3), 1).finish()
	c.putText("penicillin")
	later, unrecorded := c.beginBackupAt(getDay(2), 1).finish(), c.beginBackupAt(getDay(4), 1).finish()
	recovered := &cluster.Map{ClusterID: "own", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	for _, completionOrder := range [][]*Backup{{older, later}, {later, older}} {
		var history ExportHistory
		numbers := map[*Backup]uint64{older: history.ReserveNumber(), later: history.ReserveNumber()}
		for _, source := range completionOrder {
			history.AddExport(source.Summary.Header, numbers[source])
		}
		if older.CheckRecovery(recovered, Counts{}, history) == nil {
			t.Error("the older backup ends the suspension")
		}
		requireNoError(t, later.CheckRecovery(recovered, Counts{}, history))
		requireNoError(t, unrecorded.CheckRecovery(recovered, Counts{}, history))
	}
}
