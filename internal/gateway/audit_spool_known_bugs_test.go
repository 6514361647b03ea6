//go:build unix

package gateway

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

func TestEntrySurvivesASpoolRemovalAndACrashInsideCopytruncate(t *testing.T) {
	checkCrashInsideCopytruncate(t, false)
	knownbug.ExpectFailure(t, "KB17", `entry \S+-1 of 2 is lost`, func(t *testing.T) { checkCrashInsideCopytruncate(t, true) })
}

func checkCrashInsideCopytruncate(t *testing.T, isSpoolRemoved bool) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		crashed := openSpooledLog(t, path)
		archive, err := rotations["copy and truncate"](path, func() {
			appendEntries(t, crashed, 1)
			if isSpoolRemoved {
				requireNoError(t, errors.Join(os.Remove(crashed.spool.getPath(0)), os.Remove(crashed.spool.getPath(1))))
			}
			appendEntries(t, crashed, 1) // This save detects the removal.
		})
		requireNoError(t, err)
		openSpooledLog(t, path)
		requireEveryEntry(t, string(archive), crashed)
	})
}

func TestRestartsDoNotGrowASpoolWithAnUnreadableFile(t *testing.T) {
	knownbug.ExpectFailure(t, "clients15-3b", `the spool has \d+ entries after run \d+, expected at most`, func(t *testing.T) {
		synctest.Test(t, checkRestartsWithAnUnreadableFile)
	})
}

func checkRestartsWithAnUnreadableFile(t *testing.T) {
	const maxEntryCount = 5 * maxReplayCount / 2 // as in TestRestartsDoNotGrowTheSpool
	prefix := filepath.Join(t.TempDir(), "spool")
	lines := slices.Repeat([]spoolLine{{text: []byte("{}\n")}}, maxReplayCount)
	for runIndex := range 3 {
		// This is the state after a start that could not read the second file. A file mode would not restrict root.
		spool := &auditSpool{prefix: prefix, startedAt: time.Now(), readErrs: [2]error{nil, os.ErrPermission}, readAt: time.Now()}
		if err := spool.saveLines(lines); !errors.Is(err, os.ErrPermission) {
			t.Fatalf("saveLines returns %v, expected the read error", err)
		}
		requireNoError(t, spool.closeFiles())
		if entryCount := countSpooledEntries(t, spool); entryCount > maxEntryCount {
			t.Fatalf("the spool has %d entries after run %d, expected at most %d", entryCount, runIndex, maxEntryCount)
		}
	}
}
