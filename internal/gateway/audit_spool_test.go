//go:build unix

package gateway

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func openSpooledLog(t *testing.T, path string) *auditLog {
	log := openTestLog(t, path)
	requireNoError(t, log.openSpool(path+"-spool"))
	return log
}

// appendEntries commits entryCount entries with increasing times in one batch. It needs the clock of synctest.
func appendEntries(t *testing.T, log *auditLog, entryCount int) {
	lines := make([][]byte, entryCount)
	for index := range lines {
		time.Sleep(time.Microsecond)
		lines[index] = log.encodeEntry(&auditEntry{})
	}
	_, err := log.commitLines(lines)
	requireNoError(t, err)
}

func countSpooledEntries(t *testing.T, spool *auditSpool) (entryCount int) {
	for index := range spool.files {
		content, err := os.ReadFile(spool.getPath(index))
		requireNoError(t, err)
		entryCount += bytes.Count(content, []byte("}\n"))
	}
	return entryCount
}

func TestRestoredEntriesEvictNoNewerEntry(t *testing.T) {
	for name, isCrashed := range map[string]bool{"from memory": false, "from the spool": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "audit.log")
				log := openSpooledLog(t, path)
				appendEntries(t, log, 1)
				log.spool.startedAt = time.Time{} // The next entries go to the other file.
				appendEntries(t, log, maxReplayCount-2)
				archive, err := rotations["rename, compress and remove"](path, func() {})
				requireNoError(t, err)
				appendEntries(t, log, 1)

				restarted := openSpooledLog(t, path)
				appendEntries(t, restarted, 10)
				appendEntries(t, restarted, 10)
				requireNoError(t, os.Truncate(path, 0))
				if isCrashed {
					openSpooledLog(t, path)
				} else {
					restarted.maintain()
				}
				requireEveryEntry(t, string(archive), log, restarted)
			})
		})
	}
}

func TestLateRestoreEvictsNoEntryOfTheCurrentRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		crashed := openSpooledLog(t, path)
		appendEntries(t, crashed, maxReplayCount)
		log, spoolPath := openTestLog(t, path), crashed.spool.getPath(0)
		requireNoError(t, errors.Join(os.Truncate(path, 0), os.Rename(spoolPath, path+"-hidden"), os.Symlink(spoolPath, spoolPath)))
		if log.openSpool(path+"-spool") == nil {
			t.Fatal("openSpool returns no error for a link to itself")
		}
		requireNoError(t, errors.Join(log.append(auditEntry{}), os.Rename(path+"-hidden", spoolPath)))
		time.Sleep(auditCheckInterval)
		log.maintain() // reads the file
		log.maintain() // restores its entries
		requireEveryEntry(t, "", crashed)
		requireNoError(t, os.Truncate(path, 0))
		log.maintain()
		requireEveryEntry(t, "", log)
	})
}

func TestRestartsDoNotGrowTheSpool(t *testing.T) {
	const half, maxEntryCount = maxReplayCount / 2, 5 * maxReplayCount / 2
	for name, test := range map[string]struct {
		entryCounts     []int // by run
		truncationCount int   // A truncation follows each of the first runs.
	}{
		"short runs":                   {[]int{half, half, half, half, half, half}, 0},
		"short runs with truncations":  {[]int{half, half, half, half, half, half, 0}, 6},
		"idle runs with truncations":   {[]int{half, 0, 0, 0, 0, 0}, 6},
		"idle runs after a truncation": {[]int{half, half + 2, 0, 0, 0}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "audit.log")
				for runIndex, entryCount := range test.entryCounts {
					log := openSpooledLog(t, path)
					if entryCount > 0 {
						appendEntries(t, log, entryCount)
					}
					if count := countSpooledEntries(t, log.spool); count > maxEntryCount {
						t.Fatalf("the spool has %d entries after run %d, expected at most %d", count, runIndex, maxEntryCount)
					}
					if runIndex < test.truncationCount {
						requireNoError(t, os.Truncate(path, 0))
					}
				}
			})
		})
	}
}

func TestRestartKeepsTheNewerSpoolFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		log := openSpooledLog(t, path)
		appendEntries(t, log, maxReplayCount)
		archive, err := rotations["copy and truncate"](path, func() {
			appendEntries(t, log, 1)
			appendEntries(t, openSpooledLog(t, path), 1)
		})
		requireNoError(t, err)
		openSpooledLog(t, path)
		requireEveryEntry(t, string(archive), log)
	})
}

func TestRemovedSpoolIsReopened(t *testing.T) {
	for name, remove := range map[string]func(prefix string) error{
		"first file":  func(prefix string) error { return os.Remove(prefix + ".0") },
		"second file": func(prefix string) error { return os.Remove(prefix + ".1") },
		"directory":   func(prefix string) error { return os.RemoveAll(filepath.Dir(prefix)) },
		"replaced file": func(prefix string) error {
			return errors.Join(os.Remove(prefix+".0"), os.WriteFile(prefix+".0", nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "audit.log")
				log, prefix := openTestLog(t, path), filepath.Join(path+"-state", "spool")
				requireNoError(t, errors.Join(log.openSpool(prefix), remove(prefix), log.append(auditEntry{})))
				if log.spoolWarnedAt.IsZero() {
					t.Error("the removal caused no warning")
				}
				log.spool.startedAt = time.Time{} // The next entry goes to the other file.
				requireSpooledEntry(t, prefix, log)
				requireNoError(t, log.spoolErr)
			})
		})
	}
}
