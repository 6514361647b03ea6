package provision_test

import (
	"os"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// Their volumes may return with the earlier map.
func TestServersOnEmptyDirectoriesConfirmNoKeyActivation(t *testing.T) {
	knownbug.ExpectFailure(t, "s2write-4", "key activate has succeeded", func(t *testing.T) {
		c := startCluster(t)
		keyID := c.addValueKey()
		c.killProcesses(c.RepairAgents...)
		c.killProcesses(c.Servers...)
		for _, server := range c.Servers {
			c.check(os.RemoveAll(server.DataDirectory))
		}
		c.startProcesses(c.Servers...)
		if output, err := c.newCommand(t.Context(), "key", "activate", keyID, "--unpublished").CombinedOutput(); err == nil {
			t.Errorf("key activate has succeeded, although only empty directories have its map: %s", output)
		}
	})
}
