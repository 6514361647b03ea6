package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clock"
)

const (
	auditFormatVersion = 1
	auditSyncInterval  = time.Second
	runIDLength        = 12

	// A rotation that copies and truncates the file drops what was appended between the two steps.
	// So the entries of the last replayPeriod, up to maxReplayCount, are appended again after a truncation.
	replayPeriod   = 30 * time.Second
	maxReplayCount = 1 << 16

	// creationTimeout is how long a rotation that has renamed the file may take to create the next one.
	// If the gateway were first, logrotate would report an error and move the new file out of the rotation.
	creationTimeout       = 50 * time.Millisecond
	creationRetryInterval = time.Millisecond
)

// auditEntry is one line of the audit log, in JSON.
type auditEntry struct {
	Format        int       `json:"format"`
	ID            string    `json:"id"` // identifies the copies of an entry that was appended again
	Time          time.Time `json:"time"`
	Client        string    `json:"client"`
	Address       string    `json:"address"`
	Operation     string    `json:"operation"`
	IsConditional bool      `json:"conditional,omitempty"`
	Record        string    `json:"record"` // the record ID, never the key
	Version       string    `json:"version,omitempty"`
	Outcome       string    `json:"outcome"`
}

func (e auditEntry) withResult(version maskstore.Version, failure *problem) auditEntry {
	e.Outcome = getOutcome(failure)
	if !version.IsZero() && e.Outcome != problemNotFound.Code {
		e.Version = version.String()
	}
	return e
}

type recentLine struct {
	text      []byte
	writtenAt time.Time
}

// auditLog appends entries to whichever file is at a path. An entry is in that file when
// append returns, and on disk after the next maintain.
type auditLog struct {
	path       string
	runID      string
	logger     *slog.Logger
	entryCount atomic.Uint64
	errorCount atomic.Uint64

	mutex       sync.Mutex
	file        *auditFile
	recentLines []recentLine
	replayCount int   // the number of final recentLines that a truncation may have dropped
	isDirty     bool  // a write followed the last fsync
	writeError  error // of the last append
	syncError   error // of the last maintain; appends fail while it is set
}

func openAuditLog(path string, logger *slog.Logger) (*auditLog, error) {
	file, err := openAuditFile(path, os.O_CREATE)
	if err != nil {
		return nil, fmt.Errorf("audit_log_file: %w", err)
	}
	if !file.isAt(path) { // Every append would take this for a rotation, and repeat without end.
		return nil, errors.Join(fmt.Errorf("audit_log_file %s changed its identity when it was opened", path), file.close())
	}
	return &auditLog{path: path, runID: rand.Text()[:runIDLength], logger: logger, file: file}, nil
}

func (a *auditLog) append(entry auditEntry) error {
	now := time.Now()
	entry.Format, entry.Time = auditFormatVersion, now.UTC()
	entry.ID = a.runID + "-" + strconv.FormatUint(a.entryCount.Add(1), 10)
	text, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.syncError != nil {
		return a.syncError
	}
	err = a.appendLocked(recentLine{append(text, '\n'), now})
	a.recordResult(&a.writeError, err)
	return err
}

// appendLocked checks the path after the write too, because a rotation may have compressed and removed the file just before it.
// Each further iteration takes another rotation.
func (a *auditLog) appendLocked(line recentLine) error {
	for {
		if err := a.followRotation(); err != nil {
			return err
		}
		a.isDirty = true
		if err := a.file.writeLine(line.text); err != nil {
			return err
		}
		if a.file.isAt(a.path) && !a.file.isTruncated() {
			a.recentLines = append(a.recentLines, line)
			a.pruneRecentLines(line.writtenAt)
			return nil
		}
	}
}

func (a *auditLog) pruneRecentLines(now time.Time) {
	for len(a.recentLines) > a.replayCount && (len(a.recentLines) > maxReplayCount || now.Sub(a.recentLines[0].writtenAt) > replayPeriod) {
		a.recentLines[0], a.recentLines = recentLine{}, a.recentLines[1:]
	}
}

// followRotation reopens a path that names another file or none, and makes up for a truncation. The caller holds a.mutex.
func (a *auditLog) followRotation() error {
	if a.file.isTruncated() {
		a.file.forgetTruncation()
		a.replayCount = len(a.recentLines)
	}
	if !a.file.isAt(a.path) {
		next, err := a.openNextFile()
		if err != nil {
			return err
		}
		previous := a.file
		a.file = next
		if err := previous.close(); err != nil {
			return err
		}
	}
	for ; a.replayCount > 0; a.replayCount-- {
		a.isDirty = true
		if err := a.file.writeLine(a.recentLines[len(a.recentLines)-a.replayCount].text); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditLog) openNextFile() (*auditFile, error) {
	for deadline := time.Now().Add(creationTimeout); !a.isFailing() && time.Now().Before(deadline); time.Sleep(creationRetryInterval) {
		if file, err := openAuditFile(a.path, 0); err == nil {
			return file, nil
		}
	}
	return openAuditFile(a.path, os.O_CREATE)
}

func (a *auditLog) isFailing() bool { return a.writeError != nil || a.syncError != nil }

// recordResult stores err in *field, and logs only the first of consecutive failures. The caller holds a.mutex.
func (a *auditLog) recordResult(field *error, err error) {
	if err != nil {
		a.errorCount.Add(1)
		if *field == nil {
			a.logger.Error("cannot write the audit log; operations are refused until it can be written", "error", err)
		}
	}
	*field = err
}

func (a *auditLog) maintainPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, auditSyncInterval) {
		a.maintain()
	}
}

// maintain follows a rotation that no append has noticed, and syncs the file. One goroutine calls it.
func (a *auditLog) maintain() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := a.followRotation()
	a.pruneRecentLines(time.Now())
	if file := a.file; a.isDirty || a.syncError != nil {
		a.isDirty = false
		a.mutex.Unlock()
		// followRotation syncs a file before it closes it.
		if syncError := file.sync(); !errors.Is(syncError, os.ErrClosed) {
			err = errors.Join(err, syncError)
		}
		a.mutex.Lock()
	}
	a.recordResult(&a.syncError, err)
}

// checkHealth returns an error unless the last append and the last fsync succeeded. Otherwise it first
// tries an entry of its own, because a gateway that is not ready may get no requests.
func (a *auditLog) checkHealth() error {
	a.mutex.Lock()
	isFailing := a.isFailing()
	a.mutex.Unlock()
	if !isFailing && a.entryCount.Load() > 0 {
		return nil
	}
	if err := a.append(auditEntry{Operation: "resume", Outcome: outcomeOK}); err != nil {
		return fmt.Errorf("cannot write the audit log: %w", err)
	}
	return nil
}

func (a *auditLog) close() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := a.followRotation()
	a.syncError = os.ErrClosed
	return errors.Join(err, a.file.close())
}
