package provision_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// copyAdminDirectory copies the files that docs/security.md lists for a backup, and returns the new directory.
func (c liveCluster) copyAdminDirectory(source string) string {
	c.Helper()
	destination := c.TempDir()
	c.copyDirectory(filepath.Join(source, "admin"), filepath.Join(destination, "admin"))
	for _, name := range []string{"secrets.toml", "admin.toml", "ca.crt", "cluster.map"} {
		c.copyFile(filepath.Join(source, name), filepath.Join(destination, name))
	}
	return destination
}

func getConfigFlag(adminDirectory string) string {
	return "--config=" + filepath.Join(adminDirectory, "admin.toml")
}

func (c liveCluster) expectRevoked(configPaths ...string) {
	c.Helper()
	for _, configPath := range configPaths {
		for _, server := range c.Servers {
			c.expectAccess(configPath, server, false)
		}
	}
}

func (c liveCluster) getSerial(certificatePath string) string {
	c.Helper()
	certificatePEM, err := os.ReadFile(certificatePath)
	c.check(err)
	identity, _, err := pki.ParseCertificate(certificatePEM)
	c.check(err)
	return identity.Serial
}

func TestOldDirectoryWithoutServersHandsOutNothing(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"key", "add"}, {"bundle", "client", "--id=ward", "--site=site-1", "--dir=ward"}, {"cluster", "inventory"}} {
		t.Run(arguments[0], func(t *testing.T) {
			c := startCluster(t)
			backup := c.copyAdminDirectory(c.Directory)
			c.runCommand(0, "key", "activate", c.addValueKey())
			c.killProcesses(c.Servers...)
			c.runCommand(exitUnavailable, append(arguments, getConfigFlag(backup))...)
		})
	}
}

func TestSecretsNeedEveryKeyThatWasActive(t *testing.T) {
	c := startCluster(t)
	backup := c.copyAdminDirectory(c.Directory)
	replacedID, activeID := c.addValueKey(), c.addValueKey()
	c.runCommand(0, "key", "activate", replacedID)
	c.runCommand(0, "key", "activate", activeID)
	c.expectText(c.runFailingCommand(1, "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward", getConfigFlag(backup)), "lacks key "+activeID)

	secrets, err := envelope.LoadSecrets(filepath.Join(c.Directory, "secrets.toml"))
	c.check(err)
	keys := slices.Clone(secrets.ValueKeys)
	writeKeys := func(keys ...envelope.ValueKey) {
		secrets.ValueKeys = keys
		text, err := secrets.Encode()
		c.check(errors.Join(err, os.WriteFile(filepath.Join(backup, "secrets.toml"), text, 0o600)))
	}
	writeKeys(keys[0], keys[2])
	c.expectText(c.runFailingCommand(1, "key", "add", getConfigFlag(backup)), "lacks key "+replacedID)
	writeKeys(keys[0], keys[2], keys[1])
	c.expectText(c.runFailingCommand(1, "key", "activate", replacedID, getConfigFlag(backup)), "was replaced by "+activeID)
	c.runCommand(0, "key", "add", getConfigFlag(backup))
}

func TestBundleRefusesAForkedMap(t *testing.T) {
	c := startCluster(t)
	backup := c.copyAdminDirectory(c.Directory)
	admin, store := c.openAdminStore()
	authority, err := admin.LoadAuthority()
	c.check(err)
	unsent, err := cluster.SignMap(store.Map().NewSuccessor(store.Map().Servers, nil), authority.Key())
	c.check(err)
	c.check(os.WriteFile(filepath.Join(backup, "admin/state/cluster.map"), unsent.Signed(), 0o600))
	c.runCommand(0, "key", "activate", c.addValueKey())
	c.expectText(c.runFailingCommand(exitUnavailable, "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward", getConfigFlag(backup)), "cluster reconcile")
}

func TestListOfAnOldDirectoryUndoesNoRevocation(t *testing.T) {
	c := startCluster(t)
	configPaths := []string{c.createWorkstation("stolen"), c.createWorkstation("first"), c.createWorkstation("second")}
	backupFlag := getConfigFlag(c.copyAdminDirectory(c.Directory))
	c.runCommand(0, "cert", "revoke", "stolen")
	c.killProcesses(c.ListProcesses()...)
	c.runCommand(1, "cert", "revoke", "first", "--timeout=1s", backupFlag)
	c.runCommand(1, "cert", "revoke", "second", "--timeout=1s", backupFlag)
	c.startProcesses(c.ListProcesses()...)
	c.check(c.WaitUntilActive(t.Context()))
	c.runCommand(0, "status", backupFlag)
	c.runCommand(0, "cert", "revoke", "first", "second", backupFlag)
	c.expectRevoked(configPaths...)
}

