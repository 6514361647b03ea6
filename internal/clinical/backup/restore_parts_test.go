package backup

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/config"
)

// startUntilNotice starts a command, and returns once it has printed notice to stderr.
func startUntilNotice(t *testing.T, r bulktest.CommandRunner, commandLine, notice string) *exec.Cmd {
	t.Helper()
	command := r.NewCommand(commandLine)
	command.Stdout = new(strings.Builder)
	stderr, err := command.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	var lines []string
	for scanner := bufio.NewScanner(stderr); scanner.Scan(); {
		if lines = append(lines, scanner.Text()); scanner.Text() == notice {
			return command
		}
	}
	t.Fatalf("%s ended with %v after %q, expected the line %q", commandLine, command.Wait(), lines, notice)
	return nil
}

// removeAuthority returns the path of a copy of admin.toml that cannot sign, and has its own state directory.
func removeAuthority(t *testing.T, adminConfigPath string) string {
	content, err := os.ReadFile(adminConfigPath)
	requireNoError(t, err)
	text, _, hasAuthority := strings.Cut(string(content), "[admin]")
	if !hasAuthority {
		t.Fatalf("admin.toml is %q, expected the table admin", content)
	}
	text = regexp.MustCompile(`(?m)^state_directory.*$`).ReplaceAllString(text, fmt.Sprintf("state_directory = %q", t.TempDir()))
	path := filepath.Join(filepath.Dir(adminConfigPath), "part.toml")
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestPartsEndTheSuspensionOnlyWhenAllHaveFinished(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.checkImport("peanut", bulk.Counts{Stored: patientCount})
	r := source.NewCommandRunner()
	r.CheckCommand("export backup", 0, "exported")
	sourceConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	restore := "restore --secrets " + sourceConfig.SecretsFile + " backup --part "
	r.CheckCommand(restore+"1/3", 1, "--part needs an empty cluster")
	r.CheckCommand(restore+"4/3", 2, "expected NUMBER/COUNT")
	admin := r.UseConfig(target.Processes.AdminConfigPath())
	other := r.UseConfig(removeAuthority(t, admin.ConfigPath))
	other.CheckCommand(restore+"1/3", 1, "use admin.toml")
	r.UseConfig(target.Processes.ClientConfigPath()).CheckCommand(restore+"2/3", 1, "needs the role admin")

	second := startUntilNotice(t, other, restore+"2/3", "waiting for part 1 to suspend the cluster")
	first := startUntilNotice(t, admin, restore+"1/3", "waiting for the parts 3")
	requireNoError(t, second.Wait())
	other.CheckCommand(restore+"2/2", 0, "skipped") // The receipts of three parts no longer count.
	if err := first.Wait(); first.ProcessState.ExitCode() != 1 {
		t.Fatalf("part 1 ended with %v, expected exit code 1 after another restore", err)
	}
	first = startUntilNotice(t, admin, restore+"1/3", "waiting for the parts 2, 3")
	requireNoError(t, first.Process.Kill())
	_ = first.Wait() // it reports the signal
	other.CheckCommand(restore+"2/3", 0, "stored 0")
	other.CheckCommand(restore+"3/3", 0, "skipped")
	if _, err := target.Client.Get(t.Context(), formatKey(0)); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Fatalf("Get before the end of part 1: error = %v, expected ErrUnavailable", err)
	}

	output, err := admin.NewCommand(restore + "1/3").CombinedOutput()
	var storedCount, skippedCount int
	_, counts, _ := strings.Cut(string(output), "\nstored ")
	if _, _ = fmt.Sscanf(counts, "%d, skipped %d", &storedCount, &skippedCount); err != nil || storedCount+skippedCount != patientCount {
		t.Fatalf("part 1 returned %v and %s, expected the counts of all %d records", err, output, patientCount)
	}
	target.CheckValue(0, "peanut")
	other.CheckCommand(restore+"2/3", 0, "skipped") // 0.6 restore-12
	admin.CheckCommand(restore+"1/3", 0, "skipped")
	if actual, expected := target.exportBackup().Summary, source.exportBackup().Summary; actual.Checksum != expected.Checksum {
		t.Errorf("the target has %+v, expected %+v", actual, expected)
	}
	target.checkImport("latex", bulk.Counts{Stored: patientCount})
	admin.CheckCommand("import conflicts", 0, "")
}

// Part 1 shares the administrator's erasures after the suspension, so the suspension alone must not start the others.
func TestOtherPartsWaitUntilPartOneHasBegunWithTheirBackup(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.checkImport("peanut", bulk.Counts{Stored: patientCount})
	r := source.NewCommandRunner()
	r.CheckCommand("export first", 0, "exported")
	r.CheckCommand("export second", 0, "exported")
	sourceConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	restore := "restore --secrets " + sourceConfig.SecretsFile + " "
	admin := r.UseConfig(target.Processes.AdminConfigPath())
	abandoned := startUntilNotice(t, admin, restore+"first --part 1/2", "waiting for the parts 2")
	requireNoError(t, abandoned.Process.Kill())
	_ = abandoned.Wait() // it reports the signal

	other := r.UseConfig(removeAuthority(t, admin.ConfigPath))
	second := startUntilNotice(t, other, restore+"second --part 2/2", "waiting for part 1 to suspend the cluster")
	admin.CheckCommand(restore+"second --part 1/2", 0, "stored")
	requireNoError(t, second.Wait())
}

func TestRecordThatFollowsAbsentOnesKeepsItsEdit(t *testing.T) {
	source, target := newNamedCluster(t, "first"), newNamedCluster(t, "second")
	source.checkImport("peanut", bulk.Counts{Stored: patientCount})
	target.Memory.EditValue(formatKey(3), false, func([]byte) []byte { return []byte("edit") })
	options := RestoreOptions{Options: bulk.Options{Concurrency: 1}}
	target.checkRestore(source.beginBackup().Finish(), options, bulk.Counts{Stored: patientCount - 1, SkippedEdited: 1})
	if value := target.Memory.Records[formatKey(3)].Value; string(value) != "edit" {
		t.Errorf("the edited record has %q, expected %q", value, "edit")
	}
}
