//go:build unix

package gateway

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// spoolAndTruncate returns a crashed log with an entry in each file of its spool, and none at path.
func spoolAndTruncate(t *testing.T, path, spoolPrefix string) *auditLog {
	crashed := openTestLog(t, path)
	requireNoError(t, errors.Join(crashed.openSpool(spoolPrefix), crashed.append(auditEntry{})))
	crashed.spool.startedAt = time.Time{} // The next entry goes to the other file.
	requireNoError(t, errors.Join(crashed.append(auditEntry{}), os.Truncate(path, 0)))
	return crashed
}

// expireRecentEntries appends entries for as long as a healthy spool takes to empty both files.
func expireRecentEntries(t *testing.T, log *auditLog) {
	for range 2 {
		time.Sleep(replayPeriod + time.Second)
		requireNoError(t, log.append(auditEntry{}))
	}
}

// failLogReads makes the descriptor of log write-only until restoreReads.
func failLogReads(t *testing.T, log *auditLog) (restoreReads func()) {
	writeOnly, err := os.OpenFile(log.path, os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(t, err)
	readable := log.file.file
	log.file.file = writeOnly
	return func() {
		log.file.file = readable
		requireNoError(t, writeOnly.Close())
	}
}

func TestUnreadableSpoolLosesNoEntry(t *testing.T) {
	for name, link := range map[string]struct{ path, target string }{
		"first file":        {"state/spool.0", "spool.0"}, // A link to itself fails with ELOOP.
		"second file":       {"state/spool.1", "spool.1"},
		"directory":         {"state", "state"},
		"missing directory": {"state", "unmounted/state"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isRestarted := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					directory := t.TempDir()
					path, prefix, linkPath := filepath.Join(directory, "audit.log"), filepath.Join(directory, "state/spool"), filepath.Join(directory, link.path)
					crashed, log := spoolAndTruncate(t, path, prefix), openTestLog(t, path)
					requireNoError(t, errors.Join(os.Rename(linkPath, linkPath+"-hidden"), os.Symlink(link.target, linkPath)))
					if log.openSpool(prefix) == nil {
						t.Error("openSpool returns no error")
					}
					expireRecentEntries(t, log)
					requireNoError(t, errors.Join(os.Remove(linkPath), os.Rename(linkPath+"-hidden", linkPath)))
					time.Sleep(auditCheckInterval)
					requireNoError(t, log.append(auditEntry{}))
					if isRestarted {
						requireNoError(t, openTestLog(t, path).openSpool(prefix))
						requireEveryEntry(t, "", crashed, log)
						return
					}
					expireRecentEntries(t, log)
					requireEveryEntry(t, "", crashed, log)
					if log.spoolErr != nil || time.Since(log.spool.startedAt) > replayPeriod {
						t.Errorf("the spool has not resumed emptying its files (error: %v)", log.spoolErr)
					}
				})
			}
		})
	}
}

func TestUnreadableLogAtTheStartLosesNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		crashed, log := spoolAndTruncate(t, path, path+"-spool"), openTestLog(t, path)
		requireNoError(t, os.WriteFile(path, []byte(`{"partial`), 0o600))
		defer failLogReads(t, log)()
		requireNoError(t, log.openSpool(path+"-spool"))
		expireRecentEntries(t, log)
		requireEveryEntry(t, "", crashed, log)
	})
}

func TestTruncationOfAnUnreadableLogLosesNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		log := openTestLog(t, path)
		requireNoError(t, errors.Join(log.append(auditEntry{}), os.Truncate(path, 0)))
		restoreReads := failLogReads(t, log)
		expireRecentEntries(t, log)
		restoreReads()
		log.maintain()
		requireEveryEntry(t, "", log)
	})
}

func TestWriteOnlySpoolKeepsItsContentAndStopsGrowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spool := &auditSpool{prefix: filepath.Join(t.TempDir(), "spool"), readErrs: [2]error{os.ErrPermission}, readAt: time.Now()}
		requireNoError(t, os.WriteFile(spool.getPath(1), []byte("unread"), 0o600))
		for range 3 {
			if err := spool.saveLines(slices.Repeat([]spoolLine{{text: []byte("entry\n")}}, maxReplayCount+1)); !errors.Is(err, os.ErrPermission) {
				t.Errorf("saveLines returns %v, expected the read error", err)
			}
		}
		if content, err := os.ReadFile(spool.getPath(1)); string(content) != "unread" {
			t.Errorf("the older file has changed to %d bytes (error: %v)", len(content), err)
		}
		content, err := os.ReadFile(spool.getPath(0))
		requireNoError(t, errors.Join(err, spool.closeFiles()))
		if lineCount := bytes.Count(content, []byte("entry")); lineCount != maxReplayCount+1 {
			t.Errorf("the spool has %d lines, expected %d", lineCount, maxReplayCount+1)
		}
	})
}
