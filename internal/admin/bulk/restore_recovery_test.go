package bulk

import (
	"errors"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/envelope"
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
