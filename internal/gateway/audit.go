package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clock"
)

const (
	auditFormatVersion = 1
	auditCheckInterval = time.Second
	closeRetryInterval = 10 * time.Millisecond
	runIDLength        = 12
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
	CorrectedID   string    `json:"corrects,omitempty"` // of an entry that reached the file only after its request was refused
}

func (e auditEntry) withResult(version maskstore.Version, failure *problem) auditEntry {
	e.Outcome = getOutcome(failure)
	if !version.IsZero() && e.Outcome != problemNotFound.Code {
		e.Version = version.String()
	}
	return e
}

// auditRequest is one call that waits for the audit log's writer.
type auditRequest struct {
	line         []byte      // nil for a check of the file
	isRetained   bool        // the request stays in the queue until its line is on disk
	mayBeWritten atomic.Bool // line may be in the file, even if the call has failed
	isDurable    atomic.Bool // line is on disk, even if a later line of its batch has failed
	result       chan error
}

// auditLog appends entries durably. One goroutine writes all waiting entries with one fsync,
// so that a blocked disk holds no caller beyond its timeout.
type auditLog struct {
	auditWriter   // belongs to drainQueue
	runID         string
	logger        *slog.Logger
	timeout       time.Duration // of an append
	entryCount    atomic.Uint64
	errorCount    atomic.Uint64
	durableCount  atomic.Int64
	isFailing     atomic.Bool // no entry has been appended since the last failure
	spoolWarnedAt time.Time   // belongs to drainQueue

	mutex      sync.Mutex
	queue      []*auditRequest
	isDraining bool
	isClosed   bool
}

func openAuditLog(path string, logger *slog.Logger, timeout time.Duration) (*auditLog, error) {
	file, err := openAuditFile(path, os.O_CREATE)
	if err != nil {
		return nil, fmt.Errorf("audit_log_file: %w", err)
	}
	if !file.isAt(path) { // Every append would take this for a rotation, and repeat without end.
		return nil, errors.Join(fmt.Errorf("audit_log_file %s changed its identity when it was opened", path), file.close())
	}
	return &auditLog{auditWriter: auditWriter{path: path, file: file}, runID: rand.Text()[:runIDLength], logger: logger, timeout: timeout}, nil
}

// append returns nil once entry is on disk.
func (a *auditLog) append(entry auditEntry) error { return a.submitEntry(entry, false, a.timeout) }

// appendOutcome is append for a write that cannot be undone. After a failure, entry precedes the next one that is written.
func (a *auditLog) appendOutcome(entry auditEntry) { _ = a.submitEntry(entry, true, a.timeout) }

func (a *auditLog) submitEntry(entry auditEntry, isRetained bool, timeout time.Duration) error {
	request := &auditRequest{line: a.encodeEntry(&entry), isRetained: isRetained}
	err := a.submitRequest(request, timeout)
	if err == nil {
		a.isFailing.Store(false)
	}
	if request.isDurable.Load() {
		return nil
	}
	if request.mayBeWritten.Load() && !isRetained && entry.Record != "" {
		entry.CorrectedID, entry.Version, entry.Outcome = entry.ID, "", problemAuditUnavailable.Code
		a.enqueueRequest(&auditRequest{line: a.encodeEntry(&entry), isRetained: true})
	}
	return err
}

// encodeEntry gives entry its ID and time, and returns its line.
func (a *auditLog) encodeEntry(entry *auditEntry) []byte {
	entry.Format, entry.Time = auditFormatVersion, time.Now().UTC()
	entry.ID = a.runID + "-" + strconv.FormatUint(a.entryCount.Add(1), 10)
	text, _ := json.Marshal(entry) // It fails only for a year beyond 9999.
	return append(text, '\n')
}

// enqueueRequest returns false if the log is closed.
func (a *auditLog) enqueueRequest(request *auditRequest) bool {
	request.result = make(chan error, 1)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return false
	}
	a.queue = append(a.queue, request)
	if !a.isDraining {
		a.isDraining = true
		go a.drainQueue()
	}
	return true
}

