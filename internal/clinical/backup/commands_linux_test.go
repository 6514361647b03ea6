package backup

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestExportKeepsAFileThatAppearedWhileItRan(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 1).NewCommandRunner()
	configText, err := os.ReadFile(r.ConfigPath)
	requireNoError(t, err)
	// The command opens its configuration, a pipe, after it has checked the name of the backup.
	pipePath := r.ConfigPath + ".pipe"
	requireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	command := r.UseConfig(pipePath).NewCommand("export backup")
	requireNoError(t, command.Start())
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	requireNoError(t, err)
	r.WriteFile("backup", "another export")
	_, err = pipe.Write(configText)
	requireNoError(t, errors.Join(err, pipe.Close()))

	err = command.Wait()
	if isKept := r.ReadFile("backup") == "another export"; !isKept || command.ProcessState.ExitCode() != 2 {
		t.Errorf("export ended with %v and isKept = %t, expected exit code 2 and true", err, isKept)
	}
	if entries, err := os.ReadDir(r.Directory); len(entries) != 1 {
		t.Errorf("the directory has %v, error %v; expected only the backup", entries, err)
	}
}

func TestUnwritableStandardOutputIsAnError(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 1).NewCommandRunner()
	r.CheckCommand("export backup", 0, "exported")
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	requireNoError(t, err)
	defer fullDevice.Close()
	for _, commandLine := range []string{"restore --verify backup", "restore --dry-run backup", "export second", "key list"} {
		command := r.NewCommand(commandLine)
		command.Stdout = fullDevice
		if err := command.Run(); command.ProcessState.ExitCode() != 1 {
			t.Errorf("%s ended with %v, expected exit code 1", commandLine, err)
		}
	}
}

func TestDryRunDoesNotHoldItsListInMemory(t *testing.T) {
	t.Parallel()
	const recordCount, keyBytes = 250_000, 500
	c := startCluster(t, 0)
	r := c.NewCommandRunner()
	file, err := os.Create(filepath.Join(r.Directory, "backup"))
	requireNoError(t, err)
	writer, err := archive.NewWriter(file, c.Keyring, nil, archive.Header{StartedAt: time.Now()})
	requireNoError(t, err)
	for index := range recordCount {
		requireNoError(t, writer.WriteRecord(bulk.Record{Plaintext: envelope.Plaintext{Key: fmt.Sprintf("%0*d", keyBytes, recordCount-index)}}))
	}
	requireNoError(t, errors.Join(writer.Finish(), file.Close()))

	command := r.NewCommand("restore --dry-run --json --concurrency 256 --prefix 0 backup")
	command.Env = append(command.Env, "GOMEMLIMIT=64MiB")
	pipe, err := command.StdoutPipe()
	requireNoError(t, errors.Join(err, command.Start()))
	output := bufio.NewReader(pipe)
	_, err = output.Peek(1) // the command has compared every record, and blocks on the pipe
	requireNoError(t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
	requireNoError(t, err)
	_, peakText, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	if _, err := fmt.Sscan(peakText, &peakKiB); err != nil || peakKiB<<10 >= recordCount*keyBytes {
		t.Errorf("peak memory is %d KiB, error %v; expected less than the keys' %d KiB", peakKiB, err, recordCount*keyBytes>>10)
	}

	var report struct{ Differences []Difference }
	content, err := io.ReadAll(output)
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &report), command.Wait()))
	isSorted := slices.IsSortedFunc(report.Differences, func(a, b Difference) int { return strings.Compare(a.Key, b.Key) })
	if len(report.Differences) != recordCount || !isSorted {
		t.Errorf("the report has %d differences and isSorted = %t, expected %d and true", len(report.Differences), isSorted, recordCount)
	}
}

func TestOnlyVerificationReadsABackupFromAPipe(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 0).NewCommandRunner()
	r.CheckCommand("export backup", 0, "exported")
	for commandLine, expected := range map[string]string{
		"restore --verify /dev/stdin": "verified 0 records",
		"restore /dev/stdin":          "copy it to a regular file",
	} {
		command := r.NewCommand(commandLine)
		command.Stdin = strings.NewReader(r.ReadFile("backup"))
		if output, err := command.CombinedOutput(); !strings.Contains(string(output), expected) {
			t.Errorf("%s: output %q, error %v; expected %q", commandLine, output, err, expected)
		}
	}
}
