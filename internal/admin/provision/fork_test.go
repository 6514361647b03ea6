package provision_test

import (
	"encoding/hex"
	"encoding/json"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// signMap signs spec with the administrator's key, and sends it to the servers with the indexes from first to last.
func (c liveCluster) signMap(spec cluster.Map, first, last int) *cluster.Map {
	c.Helper()
	admin, _ := c.openAdminStore()
	authority, err := admin.LoadAuthority()
	c.check(err)
	signed, err := cluster.SignMap(spec, authority.Key())
	c.check(err)
	for index := first; index <= last; index++ {
		c.callServer(index, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: signed.Signed()}}, wire.StatusOK)
	}
	return signed
}

// 0.6 cluster-10
func TestReconcileFindsAMapThatOnlyANewServerHas(t *testing.T) {
	c := startWithSpareSites(t)
	c.putRecord("key")
	servers := c.Map().Servers
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers[1:]), "--keep-clients", servers[0].Site)
	c.killProcesses(c.RepairAgents...) // An agent that still polls the removed server would spread its map.
	_, store := c.openAdminStore()
	current := store.Map()
	c.signMap(current.NewSuccessor(servers, current.Servers), 0, 0)
	c.check(store.PublishMap(c.signMap(current.NewSuccessor(current.Servers, nil), 1, len(servers)-1)))
	c.startProcesses(c.RepairAgents...)

	inventoryFlag := "--inventory=" + c.writeInventory(servers)
	c.expectText(c.runFailingCommand(1, "cluster", "apply", inventoryFlag), `"maskstore cluster reconcile" in the other, with --inventory`)
	c.runCommand(0, "cluster", "reconcile", inventoryFlag)
	c.runCommand(0, "cluster", "apply", inventoryFlag)
	c.expectRecord("key")
}

// s1ops-4
func TestReconcileTakesTheValueKeysOfTheOtherCopy(t *testing.T) {
	c := startCluster(t)
	c.putRecord("before")
	otherDirectory := c.copyAdminDirectory(c.Directory)
	var added struct{ ID string }
	c.check(json.Unmarshal(c.runCommand(0, "key", "add", "--json", getConfigFlag(otherDirectory)), &added))
	ownKeyID := c.addValueKey()
	c.killProcesses(c.RepairAgents...)
	_, store := c.openAdminStore()
	activateKey := func(keyID string, first, last int) *cluster.Map {
		decodedID, err := hex.DecodeString(keyID)
		c.check(err)
		spec := store.Map().NewSuccessor(store.Map().Servers, nil)
		spec.SetValueKey(decodedID)
		return c.signMap(spec, first, last)
	}
	activateKey(added.ID, 0, 2)
	c.check(store.PublishMap(activateKey(ownKeyID, 3, len(c.Servers)-1)))
	c.startProcesses(c.RepairAgents...)

	c.expectText(c.runFailingCommand(1, "cluster", "reconcile"), "--other-secrets")
	secretsFlag := "--other-secrets=" + filepath.Join(otherDirectory, "secrets.toml")
	c.expectText(c.runFailingCommand(1, "cluster", "reconcile", secretsFlag), "--newer-key")
	c.runCommand(0, "cluster", "reconcile", secretsFlag, "--newer-key", added.ID)
	if _, store := c.openAdminStore(); hex.EncodeToString(store.Map().ValueKeyID) != added.ID {
		t.Errorf("the active key is %x, expected %s", store.Map().ValueKeyID, added.ID)
	}
	c.expectRecord("before")
	c.putRecord("after")
	c.expectText(c.runCommand(0, "key", "list"), added.ID)
	c.runCommand(0, "key", "activate", c.addValueKey())
}
