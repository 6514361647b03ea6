package provision_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// These tests check the lists for what hosts of release 0.3.0 need. Such a host parses only
// one document, enforces only serials and sites, and replaces its list with one of a higher version.

func getListPath(adminDirectory string) string {
	return filepath.Join(adminDirectory, "admin/state", cluster.RevocationsFileName)
}

func (c liveCluster) parseList(signed []byte) *cluster.Revocations {
	c.Helper()
	_, store := c.openAdminStore()
	list, err := cluster.ParseRevocations(signed, store.PublicKey())
	c.check(err)
	return list
}

func (c liveCluster) readServerList(index int) *cluster.Revocations {
	c.Helper()
	return c.parseList(c.callServer(index, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}}, wire.StatusOK).Control.SignedRevocations)
}

func TestListThatIsSignedWithoutServersReplacesNoOther(t *testing.T) {
	c := startCluster(t)
	backup := c.copyAdminDirectory(c.Directory)
	c.killProcesses(c.Servers...)
	for _, id := range []string{"client", "gateway"} {
		c.runCommand(1, "cert", "revoke", id, "--timeout=1s", getConfigFlag(backup))
	}
	signed, err := os.ReadFile(getListPath(backup))
	c.check(err)
	if version := c.parseList(signed).Version; version != 1 {
		t.Errorf("the version is %d, expected 1, which exceeds that of no server's list", version)
	}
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

func TestRepeatedRevocationListsTheSerialOfACopiedCertificate(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward")
	backup := c.copyAdminDirectory(c.Directory)
	c.runCommand(0, "cert", "renew", "ward", "--output=ward/client.crt")
	c.runCommand(0, "cert", "revoke", "ward", getConfigFlag(backup))
	c.copyFile(c.getPath("ward/client.crt"), filepath.Join(backup, "admin/issued/ward.crt"))
	c.runCommand(0, "cert", "revoke", "ward", getConfigFlag(backup))
	if list, serial := c.readServerList(0), c.getSerial(c.getPath("ward/client.crt")); !slices.Contains(list.Serials, serial) {
		t.Errorf("the list has %q, expected serial %s", list.Serials, serial)
	}
}

func TestEmptiedServersRaiseNoListVersion(t *testing.T) {
	c := startCluster(t)
	backup := c.copyAdminDirectory(c.Directory)
	c.runCommand(0, "cert", "revoke", "client")
	c.runOnlyEmptiedServers(c.Servers[:3])
	c.runCommand(1, "cert", "revoke", "gateway", "--timeout=4s", getConfigFlag(backup))
	signed, err := os.ReadFile(getListPath(backup))
	c.check(err)
	if version := c.parseList(signed).Version; version != 1 {
		t.Errorf("the version is %d, expected 1, which replaces the list of no stopped server", version)
	}
}

func TestAgentSpreadsARevocationThatOneServerHasStored(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward")
	c.runCommand(0, "cert", "revoke", "client")
	for _, id := range []string{"gateway", "ward"} { // Both staged documents have the same version.
		c.killProcesses(c.Servers[1:]...)
		c.runCommand(1, "cert", "revoke", id, "--timeout=1s")
		signed, err := os.ReadFile(getListPath(c.Directory))
		c.check(err)
		// The command's timeout may expire first on a loaded machine.
		c.callServer(0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: signed}}, wire.StatusOK)
		staged := c.parseList(signed)
		c.startProcesses(c.Servers[1:]...)
		for index, server := range c.Servers {
			c.waitUntil(server.ID+" had the revocation of "+id, func() bool { return staged.CountMissing(c.readServerList(index)) == 0 })
		}
	}
}

// A membership change saves the union of the directory's list and the servers'. No answer can merge it here, as with servers that refuse it.
func TestSavedUnionIsSentAsOneDocument(t *testing.T) {
	c := startCluster(t)
	c.sendList(cluster.Revocations{Version: 1, Serials: []string{"a"}})
	c.sendList(cluster.Revocations{Version: 2, Serials: []string{"b"}})
	c.check(os.WriteFile(getListPath(c.Directory), c.readServerList(0).Signed(), 0o600))
	c.killProcesses(c.Servers...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := c.openIssuerIn(c.Directory).ConfirmRevocations(ctx)
	_, store := c.openAdminStore()
	if list := store.Revocations(); err == nil || !list.IsSingleDocument() || list.Version != 2 || len(list.Serials) != 2 {
		t.Errorf("got error %v and list %s, expected an error and one document of version 2 with both entries", err, list.Signed())
	}
}

// sendList signs spec and gives it to the first server.
func (c liveCluster) sendList(spec cluster.Revocations) {
	c.Helper()
	admin, _ := c.openAdminStore()
	authority, err := admin.LoadAuthority()
	c.check(err)
	list, err := cluster.SignRevocations(spec, authority.Key())
	c.check(err)
	c.callServer(0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: list.Signed()}}, wire.StatusOK)
}

func TestClientGetsForkedListsOneAtATime(t *testing.T) {
	c := startCluster(t)
	c.sendList(cluster.Revocations{Version: 1, Serials: []string{"a"}})
	c.sendList(cluster.Revocations{Version: 1, Serials: []string{"b"}})
	var received *cluster.Revocations
	c.waitUntil("the client had both entries", func() bool {
		reply, err := c.sendRequest(c.ClientConfigPath(), 0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}})
		c.check(err)
		list := c.parseList(reply.Control.SignedRevocations)
		if !list.IsSingleDocument() {
			t.Fatalf("the reply has %s, expected one document", list.Signed())
		}
		received = received.Merge(list)
		return len(received.Serials) == 2
	})
}

func TestStagedSiteRevocationWithoutCertificatesSpreads(t *testing.T) {
	c := openCluster(t)
	admin, _ := c.openAdminStore()
	c.check(os.RemoveAll(admin.Admin.IssuedDirectory))
	c.check(os.Mkdir(admin.Admin.IssuedDirectory, 0o700))
	c.runCommand(1, "cert", "revoke", "--site=site-1", "--timeout=1s")
	if _, store := c.openAdminStore(); store.Revocations().GetVersion() <= 1 {
		t.Errorf("hosts compare version %d, expected one above that of a list of release 0.3.0", store.Revocations().GetVersion())
	}
}

func TestMinorityOfServersRaisesNoListVersion(t *testing.T) {
	c := startCluster(t)
	c.killProcesses(c.Servers[c.Map().Faults+1:]...)
	c.runCommand(1, "cert", "revoke", "gateway", "--timeout=8s")
	if _, store := c.openAdminStore(); store.Revocations().Version != 1 {
		t.Errorf("the version is %d, expected 1, which replaces the list of no stopped server", store.Revocations().Version)
	}
}

func TestUpgradedServersAcceptACompressedList(t *testing.T) {
	c := startCluster(t)
	c.runCommand(0, "cert", "revoke", "gateway", "--compress-list")
	if !c.readServerList(0).HasCompressionEntry() {
		t.Error("the server's list is plain, expected a compressed one")
	}
}
