package backup

import (
	"context"
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestKeylessDeletionCoversAnOlderBackupOfAnotherCluster(t *testing.T) {
	_, _, newer := newKeylessDeletion(t)
	predecessor := newNamedCluster(t, "predecessor")
	predecessor.PutText("warfarin")
	older := predecessor.beginBackupAt(getDay(1), 1).Finish()
	for _, sources := range [][]*Backup{{older, newer}, {newer, older}} {
		target := newNamedCluster(t, "target")
		target.restoreBackups(RestoreOptions{}, sources...)
		target.CheckText("")
		target.restoreBackups(RestoreOptions{}, predecessor.beginBackupAt(getDay(3), 1).Finish())
		target.CheckText("warfarin")
	}
}

func TestCarriedKeylessDeletionKeepsLaterValues(t *testing.T) {
	second, older, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	edited := newNamedCluster(t, "edited")
	edited.restoreBackups(RestoreOptions{}, older)
	edited.PutText("heparin")
	edited.restoreBackups(RestoreOptions{}, second.beginBackupAt(getDay(3), 1).Finish())
	edited.CheckText("heparin")

	second.PutText("apixaban")
	for _, day := range []int{1, 3} { // On day 1, the clock is behind that of the deletion's backup.
		recreated, third := second.beginBackupAt(getDay(day), 1).Finish(), newNamedCluster(t, "third")
		third.checkRestore(recreated, RestoreOptions{}, bulk.Counts{Stored: 1})
		for _, options := range []RestoreOptions{{}, {Overwrite: true}} {
			third.checkRestore(recreated, options, bulk.Counts{SkippedIdentical: 1})
		}
		third.CheckText("apixaban")
	}
}

func TestKeylessDeletionOfAnotherClusterKeepsNoStaleValue(t *testing.T) {
	target, _, newer := newKeylessDeletion(t)
	target.PutText("heparin")
	own := target.beginBackupAt(getDay(1), 1).Finish()
	target.LoseAllRecords()
	target.PutText("none")
	target.restoreBackups(RestoreOptions{}, newer)
	if _, err := target.Restore(t.Context(), own, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
		t.Errorf("error = %v, expected ErrUnknownHistory", err)
	}
}

func TestPrefixSelectsKeylessDeletions(t *testing.T) {
	_, older, deletion := newKeylessDeletion(t)
	source, target := newNamedCluster(t, older.Summary.ClusterID), newNamedCluster(t, "target")
	source.Keyring = older.keyring
	source.Memory.EditValue(formatKey(1), true, func([]byte) []byte { return []byte("latex") })
	newer := source.beginBackupAt(getDay(2), 3).Finish()
	newer.keylessTombstones = deletion.keylessTombstones
	target.restoreBackups(RestoreOptions{}, older)
	target.restoreBackups(RestoreOptions{Prefixes: []string{formatKey(1)}}, newer)
	target.restoreBackups(RestoreOptions{Prefixes: []string{"Patient/"}, IsDryRun: true}, newer)
	target.CheckText("warfarin")
	target.restoreBackups(RestoreOptions{Prefixes: []string{"Patient/"}}, newer)
	target.CheckText("")
}

func TestCarriedKeylessDeletionNeedsTheAdminRole(t *testing.T) {
	second, _, newer := newKeylessDeletion(t)
	second.restoreBackups(RestoreOptions{}, newer)
	third := newNamedCluster(t, "third")
	third.ScanRecords = nil
	_, err := third.Restore(t.Context(), second.beginBackup().Finish(), RestoreOptions{})
	delete(third.Memory.Records, commandlock.Key)
	if err == nil || !strings.Contains(err.Error(), "admin.toml") || len(third.Memory.Records) > 0 {
		t.Errorf("error = %v after %d writes, expected one that names admin.toml and no write", err, len(third.Memory.Records))
	}
}

func TestImportAfterAKeylessDeletionSurvivesEarlierBackups(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.ScanRecords = target.Memory.VisitRecords
	target.restoreBackups(RestoreOptions{}, newer)
	own := target.beginBackup().Finish()
	target.importWithoutConflict(formatAllergy("1", 0, "penicillin"))
	target.restoreBackups(RestoreOptions{}, own, older)
	target.CheckLists("penicillin")
}

func TestOwnBackupRestoresARecordThatFollowedAKeylessDeletion(t *testing.T) {
	for _, day := range []int{1, 3} { // On day 1, the clock is behind that of the deletion's backup.
		target, _, newer := newKeylessDeletion(t)
		target.ScanRecords = target.Memory.VisitRecords
		target.restoreBackups(RestoreOptions{}, newer)
		target.PutText("penicillin")
		own := target.beginBackupAt(getDay(day), 1).Finish()
		newer.Summary.StartedAt = getDay(4) // another export of the same deletion
		target.restoreBackups(RestoreOptions{}, newer)
		delete(target.Memory.Records, formatKey(0))
		afterLoss := target.beginBackupAt(getDay(5), 3).Finish()
		target.restoreBackups(RestoreOptions{}, own)
		target.CheckText("penicillin")

		third := newNamedCluster(t, "third")
		third.restoreBackups(RestoreOptions{}, own, afterLoss)
		third.CheckText("penicillin")
	}
}

func TestOwnBackupRestoresLostKeylessDeletions(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	target.restoreBackups(RestoreOptions{}, newer)
	own := target.beginBackup().Finish()
	clear(target.Memory.Records)
	target.ScanRecords = nil
	target.restoreBackups(RestoreOptions{}, own, older)
	target.CheckText("")
}

func TestRestoreReportsDamagedDeletionsInABackup(t *testing.T) {
	source, target := newNamedCluster(t, "source"), newNamedCluster(t, "target")
	source.PutText("latex")
	source.Memory.EditValue(keylessDeletionsKey, true, func([]byte) []byte { return []byte("wrong") })
	if _, err := target.Restore(t.Context(), source.beginBackup().Finish(), RestoreOptions{}); err == nil || !strings.Contains(err.Error(), keylessDeletionsKey) {
		t.Errorf("error = %v, expected one that names the damaged record", err)
	}
	target.CheckText("latex")
}

func TestKeylessDeletionCoversARestoreDuringItsScan(t *testing.T) {
	target, older, newer := newKeylessDeletion(t)
	scanCount := 0
	target.ScanRecords = func(ctx context.Context, options bulk.Options, visit func(envelope.Plaintext) error) error {
		if scanCount++; scanCount > 1 {
			return target.Memory.VisitRecords(ctx, options, visit)
		}
		lock := target.Memory.Records[commandlock.Key]
		target.restoreBackups(RestoreOptions{}, older)
		target.Memory.Records[commandlock.Key] = lock // The restore of an earlier release ignores that record.
		return nil
	}
	target.restoreBackups(RestoreOptions{}, newer)
	target.CheckText("")
}

func TestKeylessDeletionDecidesAnInterruptedFirstWrite(t *testing.T) {
	t.Parallel()
	_, _, newer := newKeylessDeletion(t)
	target := startCluster(t, 1)
	target.AbandonProposal(0, "warfarin", 2)
	target.restoreBackups(RestoreOptions{Overwrite: true}, newer)
	requireNoError(t, target.AppendEntry(0, "latex"))
	target.CheckLists("latex")
}

func TestKeylessDeletionReportsAnUndecryptableRecord(t *testing.T) {
	t.Parallel()
	_, older, newer := newKeylessDeletion(t)
	target := startCluster(t, 1)
	target.WriteUndecryptableValue(formatKey(0))
	id := target.Keyring.GetRecordID(formatKey(0))
	for _, options := range []RestoreOptions{{}, {Overwrite: true}} {
		if _, err := target.Restore(t.Context(), newer, options); !errors.Is(err, ErrUnappliedDeletions) || !strings.Contains(err.Error(), id.String()) {
			t.Errorf("error = %v, expected ErrUnappliedDeletions with record %s", err, id)
		}
	}
	target.restoreBackups(RestoreOptions{Overwrite: true}, older)
	target.WriteUndecryptableValue(formatKey(1)) // cannot be the deleted record, whose key the scan now finds
	target.restoreBackups(RestoreOptions{Overwrite: true}, newer)
	target.CheckText("")
}

func TestOwnKeylessDeletionReportsOnlyItsUndecryptableRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	own := c.exportBackup()
	_, _, deletion := newKeylessDeletion(t)
	own.keylessTombstones = deletion.keylessTombstones
	own.keylessTombstones[0].Key = c.Keyring.GetRecordID(formatKey(0)).String()
	c.WriteUndecryptableValue(formatKey(1))
	c.restoreBackups(RestoreOptions{Overwrite: true}, own)
	c.WriteUndecryptableValue(formatKey(0))
	if _, err := c.Restore(t.Context(), own, RestoreOptions{Overwrite: true}); !errors.Is(err, ErrUnappliedDeletions) {
		t.Errorf("error = %v, expected ErrUnappliedDeletions", err)
	}
}

// ../fhirimport/testdata/every-field/create.sh describes the fixture.
func TestEveryStoredFieldOfKeylessDeletionsSurvivesARewrite(t *testing.T) {
	bulktest.CheckStoredFields[keylessDeletions](t, "keyless-deletions")
}