func TestServerKeepsTheUnionOfForkedLists(t *testing.T) {
	c := startCluster(t)
	configPaths, server := []string{c.createWorkstation("first"), c.createWorkstation("second")}, c.Servers[0]
	c.runCommand(0, "cert", "revoke", "first")
	c.killProcesses(c.RepairAgents...) // An agent would deliver the first entry again.
	admin, store := c.openAdminStore()
	authority, err := admin.LoadAuthority()
	c.check(err)
	forked, err := revocation.SignList(revocation.List{Version: store.Revocations().Version + 1, Serials: []string{c.getSerial(c.getPath("second/client.crt"))}}, authority.Key())
	c.check(err)
	c.callServer(0, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: forked.Signed()}}, wire.StatusOK)
	c.killProcesses(server)
	c.startProcesses(server)
	for _, configPath := range configPaths {
		c.expectAccess(configPath, server, false)
	}
}

func TestRevocationCoversCertificatesThatTheDirectoryLacks(t *testing.T) {
	c := startCluster(t)
	createClinic := func(id string) string {
		c.runCommand(0, "bundle", "client", "--id", id, "--site=clinic", "--unlisted-site", "--dir", id)
		return c.getPath(id + "/client.toml")
	}
	renewed, rekeyed := c.createWorkstation("renewed"), c.createWorkstation("rekeyed")
	serial := c.getSerial(c.getPath("renewed/client.crt"))
	createClinic("clinic-1")
	backupFlag, otherBackupFlag := getConfigFlag(c.copyAdminDirectory(c.Directory)), getConfigFlag(c.copyAdminDirectory(c.Directory))

	unknown := createClinic("clinic-2")
	c.runCommand(0, "cert", "renew", "renewed", "--output=renewed/client.crt")
	identityFlags := []string{"--id=rekeyed", "--role=client", "--site", c.Servers[0].Site}
	c.runCommand(0, append([]string{"cert", "request", "--output=new.csr"}, identityFlags...)...)
	c.runCommand(0, append([]string{"cert", "issue", "new.csr", "--output=rekeyed/client.crt"}, identityFlags...)...)
	c.copyFile(c.getPath("rekeyed.key"), c.getPath("rekeyed/client.key"))
	c.putRecord("key", "--config", renewed) // This saves cookies.

	c.runCommand(0, "cert", "revoke", "rekeyed", "--serial", serial, "--site=clinic", backupFlag)
	c.expectRevoked(renewed, rekeyed, unknown)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := c.openClient(renewed).Get(ctx, "key"); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Errorf("Get with the cookies of a revoked key returned %v, expected ErrUnavailable", err)
	}
	c.expectText(c.runFailingCommand(1, "cert", "renew", "renewed", otherBackupFlag), "no certificate that is not revoked")
}

func TestRevocationNeedsAServerWhoseKnownCertificatesAreRevoked(t *testing.T) {
	c := startCluster(t)
	server := c.Servers[1]
	c.createWorkstation("ward")
	c.runCommand(0, "cert", "revoke", "--serial", c.getSerial(filepath.Join(filepath.Dir(server.ConfigPath), "server.crt")))
	c.expectText(c.runCommand(0, "cert", "revoke", "ward"), "5 of 5") // The server presents its revoked certificate.
	backupFlag := getConfigFlag(c.copyAdminDirectory(c.Directory))
	c.killProcesses(server)
	c.runCommand(0, "bundle", "server", "--id", server.ID, "--site", server.Site, "--address", server.Address, "--dir=replacement")
	c.expectText(c.runCommand(1, "cert", "revoke", "ward", backupFlag), "unconfirmed: "+server.ID)
	c.expectText(c.runCommand(0, "cert", "revoke", "--site", server.Site, backupFlag), "5 of 5")
}

func TestQuarantineFromAnOldDirectoryDuringAnOutage(t *testing.T) {
	c := startWithSpareSites(t)
	servers := c.Map().Servers
	breached := c.createWorkstation("breached")
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers[:7]))
	backupFlag := getConfigFlag(c.copyAdminDirectory(c.Directory))
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers))
	c.runCommand(0, "cert", "revoke", "gateway")
	c.runCommand(0, "cert", "revoke", "client")

	c.killProcesses(c.Servers...)
	quarantine := c.newCommand(t.Context(), "cluster", "quarantine", servers[0].Site, backupFlag)
	output, err := os.Create(c.getPath("output"))
	c.check(err)
	defer output.Close()
	readOutput := func() []byte {
		text, err := os.ReadFile(output.Name())
		c.check(err)
		return text
	}
	quarantine.Stdout, quarantine.Stderr = output, output
	c.check(quarantine.Start())
	c.waitUntil("the command reported its revocation", func() bool { return bytes.Contains(readOutput(), []byte("Certificates revoked")) })
	c.startProcesses(c.Servers...)
	if err := quarantine.Wait(); err != nil {
		t.Fatalf("cluster quarantine returned %v:\n%s", err, readOutput())
	}
	c.expectText(c.runCommand(0, "cluster", "inventory", backupFlag), servers[7].ID+",")
	c.runCommand(exitUnavailable, "get", "key", "--timeout=1s", "--config", breached)
}

func (c liveCluster) runOnlyEmptiedServers(servers []*devcluster.Process) {
	c.Helper()
	c.killProcesses(c.ListProcesses()...)
	for _, server := range servers {
		c.check(os.RemoveAll(server.DataDirectory))
		c.startProcesses(server)
	}
}

