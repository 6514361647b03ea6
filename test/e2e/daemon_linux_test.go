package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// attachOutput gives command an output, and returns a function that breaks it after the start, or nil.
type attachOutput func(t *testing.T, command *exec.Cmd) (breakOutput func() error)

func openDevice(t *testing.T, path string) *os.File {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func attachPipe(t *testing.T, command *exec.Cmd) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	command.Stderr = writer
	return reader, writer
}

var brokenOutputs = map[string]attachOutput{
	"full pipe": func(t *testing.T, command *exec.Cmd) func() error {
		_, writer := attachPipe(t, command)
		capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
		requireNoError(t, err)
		_, err = writer.Write(make([]byte, capacityBytes))
		requireNoError(t, err)
		return nil
	},
	"closed pipe": func(t *testing.T, command *exec.Cmd) func() error {
		reader, _ := attachPipe(t, command)
		requireNoError(t, reader.Close())
		return nil
	},
	"full disk": func(t *testing.T, command *exec.Cmd) func() error {
		command.Stderr = openDevice(t, "/dev/full")
		return nil
	},
	"closed terminal": func(t *testing.T, command *exec.Cmd) func() error {
		master := openDevice(t, "/dev/ptmx")
		requireNoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
		number, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
		requireNoError(t, err)
		command.Stderr = openDevice(t, fmt.Sprint("/dev/pts/", number))
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: syscall.Stderr}
		return master.Close
	},
}

func TestDaemonsSurviveTheirEnvironment(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	daemons := []*devcluster.Process{cluster.Servers[0], cluster.RepairAgents[0], cluster.Gateway}
	for _, process := range daemons {
		requireNoError(t, process.Stop())
	}
	for name, attach := range brokenOutputs {
		t.Run(name, func(t *testing.T) {
			var commands []*exec.Cmd
			for index, subcommand := range []string{"server", "repair", "gateway"} {
				commands = append(commands, startInBrokenEnvironment(t, daemons[index], subcommand, attach))
			}
			// The server is ready only once the agent, which logs the catch-up, has activated it.
			for _, process := range daemons {
				waitUntilMonitorStatus(t, process, "/readyz", http.StatusOK)
			}
			requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", name)
			var exits errgroup.Group
			for _, command := range commands {
				requireNoError(t, command.Process.Signal(syscall.SIGTERM))
				exits.Go(command.Wait)
			}
			requireNoError(t, exits.Wait())
		})
	}
}

// startInBrokenEnvironment starts a daemon, breaks its output, removes its working directory, and sends it the signals of log tools.
func startInBrokenEnvironment(t *testing.T, process *devcluster.Process, subcommand string, attach attachOutput) *exec.Cmd {
	command := commandLine{t, process.ConfigPath}.newCommand(subcommand)
	breakOutput := attach(t, command)
	command.Stdout, command.Dir = command.Stderr, t.TempDir()
	requireNoError(t, command.Start())
	waitUntilMonitorStatus(t, process, "/livez", http.StatusOK)
	if breakOutput != nil {
		requireNoError(t, breakOutput())
	}
	requireNoError(t, os.Remove(command.Dir))
	for _, signal := range []os.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGTTOU} {
		requireNoError(t, command.Process.Signal(signal))
	}
	return command
}
