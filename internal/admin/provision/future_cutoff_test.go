package provision_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
)

// The revoking directory learns of the future cutoff only when it sends its list.
func TestPostdatedWorkstationWorksUntilItIsRevoked(t *testing.T) {
	c := startCluster(t)
	createBundle := func(id string) {
		c.runCommand(0, "bundle", "client", "--id", id, "--site=clinic", "--unlisted-site", "--dir", id)
	}
	createBundle("first")
	backup := c.copyAdminDirectory(c.Directory)
	c.killProcesses(c.RepairAgents...)
	c.sendList(cluster.Revocations{Version: 1, Sites: []cluster.SiteRevocation{{Site: "clinic", IssuedBefore: time.Now().AddDate(0, 0, 30)}}})
	c.check(os.WriteFile(getListPath(c.Directory), c.readServerList(0).Signed(), 0o600))
	createBundle("ward")
	configPath := c.getPath("ward/client.toml")
	c.expectAccess(configPath, c.Servers[0], true)

	c.check(c.Servers[0].Pause())
	revocation := c.newCommand(t.Context(), "cert", "revoke", "--site=clinic", getConfigFlag(backup))
	c.check(revocation.Start())
	c.waitUntil("the list was staged", func() bool { return provision.CheckAbsent(getListPath(backup)) != nil })
	c.check(c.Servers[0].Resume())
	if revocation.Wait() != nil { // A server refuses connections after a long pause.
		c.waitUntil("every server had confirmed", func() bool { return c.newCommand(t.Context(), revocation.Args[1:]...).Run() == nil })
	}
	c.expectRevoked(configPath)
}

func TestCompletionOfARevocationCoversAPostdatedWorkstation(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward")
	admin, err := config.LoadClient(filepath.Join(c.copyAdminDirectory(c.Directory), "admin.toml"))
	c.check(err)
	issuer, err := provision.OpenIssuer(admin)
	c.check(err)
	c.sendList(cluster.Revocations{Version: 1, Serials: []string{cluster.NewIDEntry("ward", time.Now().AddDate(0, 0, 30))}})
	c.check(errors.Join(os.WriteFile(getListPath(c.Directory), c.readServerList(0).Signed(), 0o600), os.RemoveAll(c.getPath("ward")), os.Remove(c.getPath("ward.csr"))))
	configPath := c.createWorkstation("ward")

	c.killProcesses(c.Servers...)
	report, err := issuer.Revoke(t.Context(), provision.Selection{IDs: []string{"ward"}}, time.Second)
	c.check(err)
	c.startProcesses(c.Servers...)
	c.check(c.WaitUntilActive(t.Context()))
	c.check(issuer.CompleteRevocation(t.Context(), report))
	c.runCommand(exitUnavailable, "get", "key", "--timeout=1s", "--config", configPath)
}
