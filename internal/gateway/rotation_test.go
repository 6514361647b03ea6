//go:build unix

package gateway

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

// rotations rotate the file at path as log tools do, and return what they archive. They call betweenSteps in the middle.
var rotations = map[string]func(path string, betweenSteps func()) ([]byte, error){
	"rename, compress and remove": func(path string, betweenSteps func()) ([]byte, error) {
		renameError := os.Rename(path, path+".1")
		archive, err := os.ReadFile(path + ".1")
		betweenSteps()
		return archive, errors.Join(renameError, err, os.Remove(path+".1"))
	},
	"copy and truncate": func(path string, betweenSteps func()) ([]byte, error) {
		archive, err := os.ReadFile(path)
		betweenSteps()
		return archive, errors.Join(err, os.Truncate(path, 0))
	},
}

func openTestLog(t *testing.T, path string) *auditLog {
	log, err := openAuditLog(path, slog.New(slog.DiscardHandler), time.Minute)
	requireNoError(t, err)
	t.Cleanup(func() { _ = log.close() })
	return log
}

// requireEveryEntry requires each entry of logs, which share a path, on a line of its own in archives or in the current file.
func requireEveryEntry(t *testing.T, archives string, logs ...*auditLog) {
	t.Helper()
	current, err := os.ReadFile(logs[0].path)
	requireNoError(t, err)
	isPresent := map[string]bool{}
	for line := range strings.Lines(archives + "\n" + string(current)) {
		var entry auditEntry
		if json.Unmarshal([]byte(line), &entry) == nil { // A copy may end within a line.
			isPresent[entry.ID] = true
		}
	}
	for _, log := range logs {
		for index := range log.entryCount.Load() {
			if id := fmt.Sprint(log.runID, "-", index+1); !isPresent[id] {
				t.Fatalf("entry %s of %d is lost", id, log.entryCount.Load())
			}
		}
	}
}

func TestRotationUnderTwoWritersLosesNoEntry(t *testing.T) {
	for name, rotate := range rotations {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "audit.log")
			logs := []*auditLog{openTestLog(t, path), openTestLog(t, path)}
			var isFinished atomic.Bool
			var writers errgroup.Group
			for _, log := range logs {
				writers.Go(func() (err error) {
					for err == nil && !isFinished.Load() && log.entryCount.Load() < 5000 {
						err = log.append(auditEntry{})
					}
					return err
				})
			}
			appendEntry := func() { requireNoError(t, logs[0].append(auditEntry{})) }
			var archives []string
			for range 20 {
				appendEntry()
				archive, err := rotate(path, appendEntry)
				requireNoError(t, err)
				archives = append(archives, string(archive))
			}
			isFinished.Store(true)
			requireNoError(t, errors.Join(writers.Wait(), logs[0].close(), logs[1].close()))
			requireEveryEntry(t, strings.Join(archives, "\n"), logs...)
		})
	}
}

// A rotation may rename the file between its opening and the sync of its name.
func TestRenamedFileNeedsNoSyncOfItsName(t *testing.T) {
	requireNoError(t, syncFileName(filepath.Join(t.TempDir(), "audit.log")))
}

func TestIdleLogNoticesATruncationAfterTheFileHasRegrown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	idle, busy := openTestLog(t, path), openTestLog(t, path)
	requireNoError(t, errors.Join(idle.append(auditEntry{}), os.Truncate(path, 0), busy.append(auditEntry{}), busy.append(auditEntry{})))
	idle.maintain()
	requireEveryEntry(t, "", idle, busy)
}

func TestLogFailsWhileItsDirectoryIsMissing(t *testing.T) {
	directory := t.TempDir()
	log := openTestLog(t, filepath.Join(directory, "audit.log"))
	requireNoError(t, errors.Join(log.checkHealth(), os.RemoveAll(directory)))
	log.maintain()
	if log.checkHealth() == nil || log.append(auditEntry{}) == nil {
		t.Error("the log is healthy or accepts an entry without a directory")
	}
	requireNoError(t, os.Mkdir(directory, 0o700))
	log.maintain()
	requireNoError(t, errors.Join(log.checkHealth(), log.append(auditEntry{})))
}

