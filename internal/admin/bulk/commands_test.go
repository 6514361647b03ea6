package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// commandRunner runs maskstore in a temporary directory.
type commandRunner struct {
	t                     *testing.T
	directory, configPath string
}

func (c *testCluster) newCommandRunner() commandRunner {
	return commandRunner{c.t, c.t.TempDir(), c.processes.AdminConfigPath()}
}

func (r commandRunner) useConfig(configPath string) commandRunner {
	r.configPath = configPath
	return r
}

func (r commandRunner) writeFile(name string, lines ...string) {
	requireNoError(r.t, os.WriteFile(filepath.Join(r.directory, name), []byte(strings.Join(lines, "\n")), 0o600))
}

// readFile returns "" if the file does not exist.
func (r commandRunner) readFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(r.directory, name))
	return string(content)
}

func (r commandRunner) newCommand(commandLine string) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), clustertest.BuildBinary(r.t, "maskstore"), strings.Fields(commandLine)...)
	command.Dir, command.Env = r.directory, append(os.Environ(), "MASKSTORE_CONFIG="+r.configPath)
	return command
}

func (r commandRunner) checkCommand(commandLine string, expectedExitCode int, expectedText string) {
	r.t.Helper()
	command := r.newCommand(commandLine)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode || !strings.Contains(string(output), expectedText) {
		r.t.Errorf("%s: %v\n%s\nexpected exit code %d and %q", commandLine, err, output, expectedExitCode, expectedText)
	}
}

func TestImportCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.newCommandRunner().useConfig(c.processes.ClientConfigPath())
	r.writeFile("first", formatAllergy("a", 0, "peanut"), formatAllergy("b", 1, "latex"), formatAllergy("c", 1, "soy"))
	r.writeFile("invalid", "{")
	r.useConfig("").checkCommand("import --source north --dry-run first", 0, "3 resources in 2 records")
	r.checkCommand("import first", 2, "--source")
	r.checkCommand("import --source north first invalid", 1, "invalid:1: invalid JSON")
	r.checkCommand("import --source north --deleted first", 1, "expected a Bundle of DELETE requests")
	r.checkCommand("import --source north --rate -1 first", 2, "--rate is -1")
	c.checkLists("", "")
	r.checkCommand("import --source North --exported-at 2026-01-02T00:00:00Z first", 0, "stored 2, skipped 0")

	r.writeFile("south", formatAllergy("a", 1, "penicillin"))
	r.writeFile("south.csv", "source_id,patient_id", "1,0")
	r.checkCommand("import --source south south", 1, "--patient-map or --shared-patient-ids")
	r.checkCommand("import --source south --patient-map south.csv south", 0, "1 added")
	c.checkLists("peanut penicillin", "latex soy")

	r.writeFile("second", formatAllergy("a", 2, "peanut"), formatAllergy("b", 1, "rubber"))
	requireNoError(t, os.Chtimes(filepath.Join(r.directory, "second"), time.Time{}, getDay(1)))
	r.checkCommand("import --source north --complete --exported-at 2026-01-01T00:00:00Z second", 0, "3 resources keep a newer state")
	current, err := c.client.Get(t.Context(), formatKey(1))
	requireNoError(t, err)
	_, err = c.client.DeleteIf(t.Context(), formatKey(1), current.Version)
	requireNoError(t, err)
	requireNoError(t, os.Chtimes(filepath.Join(r.directory, "second"), time.Time{}, time.Now()))
	const importSecond = "import --source north --complete --exported-at 2026-01-03T00:00:00Z --max-removals 2 second "
	r.checkCommand(importSecond+"--json --conflicts conflicts", 6, `"reason": "both-changed"`)
	c.checkLists("penicillin", "", "peanut")
	r.checkCommand(importSecond+"--take-source conflicts --keep-stored conflicts", 1, "both")
	r.checkCommand(importSecond+"--take-source conflicts", 0, "stored 1")
	r.writeFile("deleted", `{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/a"}}]}`)
	r.checkCommand("import --source south --deleted deleted", 0, "1 removed")
	c.checkLists("", "rubber", "peanut")
}

// appendEntry is a clinician's conditional edit.
func (c *testCluster) appendEntry(patient int, code string) error {
	_, err := c.client.Update(c.t.Context(), formatKey(patient), func(current []byte, _ bool) ([]byte, error) {
		return encodeEntries(append(parseEntries(current), newClientEntry(code, code)), true), nil
	})
	return err
}

