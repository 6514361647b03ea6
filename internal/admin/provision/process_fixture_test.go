package provision_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/util/atomicfile"
)

const waitTimeout = 30 * time.Second

func TestMain(m *testing.M) { clustertest.Main(m) }

// liveCluster is six server processes, and a working directory for commands.
type liveCluster struct {
	*testing.T
	*devcluster.Cluster
	workingDirectory string
}

func startCluster(t *testing.T) liveCluster {
	t.Parallel()
	return liveCluster{t, clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 16}), t.TempDir()}
}

func (c liveCluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c liveCluster) getPath(name string) string { return filepath.Join(c.workingDirectory, name) }

// runCommand runs maskstore with admin.toml, and returns its standard output.
func (c liveCluster) runCommand(expectedExitCode int, arguments ...string) []byte {
	c.Helper()
	output, _ := c.captureCommand(expectedExitCode, arguments)
	return output
}

// runFailingCommand is like runCommand, but returns the standard error.
func (c liveCluster) runFailingCommand(expectedExitCode int, arguments ...string) []byte {
	c.Helper()
	_, standardError := c.captureCommand(expectedExitCode, arguments)
	return standardError
}

func (c liveCluster) addValueKey() (id string) {
	c.Helper()
	var added struct{ ID string }
	c.check(json.Unmarshal(c.runCommand(0, "key", "add", "--json"), &added))
	return added.ID
}

// newCommand returns maskstore with admin.toml, which is killed when ctx ends.
func (c liveCluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, clustertest.BuildBinary(c, "maskstore"), arguments...)
	command.Dir, command.Env = c.workingDirectory, append(os.Environ(), "MASKSTORE_CONFIG="+c.AdminConfigPath())
	return command
}

func (c liveCluster) captureCommand(expectedExitCode int, arguments []string) (output, errorOutput []byte) {
	c.Helper()
	var standardError bytes.Buffer
	command := c.newCommand(c.Context(), arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedExitCode {
		c.Fatalf("%v returned %v, expected exit code %d\n%s%s", arguments, err, expectedExitCode, output, &standardError)
	}
	return output, standardError.Bytes()
}

func (c liveCluster) copyFile(source, destination string) {
	c.Helper()
	data, err := os.ReadFile(source)
	c.check(err)
	c.check(atomicfile.Write(destination, data, 0o600))
}

func (c liveCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout of %v expired before %s", waitTimeout, description)
		}
	}
}

// createWorkstation creates a client bundle for a key that the administrator never has, and returns its client.toml.
func (c liveCluster) createWorkstation(id string) string {
	c.Helper()
	c.runCommand(0, "cert", "request", "--id", id, "--role", "client", "--site", c.Servers[0].Site)
	c.runCommand(0, "bundle", "client", "--id", id, "--site", c.Servers[0].Site, "--request", id+".csr", "--dir", id)
	c.check(os.Rename(c.getPath(id+".key"), c.getPath(id+"/client.key")))
	return c.getPath(id + "/client.toml")
}

func (c liveCluster) openClient(configPath string) *maskstore.Client {
	c.Helper()
	configuration, err := maskstore.LoadConfig(configPath)
	c.check(err)
	client, err := maskstore.Open(c.Context(), configuration)
	c.check(err)
	c.Cleanup(func() { client.Close() })
	return client
}

const exitUnavailable = 4

// openCluster creates a cluster that is neither started nor activated.
func openCluster(t *testing.T) liveCluster {
	t.Parallel()
	return liveCluster{t, clustertest.Open(t, devcluster.Options{Faults: new(1), PartitionCount: 16}), t.TempDir()}
}

func (c liveCluster) startProcesses(processes ...*devcluster.Process) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), clustertest.StartTimeout)
	defer cancel()
	for _, process := range processes {
		c.check(errors.Join(process.Start(), process.WaitUntilLive(ctx)))
	}
}

func (c liveCluster) killProcesses(processes ...*devcluster.Process) {
	c.Helper()
	for _, process := range processes {
		c.check(process.Kill())
	}
}

// copyDirectory copies over the files that destination already has.
func (c liveCluster) copyDirectory(source, destination string) {
	c.Helper()
	if output, err := exec.Command("cp", "-R", source+"/.", destination).CombinedOutput(); err != nil {
		c.Fatalf("cp returned %v: %s", err, output)
	}
}

func (c liveCluster) putRecord(key string, flags ...string) {
	c.Helper()
	c.check(os.WriteFile(c.getPath("value"), []byte("value of "+key), 0o600))
	c.runCommand(0, append([]string{"put", key, "value", "--timeout", waitTimeout.String()}, flags...)...)
}

func (c liveCluster) expectRecord(key string, flags ...string) {
	c.Helper()
	if value := c.runCommand(0, append([]string{"get", key, "--timeout", waitTimeout.String()}, flags...)...); string(value) != "value of "+key {
		c.Errorf("value of %q is %q", key, value)
	}
}

func (c liveCluster) expectText(output []byte, expected string) {
	c.Helper()
	if !bytes.Contains(output, []byte(expected)) {
		c.Errorf("output is %q, expected it to contain %q", output, expected)
	}
}

// callServer sends one request with the administrator's certificate, and leaves the state directory alone.
func (c liveCluster) callServer(index int, request wire.Request, expected wire.Status) *wire.Reply {
	c.Helper()
	reply, err := c.sendRequest(c.AdminConfigPath(), index, request)
	c.check(err)
	if reply.Status != expected {
		c.Fatalf("%v has status %q, expected %q", request.Kind, reply.Status, expected)
	}
	return reply
}

func (c liveCluster) sendRequest(configPath string, index int, request wire.Request) (*wire.Reply, error) {
	c.Helper()
	files, err := config.LoadClient(configPath)
	c.check(err)
	files.StateDirectory = ""
	credentials, store, err := files.Open()
	c.check(err)
	client, err := coordinator.Open(c.Context(), coordinator.Options{Credentials: credentials, Store: store})
	c.check(err)
	defer client.Close()
	return client.Call(c.Context(), c.Map().Servers[index], &request)
}
