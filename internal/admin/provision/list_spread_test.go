package provision_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

func getListPath(adminDirectory string) string {
	return filepath.Join(adminDirectory, "admin/state", cluster.RevocationsFileName)
}

func (c liveCluster) parseList(signed []byte) *revocation.List {
	c.Helper()
	_, store := c.openAdminStore()
	list, err := revocation.ParseList(signed, store.PublicKey())
	c.check(err)
	return list
}

func (c liveCluster) readServerList(index int) *revocation.List {
	c.Helper()
	return c.parseList(c.callServer(index, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}}, wire.StatusOK).Control.SignedRevocations)
}

func TestRevocationThatStartsInAnOutageLeavesOneDocument(t *testing.T) {
	c := startCluster(t)
	backup := c.copyAdminDirectory(c.Directory)
	c.runCommand(0, "cert", "revoke", "client")
	previous := c.readServerList(0)
	c.killProcesses(c.Servers...)
	c.runCommand(1, "cert", "revoke", "gateway", "--timeout=1s", getConfigFlag(backup))
	c.startProcesses(c.Servers...)
	c.check(c.WaitUntilActive(t.Context()))

	// This sends the list without asking first, as the command does if the outage ends in time.
	c.check(c.openIssuerIn(backup).ConfirmRevocations(t.Context()))
	currentCount := 0
	for index := range c.Servers {
		if list := c.readServerList(index); list.IsSingleDocument() && list.Version > previous.Version && previous.CountMissing(list) == 0 {
			currentCount++
		}
	}
	if expectedCount := c.Map().Thresholds().WriteQuorum; currentCount < expectedCount {
		t.Errorf("%d servers have both revocations in one document, expected at least %d", currentCount, expectedCount)
	}
}

func TestAgentSpreadsARevocationThatOneServerHasStored(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward")
	c.runCommand(0, "cert", "revoke", "client")
	for _, id := range []string{"gateway", "ward"} {
		c.killProcesses(c.Servers[1:]...)
		c.runCommand(1, "cert", "revoke", id, "--timeout=1s")
		signed, err := os.ReadFile(getListPath(c.Directory))
		c.check(err)
		// The command's timeout may expire first on a loaded machine.
		c.callServer(0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: signed}}, wire.StatusOK)
		local := c.parseList(signed)
		c.startProcesses(c.Servers[1:]...)
		for index, server := range c.Servers {
			c.waitUntil(server.ID+" had the revocation of "+id, func() bool { return local.CountMissing(c.readServerList(index)) == 0 })
		}
	}
}

// A membership change saves the union of the directory's list and the servers'. No answer can merge it here, as with servers that refuse it.
func TestSavedUnionIsSentAsOneDocument(t *testing.T) {
	c := startCluster(t)
	c.sendList(revocation.List{Version: 1, Serials: []string{"a"}})
	c.sendList(revocation.List{Version: 2, Serials: []string{"b"}})
	c.check(os.WriteFile(getListPath(c.Directory), c.readServerList(0).Signed(), 0o600))
	c.killProcesses(c.Servers...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := c.openIssuerIn(c.Directory).ConfirmRevocations(ctx)
	_, store := c.openAdminStore()
	if list := store.Revocations(); err == nil || !list.IsSingleDocument() || len(list.Serials) != 2 {
		t.Errorf("got error %v and list %s, expected an error and one document with both entries", err, list.Signed())
	}
}

// sendList signs spec and gives it to the first server.
func (c liveCluster) sendList(spec revocation.List) {
	c.Helper()
	admin, _ := c.openAdminStore()
	authority, err := admin.LoadAuthority()
	c.check(err)
	list, err := revocation.SignList(spec, authority.Key())
	c.check(err)
	c.callServer(0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: list.Signed()}}, wire.StatusOK)
}

func TestClientGetsForkedListsInOneReply(t *testing.T) {
	c := startCluster(t)
	c.sendList(revocation.List{Version: 1, Serials: []string{"a"}})
	c.sendList(revocation.List{Version: 1, Serials: []string{"b"}})
	reply, err := c.sendRequest(c.ClientConfigPath(), 0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}})
	c.check(err)
	if list := c.parseList(reply.Control.SignedRevocations); len(list.Serials) != 2 {
		t.Errorf("the reply has %s, expected both entries", list.Signed())
	}
}

func TestSiteRevocationWithoutCertificatesSpreads(t *testing.T) {
	c := openCluster(t)
	admin, _ := c.openAdminStore()
	c.check(os.RemoveAll(admin.Admin.IssuedDirectory))
	c.check(os.Mkdir(admin.Admin.IssuedDirectory, 0o700))
	c.runCommand(1, "cert", "revoke", "--site=site-1", "--timeout=1s")
	if _, store := c.openAdminStore(); store.Revocations().GetVersion() <= 1 {
		t.Errorf("hosts compare version %d, expected the sum of the hashes of the entries", store.Revocations().GetVersion())
	}
}

// s2core-7: their volumes may return without the list.
func TestServersOnEmptyDirectoriesConfirmARevocationOnlyBesideEnoughOthers(t *testing.T) {
	c := startCluster(t)
	c.killProcesses(c.RepairAgents...)
	emptyDirectory := func(server *devcluster.Process) {
		c.killProcesses(server)
		c.check(os.RemoveAll(server.DataDirectory))
		c.startProcesses(server)
	}
	emptyDirectory(c.Servers[0])
	c.runCommand(0, "cert", "revoke", "client")
	for _, server := range c.Servers[1:] {
		emptyDirectory(server)
	}
	c.expectText(c.runCommand(1, "cert", "revoke", "gateway"), "empty data directory")
}