func TestSourcesAreKilledAndImportAgainBesideEdits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.newCommandRunner()
	var group sync.WaitGroup
	for index, source := range []string{"east", "north", "south"} {
		r.writeFile(source, formatAllergies(source)...)
		commandLine := fmt.Sprintf("import --source %s --shared-patient-ids --concurrency 8 %[1]s", source)
		command := r.newCommand(commandLine)
		requireNoError(t, command.Start())
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_ = command.Wait() // it is killed
			cancel()
		}()
		group.Go(func() {
			for ctx.Err() == nil {
				if record, _ := c.client.Get(ctx, formatKey(index)); bytes.Contains(record.Value, []byte(source)) {
					_ = command.Process.Kill() // it may have ended
				}
			}
			r.checkCommand(commandLine, 0, "200 resources")
		})
	}
	for clinician := range 4 {
		group.Go(func() {
			for patient := clinician; patient < patientCount; patient += 4 {
				if err := c.appendEntry(patient, "clinician"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	c.checkLists(slices.Repeat([]string{"clinician east north south"}, patientCount)...)
}

func TestBackupCommands(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	r := source.newCommandRunner()
	source.editValue(0, "edit")
	r.checkCommand("export backup", 0, "exported 1 records")
	content := r.readFile("backup")
	r.checkCommand("export backup", 2, "--force")
	r.useConfig(source.processes.ClientConfigPath()).checkCommand("export --force backup", 1, "admin.toml")
	if files, _ := filepath.Glob(filepath.Join(r.directory, "*backup*")); len(files) != 1 || r.readFile("backup") != content {
		t.Errorf("a failed export changed the backup or left the files %q", files)
	}

	adminConfig, err := config.LoadClient(r.configPath)
	requireNoError(t, err)
	requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(r.directory, "secrets")))
	r.writeFile("truncated", content[:len(content)-1])
	r.useConfig("").checkCommand("restore --verify --secrets secrets backup", 0, "verified 1 records")
	r = r.useConfig(target.processes.ClientConfigPath())
	r.checkCommand("restore backup", 1, "--secrets")
	r.checkCommand("restore --secrets secrets truncated", 1, "truncated or damaged")
	target.checkValue(0, "")
	r.checkCommand("restore --secrets secrets backup", 0, "stored 1, skipped 0")
	target.checkValue(0, "edit")
}

func TestRestoreUndoesOnlyTheSelectedRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.newCommandRunner()
	c.checkImport("peanut", Counts{Stored: patientCount})
	requireNoError(t, c.appendEntry(1, "egg"))
	r.checkCommand("export backup", 0, "exported 200 records")
	c.editValue(0, "wrong")
	c.editValue(1, "wrong")
	requireNoError(t, c.appendEntry(2, "milk"))
	c.editValue(3, "")
	identical, err := c.client.Get(t.Context(), formatKey(10))
	requireNoError(t, err)

	const restore = "restore --overwrite --key Patient/0/AllergyIntolerance --prefix Patient/1 backup "
	r.checkCommand("restore --overwrite --dry-run backup", 0, `would replace "Patient/3/AllergyIntolerance": deleted`)
	r.checkCommand(restore+"--dry-run", 0, "stored 2, skipped 110")
	r.checkCommand(restore+"--key Patient/0", 1, `no record with the key "Patient/0"`)
	r.checkCommand(restore+"--prefix patient/", 1, `no record with the prefix "patient/"`)
	c.checkValue(0, "wrong")
	r.checkCommand(restore, 0, "stored 2, skipped 110")
	c.checkLists("peanut", "egg peanut", "milk peanut", "")
	if record, err := c.client.Get(t.Context(), formatKey(10)); err != nil || record.Version != identical.Version {
		t.Errorf("an identical record has version %v, error %v; expected %v", record.Version, err, identical.Version)
	}
	c.checkImport("latex", Counts{Stored: patientCount - 1, SkippedEdited: 1})
	c.checkLists("latex", "egg latex", "latex milk", "")
}

func TestUnreadableRecordGivesAMarkedBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.newCommandRunner()
	requireNoError(t, errors.Join(c.appendEntry(0, "peanut"), c.appendEntry(1, "latex")))
	r.checkCommand("export backup", 0, "exported 2 records")
	id := c.keyring.GetRecordID(formatKey(1))
	_, err := c.coordinator.Write(t.Context(), id, register.WriteOptions{Seal: func(counter uint64) (wire.Version, []byte) {
		// An envelope of another record does not decrypt under id.
		return c.keyring.Seal(wire.RecordID{}, counter, 1, envelope.Plaintext{Key: "another key"})
	}})
	requireNoError(t, err)

	omission := "omitted unreadable record " + id.String()
	r.checkCommand("export --force backup", 1, "saved as backup.incomplete")
	r.writeFile("other.incomplete", "earlier")
	r.checkCommand("export other", 2, "other.incomplete exists")
	if r.readFile("other.incomplete") != "earlier" {
		t.Error("an export without --force replaced other.incomplete")
	}
	r.checkCommand("restore --verify backup", 0, "verified 2 records")
	r.checkCommand("restore --verify backup.incomplete", 1, omission)
	r.checkCommand("restore backup.incomplete", 1, "--allow-incomplete")
	r.checkCommand("export --omit-undecryptable accepted", 0, omission)
	r.checkCommand("restore --allow-incomplete accepted", 0, "stored 0, skipped 1")
	r.writeFile("allergies", formatAllergy("a", 0, "egg"), formatAllergy("b", 1, "soy"))
	r.checkCommand("import --source north allergies", 6, "conflict (undecryptable): "+formatKey(1))
	r.checkCommand("restore --overwrite --prefix Patient/1/ backup", 0, "stored 1")
	r.checkCommand("import --source north allergies", 0, "stored 1")
	c.checkLists("egg peanut", "latex soy")
}