// submitRequest queues request and waits for its result. It logs only the first of consecutive failures.
func (a *auditLog) submitRequest(request *auditRequest, timeout time.Duration) (err error) {
	if !a.enqueueRequest(request) {
		return os.ErrClosed
	}
	select {
	case err = <-request.result:
	case <-time.After(timeout):
		err = fmt.Errorf("%s has been blocked for %v: %w", a.path, timeout, os.ErrDeadlineExceeded)
		a.mutex.Lock()
		request.mayBeWritten.Store(!slices.Contains(a.queue, request))
		a.queue = slices.DeleteFunc(a.queue, func(queued *auditRequest) bool { return queued == request && !queued.isRetained })
		a.mutex.Unlock()
	}
	if err != nil {
		a.errorCount.Add(1)
		if !a.isFailing.Swap(true) {
			a.logger.Error("cannot write the audit log; operations are refused until it can be written", "error", err)
		}
	}
	return err
}

// drainQueue serves the queue until that has only retained requests that have just failed.
func (a *auditLog) drainQueue() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for failedCount := 0; len(a.queue) > failedCount; {
		// A stream has no fsync to share. Its requests stay queued, so that those that time out need no line and no correction.
		isStream, batchLength := !a.file.info.Mode().IsRegular(), len(a.queue)
		if isStream {
			batchLength = 1
		}
		requests := slices.Clone(a.queue[:batchLength])
		a.queue = a.queue[batchLength:]
		a.mutex.Unlock()
		var lines [][]byte
		for _, request := range requests {
			if request.line != nil {
				lines = append(lines, request.line)
			}
		}
		progress, err := a.commitLines(lines)
		a.reportSpoolError(a.spoolErr)
		a.durableCount.Add(int64(progress.durableCount))
		a.mutex.Lock()
		if isStream && err != nil {
			requests, a.queue = append(requests, a.queue...), nil
		}
		var failed []*auditRequest
		lineIndex := 0
		for _, request := range requests {
			if request.line != nil {
				request.mayBeWritten.Store(lineIndex < progress.writtenCount)
				request.isDurable.Store(lineIndex < progress.durableCount)
				lineIndex++
			}
			request.result <- err
			if request.isRetained && !request.isDurable.Load() {
				failed = append(failed, &auditRequest{line: request.line, isRetained: true, result: make(chan error, 1)})
			}
		}
		a.queue, failedCount = slices.Insert(a.queue, 0, failed...), len(failed)
	}
	a.isDraining = false
}

// reportSpoolError logs at most one warning a minute.
func (a *auditLog) reportSpoolError(err error) {
	if err != nil && time.Since(a.spoolWarnedAt) > time.Minute {
		a.spoolWarnedAt = time.Now()
		a.logger.Warn("cannot keep recent audit entries in state_directory; rotate the audit log only by renaming it", "error", err)
	}
}

func (a *auditLog) maintainPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, auditCheckInterval) {
		a.maintain()
	}
}

// maintain follows a rotation that no append has noticed, and writes the retained entries.
func (a *auditLog) maintain() { _ = a.submitRequest(&auditRequest{}, a.timeout) }

// checkHealth checks the file. After a start or a failure it appends an entry of
// its own, because a gateway that is not ready may get no requests.
func (a *auditLog) checkHealth() (err error) {
	if a.isFailing.Load() || a.entryCount.Load() == 0 {
		err = a.submitEntry(auditEntry{Operation: "resume", Outcome: outcomeOK}, false, healthCheckTimeout)
	} else {
		err = a.submitRequest(&auditRequest{}, healthCheckTimeout)
	}
	if err != nil {
		return fmt.Errorf("cannot write the audit log: %w", err)
	}
	return nil
}

// flushQueue writes the retained entries. It waits for a slow file until that has accepted no line for a.timeout.
func (a *auditLog) flushQueue() error {
	for durableCount, progressAt := a.durableCount.Load(), time.Now(); ; time.Sleep(closeRetryInterval) {
		err := a.submitRequest(&auditRequest{}, a.timeout)
		if count := a.durableCount.Load(); count > durableCount {
			durableCount, progressAt = count, time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(progressAt) >= a.timeout {
			return err
		}
	}
}

// close writes the retained entries. It leaves a blocked file open.
func (a *auditLog) close() error {
	err := a.flushQueue()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isClosed = true
	if a.isDraining {
		return err
	}
	if len(a.queue) == 0 && a.replayCount == 0 {
		err = nil // No entry is lost, as when a pipe's reader has stopped first.
	}
	return errors.Join(err, a.file.file.Close(), a.spool.closeFiles())
}
