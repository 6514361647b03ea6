package fhirimport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
)

func TestImportCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner().UseConfig(c.Processes.ClientConfigPath())
	r.WriteFile("first", formatAllergy("a", 0, "peanut"), formatAllergy("b", 1, "latex"), formatAllergy("c", 1, "soy"))
	r.WriteFile("invalid", "{")
	r.UseConfig("").CheckCommand("import --source north --dry-run first", 0, "3 resources in 2 records")
	r.CheckCommand("import first", 2, "--source")
	r.CheckCommand("import --source north first invalid", 1, "invalid:1: invalid JSON")
	r.CheckCommand("import --source north --deleted first", 1, "expected a Bundle of DELETE requests")
	r.CheckCommand("import --source north --rate -1 first", 2, "--rate is -1")
	c.CheckLists("", "")
	r.CheckCommand("import --source North --complete --exported-at 2026-01-02T00:00:00Z first", 0, "stored 2, skipped 0")

	r.WriteFile("south", formatAllergy("a", 1, "penicillin"))
	r.WriteFile("south.csv", "source_id,patient_id", "1,0")
	r.CheckCommand("import --source south south", 1, "--patient-map or --shared-patient-ids")
	r.CheckCommand("import --source south --patient-map south.csv --complete --conflicts unproven south", 6, "0 added")
	r.CheckCommand("import --source south --patient-map south.csv --complete --confirm-identity unproven south", 0, "1 added")
	c.CheckLists("peanut penicillin", "latex soy")

	r.WriteFile("second", formatAllergy("a", 2, "peanut"), formatAllergy("b", 1, "rubber"))
	requireNoError(t, os.Chtimes(filepath.Join(r.Directory, "second"), time.Time{}, getDay(1)))
	r.CheckCommand("import --source north --complete --exported-at 2026-01-01T00:00:00Z second", 0, "3 resources keep a newer state")
	current, err := c.Client.Get(t.Context(), formatKey(1))
	requireNoError(t, err)
	_, err = c.Client.DeleteIf(t.Context(), formatKey(1), current.Version)
	requireNoError(t, err)
	requireNoError(t, os.Chtimes(filepath.Join(r.Directory, "second"), time.Time{}, time.Now()))
	const importSecond = "import --source north --complete --exported-at 2026-01-03T00:00:00Z --max-removals 2 second "
	r.CheckCommand(importSecond+"--json --conflicts conflicts", 6, `"reason": "both-changed"`)
	c.CheckLists("penicillin", "", "peanut")
	r.CheckCommand(importSecond+"--take-source conflicts --keep-stored conflicts", 1, "both")
	r.CheckCommand(importSecond+"--take-source conflicts", 0, "stored 1")
	r.WriteFile("deleted", `{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/a"}}]}`)
	r.CheckCommand("import --source south --allow-gap --deleted deleted", 0, "1 removed")
	c.CheckLists("", "rubber", "peanut")

	administrator := c.NewCommandRunner()
	r.CheckCommand("import assign --source south --site site-2", 1, "pass admin.toml")
	administrator.CheckCommand("import assign --source west --site site-2", 1, `no source "west"`)
	administrator.CheckCommand("import assign --source south --site site-2", 0, "belongs to the site site-2")
	r.CheckCommand("import undo south-2", 1, `source "south" belongs to the site "site-2"`)
}

