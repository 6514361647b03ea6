package provision_test

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRestartedServerRefusesARevokedAdministrator(t *testing.T) {
	knownbug.ExpectFailure(t, "network-20", "executed a Read of the revoked certificate", func(t *testing.T) {
		c := startCluster(t)
		configPath, server := c.createWorkstation("former"), c.Servers[0]
		c.runCommand(0, "cert", "request", "--id=former-admin", "--role=admin")
		c.runCommand(0, "cert", "issue", "former-admin.csr", "--id=former-admin", "--role=admin")
		c.copyFile(c.getPath("former-admin.key"), c.getPath("former/client.key"))
		c.copyFile(c.getPath("former-admin.crt"), c.getPath("former/client.crt"))
		c.killProcesses(c.RepairAgents...)
		c.killProcesses(server)
		c.runCommand(1, "cert", "revoke", "former-admin")
		c.startProcesses(server)
		reply, err := c.sendRequest(configPath, 0, wire.Request{Kind: wire.KindRead, Map: c.Map().ID()})
		if err == nil && reply.Status == wire.StatusOK {
			t.Error("the server executed a Read of the revoked certificate, expected a refusal")
		}
	})
}
