package backup

import (
	"context"
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestOwnBackupsKeepTheirOrderAfterARecovery(t *testing.T) {
	for _, epoch := range []uint64{0, 1} { // a backup of release 0.3.0 has epoch 0
		c := newNamedCluster(t, "own")
		var backups []*Backup
		for index, value := range []string{"none known", "penicillin", "latex"} {
			c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return []byte(value) })
			backups = append(backups, c.beginBackupAt(getDay(1+index), epoch).Finish())
		}
		c.LoseAllRecords()
		c.restoreBackups(RestoreOptions{}, backups[0], backups[1], backups[0])
		c.CheckText("penicillin")
		_, err := c.Restore(t.Context(), backups[2], RestoreOptions{})
		if epoch != 0 {
			requireNoError(t, err)
			c.CheckText("latex")
		} else if !errors.Is(err, ErrUnknownHistory) { // release 0.3.0 may have written the value with --overwrite
			t.Errorf("error = %v, expected ErrUnknownHistory", err)
		}
	}
}

func TestSecondRecoveryKeepsAValueThatWasRestoredAfterTheBackup(t *testing.T) {
	for _, resumedEpoch := range []uint64{3, 5} { // during and after the second suspension
		c := newNamedCluster(t, "own")
		var backups []*Backup
		for index, value := range []string{"none known", "penicillin"} {
			c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return []byte(value) })
			backups = append(backups, c.beginBackupAt(getDay(1+index), 1).Finish())
		}
		c.LoseAllRecords()
		c.restoreBackups(RestoreOptions{}, backups[0])
		latest := c.beginBackupAt(getDay(3), 3).Finish()
		c.restoreBackups(RestoreOptions{}, backups[1])
		c.Store = cluster.NewMemoryStore(&cluster.Map{
			ClusterID: c.ClusterID, Epoch: 5, PartitionCount: 16, Recovery: cluster.Recovery{RecoveredEpoch: 4, ResumedEpoch: resumedEpoch},
		})
		c.restoreBackups(RestoreOptions{}, latest)
		c.CheckText("penicillin")
	}
}

