package provision_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// startWithSpareSites starts eight servers with groups of six.
func startWithSpareSites(t *testing.T) liveCluster {
	t.Parallel()
	return liveCluster{t, clustertest.Start(t, devcluster.Options{Faults: new(1), ServerCount: 8, PartitionCount: 16}), t.TempDir()}
}

func (c liveCluster) writeInventory(servers []cluster.Server) string {
	var text bytes.Buffer
	c.check(inventory.Write(&text, servers))
	c.check(os.WriteFile(c.getPath("inventory.csv"), text.Bytes(), 0o600))
	return c.getPath("inventory.csv")
}

func (c liveCluster) openAdminStore() (config.Client, *cluster.Store) {
	admin, err := config.LoadClient(c.AdminConfigPath())
	c.check(err)
	_, store, err := admin.Open()
	c.check(err)
	return admin, store
}

func (c liveCluster) waitForAgentMetric(line string) {
	c.Helper()
	c.waitUntil("the agent exported "+line, func() bool {
		response, err := http.Get("http://" + c.RepairAgents[0].MonitorAddress + "/metrics")
		c.check(err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		c.check(err)
		return bytes.Contains(metrics, []byte("\n"+line+"\n"))
	})
}

func TestOutagesAreReported(t *testing.T) {
	c := startCluster(t)
	c.runCommand(0, "status", "--can-stop-site", c.Servers[0].Site)
	c.killProcesses(c.RepairAgents...)
	c.expectText(c.runCommand(1, "status", "--can-stop-site", c.Servers[0].Site), "NOT safe")

	c.startProcesses(c.RepairAgents...)
	c.killProcesses(c.Servers[0])
	c.waitForAgentMetric(`maskstore_repair_servers{state="unreachable"} 1`)
	c.waitForAgentMetric("maskstore_repair_partitions_below_quorum 0")
	c.killProcesses(c.Servers[1])
	c.waitForAgentMetric("maskstore_repair_partitions_below_quorum 16")
}

func TestApplyAfterEveryAddressChanged(t *testing.T) {
	c := startCluster(t)
	c.putRecord("key")
	workstation := c.createWorkstation("ward")
	ports, err := devcluster.ReservePorts(len(c.Servers))
	c.check(err)
	t.Cleanup(ports.Release)
	c.killProcesses(c.Servers...)
	moved := slices.Clone(c.Map().Servers)
	for index, server := range c.Servers {
		moved[index].Address = fmt.Sprint("127.0.0.1:", ports.First+index)
		text, err := os.ReadFile(server.ConfigPath)
		c.check(err)
		c.check(os.WriteFile(server.ConfigPath, bytes.ReplaceAll(text, []byte(server.Address), []byte(moved[index].Address)), 0o600))
	}
	c.startProcesses(c.Servers...)

	c.expectText(c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(moved)), "copy admin/state/cluster.map")
	c.copyFile(filepath.Join(c.Directory, "admin/state/cluster.map"), c.getPath("ward/cluster.map"))
	c.expectRecord("key", "--config", workstation)
}

