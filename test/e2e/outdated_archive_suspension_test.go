package e2e

import (
	"os"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestOutdatedArchiveProlongsNoSuspension(t *testing.T) {
	knownbug.ExpectFailure(t, "s4gate-3", "expected the end of the suspension", func(t *testing.T) {
		c, archived := startArchivedCluster(t)
		f := newErasureFixture(archived, 1)
		c.cli.putValue("note", "erased")
		c.cli.requireExit(0, "erase", "--key", "note", "--yes")
		c.recoverFromCopies(c.copyDisks()) // The tombstone survives.
		f.restartArchive(0, func(directory string) { requireNoError(t, os.RemoveAll(directory)) })
		requireNoError(t, c.RepairAgents[1].Stop())
		recovered := c.cli.run(nil, "recover", "--accept-data-loss")
		if read := c.cli.run(nil, "get", "note"); read.exitCode != 3 {
			t.Errorf("get has exit code %d, expected the end of the suspension; recover has printed: %s", read.exitCode, recovered.stderr)
		}
	})
}
