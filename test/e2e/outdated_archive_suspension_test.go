package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// s4gate-3
func TestOutdatedArchiveProlongsNoSuspension(t *testing.T) {
	for _, command := range []string{"recover", "restore"} {
		t.Run(command, func(t *testing.T) {
			c, archived := startArchivedCluster(t)
			f := newErasureFixture(archived, 1)
			c.cli.putValue("note", "erased")
			c.cli.requireExit(0, "erase", "--key", "note", "--yes")
			argument := "--accept-data-loss"
			if command == "restore" {
				argument = filepath.Join(t.TempDir(), "records.backup")
				c.cli.requireExit(0, "export", argument)
			}
			c.recoverFromCopies(c.copyDisks()) // The tombstone survives.
			f.restartArchive(0, func(directory string) { requireNoError(t, os.RemoveAll(directory)) })
			requireNoError(t, c.RepairAgents[1].Stop())
			result := c.cli.run(nil, command, argument)
			if read := c.cli.run(nil, "get", "note"); read.exitCode != 3 {
				t.Errorf("get has exit code %d, expected the end of the suspension; %s has printed: %s", read.exitCode, command, result.stderr)
			}
			if result.exitCode != 1 || !strings.Contains(result.stderr, "maskstore erase repeat") {
				t.Errorf("%s has exit code %d and the output %q, expected 1 and a request for erase repeat", command, result.exitCode, result.stderr)
			}
		})
	}
}
