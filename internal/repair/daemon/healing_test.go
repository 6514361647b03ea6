package daemon_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/healing"
)

// allowAmendments does what no command does yet.
func (f fixture) allowAmendments() {
	connection, admin := f.connectAdmin()
	authority, err := admin.LoadAuthority()
	f.requireSuccess(err)
	connection.RunTask(func() {
		err = membership.NewPublisher(connection, authority.Key())(func(next *cluster.Map) error {
			next.AllowsAmendments = true
			return nil
		})
	})
	f.requireSuccess(err)
}

// startHealer runs a healer with the certificate of an agent, whose process does the catch-ups.
func (f fixture) startHealer(agent *devcluster.Process) *daemon.Connection {
	configuration, err := config.LoadRepair(agent.ConfigPath)
	f.requireSuccess(err)
	configuration.StateDirectory = ""
	connection, err := daemon.Connect(f.Context(), configuration.Host, nil)
	f.requireSuccess(err)
	f.Cleanup(func() { f.requireSuccess(connection.Close()) })
	connection.RunTask(func() { err = membership.ConfirmMap(connection) })
	f.requireSuccess(err)
	logger := slog.New(slog.NewTextHandler(f.Output(), nil))
	options := healing.Options{ReplaceAfter: 2 * time.Second, Sign: connection.Credentials.SignStatement, Logger: logger}
	connection.Go(healing.New(connection, options).Run)
	return connection
}

func TestSelfHealingChangesUnderLoad(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{ServerCount: 11, SiteCount: 11, GroupSize: 10, PartitionCount: 16, RepairAgentCount: 2})
	f.allowAmendments()
	f.startHealer(f.RepairAgents[0])
	store, dead := f.startHealer(f.RepairAgents[1]).Store(), f.Servers[0]
	waitForAmendment := func(hasGroups bool) {
		f.waitUntil(func() error {
			latest := store.Map()
			if groupCount := len(latest.GetPartitionsOf(dead.ID)); (groupCount > 0) != hasGroups || len(latest.PreviousServers) > 0 {
				return fmt.Errorf("%s has %d groups in epoch %d, and %d servers are previous ones", dead.ID, groupCount, latest.Epoch, len(latest.PreviousServers))
			}
			return nil
		})
	}
	f.runUnderLoad(func() {
		f.killServers(dead)
		waitForAmendment(false)
		output, _ := f.newAdminCommand("status").Output() // It fails, because a server is unreachable.
		if expected := "Spares replace " + dead.ID + ", which is still in 0 groups."; !strings.Contains(string(output), expected) {
			t.Errorf("status has printed %s, expected %q", output, expected)
		}
		f.requireSuccess(dead.Start())
		waitForAmendment(true)
	})
	if !store.Map().IsAmendment() {
		t.Error("the last map is not an amendment")
	}
	// A restarted server reads the amendment from its disk.
	f.killServers(dead)
	f.startServers(dead)
	f.runAdminCommand("status", "--can-stop", dead.ID)
}