func TestEmptiedServersConfirmNoMap(t *testing.T) {
	c := startCluster(t)
	backupFlag := getConfigFlag(c.copyAdminDirectory(c.Directory))
	c.runCommand(0, "key", "activate", c.addValueKey())
	c.runOnlyEmptiedServers(c.Servers[:3])
	c.expectText(c.runFailingCommand(exitUnavailable, "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward", backupFlag), "too few servers")
}

// loseActivatedMap activates the cluster, rotates its key, and leaves only emptied servers running.
// It returns the flag for a copy of the admin directory from before the activation.
func (c liveCluster) loseActivatedMap() (backupFlag string) {
	c.Helper()
	backupFlag = getConfigFlag(c.copyAdminDirectory(c.Directory))
	c.startProcesses(c.ListProcesses()...)
	c.runCommand(0, "cluster", "activate")
	c.check(c.WaitUntilActive(c.Context()))
	c.runCommand(0, "key", "activate", c.addValueKey())
	c.runOnlyEmptiedServers(c.Servers[:5])
	return backupFlag
}

func TestEmptiedServersConfirmNoUnactivatedMap(t *testing.T) {
	c := openCluster(t)
	c.expectText(c.runFailingCommand(exitUnavailable, "cluster", "inventory", c.loseActivatedMap()), "too few servers")
}

func TestUnactivatedDirectoryBundlesNoOutdatedSecrets(t *testing.T) {
	c := liveCluster{t, clustertest.Open(t, devcluster.Options{Faults: new(1), PartitionCount: 16}), t.TempDir()}
	c.expectText(c.runFailingCommand(exitUnavailable, "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward", c.loseActivatedMap()), "too few servers")
}

func TestUnactivatedDirectoryBundlesNoOutdatedSecretsInAnOutage(t *testing.T) {
	c := liveCluster{t, clustertest.Open(t, devcluster.Options{Faults: new(1), PartitionCount: 16}), t.TempDir()}
	backupFlag := c.loseActivatedMap()
	c.killProcesses(c.Servers[:5]...)
	if c.newCommand(t.Context(), "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward", backupFlag).Run() == nil {
		t.Error("bundle accepted secrets without the active key")
	}
}

func TestServersThatRefuseTheAdministratorCountAsInstalled(t *testing.T) {
	c := openCluster(t)
	c.startProcesses(c.Servers[0])
	admin, _ := c.openAdminStore()
	backup := c.copyAdminDirectory(c.Directory)
	serial := c.getSerial(admin.CertificateFile)
	c.runCommand(0, "cert", "renew", "admin", "--output", admin.CertificateFile)
	c.sendList(revocation.List{Version: 1, Serials: []string{serial}})
	c.expectText(c.runFailingCommand(exitUnavailable, "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward", getConfigFlag(backup)), "too few servers")
}

func TestOnlyABundleWithoutSecretsWorksBeforeTheServersAreInstalled(t *testing.T) {
	c := openCluster(t)
	c.runCommand(0, "bundle", "repair", "--id=agent", "--site=site-1", "--address=127.0.0.1:1", "--dir=agent")
	c.expectText(c.runFailingCommand(exitUnavailable, "bundle", "client", "--id=ward", "--site=site-1", "--dir=ward"), "too few servers")
}

func TestStatusReplacesADamagedMapOfTheFirstEpoch(t *testing.T) {
	c := startCluster(t)
	c.check(os.WriteFile(filepath.Join(c.Directory, "admin/state/cluster.map"), []byte("damaged"), 0o600))
	c.expectText(c.runFailingCommand(1, "cert", "revoke", "client"), "maskstore status")
	_ = c.newCommand(t.Context(), "status").Run() // Its exit code depends on the agent's progress.
	c.runCommand(0, "cert", "revoke", "client")
}

func (c liveCluster) openIssuerIn(adminDirectory string) *provision.Issuer {
	c.Helper()
	admin, err := config.LoadClient(filepath.Join(adminDirectory, "admin.toml"))
	c.check(err)
	issuer, err := provision.OpenIssuer(admin)
	c.check(err)
	return issuer
}

func TestRevocationDuringAnOutageCoversAnUnknownCertificate(t *testing.T) {
	c := startCluster(t)
	createBundle := func(id string) {
		c.runCommand(0, "bundle", "client", "--id", id, "--site=clinic", "--unlisted-site", "--dir", id)
	}
	createBundle("first")
	issuer := c.openIssuerIn(c.copyAdminDirectory(c.Directory))
	c.killProcesses(c.Servers...)
	_, err := issuer.Revoke(t.Context(), provision.Selection{Sites: []string{"clinic"}}, time.Second)
	c.check(err)
	c.startProcesses(c.Servers...)
	c.check(c.WaitUntilActive(t.Context()))
	createBundle("ward") // The other directory issues it after the revocation was signed.
	c.check(issuer.ConfirmRevocations(t.Context()))
	c.runCommand(exitUnavailable, "get", "key", "--timeout=1s", "--config", c.getPath("ward/client.toml"))
}