// createPipe returns the reader of a new named pipe.
func createPipe(t *testing.T, path string) *os.File {
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	requireNoError(t, err)
	return reader
}

func TestFullPipeRefusesEntriesUntilItIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.pipe")
	reader := createPipe(t, path)
	var err error
	log := openTestLog(t, path)
	for err == nil {
		err = log.append(auditEntry{})
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) || log.checkHealth() == nil {
		t.Fatalf("append to a full pipe returns %v, expected a timeout and a failed health check", err)
	}
	_, err = io.CopyN(io.Discard, reader, 8192)
	requireNoError(t, err)
	for log.checkHealth() != nil { // On a busy machine, pipeRetryTimeout can expire before the write.
		time.Sleep(pipeRetryTimeout)
	}
	requireNoError(t, reader.Close())
	if err := log.append(auditEntry{}); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("append to a closed pipe returns %v, expected EPIPE", err)
	}
}

func TestCopyAndTruncateAroundACrashLosesNoEntry(t *testing.T) {
	for _, truncation := range []string{"never", "before the restart", "after the restart"} {
		path := filepath.Join(t.TempDir(), "audit.log")
		truncateAt := func(step string) {
			if step == truncation {
				requireNoError(t, os.Truncate(path, 0))
			}
		}
		crashed := openTestLog(t, path)
		requireNoError(t, errors.Join(crashed.openSpool(path+"-spool"), crashed.append(auditEntry{})))
		crashed.spool.startedAt = time.Time{} // The next entry goes to the other file.
		requireNoError(t, crashed.append(auditEntry{}))
		truncateAt("before the restart")
		restarted := openTestLog(t, path)
		requireNoError(t, restarted.openSpool(path+"-spool"))
		truncateAt("after the restart")
		restarted.maintain()
		requireEveryEntry(t, "", crashed)
		if entryCount := len(readAuditLog(t, path)); entryCount != 2 {
			t.Errorf("truncated %s, the log has %d entries, expected 2", truncation, entryCount)
		}
	}
}

func TestFailingSpoolRefusesNoEntry(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	log := openTestLog(t, path)
	requireNoError(t, log.openSpool(path+"-spool"))
	requireNoError(t, errors.Join(log.spool.closeFiles(), log.append(auditEntry{}), log.checkHealth()))
	requireEveryEntry(t, "", log)
}

func TestFullSpoolKeepsItsNewestEntry(t *testing.T) {
	const newest = `{"id":"newest","time":"2027-01-01T00:00:01Z"}` + "\n"
	var older []byte
	for index := range maxReplayCount {
		older = fmt.Appendf(older, `999 {"id":"%d","time":"2027-01-01T00:00:00Z"}`+"\n", index)
	}
	path := filepath.Join(t.TempDir(), "audit.log")
	requireNoError(t, errors.Join(os.WriteFile(path+"-spool.0", []byte("999 "+newest), 0o600), os.WriteFile(path+"-spool.1", older, 0o600)))
	log := openTestLog(t, path)
	requireNoError(t, log.openSpool(path+"-spool"))
	log.maintain()
	requireNoError(t, os.Truncate(path, 0))
	log.maintain()
	if content, err := os.ReadFile(path); err != nil || !strings.Contains(string(content), newest) {
		t.Errorf("the log lacks the newest entry after a truncation (error: %v)", err)
	}
}

