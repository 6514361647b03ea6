package daemon_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// 0.6 repair-6. The first agent lists one record at a time, and its anti-entropy, which samples records, never runs.
func TestVersionThatIsPendingOnEveryMemberIsCommitted(t *testing.T) {
	f := startFixture(t, 1, 1)
	_, err := f.openClient(f.ClientConfigPath()).Put(t.Context(), "allergies", []byte("none"))
	f.requireSuccess(err)
	writes := f.newAbandonedWrites()
	f.requireSuccess(f.RepairAgents[0].Stop())
	for _, server := range f.Servers {
		writes.storeVersions(server, "acknowledged", 1)
	}
	options := agent.Options{AntiEntropyInterval: time.Hour, CommitSweepInterval: 100 * time.Millisecond, PageSize: 1}
	writes.connection.Go(agent.New(writes.connection, options).Run)
	waitForCommits := func(expectedCount int) {
		f.waitUntil(func() error {
			var uncommitted []string
			for _, server := range f.Servers {
				reply, err := callServer(writes.connection, server, wire.Request{Kind: wire.KindRead, Record: writes.record, Cursor: wire.MaxVersion})
				if err != nil || reply.Committed.Digest != sha256.Sum256([]byte("acknowledged 0")) {
					uncommitted = append(uncommitted, server.ID)
				}
			}
			if len(f.Servers)-len(uncommitted) < expectedCount {
				return fmt.Errorf("%v have not committed the version that all members hold, expected %d members that have", uncommitted, expectedCount)
			}
			return nil
		})
	}
	waitForCommits(f.Map().Thresholds().WriteQuorum)
	// The read sends no Commit to a member that is slow to answer. Its summary then differs, so anti-entropy repairs it.
	f.requireSuccess(f.RepairAgents[0].Start())
	waitForCommits(len(f.Servers))
}

// 0.6 cluster-2. Servers delete the copies outside their groups when they install a map without previous servers.
func TestUndoOfAChangeThatHasOnlyCopiedAheadSignsAMap(t *testing.T) {
	f := startFixture(t, 16, 1)
	connection, _ := f.connectAdmin()
	_, err := f.openClient(f.ClientConfigPath()).Put(t.Context(), "note", []byte("erased"))
	f.requireSuccess(err)
	f.runAdminCommand("erase", "--key", "note", "--yes")
	firstEpoch, oldInventory := connection.Store().Map().Epoch, f.writeInventory(f.Servers)
	servers := slices.Clone(f.Servers)
	servers = append(servers, f.startNewServer("added", "added-site"))
	f.interruptApply(f.writeInventory(servers), func(line string) bool { return strings.Contains(line, ": copy") })

	output, err := f.newAdminCommand("erase", "status").CombinedOutput()
	if clusterMap := f.loadAdminMap(); clusterMap.Epoch == firstEpoch || len(clusterMap.PreviousServers) > 0 {
		if err == nil || !strings.Contains(string(output), "membership change is unfinished") {
			t.Errorf("erase status printed %q, expected a failure that names the change", output)
		}
	}
	f.runAdminCommand("cluster", "apply", "--inventory", oldInventory)
	if clusterMap := f.loadAdminMap(); clusterMap.Epoch == firstEpoch || len(clusterMap.PreviousServers) > 0 {
		t.Errorf("the undo has ended in epoch %d, expected a closing epoch after %d", clusterMap.Epoch, firstEpoch)
	}
	f.runAdminCommand("erase", "status")
}

func (f fixture) loadAdminMap() *cluster.Map {
	admin, err := config.LoadClient(f.AdminConfigPath())
	f.requireSuccess(err)
	_, store, err := admin.Open()
	f.requireSuccess(err)
	return store.Map()
}
