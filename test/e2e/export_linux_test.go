package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func hasOpenFileIn(process *os.Process, directory string) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", process.Pid))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		target, _ := os.Readlink(descriptor)
		return filepath.Dir(target) == directory
	})
}

func TestInterruptedExportLeavesNoFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(0)})
	admin := commandLine{t, cluster.AdminConfigPath()}
	admin.putValue("key", "value")
	// A child inherits an ignored SIGHUP, as under nohup, but not a handled one.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	defer signal.Reset(syscall.SIGHUP)
	// startExport returns while the server is paused, so that the export cannot finish.
	startExport := func(prefix ...string) (command *exec.Cmd, directory string) {
		directory = t.TempDir()
		arguments := slices.Concat(prefix, admin.newCommand("export", filepath.Join(directory, "backup")).Args)
		command = exec.CommandContext(t.Context(), arguments[0], append(arguments[1:], "--config", admin.configPath)...)
		requireNoError(t, cluster.Servers[0].Pause())
		requireNoError(t, command.Start())
		waitUntil(t, "the export has opened its file", func() bool { return hasOpenFileIn(command.Process, directory) })
		return command, directory
	}
	for _, interruption := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		command, directory := startExport()
		requireNoError(t, command.Process.Signal(interruption))
		_ = command.Wait()
		if entries, _ := os.ReadDir(directory); len(entries) > 0 || command.ProcessState.ExitCode() <= 0 {
			t.Errorf("after %v the export ended with %v and left %v, expected an error and no file", interruption, command.ProcessState, entries)
		}
	}
	command, directory := startExport("nohup")
	requireNoError(t, errors.Join(command.Process.Signal(syscall.SIGHUP), cluster.Servers[0].Resume(), command.Wait()))
	_, err := os.Stat(filepath.Join(directory, "backup"))
	requireNoError(t, err)
}
