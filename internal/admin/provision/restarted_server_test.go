package provision_test

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// revokeWhileServerIsDown revokes a new certificate of role, and then starts the first server while no repair agent runs.
func (c liveCluster) revokeWhileServerIsDown(role string) (revokedConfigPath string) {
	revokedConfigPath = c.createWorkstation("former")
	c.runCommand(0, "cert", "request", "--id=stolen", "--site=site-1", "--role", role)
	c.runCommand(0, "cert", "issue", "stolen.csr", "--id=stolen", "--site=site-1", "--role", role)
	c.copyFile(c.getPath("stolen.key"), c.getPath("former/client.key"))
	c.copyFile(c.getPath("stolen.crt"), c.getPath("former/client.crt"))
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
		{Kind: wire.KindRead}, {Kind: wire.KindFetch}, {Kind: wire.KindCollect}, {Kind: wire.KindList, Control: control}, {Kind: wire.KindActivate, Control: control},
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

func TestRestartedServerRefusesARevokedAgent(t *testing.T) {
	knownbug.ExpectFailure(t, "network-20", "of the revoked certificate", func(t *testing.T) {
		c := startCluster(t)
		c.expectRecordsRefused(c.revokeWhileServerIsDown("repair"))
	})
}
