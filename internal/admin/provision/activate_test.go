package provision_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestCopyingTheBundlesAgainLosesNoRecord(t *testing.T) {
	c := openCluster(t)
	c.copyDirectory(c.Directory, c.getPath("initial"))
	c.startProcesses(c.ListProcesses()...)
	c.runCommand(0, "cluster", "activate")
	c.putRecord("key")

	c.killProcesses(c.ListProcesses()...)
	c.copyDirectory(c.getPath("initial"), c.Directory)
	c.startProcesses(c.ListProcesses()...)
	c.expectText(c.runCommand(0, "cluster", "activate"), "activated before")
	c.expectRecord("key")
}

func TestInterruptedActivationResumes(t *testing.T) {
	c := openCluster(t)
	c.startProcesses(slices.Concat(c.Servers[1:], c.RepairAgents)...)
	c.expectText(c.runFailingCommand(exitUnavailable, "cluster", "activate", "--timeout", "1s"), c.Servers[0].ID+": ")
	c.startProcesses(c.Servers[0])

	t.Log("a run that stops before it signs epoch 1 leaves servers that accept no record")
	for index, server := range c.Servers {
		bootID := c.callServer(index, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.BootID
		control := &wire.ControlRequest{BootID: bootID, Partitions: c.Map().GetPartitionsOf(server.ID)}
		c.callServer(index, wire.Request{Kind: wire.KindActivate, Map: c.Map().ID(), Control: control}, wire.StatusOK)
		c.callServer(index, wire.Request{Kind: wire.KindRead, Map: c.Map().ID()}, wire.StatusRecovering)
		value := []byte("value")
		c.callServer(index, wire.Request{Kind: wire.KindStore, Map: c.Map().ID(), Version: wire.Version{Counter: 1, Digest: sha256.Sum256(value)}, Value: value}, wire.StatusRecovering)
	}
	c.check(os.WriteFile(c.getPath("inventory.csv"), c.runCommand(0, "cluster", "inventory"), 0o600))
	c.expectText(c.runFailingCommand(1, "cluster", "apply", "--inventory", "inventory.csv"), "cluster activate")
	c.expectText(c.runFailingCommand(1, "status"), "cluster activate")

	c.killProcesses(c.Servers[:4]...)
	for _, server := range c.Servers[:3] {
		c.check(os.RemoveAll(server.DataDirectory))
	}
	c.startProcesses(c.Servers[:4]...)
	c.runCommand(0, "cluster", "activate")
	c.runCommand(0, "status")
	c.putRecord("key")
	c.expectRecord("key")
}

// In each case a single host still shows that the cluster has held data. All others are as init created them,
// which is also what a Byzantine server would pretend.
func TestClusterThatHeldDataIsNeverActivatedEmpty(t *testing.T) {
	for _, test := range []struct {
		name, keptDirectory string
		stoppedID           string
	}{
		{"administrator", "admin", ""},
		{"repair agent", "repair", ""},
		{"repair agent that is down", "repair", "repair-1"},
		{"server", "servers/s1", ""},
		{"server that is down", "servers/s1", "s1"},
		{"client", "client", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := openCluster(t)
			c.copyDirectory(c.Directory, c.getPath("initial"))
			c.startProcesses(c.ListProcesses()...)
			c.runCommand(0, "cluster", "activate")
			c.putRecord("key")
			c.expectRecord("key", "--config", c.getPath("initial/client.toml"))
			c.killProcesses(c.ListProcesses()...)

			if test.keptDirectory != "client" {
				c.check(os.RemoveAll(c.getPath("initial/client/state")))
			}
			c.copyDirectory(filepath.Join(c.Directory, test.keptDirectory), c.getPath("initial/"+test.keptDirectory))
			c.check(errors.Join(os.RemoveAll(c.Directory), os.Rename(c.getPath("initial"), c.Directory)))
			c.startProcesses(slices.DeleteFunc(slices.Concat(c.Servers, c.RepairAgents), func(p *devcluster.Process) bool { return p.ID == test.stoppedID })...)
			if test.keptDirectory == "client" { // The command cannot ask clients, so the client itself refuses.
				c.runCommand(0, "cluster", "activate")
				c.runCommand(0, "key", "activate", c.addValueKey())
				c.expectText(c.runFailingCommand(1, "get", "key", "--config", c.ClientConfigPath()), "activated twice")
				c.check(os.WriteFile(filepath.Join(c.Directory, "cluster.map"), c.Map().Signed(), 0o600)) // as on another machine
			} else {
				c.runCommand(exitUnavailable, "cluster", "activate", "--timeout", "2s")
				c.expectText(c.runCommand(1, "status"), fmt.Sprintf("%d of them incomplete", c.Map().PartitionCount))
			}
			c.runCommand(exitUnavailable, "get", "key", "--timeout", "2s", "--config", c.ClientConfigPath())
		})
	}
}

// The command sees the same replies as in the case "server that is down" above.
func TestSilentLiarDoesNotBlockTheActivation(t *testing.T) {
	slowtest.SkipIfShort(t)
	knownbug.ExpectFailure(t, "KB30", "activation needs every server", func(t *testing.T) {
		c := openCluster(t)
		c.startProcesses(slices.Concat(c.Servers[1:], c.RepairAgents)...)
		c.runCommand(0, "cluster", "activate", "--timeout", "1s")
	})
}
