package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
)

// startDev runs "maskstore dev" and returns once it has printed its ready line.
func startDev(cli commandLine, arguments ...string) *exec.Cmd {
	cli.t.Helper()
	command := cli.newCommand(append([]string{"dev", "--timeout", "2m"}, arguments...)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	requireNoError(cli.t, err)
	requireNoError(cli.t, command.Start())
	cli.t.Cleanup(func() { _ = command.Wait() }) // the end of the test's context kills it
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		cli.t.Fatalf("dev printed %q and ended with %v: %s", line, command.Wait(), &stderr)
	}
	return command
}

func readPIDs(t *testing.T, directory, pattern string, expectedCount int) (pids []int) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) != expectedCount {
		t.Fatalf("%s matches %q (%v), expected %d files", pattern, paths, err, expectedCount)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
		requireNoError(t, err)
		pids = append(pids, pid)
	}
	return pids
}

// readAllPIDs returns the ten servers, and then the repair agent and the gateway.
func readAllPIDs(t *testing.T, directory string) []int {
	t.Helper()
	pids := readPIDs(t, directory, "servers/*/pid", 10)
	return append(pids, readPIDs(t, directory, "repair/*/pid", 1)[0], readPIDs(t, directory, "gateway.pid", 1)[0])
}

// hasExited also accepts a zombie whose other threads are gone, because a container's init may not reap orphans.
func hasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || bytes.Contains(status, []byte("(zombie)")) && bytes.Contains(status, []byte("Threads:\t1\n"))
}

func waitForExits(t *testing.T, pids ...int) {
	t.Helper()
	for _, pid := range pids {
		waitUntil(t, fmt.Sprintf("process %d has exited", pid), func() bool { return hasExited(pid) })
	}
}

func TestDev(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(24)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	directory := filepath.Join(t.TempDir(), "a cluster")
	cli := commandLine{t, filepath.Join(directory, "client.toml")}

	dev := startDev(cli, "--dir", directory, "--base-port", strconv.Itoa(ports.First))
	cli.requireExit(0, "status")
	token, err := os.ReadFile(filepath.Join(directory, "gateway.token"))
	requireNoError(t, err)
	if status, body := sendRequest(t, http.MethodPut, fmt.Sprintf("http://127.0.0.1:%d/v1/records/0", ports.First), strings.TrimSpace(string(token)), "value 0"); status != http.StatusNoContent {
		t.Fatalf("PUT: status %d, expected 204: %s", status, body)
	}
	requireSubstrings(t, cli.requireExit(1, "dev", "--dir", directory).stderr, "already running")

	t.Log("a server that is replaced by hand does not disturb dev")
	pids := readAllPIDs(t, directory)
	requireNoError(t, syscall.Kill(pids[0], syscall.SIGKILL))
	waitForExits(t, pids[0])
	cli.putValue("1", "value 1")
	if unreachable := selectIDs(cli.readReport(1, "status").Servers, "unreachable"); len(unreachable) != 1 {
		t.Fatalf("%v are unreachable, expected only the killed server", unreachable)
	}
	replacement := cli.newCommand("server", "--config", filepath.Join(directory, "servers", "s1", "server.toml"))
	requireNoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() })
	waitUntil(t, "all servers are active", func() bool { return cli.run(nil, "status").exitCode == 0 })
	const recordCount = 20
	for index := 2; index < recordCount; index++ {
		cli.putValue(strconv.Itoa(index), fmt.Sprint("value ", index))
	}

	t.Log("SIGKILL of dev kills all its children")
	requireNoError(t, replacement.Process.Kill())
	requireNoError(t, dev.Process.Kill())
	waitForExits(t, append(pids, replacement.Process.Pid, dev.Process.Pid)...)

	t.Log("a reopened cluster has every acknowledged write")
	requireSubstrings(t, cli.requireExit(2, "dev", "--dir", directory, "--faults", "1").stderr, "faults is 1", "created with 2")
	dev = startDev(cli, "--dir", directory, "--servers", "10")
	for index := range recordCount {
		cli.requireValue(strconv.Itoa(index), fmt.Sprint("value ", index))
	}

	t.Log("SIGTERM stops the children, a paused one too, before dev exits")
	pids = readAllPIDs(t, directory)
	requireNoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
	requireNoError(t, dev.Process.Signal(syscall.SIGTERM))
	requireNoError(t, dev.Wait())
	for _, pid := range pids {
		if !hasExited(pid) {
			t.Errorf("process %d outlived dev", pid)
		}
	}
}
