package bulk

import (
	"context"
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestKeylessDeletionCoversAnOlderBackupOfAnotherCluster(t *testing.T) {
	_, _, newer := newKeylessDeletion(t)
	predecessor := newNamedCluster(t, "predecessor")
	predecessor.putText("warfarin")
	older := predecessor.beginBackupAt(getDay(1), 1).finish()
	for _, sources := range [][]*Backup{{older, newer}, {newer, older}} {
		target := newNamedCluster(t, "target")
		target.restoreBackups(RestoreOptions{}, sources...)
		target.checkText("")
		target.restoreBackups(RestoreOptions{}, predecessor.beginBackupAt(getDay(3), 1).finish())
		target.checkText("warfarin")
	}
}

func TestCarriedKeylessDeletionKeepsLaterValues(t *testing.T) {
	second, older, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	edited := newNamedCluster(t, "edited")
	edited.restoreBackups(RestoreOptions{}, older)
	edited.putText("heparin")
	edited.restoreBackups(RestoreOptions{}, second.beginBackupAt(getDay(3), 1).finish())
	edited.checkText("heparin")

	second.putText("apixaban")
	for _, day := range []int{1, 3} { // On day 1, the clock is behind that of the deletion's backup.
		recreated, third := second.beginBackupAt(getDay(day), 1).finish(), newNamedCluster(t, "third")
		third.checkRestore(recreated, RestoreOptions{}, Counts{Stored: 1})
		for _, options := range []RestoreOptions{{}, {Overwrite: true}} {
			third.checkRestore(recreated, options, Counts{SkippedIdentical: 1})
		}
		third.checkText("apixaban")
	}
}

func TestKeylessDeletionOfAnotherClusterKeepsNoStaleValue(t *testing.T) {
	target, _, newer := newKeylessDeletion(t)
	target.putText("heparin")
	own := target.beginBackupAt(getDay(1), 1).finish()
	target.loseAllRecords()
	target.putText("none")
	target.restoreBackups(RestoreOptions{}, newer)
	if _, err := target.Restore(t.Context(), own, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
		t.Errorf("error = %v, expected ErrUnknownHistory", err)
	}
}

func TestPrefixSelectsKeylessDeletions(t *testing.T) {
	_, older, deletion := newKeylessDeletion(t)
	source, target := newNamedCluster(t, older.Summary.ClusterID), newNamedCluster(t, "target")
	source.keyring = older.keyring
	source.memory.editValue(formatKey(1), true, func([]byte) []byte { return []byte("latex") })
	newer := source.beginBackupAt(getDay(2), 3).finish()
	newer.keylessTombstones = deletion.keylessTombstones
	target.restoreBackups(RestoreOptions{}, older)
	target.restoreBackups(RestoreOptions{Prefixes: []string{formatKey(1)}}, newer)
	target.restoreBackups(RestoreOptions{Prefixes: []string{"Patient/"}, IsDryRun: true}, newer)
	target.checkText("warfarin")
	target.restoreBackups(RestoreOptions{Prefixes: []string{"Patient/"}}, newer)
	target.checkText("")
}

func TestCarriedKeylessDeletionNeedsTheAdminRole(t *testing.T) {
	second, _, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	third := newNamedCluster(t, "third")
	third.scanRecords = nil
	_, err := third.Restore(t.Context(), second.beginBackup().finish(), RestoreOptions{})
	if err == nil || !strings.Contains(err.Error(), "admin.toml") || len(third.memory.records) > 0 {
		t.Errorf("error = %v after %d writes, expected one that names admin.toml and no write", err, len(third.memory.records))
	}
}

func TestImportAfterAKeylessDeletionSurvivesEarlierBackups(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.scanRecords = target.memory.visitRecords
	target.restoreBackups(RestoreOptions{}, newer)
	own := target.beginBackup().finish()
	target.checkConflicts(target.newImport("north", formatAllergy("1", 0, "penicillin")))
	target.restoreBackups(RestoreOptions{}, own, older)
	target.checkLists("penicillin")
}

func TestOwnBackupRestoresARecordThatFollowedAKeylessDeletion(t *testing.T) {
	for _, day := range []int{1, 3} { // On day 1, the clock is behind that of the deletion's backup.
		target, _, newer := newKeylessDeletion(t)
		target.scanRecords = target.memory.visitRecords
		target.restoreBackups(RestoreOptions{}, newer)
		target.putText("penicillin")
		own := target.beginBackupAt(getDay(day), 1).finish()
		newer.Summary.StartedAt = getDay(4) // another export of the same deletion
		target.restoreBackups(RestoreOptions{}, newer)
		delete(target.memory.records, formatKey(0))
		afterLoss := target.beginBackupAt(getDay(5), 3).finish()
		target.restoreBackups(RestoreOptions{}, own)
		target.checkText("penicillin")

		third := newNamedCluster(t, "third")
		third.restoreBackups(RestoreOptions{}, own, afterLoss)
		third.checkText("penicillin")
	}
}

func TestOwnBackupRestoresLostKeylessDeletions(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.restoreBackups(RestoreOptions{}, newer)
	own := target.beginBackup().finish()
	clear(target.memory.records)
	target.scanRecords = nil
	target.restoreBackups(RestoreOptions{}, own, older)
	target.checkText("")
}

func TestRestoreReportsDamagedDeletionsInABackup(t *testing.T) {
	source, target := newNamedCluster(t, "source"), newNamedCluster(t, "target")
	source.putText("latex")
	source.memory.editValue(keylessDeletionsKey, true, func([]byte) []byte { return []byte("wrong") })
	if _, err := target.Restore(t.Context(), source.beginBackup().finish(), RestoreOptions{}); err == nil || !strings.Contains(err.Error(), keylessDeletionsKey) {
		t.Errorf("error = %v, expected one that names the damaged record", err)
	}
	target.checkText("latex")
}

func TestKeylessDeletionCoversARestoreDuringItsScan(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.scanRecords = func(context.Context, Options, func(envelope.Plaintext) error) error {
		target.scanRecords = target.memory.visitRecords
		target.restoreBackups(RestoreOptions{}, older)
		return nil
	}
	target.restoreBackups(RestoreOptions{}, newer)
	target.checkText("")
}

func TestKeylessDeletionDecidesAnInterruptedFirstWrite(t *testing.T) {
	t.Parallel()
	_, _, newer := newKeylessDeletion(t)
	target := startCluster(t, 1)
	target.abandonProposal(0, "warfarin")
	target.restoreBackups(RestoreOptions{Overwrite: true}, newer)
	requireNoError(t, target.appendEntry(0, "latex"))
	target.checkLists("latex")
}

func TestKeylessDeletionReportsAFirstWriteWithoutAReadableKey(t *testing.T) {
	t.Parallel()
	_, older, newer := newKeylessDeletion(t)
	target := startCluster(t, 1)
	id := target.keyring.GetRecordID(formatKey(0))
	_, acceptedID := conditional.GetPairIDs(id, wire.Version{})
	if _, err := conditional.Replace(killedProposer{cluster: target, record: acceptedID}, id, wire.Version{}, []byte("unsent")); err == nil {
		t.Fatal("Replace succeeded, expected an unknown outcome")
	}
	if _, err := target.Restore(t.Context(), newer, RestoreOptions{}); err == nil || !strings.Contains(err.Error(), id.String()) {
		t.Errorf("error = %v, expected one that names record %s", err, id)
	}
	target.restoreBackups(RestoreOptions{}, older, newer)
	target.checkText("")
}

func (c *testCluster) writeUndecryptableValue(key string) {
	_, err := c.coordinator.Write(c.t.Context(), c.keyring.GetRecordID(key), register.WriteOptions{Seal: func(counter uint64) (wire.Version, []byte) {
		return c.keyring.Seal(wire.RecordID{}, counter, 1, envelope.Plaintext{Key: key}) // for another record ID
	}})
	requireNoError(c.t, err)
}

func TestKeylessDeletionReportsAnUndecryptableRecord(t *testing.T) {
	t.Parallel()
	_, older, newer := newKeylessDeletion(t)
	target := startCluster(t, 1)
	target.writeUndecryptableValue(formatKey(0))
	id := target.keyring.GetRecordID(formatKey(0))
	for _, options := range []RestoreOptions{{}, {Overwrite: true}} {
		if _, err := target.Restore(t.Context(), newer, options); !errors.Is(err, ErrUnappliedDeletions) || !strings.Contains(err.Error(), id.String()) {
			t.Errorf("error = %v, expected ErrUnappliedDeletions with record %s", err, id)
		}
	}
	target.restoreBackups(RestoreOptions{Overwrite: true}, older)
	target.writeUndecryptableValue(formatKey(1)) // cannot be the deleted record, whose key the scan now finds
	target.restoreBackups(RestoreOptions{Overwrite: true}, newer)
	target.checkText("")
}

func TestOwnKeylessDeletionReportsOnlyItsUndecryptableRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	own := c.exportBackup()
	_, _, deletion := newKeylessDeletion(t)
	own.keylessTombstones = deletion.keylessTombstones
	own.keylessTombstones[0].Key = c.keyring.GetRecordID(formatKey(0)).String()
	c.writeUndecryptableValue(formatKey(1))
	c.restoreBackups(RestoreOptions{Overwrite: true}, own)
	c.writeUndecryptableValue(formatKey(0))
	if _, err := c.Restore(t.Context(), own, RestoreOptions{Overwrite: true}); !errors.Is(err, ErrUnappliedDeletions) {
		t.Errorf("error = %v, expected ErrUnappliedDeletions", err)
	}
}