func TestBlockedSpoolRefusesNoEntry(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	log := openTestLog(t, path)
	requireNoError(t, log.openSpool(path+"-spool"))
	reader, writer, err := os.Pipe()
	requireNoError(t, errors.Join(err, log.spool.files[0].Close()))
	log.spool.files[0], log.timeout = writer, 10*time.Second
	log.spool.addLine(0, make([]byte, 2<<20)) // exceeds the pipe's buffer
	defer func() { _ = reader.Close() }()
	requireNoError(t, errors.Join(log.append(auditEntry{}), log.append(auditEntry{Client: "second"}), log.checkHealth()))

	go log.maintainPeriodically(t.Context())
	requireNoError(t, reader.SetReadDeadline(time.Now().Add(replayPeriod)))
	for lines, line := bufio.NewReader(reader), ""; !strings.Contains(line, "second"); {
		line, err = lines.ReadString('\n')
		requireNoError(t, err)
	}
	requireEveryEntry(t, "", log)
}

func TestFullLogAtTheStartKeepsTheSpool(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	first := openTestLog(t, path)
	requireNoError(t, errors.Join(first.openSpool(path+"-spool"), first.append(auditEntry{}), os.Truncate(path, 0)))
	crashed := openTestLog(t, path)
	crashed.file.writeFile = func(*os.File, []byte) (int, error) { return 0, errors.New("the disk is full") }
	_ = crashed.openSpool(path + "-spool") // Run only logs this error.
	crashed.file.writeFile = (*os.File).Write
	requireNoError(t, crashed.append(auditEntry{}))
	requireEveryEntry(t, "", first, crashed)
	requireNoError(t, errors.Join(os.Truncate(path, 0), openTestLog(t, path).openSpool(path+"-spool")))
	requireEveryEntry(t, "", first, crashed)
}

// requireSpooledEntry appends an entry, and requires that a restart restores every entry of logs after a crash and a truncation.
func requireSpooledEntry(t *testing.T, spoolPrefix string, logs ...*auditLog) {
	t.Helper()
	requireNoError(t, errors.Join(logs[0].append(auditEntry{}), os.Truncate(logs[0].path, 0)))
	requireNoError(t, openTestLog(t, logs[0].path).openSpool(spoolPrefix))
	requireEveryEntry(t, "", logs...)
}

func TestSpoolKeepsEntriesUntilAFullLogAcceptsThem(t *testing.T) {
	for _, isFreed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "audit.log")
			crashed := openTestLog(t, path)
			requireNoError(t, errors.Join(crashed.openSpool(path+"-spool"), crashed.append(auditEntry{})))
			crashed.spool.startedAt = time.Time{} // The next entry goes to the other file.
			requireNoError(t, errors.Join(crashed.append(auditEntry{}), os.Truncate(path, 0)))

			restarted, freeLineCount := openTestLog(t, path), 0
			restarted.file.writeFile = func(file *os.File, text []byte) (int, error) {
				if freeLineCount == 0 {
					return 0, syscall.ENOSPC
				}
				freeLineCount--
				return file.Write(text)
			}
			if err := restarted.openSpool(path + "-spool"); err != nil {
				t.Errorf("openSpool returns the log's error: %v", err)
			}
			time.Sleep(2 * replayPeriod)
			freeLineCount = 1
			restarted.maintain()
			if isFreed {
				freeLineCount = unlimitedBytes
				requireSpooledEntry(t, path+"-spool", restarted, crashed)
			} else {
				requireNoError(t, openTestLog(t, path).openSpool(path+"-spool"))
				requireEveryEntry(t, "", crashed)
			}
		})
	}
}

func TestSpoolOpensOnceItsDirectoryIsWritable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		log, directory := openTestLog(t, path), path+"-state"
		requireNoError(t, os.WriteFile(directory, nil, 0o600))
		if log.openSpool(filepath.Join(directory, "spool")) == nil {
			t.Fatal("openSpool returns no error for a directory that is a regular file")
		}
		requireNoError(t, os.Remove(directory))
		requireSpooledEntry(t, filepath.Join(directory, "spool"), log)
	})
}
