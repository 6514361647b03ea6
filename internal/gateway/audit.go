package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore"
)

const auditFormatVersion = 1

// auditEntry is one line of the audit log, in JSON.
type auditEntry struct {
	Format    int       `json:"format"`
	Time      time.Time `json:"time"`
	Client    string    `json:"client"`
	Address   string    `json:"address"`
	Operation string    `json:"operation"`
	Record    string    `json:"record"` // the record ID, never the key
	Version   string    `json:"version,omitempty"`
	Outcome   string    `json:"outcome"`
}

func (e auditEntry) withResult(version maskstore.Version, failure *problem) auditEntry {
	e.Outcome = getOutcome(failure)
	if failure == nil {
		e.Version = version.String()
	}
	return e
}

// auditLog appends entries to a file. An entry is with the operating system when append
// returns, and on disk after the next maintain.
type auditLog struct {
	path       string
	logger     *slog.Logger
	errorCount atomic.Uint64

	mutex      sync.Mutex
	file       *os.File // replaced only by maintain
	isTorn     bool     // the last append wrote part of a line
	isDirty    bool     // an append followed the last fsync
	writeError error    // of the last append
	syncError  error    // of the last maintain; appends fail while it is set
}

func openAuditLog(path string, logger *slog.Logger) (*auditLog, error) {
	file, err := openForAppend(path)
	if err != nil {
		return nil, fmt.Errorf("audit_log_file: %w", err)
	}
	return &auditLog{path: path, logger: logger, file: file, isTorn: endsWithPartialLine(path)}, nil
}

// endsWithPartialLine reports whether a power loss or a full disk cut off the file's last entry.
func endsWithPartialLine(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

func openForAppend(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func (a *auditLog) append(entry auditEntry) error {
	entry.Format, entry.Time = auditFormatVersion, time.Now().UTC()
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	line = append(line, '\n')

	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.syncError != nil {
		return a.syncError
	}
	if a.isTorn {
		line = append([]byte{'\n'}, line...)
	}
	byteCount, err := a.file.Write(line)
	if byteCount > 0 {
		a.isTorn, a.isDirty = line[byteCount-1] != '\n', true
	}
	a.recordResult(&a.writeError, err)
	return err
}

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
	for ticks := time.Tick(auditSyncInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			a.maintain()
		}
	}
}

// maintain syncs the file, and reopens the path if log rotation has renamed or removed it.
// One goroutine calls it.
func (a *auditLog) maintain() {
	a.mutex.Lock()
	file, needsSync := a.file, a.isDirty || a.syncError != nil
	replacement, err := a.openIfRotated()
	if replacement != nil {
		a.file, a.isTorn, a.writeError = replacement, false, nil
		defer file.Close()
	}
	a.isDirty = false
	a.mutex.Unlock()

	if needsSync {
		err = errors.Join(err, syncRegularFile(file))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordResult(&a.syncError, err)
}

// openIfRotated returns nil if the path still names the open file.
func (a *auditLog) openIfRotated() (*os.File, error) {
	openInfo, err := a.file.Stat()
	if err != nil {
		return nil, err
	}
	if pathInfo, err := os.Stat(a.path); err == nil && os.SameFile(openInfo, pathInfo) {
		return nil, nil
	}
	return openForAppend(a.path)
}

// syncRegularFile does nothing for a pipe or a terminal, where fsync is an error.
func syncRegularFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

// checkHealth returns an error if the last append or the last fsync failed. After a failed
// append it retries with an entry of its own, because a gateway that is not ready may get no requests.
func (a *auditLog) checkHealth() error {
	a.mutex.Lock()
	isFailing := a.writeError != nil || a.syncError != nil
	a.mutex.Unlock()
	if !isFailing {
		return nil
	}
	if err := a.append(auditEntry{Operation: "resume", Outcome: outcomeOK}); err != nil {
		return fmt.Errorf("cannot write the audit log: %w", err)
	}
	return nil
}

func (a *auditLog) close() error { return errors.Join(syncRegularFile(a.file), a.file.Close()) }
