package provision_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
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
	issuer := c.openIssuerIn(c.copyAdminDirectory(c.Directory))
	c.sendList(cluster.Revocations{Version: 1, Serials: []string{cluster.NewIDEntry("ward", time.Now().AddDate(0, 0, 30))}})
	c.check(errors.Join(os.WriteFile(getListPath(c.Directory), c.readServerList(0).Signed(), 0o600), os.RemoveAll(c.getPath("ward")), os.Remove(c.getPath("ward.csr"))))
	configPath := c.createWorkstation("ward")

	c.killProcesses(c.Servers...)
	report, err := issuer.Revoke(t.Context(), provision.Selection{IDs: []string{"ward"}}, time.Second)
	c.check(err)
	c.startProcesses(c.Servers...)
	c.check(c.WaitUntilActive(t.Context()))
	if err := issuer.CompleteRevocation(t.Context(), report); err == nil || !strings.Contains(err.Error(), "may spare a certificate") {
		t.Fatalf("the completion returned %v, expected a refusal of the cutoff", err)
	}
	report, err = issuer.Revoke(t.Context(), provision.Selection{IDs: []string{"ward"}}, time.Minute)
	c.check(err)
	c.check(issuer.CompleteRevocation(t.Context(), report))
	c.runCommand(exitUnavailable, "get", "key", "--timeout=1s", "--config", configPath)
}

func (c liveCluster) openIssuerIn(adminDirectory string) *provision.Issuer {
	c.Helper()
	admin, err := config.LoadClient(filepath.Join(adminDirectory, "admin.toml"))
	c.check(err)
	issuer, err := provision.OpenIssuer(admin)
	c.check(err)
	return issuer
}

func TestCompletionOfARevocationSparesLaterCertificates(t *testing.T) {
	c := startCluster(t)
	c.sendList(cluster.Revocations{Version: 1, Serials: []string{cluster.NewIDEntry("retired", time.Now().AddDate(0, 0, 30))}})
	c.check(os.WriteFile(getListPath(c.Directory), c.readServerList(0).Signed(), 0o600))
	c.runCommand(0, "bundle", "client", "--id=first", "--site=clinic", "--unlisted-site", "--dir=first")
	issuer := c.openIssuerIn(c.Directory)
	report, err := issuer.RevokeSite(t.Context(), "clinic", time.Minute)
	c.check(err)
	c.runCommand(0, "cert", "revoke", "gateway")
	c.runCommand(0, "bundle", "client", "--id=ward", "--site=clinic", "--unlisted-site", "--dir=ward")
	c.check(issuer.CompleteRevocation(t.Context(), report))
	for _, server := range c.Servers {
		c.expectAccess(c.getPath("ward/client.toml"), server, true)
	}
}