func TestReconcileEndsAFork(t *testing.T) {
	// With four servers on each map no group has a quorum. With seven on the other map, writes continue under it.
	for _, ownCount := range []int{4, 1} {
		t.Run(fmt.Sprint(ownCount, " servers have this directory's map"), func(t *testing.T) {
			c := startWithSpareSites(t)
			keys := []string{"before"}
			c.putRecord(keys[0])
			c.killProcesses(c.RepairAgents...)
			admin, store := c.openAdminStore()
			authority, err := admin.LoadAuthority()
			c.check(err)
			servers := c.Map().Servers
			own, err := cluster.SignMap(c.Map().NewSuccessor(servers[:7], servers), authority.Key())
			c.check(err)
			other, err := cluster.SignMap(c.Map().NewSuccessor(servers[1:], servers), authority.Key())
			c.check(err)
			c.check(store.PublishMap(own))
			for index := range servers {
				control := &wire.ControlRequest{SignedMap: other.Signed()}
				if index < ownCount {
					control.SignedMap = own.Signed()
				}
				c.callServer(index, wire.Request{Kind: wire.KindExchange, Control: control}, wire.StatusOK)
			}
			if ownCount == 1 {
				for _, path := range []string{"repair/repair-1/state/cluster.map", "client/state/cluster.map"} {
					c.check(os.MkdirAll(filepath.Dir(filepath.Join(c.Directory, path)), 0o700))
					c.check(os.WriteFile(filepath.Join(c.Directory, path), other.Signed(), 0o600))
				}
			}
			c.startProcesses(c.RepairAgents...)
			for ; ownCount == 1 && len(keys) < 10; keys = append(keys, fmt.Sprint(len(keys))) {
				c.putRecord(fmt.Sprint(len(keys)), "--config", c.ClientConfigPath())
			}

			c.expectText(c.runFailingCommand(1, "status"), "cluster reconcile")
			c.expectText(c.runFailingCommand(1, "cluster", "apply", "--inventory", c.writeInventory(servers[:7])), "cluster reconcile")
			c.expectText(c.runCommand(0, "cluster", "reconcile"), "Done: epoch 8 has 8 servers")
			ctx, cancel := context.WithTimeout(t.Context(), clustertest.StartTimeout)
			defer cancel()
			c.check(c.WaitUntilActive(ctx))
			c.runCommand(0, "status")
			keyring, err := admin.LoadKeyring(own)
			c.check(err)
			c.check(store.Reload())
			for _, key := range keys {
				c.expectRecord(key, "--config", c.ClientConfigPath())
				// The other map had removed the first server, which never learned that. It must not vote without the later records.
				record := keyring.GetRecordID(key)
				if key != keys[0] && slices.Contains(store.Map().GetPartitionsOf(servers[0].ID), own.GetPartition(record)) &&
					c.callServer(0, wire.Request{Kind: wire.KindQuery, Map: store.Map().ID(), Record: record}, wire.StatusOK).Counter == 0 {
					t.Errorf("%s is active without record %q", servers[0].ID, key)
				}
			}
		})
	}
}

func TestKeyActivationDoesNotWaitForAMigration(t *testing.T) {
	c := startWithSpareSites(t)
	c.putRecord("before")
	c.killProcesses(c.RepairAgents...) // Without an agent the migration cannot finish.
	var output bytes.Buffer
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.StartTimeout)
	defer cancel()
	apply := exec.CommandContext(ctx, clustertest.BuildBinary(t, "maskstore"), "cluster", "apply", "--config", c.AdminConfigPath(), "--inventory", c.writeInventory(c.Map().Servers[1:]))
	apply.Stdout, apply.Stderr = &output, &output
	c.check(apply.Start())
	_, store := c.openAdminStore()
	c.waitUntil("the migration began", func() bool { return store.Reload() == nil && len(store.Map().PreviousServers) > 0 })

	keyID := c.addValueKey()
	c.runCommand(0, "key", "activate", keyID)
	c.putRecord("during")

	c.startProcesses(c.RepairAgents...)
	if err := apply.Wait(); err != nil {
		t.Fatalf("cluster apply returned %v:\n%s", err, &output)
	}
	c.check(store.Reload())
	if final := store.Map(); fmt.Sprintf("%x", final.ValueKeyID) != keyID || len(final.Servers) != 7 || len(final.PreviousServers) > 0 {
		t.Errorf("map is %s, expected seven servers and value key %s", final.Signed(), keyID)
	}
	c.expectRecord("before")
	c.expectRecord("during")
}

func TestOldAdministratorDirectoryCannotDropAValueKey(t *testing.T) {
	c := openCluster(t)
	c.copyDirectory(c.Directory, c.getPath("backup"))
	c.startProcesses(c.ListProcesses()...)
	c.runCommand(0, "cluster", "activate")
	first, second := c.addValueKey(), c.addValueKey()
	for _, id := range []string{first, second, second} {
		c.runCommand(0, "key", "activate", id)
	}
	c.expectText(c.runFailingCommand(1, "key", "activate", first), "was replaced by "+second)
	c.expectText(c.runFailingCommand(1, "key", "add", "--config", "backup/admin.toml"), "lacks key "+second)
	c.expectText(c.runFailingCommand(1, "bundle", "client", "--id", "ward", "--site", "site-1", "--dir", "ward", "--config", "backup/admin.toml"), "lacks key "+second)
}