func TestOldEmptyOrForeignBackupEndsNoSuspensionOfARecovery(t *testing.T) {
	own, other := newNamedCluster(t, "own"), newNamedCluster(t, "other")
	empty := own.beginBackupAt(getDay(3), 1).Finish()
	own.PutText("latex")
	other.PutText("latex")
	latest := own.beginBackupAt(getDay(2), 1).Finish()
	recovered := &cluster.Map{ClusterID: "own", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	var history ExportHistory
	history.AddExport(latest.Summary.Header, history.ReserveNumber())
	requireNoError(t, latest.CheckRecovery(recovered, bulk.Counts{}, history))
	for name, source := range map[string]*Backup{
		"old": own.beginBackupAt(getDay(1), 1).Finish(), "empty": empty, "foreign": other.beginBackupAt(getDay(3), 1).Finish(),
	} {
		if source.CheckRecovery(recovered, bulk.Counts{}, history) == nil {
			t.Errorf("the %s backup ends the suspension", name)
		}
		requireNoError(t, source.CheckRecovery(&cluster.Map{ClusterID: "own"}, bulk.Counts{}, history))
	}
}

func TestFailedReadIsNoEvidenceOfAValue(t *testing.T) {
	c := newNamedCluster(t, "new")
	c.ScanRecords = func(context.Context, bulk.Options, func(envelope.Plaintext) error) error {
		return register.ErrUnavailable
	}
	if _, err := c.HasValue(t.Context(), 0); !errors.Is(err, register.ErrUnavailable) {
		t.Errorf("error = %v, expected ErrUnavailable", err)
	}
}

// newKeylessDeletion returns an empty cluster, and the backups from before and after the deletion of another cluster's record.
func newKeylessDeletion(t *testing.T) (target *testCluster, older, newer *Backup) {
	source, target := newNamedCluster(t, "old"), newNamedCluster(t, "new")
	newer = source.beginBackupAt(getDay(2), 3).Finish()
	source.PutText("warfarin")
	older = source.beginBackupAt(getDay(1), 1).Finish()
	tombstone := envelope.Plaintext{Key: older.keyring.GetRecordID(formatKey(0)).String(), Deleted: true}
	newer.keylessTombstones = []bulk.Record{{Plaintext: tombstone, Slot: wire.Version{Counter: 1 << 62}, IsKeyless: true}}
	target.ScanRecords = func(context.Context, bulk.Options, func(envelope.Plaintext) error) error { return nil }
	return target, older, newer
}

func TestKeylessDeletionYieldsOnlyToOverwrite(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.restoreBackups(RestoreOptions{}, newer, older, newer)
	target.restoreBackups(RestoreOptions{Keys: []string{formatKey(0)}}, older)
	target.CheckText("")
	target.restoreBackups(RestoreOptions{Overwrite: true}, older)
	target.restoreBackups(RestoreOptions{}, older)
	target.CheckText("warfarin")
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
	if _, err := target.Records.Replace(t.Context(), wire.Version{}, envelope.Plaintext{Key: keylessDeletionsKey, Value: []byte("wrong")}); err != nil {
		t.Fatal(err)
	}
	if _, err := target.Restore(t.Context(), older, RestoreOptions{}); err == nil || !strings.Contains(err.Error(), "--overwrite --key "+keylessDeletionsKey) {
		t.Errorf("error = %v, expected one that names the remedy", err)
	}
	for _, options := range []RestoreOptions{{IsDryRun: true}, {Overwrite: true, Keys: []string{keylessDeletionsKey}}, {}} {
		target.restoreBackups(options, older)
	}
	target.CheckText("warfarin")
}

func TestBackupCarriesTheKeylessDeletionsOfItsCluster(t *testing.T) {
	second, older, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	third := newNamedCluster(t, "third")
	third.restoreBackups(RestoreOptions{}, second.beginBackupAt(getDay(3), 1).Finish(), older)
	third.CheckText("")
}

func TestCarriedKeylessDeletionAppliesAfterAnOlderBackup(t *testing.T) {
	second, older, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	third := newNamedCluster(t, "third")
	third.restoreBackups(RestoreOptions{}, older, second.beginBackupAt(getDay(3), 1).Finish())
	third.CheckText("")
}

func TestClockSetbackKeepsTheOrderOfExports(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.PutText("none")
	older := c.beginBackupAt(getDay(3), 1).Finish()
	c.PutText("penicillin")
	later, unrecorded := c.beginBackupAt(getDay(2), 1).Finish(), c.beginBackupAt(getDay(4), 1).Finish()
	recovered := &cluster.Map{ClusterID: "own", Recovery: cluster.Recovery{RecoveredEpoch: 3}}
	for _, completionOrder := range [][]*Backup{{older, later}, {later, older}} {
		var history ExportHistory
		numbers := map[*Backup]uint64{older: history.ReserveNumber(), later: history.ReserveNumber()}
		for _, source := range completionOrder {
			history.AddExport(source.Summary.Header, numbers[source])
		}
		if older.CheckRecovery(recovered, bulk.Counts{}, history) == nil {
			t.Error("the older backup ends the suspension")
		}
		requireNoError(t, later.CheckRecovery(recovered, bulk.Counts{}, history))
		requireNoError(t, unrecorded.CheckRecovery(recovered, bulk.Counts{}, history))
	}
}

// 0.6 restore-1
func TestLatestBackupReplacesAWholeOverwriteDuringASuspension(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.PutTextConditionally("pollen")
	monday := c.beginBackupAt(getDay(1), 1).Finish()
	c.PutTextConditionally("pollen, penicillin")
	tuesday := c.beginBackupAt(getDay(2), 1).Finish()
	for _, survivor := range []records.Record{{}, c.Memory.Records[formatKey(0)]} {
		c.SetRecovery(survivor, true)
		c.restoreBackups(RestoreOptions{Overwrite: true}, monday)
		c.CheckText("pollen")
		c.restoreBackups(RestoreOptions{}, tuesday)
		c.CheckText("pollen, penicillin")
	}
}

// 0.6 restore-9
func TestImportsOwnRecordsAreNoValue(t *testing.T) {
	c := newNamedCluster(t, "new")
	for _, key := range []string{bulk.StatePrefix + "north/state", formatKey(0)} {
		c.Memory.EditValue(key, true, func([]byte) []byte { return []byte("value") })
		hasValue, err := c.HasValue(t.Context(), 0)
		if expected := key == formatKey(0); err != nil || hasValue != expected {
			t.Errorf("after a write of %s, HasValue = %t, error %v; expected %t", key, hasValue, err, expected)
		}
	}
}
