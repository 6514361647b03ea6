package provision_test

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/provision"
)

func TestRemovedSiteLosesAccess(t *testing.T) {
	c := startWithSpareSites(t)
	configPath, servers := c.createWorkstation("ward"), c.Map().Servers
	inventoryFlag := "--inventory=" + c.writeInventory(servers[1:])
	c.expectText(c.runCommand(0, "cluster", "plan", inventoryFlag), "is revoked permanently, with 1 certificates")
	c.expectText(c.runFailingCommand(1, "cluster", "apply", inventoryFlag, "--keep-clients=stie-1"), "expected one of the removed sites")
	c.putRecord("key", "--config", configPath)

	c.expectText(c.runCommand(0, "cluster", "apply", inventoryFlag), "ward")
	for _, server := range c.Servers[1:] {
		c.expectAccess(configPath, server, false)
	}
	c.expectRecord("key")
	_, store := c.openAdminStore()
	if sites := store.Map().SitesToRevoke; !slices.Equal(sites, []string{servers[0].Site}) { // s3erase-2
		t.Errorf("the closing map's SitesToRevoke is %q, expected %q", sites, servers[0].Site)
	}
	c.runCommand(0, "cluster", "apply", inventoryFlag)
	c.expectText(c.runFailingCommand(1, "cluster", "apply", "--inventory", c.writeInventory(servers)), "is revoked permanently")
}

func TestClientsOfARemovedSiteCanStay(t *testing.T) {
	c := startWithSpareSites(t)
	configPath := c.createWorkstation("ward")
	inventoryFlag := "--inventory=" + c.writeInventory(c.Map().Servers[1:])
	c.runCommand(0, "cluster", "apply", inventoryFlag, "--keep-clients", c.Servers[0].Site)
	c.runCommand(0, "cluster", "apply", inventoryFlag) // A later change does not revoke them either.
	c.putRecord("key", "--config", configPath)
}

func TestInterruptedRemovalStillRevokesTheSite(t *testing.T) {
	c := startWithSpareSites(t)
	configPath, site := c.createWorkstation("ward"), c.Servers[0].Site
	inventoryFlag := "--inventory=" + c.writeInventory(c.Map().Servers[1:])
	// These two steps leave the state of a command that was killed after its last epoch.
	c.runCommand(0, "cluster", "apply", inventoryFlag, "--keep-clients", site)
	c.check(c.openIssuerIn(c.Directory).SaveSiteRemoval(provision.SiteRemoval{{Site: site, WillBeRevoked: true}}))

	c.runCommand(0, "cluster", "apply", inventoryFlag)
	c.expectAccess(configPath, c.Servers[1], false)
}

// s3erase-2
func TestRemovedSitesClientsAreRevokedBeforeItsServers(t *testing.T) {
	c := startWithSpareSites(t)
	configPath, servers := c.createWorkstation("ward"), c.Map().Servers
	issuer := c.openIssuerIn(c.Directory)
	removal, err := issuer.PlanSiteRemoval(servers[1:], nil)
	c.check(err)
	// These two steps are those of a command that was killed before its closing epoch.
	c.check(issuer.SaveSiteRemoval(removal))
	revoked, err := issuer.RevokeRemovedClients(t.Context(), removal, time.Minute)
	if err != nil || len(revoked) != 1 || revoked[0].ID != "ward" {
		t.Fatalf("the revoked certificates are %v with the error %v, expected only that of ward", revoked, err)
	}
	c.expectAccess(configPath, c.Servers[1], false)

	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers[1:]))
	c.expectText(c.runFailingCommand(1, "cluster", "apply", "--inventory", c.writeInventory(servers)), "is revoked permanently")
}

func TestRemovedSiteWithOnlyServersCanReturn(t *testing.T) {
	c := startWithSpareSites(t)
	servers := c.Map().Servers
	c.expectText(c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers[1:])), "cert revoke --site")
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers))
}

func TestRemovalRevokesNoAdministrator(t *testing.T) {
	c := startWithSpareSites(t)
	identityFlags := []string{"--id=deputy", "--role=admin", "--site", c.Servers[0].Site}
	c.runCommand(0, append([]string{"cert", "request"}, identityFlags...)...)
	c.runCommand(0, append([]string{"cert", "issue", "deputy.csr"}, identityFlags...)...)
	output := c.runFailingCommand(1, "cluster", "apply", "--inventory", c.writeInventory(c.Map().Servers[1:]))
	c.expectText(output, `would revoke admin "deputy"`)
}

// 0.6 listed-15
func TestRemovalRevokesWorkstationsThatARestoredDirectoryLacks(t *testing.T) {
	c := startWithSpareSites(t)
	servers := c.Map().Servers
	restoredFlag := getConfigFlag(c.copyAdminDirectory(c.Directory))
	configPath := c.createWorkstation("ward")
	c.putRecord("key", "--config", configPath)
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers[1:]), restoredFlag)
	for _, server := range c.Servers[1:] {
		c.expectAccess(configPath, server, false)
	}

	// The site returns with its former server, and only its new workstations have access.
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers), restoredFlag)
	c.expectAccess(configPath, c.Servers[0], false)
	c.expectRecord("key", "--config", c.createWorkstation("new-ward"))
	c.expectText(c.runFailingCommand(1, "cert", "renew", "ward"), "no certificate that is not revoked")
}

// 0.6 cluster-9
func TestGroupWithoutAWriteQuorumDropsItsStoppedMembers(t *testing.T) {
	c := startWithSpareSites(t)
	c.putRecord("before")
	servers := c.Map().Servers
	c.runCommand(0, "cert", "revoke", servers[0].ID, servers[1].ID, "--accept-outage")
	c.killProcesses(c.Servers[:2]...)
	c.runCommand(0, "cluster", "apply", "--inventory", c.writeInventory(servers[2:]), "--stopped", servers[0].ID+","+servers[1].ID)
	c.expectRecord("before")
	c.putRecord("after")
}
