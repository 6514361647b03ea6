package daemon_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// 0.6 cluster-2. The copy is one of a change that another directory, or an earlier release, has begun.
func TestEraseStatusFailsWhileAServerHasACopyOutsideItsGroups(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{Faults: new(1), ServerCount: 8, PartitionCount: 16, RepairAgentCount: 1})
	f.runAdminCommand("erase", "--key", "note", "--allow-unknown", "--yes")
	f.runAdminCommand("erase", "status")

	connection, admin := f.connectAdmin()
	clusterMap := f.loadAdminMap()
	keyring, err := admin.LoadKeyring(clusterMap)
	f.requireSuccess(err)
	var key string // of a partition in which the first server is no member
	partitions := clusterMap.GetPartitionsOf(f.Servers[0].ID)
	for index := 0; key == "" || slices.Contains(partitions, clusterMap.GetPartition(keyring.GetRecordID(key))); index++ {
		key = fmt.Sprint("key-", index)
	}
	record := keyring.GetRecordID(key)
	version, stored := keyring.Seal(record, 1, 1, envelope.Plaintext{Key: key})
	_, err = callServer(connection, f.Servers[0], wire.Request{Kind: wire.KindInstall, Record: record, Version: version, Value: stored})
	f.requireSuccess(err)

	output, err := f.newAdminCommand("erase", "status").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "outside their groups") {
		t.Errorf("erase status printed %q, expected a failure that names the copies", output)
	}
	f.runAdminCommand("cluster", "apply", "--inventory", f.writeInventory(f.Servers))
	f.runAdminCommand("erase", "status")
}
