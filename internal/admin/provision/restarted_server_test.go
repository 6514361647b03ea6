package provision_test

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestRestartedServerRefusesARevokedAdministrator(t *testing.T) {
	knownbug.ExpectFailure(t, "network-20", "the revoked certificate read the record", func(t *testing.T) {
		c := startCluster(t)
		configPath, server := c.createWorkstation("former"), c.Servers[0]
		c.killProcesses(c.Servers[1]) // The write then needs the first server.
		c.putRecord("key")
		c.runCommand(0, "cert", "request", "--id=former-admin", "--role=admin")
		c.runCommand(0, "cert", "issue", "former-admin.csr", "--id=former-admin", "--role=admin")
		c.copyFile(c.getPath("former-admin.key"), c.getPath("former/client.key"))
		c.copyFile(c.getPath("former-admin.crt"), c.getPath("former/client.crt"))
		c.killProcesses(c.RepairAgents...)
		c.killProcesses(server)
		c.runCommand(1, "cert", "revoke", "former-admin")
		c.startProcesses(server)
		if output, _ := c.newCommand(t.Context(), "inspect", "--values", "key", "--config", configPath).Output(); bytes.Contains(output, []byte("value of key")) {
			t.Errorf("the revoked certificate read the record:\n%s", output)
		}
	})
}