func TestSourcesAreKilledAndImportAgainBesideEdits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner()
	var group sync.WaitGroup
	for index, source := range []string{"east", "north", "south"} {
		r.WriteFile(source, formatAllergies(source)...)
		commandLine := fmt.Sprintf("import --source %s --shared-patient-ids --complete --concurrency 8 %[1]s", source)
		command := r.NewCommand(commandLine)
		requireNoError(t, command.Start())
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_ = command.Wait() // it is killed
			cancel()
		}()
		group.Go(func() {
			for ctx.Err() == nil {
				if record, _ := c.Client.Get(ctx, formatKey(index)); bytes.Contains(record.Value, []byte(source)) {
					_ = command.Process.Kill() // it may have ended
				}
			}
			r.CheckCommand(commandLine, 0, "200 resources")
		})
	}
	for clinician := range 4 {
		group.Go(func() {
			for patient := clinician; patient < patientCount; patient += 4 {
				if err := c.AppendEntry(patient, "clinician"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	c.CheckLists(slices.Repeat([]string{"clinician east north south"}, patientCount)...)
}

func TestRestoreUndoesOnlyTheSelectedRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner()
	c.checkImport("peanut", bulk.Counts{Stored: patientCount})
	requireNoError(t, c.AppendEntry(1, "egg"))
	r.CheckCommand("export backup", 0, "exported 200 records")
	c.EditValue(0, "wrong")
	c.EditValue(1, "wrong")
	requireNoError(t, c.AppendEntry(2, "milk"))
	c.EditValue(3, "")
	identical, err := c.Client.Get(t.Context(), formatKey(10))
	requireNoError(t, err)

	const restore = "restore --overwrite --key Patient/0/AllergyIntolerance --prefix Patient/1 backup "
	r.CheckCommand("restore --overwrite --dry-run backup", 0, `would replace "Patient/3/AllergyIntolerance": deleted`)
	r.CheckCommand(restore+"--dry-run", 0, "stored 2, skipped 110")
	r.CheckCommand(restore+"--key Patient/0", 1, `no record with the key "Patient/0"`)
	r.CheckCommand(restore+"--prefix patient/", 1, `no record with the prefix "patient/"`)
	c.CheckValue(0, "wrong")
	r.CheckCommand(restore, 0, "stored 2, skipped 110")
	c.CheckLists("peanut", "egg peanut", "milk peanut", "")
	if record, err := c.Client.Get(t.Context(), formatKey(10)); err != nil || record.Version != identical.Version {
		t.Errorf("an identical record has version %v, error %v; expected %v", record.Version, err, identical.Version)
	}
	c.checkImport("latex", bulk.Counts{Stored: patientCount - 1, SkippedEdited: 1})
	c.CheckLists("latex", "egg latex", "latex milk", "")
}

func TestUnreadableRecordGivesAMarkedBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner()
	requireNoError(t, errors.Join(c.AppendEntry(0, "peanut"), c.AppendEntry(1, "latex")))
	r.CheckCommand("export backup", 0, "exported 2 records")
	id := c.Keyring.GetRecordID(formatKey(1))
	c.WriteUndecryptableValue(formatKey(1))

	omission := "omitted unreadable record " + id.String()
	r.CheckCommand("export --force backup", 1, "saved as backup.incomplete")
	r.WriteFile("other.incomplete", "earlier")
	r.CheckCommand("export other", 2, "other.incomplete exists")
	if r.ReadFile("other.incomplete") != "earlier" {
		t.Error("an export without --force replaced other.incomplete")
	}
	r.CheckCommand("restore --verify backup", 0, "verified 2 records")
	r.CheckCommand("restore --verify backup.incomplete", 1, omission)
	r.CheckCommand("restore backup.incomplete", 1, "--allow-incomplete")
	r.CheckCommand("export --omit-undecryptable accepted", 0, omission)
	r.CheckCommand("restore --allow-incomplete accepted", 0, "stored 0, skipped 1")
	r.WriteFile("allergies", formatAllergy("a", 0, "egg"), formatAllergy("b", 1, "soy"))
	r.CheckCommand("import --source north --allow-gap allergies", 6, "conflict (unusable-record): "+formatKey(1)+": the secrets")
	r.CheckCommand("restore --overwrite --prefix Patient/1/ backup", 0, "stored 1")
	r.CheckCommand("import --source north --allow-gap allergies", 0, "stored 1")
	c.CheckLists("egg peanut", "latex soy")
}
