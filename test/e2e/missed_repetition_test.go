package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// returnErasedNote leaves the partitions suspended, with an erased value that the recovery has returned.
func (c editedCluster) returnErasedNote() {
	c.cli.putValue("note", "erased")
	copies := c.copyDisks()
	c.cli.requireExit(0, "erase", "--key", "note", "--yes")
	c.recoverFromCopies(copies)
}

func TestVolumeThatHasMissedARepetitionIsOutdated(t *testing.T) {
	knownbug.ExpectFailure(t, "s4gate-6", "expected it to name repair-1", func(t *testing.T) {
		c, archived := startArchivedCluster(t)
		f := newErasureFixture(archived, 1)
		c.returnErasedNote()
		f.restartArchive(0, func(directory string) { requireNoError(t, os.Rename(directory, directory+".unmounted")) })
		c.cli.requireExit(0, "recover", "--accept-data-loss")
		f.restartArchive(0, func(directory string) {
			requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory)))
		})
		if status := c.cli.run(nil, "erase", "status"); !strings.Contains(status.stderr, "repair-1") {
			t.Errorf("erase status has exit code %d, expected it to name repair-1", status.exitCode)
		}
	})
}
