package provision_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// createHostWithRole returns a client's configuration whose certificate has the given ID and role.
func (c liveCluster) createHostWithRole(id, role string) (configPath string) {
	directory := id + "-host"
	configPath = c.createWorkstation(directory)
	c.runCommand(0, "cert", "request", "--id", id, "--site=site-1", "--role", role)
	c.runCommand(0, "cert", "issue", id+".csr", "--id", id, "--site=site-1", "--role", role)
	c.copyFile(c.getPath(id+".key"), c.getPath(directory+"/client.key"))
	c.copyFile(c.getPath(id+".crt"), c.getPath(directory+"/client.crt"))
	return configPath
}

// revokeWhileServerIsDown revokes a new certificate of role, and then starts the first server while no repair agent runs.
func (c liveCluster) revokeWhileServerIsDown(role string) (revokedConfigPath string) {
	revokedConfigPath = c.createHostWithRole("stolen", role)
	c.killProcesses(c.RepairAgents...)
	c.killProcesses(c.Servers[0])
	c.runCommand(1, "cert", "revoke", "stolen")
	c.startProcesses(c.Servers[0])
	return revokedConfigPath
}

func (c liveCluster) expectRecordsRefused(configPath string) {
	c.Helper()
	control := &wire.ControlRequest{Partitions: []uint32{0}, Limit: 1}
	control.BootID = c.callServer(0, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.BootID
	for _, request := range []wire.Request{
		{Kind: wire.KindRead}, {Kind: wire.KindFetch}, {Kind: wire.KindList, Control: control}, {Kind: wire.KindActivate, Control: control},
	} {
		request.Map = c.Map().ID()
		if reply, err := c.sendRequest(configPath, 0, request); err == nil && reply.Status == wire.StatusOK {
			c.Errorf("the server executed a %v of the revoked certificate, expected a refusal", request.Kind)
		}
	}
}

func TestRestartedServerRefusesARevokedAdministrator(t *testing.T) {
	c := startCluster(t)
	c.expectRecordsRefused(c.revokeWhileServerIsDown("admin"))
	c.callServer(0, wire.Request{Kind: wire.KindRead, Map: c.Map().ID()}, wire.StatusOK) // with the authority's key
}

func TestRestartedServerRefusesARevokedClient(t *testing.T) {
	c := startCluster(t)
	c.expectRecordsRefused(c.revokeWhileServerIsDown("client"))
}

func startClusterWithBallots(t *testing.T) liveCluster {
	t.Parallel()
	options := devcluster.Options{Faults: new(1), PartitionCount: 16}
	return liveCluster{t, clustertest.Start(t, options), t.TempDir()}
}

func TestRestartedServerRefusesARevokedAgent(t *testing.T) {
	c := startClusterWithBallots(t)
	configPath := c.revokeWhileServerIsDown("repair")
	c.expectRecordsRefused(configPath)

	own := c.collectEndorsements(configPath)
	if len(own) != 1 {
		t.Fatalf("%d servers endorsed the revoked agent, expected only the restarted one", len(own))
	}
	c.expectAdmission("repetitions of one endorsement", configPath, slices.Repeat(own, len(c.Servers)), false)
	c.expectRecordsRefused(configPath)
	c.startProcesses(c.RepairAgents...)
	c.check(c.WaitUntilActive(t.Context()))
}

// collectEndorsements returns those that the servers sign for the current boot ID of the first server.
func (c liveCluster) collectEndorsements(configPath string) []wire.Endorsement {
	c.Helper()
	return c.requestEndorsements(configPath, false)
}

func (c liveCluster) requestEndorsements(configPath string, isForMark bool) (endorsements []wire.Endorsement) {
	c.Helper()
	bootID := c.callServer(0, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.BootID
	for index := range c.Servers {
		request := wire.Request{Kind: wire.KindEndorse, Endorse: &wire.EndorseRequest{BootID: bootID, IsForMark: isForMark}}
		if reply, err := c.sendRequest(configPath, index, request); err == nil && reply.Status == wire.StatusOK {
			endorsements = append(endorsements, *reply.Endorsement)
		}
	}
	return endorsements
}

func (c liveCluster) expectAdmission(description, configPath string, endorsements []wire.Endorsement, expected bool) {
	c.Helper()
	_, err := c.sendRequest(configPath, 0, wire.Request{Kind: wire.KindAdmit, Admit: &wire.AdmitRequest{Endorsements: endorsements}})
	c.check(err)
	reply, err := c.sendRequest(configPath, 0, wire.Request{Kind: wire.KindRead, Map: c.Map().ID()})
	c.check(err)
	if (reply.Status == wire.StatusOK) != expected {
		c.Fatalf("after %s, a Read has status %q, expected admission: %t", description, reply.Status, expected)
	}
}

func TestEndorsementsCountOnlyForOneAgentAndOneBoot(t *testing.T) {
	c := startClusterWithBallots(t)
	agent, other := c.createHostWithRole("agent", "repair"), c.createHostWithRole("other", "repair")
	c.killProcesses(c.RepairAgents...)
	restartFirstServer := func() {
		c.killProcesses(c.Servers[0])
		c.startProcesses(c.Servers[0])
	}
	restartFirstServer()
	if count := len(c.collectEndorsements(c.ClientConfigPath())); count != 0 {
		t.Errorf("%d servers endorsed a client", count)
	}
	endorsements, requiredCount := c.collectEndorsements(agent), c.Map().Thresholds().Exclusion
	c.expectAdmission("another agent's endorsements", other, endorsements, false)
	c.expectAdmission("x endorsements that include a restarted server's", agent, endorsements[:requiredCount], false)
	endorsements[0].IsCurrent = true
	c.expectAdmission("an altered endorsement", agent, endorsements[:requiredCount], false)
	c.expectAdmission("x endorsements of active servers", agent, endorsements[1:requiredCount+1], true)
	c.expectAdmission("the admission of another agent", other, nil, false)
	restartFirstServer()
	c.expectAdmission("endorsements for the previous boot", agent, endorsements, false)
}

func TestEmptiedServersEndorseNoAgent(t *testing.T) {
	c := startClusterWithBallots(t)
	agent := c.createHostWithRole("agent", "repair")
	c.runCommand(0, "cert", "revoke", "agent")
	c.runOnlyEmptiedServers(c.Servers)
	if count := len(c.collectEndorsements(agent)); count != 0 {
		t.Errorf("%d servers that lost their lists endorsed the revoked agent", count)
	}
}

// markFirstServer relays every endorsement that the agent can get, and returns the server's status after its mark.
func (c liveCluster) markFirstServer(configPath string) wire.ServerStatus {
	c.Helper()
	c.expectAdmission("the endorsements for a mark", configPath, c.requestEndorsements(configPath, true), false)
	mark := &wire.MarkStaleDisk{BootID: c.callServer(0, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.BootID}
	_, err := c.sendRequest(configPath, 0, wire.Request{Kind: mark.Kind(), Command: mark})
	c.check(err)
	return c.callServer(0, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.Server
}

// 0.6 ballots-lead-2
func TestUnadmittedAgentMarksAnOldDiskButGetsNoRecords(t *testing.T) {
	c := startClusterWithBallots(t)
	agent := c.createHostWithRole("agent", "repair")
	c.runOnlyEmptiedServers(c.Servers[1:])
	c.startProcesses(c.Servers[0])
	if status := c.markFirstServer(agent); status.IncompleteCount == 0 || status.RecoveringCount > 0 {
		t.Errorf("the status is %+v, expected only incomplete partitions", status)
	}
	reply, err := c.sendRequest(agent, 0, wire.Request{Kind: wire.KindStatus})
	if c.check(err); !reply.NeedsAdmission {
		t.Error("the agent needs no admission after its mark")
	}
	c.expectRecordsRefused(agent)
}

// 0.6 listed-13
func TestRevokedAgentMarksNoDiskOfAServerThatMissedTheRevocation(t *testing.T) {
	c := startClusterWithBallots(t)
	if count := c.markFirstServer(c.revokeWhileServerIsDown("repair")).IncompleteCount; count > 0 {
		t.Errorf("the revoked agent made %d partitions incomplete, expected 0", count)
	}
}

func TestAgentMarksOldDisksWhenOnlyEmptiedServersCanEndorseIt(t *testing.T) {
	c := startClusterWithBallots(t)
	old := c.Servers[:2]
	snapshots := []string{t.TempDir(), t.TempDir()}
	c.killProcesses(old...)
	for index, server := range old {
		c.copyDirectory(server.DataDirectory, snapshots[index])
	}
	c.startProcesses(old...)
	c.check(c.WaitUntilActive(t.Context()))
	c.killProcesses(old...) // The agent must then see later positions before it can activate them again.
	c.startProcesses(old...)
	c.check(c.WaitUntilActive(t.Context()))
	c.killProcesses(c.Servers...)
	for index, server := range c.Servers {
		c.check(os.RemoveAll(server.DataDirectory))
		if index < len(old) {
			c.copyDirectory(snapshots[index], server.DataDirectory)
		}
	}
	c.startProcesses(c.Servers...)
	c.waitUntil("an old disk is marked", func() bool {
		return strings.Contains(old[0].ReadLogTail()+old[1].ReadLogTail(), "is an old copy")
	})
}

func TestAgentIsAdmittedAfterARestartOfAllServers(t *testing.T) {
	c := startClusterWithBallots(t)
	c.killProcesses(c.Servers...)
	running := c.Servers[:c.Map().Thresholds().WriteQuorum]
	c.startProcesses(running...)
	for _, server := range running {
		c.check(server.WaitUntilReady(t.Context()))
	}
}

func TestAgentIsAdmittedAfterTheRenewalOfItsCertificate(t *testing.T) {
	c := startClusterWithBallots(t)
	for _, agent := range c.RepairAgents {
		files, err := config.LoadRepair(agent.ConfigPath)
		c.check(err)
		c.runCommand(0, "cert", "renew", agent.ID, "--output", files.CertificateFile)
		c.waitUntil("the agent reloaded its certificate", func() bool { return strings.Contains(agent.ReadLogTail(), "certificate reloaded") })
	}
	c.killProcesses(c.Servers[0])
	c.startProcesses(c.Servers[0])
	c.check(c.WaitUntilActive(t.Context()))
}
