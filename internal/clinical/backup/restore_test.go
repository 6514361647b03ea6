package backup

import (
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
)

func TestRestoreIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 2)
	source.checkImport("peanut", bulk.Counts{Stored: patientCount})
	for range 5 {
		source.EditValue(0, "old edit with a high counter")
	}
	source.EditValue(1, "first edit")
	source.EditValue(2, "")
	source.EditValue(patientCount, strings.Repeat("\x00\xff", maskstore.MaxValueBytes/2))
	older := source.exportBackup()
	source.EditValue(1, "second edit")
	newer := source.exportBackup()
	const recordCount = patientCount + 1
	if older.Summary.RecordCount != recordCount || older.Summary.TombstoneCount != 1 || older.Summary.Checksum == newer.Summary.Checksum {
		t.Fatalf("summaries are %+v and %+v, expected %d records, 1 tombstone and different checksums", older.Summary, newer.Summary, recordCount)
	}
	if _, err := OpenBackup(t.Context(), older.file.Name(), target.Keyring, nil); !errors.Is(err, archive.ErrWrongSecrets) {
		t.Fatalf("with the target's secrets, error = %v, expected ErrWrongSecrets", err)
	}

	target.EditValue(0, "live edit")
	target.checkRestore(older, RestoreOptions{}, bulk.Counts{Stored: recordCount - 1, SkippedEdited: 1})
	target.checkRestore(older, RestoreOptions{}, bulk.Counts{SkippedIdentical: recordCount - 1, SkippedEdited: 1})
	target.CheckValue(1, "first edit")
	target.checkRestore(newer, RestoreOptions{}, bulk.Counts{Stored: 1, SkippedIdentical: recordCount - 2, SkippedEdited: 1})
	target.checkRestore(older, RestoreOptions{}, bulk.Counts{SkippedIdentical: recordCount - 2, SkippedEdited: 2})
	// Restored edits and tombstones are still edits, and restored imports are still imports.
	target.checkImport("latex", bulk.Counts{Stored: patientCount - 3, SkippedEdited: 3})
	for patient, text := range map[int]string{0: "live edit", 1: "second edit", 3: "latex"} {
		target.CheckValue(patient, text)
	}
	target.CheckMarkedDeletion(2)

	// The tombstone counts as stored, because that import has left its mark on it.
	target.checkRestore(newer, RestoreOptions{Overwrite: true}, bulk.Counts{Stored: recordCount - 2, SkippedIdentical: 2})
	if restored := target.exportBackup().Summary; restored.Checksum != newer.Summary.Checksum {
		t.Errorf("the restored cluster's summary is %+v, expected the checksum of %+v", restored, newer.Summary)
	}
	record, err := target.Client.Get(t.Context(), formatKey(3))
	if err != nil || record.Writer != source.Identity.ID || record.Version.Sequence == 0 {
		t.Errorf("writer = %q, version %v, error %v; expected a conditional write by %q", record.Writer, record.Version, err, source.Identity.ID)
	}
}

func TestRestoreKeepsAnEditThatWasRetracted(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.EditValue(0, "latex")
	source.EditValue(1, "")
	source.importWithoutConflict(formatAllergy("a", 2, "soy"))
	older := source.exportBackup()
	for patient := range 3 {
		source.EditValue(patient, "penicillin")
	}
	newer := source.exportBackup()
	target.checkRestore(older, RestoreOptions{}, bulk.Counts{Stored: 3})
	for patient := range 3 {
		restored, _ := target.Client.Get(t.Context(), formatKey(patient)) // patient 1 is not found
		version, err := target.Client.PutIf(t.Context(), formatKey(patient), restored.Version, []byte("penicillin, retracted"))
		if err == nil && restored.Value == nil {
			_, err = target.Client.DeleteIf(t.Context(), formatKey(patient), version)
		} else if err == nil {
			_, err = target.Client.PutIf(t.Context(), formatKey(patient), version, restored.Value)
		}
		requireNoError(t, err)
	}
	target.checkRestore(newer, RestoreOptions{}, bulk.Counts{SkippedEdited: 3})
	for patient, text := range []string{"latex", "", "soy"} {
		target.CheckValue(patient, text)
	}
}
