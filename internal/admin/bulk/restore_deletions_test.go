package bulk

import (
	"errors"
	"strings"
	"testing"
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
