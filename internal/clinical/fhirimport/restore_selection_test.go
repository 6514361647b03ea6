package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records/envelope"
)

func overwriteKeys(keys ...string) backup.RestoreOptions {
	return backup.RestoreOptions{Overwrite: true, Keys: keys}
}

func deleteValue([]byte) []byte { return nil }

// 0.6 restore-6
func TestOverwriteReturnsTheImportMarksOfAnEqualValue(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "pollen")))
	saved, savedValue := c.beginBackup().Finish(), c.Memory.Records[formatKey(0)].Value
	second := c.newImport("north", formatAllergy("b", 0, "penicillin"))
	c.checkConflicts(second)
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return savedValue })
	for _, expected := range []bulk.Counts{{Stored: 1}, {SkippedIdentical: 1}} {
		counts, err := c.Restore(t.Context(), saved, overwriteKeys(formatKey(0)))
		c.CheckCounts(counts, err, expected)
	}
	c.checkConflicts(second)
	c.CheckLists("penicillin pollen")
}

// 0.6 review-7
func TestRestoreCountsAnUnconfirmedWriteAsStored(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	saved := c.beginBackup().Finish()
	c.replaceText("latex", "wrong")
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if err := write(); err != nil || key != formatKey(0) {
			return err
		}
		return register.ErrOutcomeUnknown
	}
	counts, err := c.Restore(t.Context(), saved, overwriteKeys(formatKey(0)))
	c.CheckCounts(counts, err, bulk.Counts{Stored: 1})
	c.CheckLists("latex")
}

// 0.6 refused-3
func TestSelectionDoesNotEmptyTheListOfAKnownPatient(t *testing.T) {
	t.Parallel()
	patient := formatPatient(0, "A", 1940)
	for name, prepareChart := range map[string]func(*testCluster){
		"vacant chart": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", patient, formatAllergy("a", 0, "latex")))
			c.checkUndo("north-1", 0)
		},
		"no Patient record": func(c *testCluster) {
			c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return encodeEntries(nil, false) })
		},
		"empty list": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", patient))
			c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return encodeEntries(nil, false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newNamedCluster(t, "own")
			prepareChart(c)
			saved := c.beginBackup().Finish()
			c.checkConflicts(c.newImport("north", patient, formatAllergy("b", 0, "penicillin")))
			_, err := c.Restore(t.Context(), saved, overwriteKeys(formatKey(0)))
			checkRefusal(t, err, "would read as empty")
			c.CheckLists("penicillin")
		})
	}
}

func TestSelectionEmptiesAListThatOnlyAClientHasFilled(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	c.ReplaceCode("latex", "")
	saved := c.beginBackup().Finish()
	for _, isBlind := range []bool{false, true} {
		c.Memory.EditValue(formatKey(0), isBlind, func([]byte) []byte {
			return encodeEntries([]clientEntry{newClientEntry("wrong", "wrong")}, false)
		})
		c.restoreBackups(overwriteKeys(formatKey(0)), saved)
		c.CheckLists("")
	}
}

func TestSelectionEmptiesAListTogetherWithItsPatient(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	lines := []string{formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")}
	c.checkConflicts(c.newImport("north", lines...))
	c.checkUndo("north-1", 0)
	saved := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", lines...))
	c.restoreBackups(overwriteKeys(formatKey(0), patientKey), saved)
	c.CheckLists("")
	c.checkCodes(patientKey)
}

// 0.6 restore-7
func TestOverwriteRefusesAPatientWithoutItsDeletedList(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	saved := c.beginBackup().Finish()
	c.Memory.EditValue(patientKey, false, deleteValue)
	c.Memory.EditValue(formatKey(0), false, deleteValue)
	_, err := c.Restore(t.Context(), saved, overwriteKeys(patientKey))
	checkRefusal(t, err, "would read as empty")
}

// 0.6 restore-18
func TestSelectionRefusesAPatientWhoseListTheBackupOmits(t *testing.T) {
	t.Parallel()
	c, target := newNamedCluster(t, "old"), newNamedCluster(t, "new")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex"), formatPatient(1, "B", 1950)))
	export := c.beginBackup()
	omitted := bulk.Record{Plaintext: envelope.Plaintext{Key: c.Keyring.GetRecordID(formatKey(0)).String()}, IsOmitted: true}
	requireNoError(t, export.Writer.WriteRecord(omitted))
	export.IsAdded[formatKey(0)] = true
	saved := export.Finish()
	_, err := target.Restore(t.Context(), saved, backup.RestoreOptions{Prefixes: []string{"Patient/0/"}})
	checkRefusal(t, err, "the backup omits")
	target.restoreBackups(backup.RestoreOptions{Prefixes: []string{"Patient/1/"}}, saved)
	if keys := target.listEmptyLists(); slices.Contains(keys, formatKey(0)) {
		t.Errorf("%s reads as empty, expected an unknown patient", formatKey(0))
	}
}
