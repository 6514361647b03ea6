package bulktest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/testutil/clustertest"
)

// CommandRunner runs maskstore in a temporary directory.
type CommandRunner struct {
	t                     *testing.T
	Directory, ConfigPath string
}

// NewCommandRunner returns a runner with the administrator's configuration.
func (c *Fixture) NewCommandRunner() CommandRunner {
	return CommandRunner{c.t, c.t.TempDir(), c.Processes.AdminConfigPath()}
}

// UseConfig returns r with another configuration.
func (r CommandRunner) UseConfig(configPath string) CommandRunner {
	r.ConfigPath = configPath
	return r
}

// WriteFile writes a file in the directory of r.
func (r CommandRunner) WriteFile(name string, lines ...string) {
	RequireNoError(r.t, os.WriteFile(filepath.Join(r.Directory, name), []byte(strings.Join(lines, "\n")), 0o600))
}

// ReadFile returns "" if the file does not exist.
func (r CommandRunner) ReadFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(r.Directory, name))
	return string(content)
}

// NewCommand returns a command that has not started.
func (r CommandRunner) NewCommand(commandLine string) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), clustertest.BuildBinary(r.t, "maskstore"), strings.Fields(commandLine)...)
	command.Dir, command.Env = r.Directory, append(os.Environ(), "MASKSTORE_CONFIG="+r.ConfigPath)
	return command
}

// CheckCommand runs a command, and checks its exit code and a part of its output.
func (r CommandRunner) CheckCommand(commandLine string, expectedExitCode int, expectedText string) {
	r.t.Helper()
	command := r.NewCommand(commandLine)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode || !strings.Contains(string(output), expectedText) {
		r.t.Errorf("%s: %v\n%s\nexpected exit code %d and %q", commandLine, err, output, expectedExitCode, expectedText)
	}
}
