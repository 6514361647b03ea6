package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// missRepetition returns the erased note by a recovery, and repeats its erasure while the first archive lacks its volume.
func (c editedCluster) missRepetition(f erasureFixture, eraseNote func()) {
	c.cli.putValue("note", "erased")
	copies := c.copyDisks()
	eraseNote()
	c.recoverFromCopies(copies)
	f.restartArchive(0, func(directory string) { requireNoError(c.t, os.Rename(directory, directory+".unmounted")) })
	c.cli.requireExit(0, "recover", "--accept-data-loss")
	f.restartArchive(0, func(directory string) {
		requireNoError(c.t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory)))
	})
}

func TestVolumeThatHasMissedARepetitionHasNoErasedValue(t *testing.T) {
	c, archived := startArchivedCluster(t)
	f := newErasureFixture(archived, 1)
	c.missRepetition(f, func() { c.cli.requireExit(0, "erase", "--key", "note", "--yes") })
	requireNoError(t, c.RepairAgents[1].Stop())
	listed, err := records.ListArchivedVersions(t.Context(), f.admin.Archives(), f.admin.Keyring, "note")
	requireNoError(t, err)
	for _, version := range listed.Versions {
		if version.Stored != nil {
			t.Errorf("the archive has the value of %v, expected none", version.ETag)
		}
	}
}

func TestVolumeThatHasMissedARepetitionIsOutdated(t *testing.T) {
	knownbug.ExpectFailure(t, "s4gate-6", "expected it to name repair-1", func(t *testing.T) {
		c, archived := startArchivedCluster(t)
		c.missRepetition(newErasureFixture(archived, 1), func() {
			c.cli.eraseWithoutSignature(erasure.Request{Keys: []string{"note"}})
		})
		if status := c.cli.run(nil, "erase", "status"); !strings.Contains(status.stderr, "repair-1") {
			t.Errorf("erase status has exit code %d, expected it to name repair-1", status.exitCode)
		}
	})
}
