package provision_test

import (
	"os"
	"testing"
)

// s2write-4: their volumes may return with the earlier map.
func TestServersOnEmptyDirectoriesConfirmNoKeyActivation(t *testing.T) {
	c := startCluster(t)
	keyID := c.addValueKey()
	c.killProcesses(c.RepairAgents...)
	c.killProcesses(c.Servers...)
	for _, server := range c.Servers {
		c.check(os.RemoveAll(server.DataDirectory))
	}
	c.startProcesses(c.Servers...)
	c.expectText(c.runFailingCommand(4, "key", "activate", keyID, "--unpublished"), "mount the volumes")
}
