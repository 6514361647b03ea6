package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

const (
	flushInterval      = time.Second
	closeRetryInterval = 10 * time.Millisecond
	runIDLength        = 12
)

// Options are the arguments of Open. Exactly one of Directory and PipePath is set.
type Options struct {
	// Directory receives the segment files. Open creates it.
	Directory string
	// PipePath names an existing pipe or device.
	PipePath string
	// Timeout is how long a caller waits for its entry.
	Timeout time.Duration
	Logger  *slog.Logger
	// WrapFile, unless nil, is applied to each opened file, so that a test can inject faults.
	WrapFile func(*os.File) File
}

// File has the methods of *os.File that change a file's content.
type File interface {
	io.Writer
	Sync() error
	Truncate(size int64) error
}

// Log is safe for concurrent use.
type Log struct {
	queue   *queue
	runID   string
	logger  *slog.Logger
	timeout time.Duration

	entryCount atomic.Uint64
	errorCount atomic.Uint64
	isFailing  atomic.Bool // no entry has been appended since the last failure
}

// Open opens the log. A full disk does not fail it, because the log resumes by itself once there is space.
func Open(options Options) (*Log, error) {
	if options.WrapFile == nil {
		options.WrapFile = func(file *os.File) File { return file }
	}
	l := &Log{runID: rand.Text()[:runIDLength], logger: options.Logger, timeout: options.Timeout}
	var destination sink
	var err error
	if options.PipePath != "" {
		destination, err = openPipeSink(options)
	} else {
		destination, err = openSegmentSink(options, l.runID, l.reportDamage)
	}
	if err != nil {
		return nil, err
	}
	l.queue = newQueue(destination)
	return l, nil
}

// Append returns nil once entry is on disk. After an error the caller must refuse its request,
// and the log either lacks entry or gets a correction for it.
func (l *Log) Append(ctx context.Context, entry Entry) error {
	entry = l.completeEntry(entry)
	request := newRequest(entry.encodeLine(), discardAfterFailure)
	err := l.appendLine(ctx, request)
	if errors.Is(err, errMayBeWritten) && entry.Operation != operationResume {
		l.queue.add(newRequest(l.completeEntry(entry.newCorrection()).encodeLine(), retainAfterFailure))
	}
	return err
}

// AppendOutcome is Append for an operation that cannot be undone. After a failure,
// the log retains entry in memory, and writes it before any later entry.
func (l *Log) AppendOutcome(ctx context.Context, entry Entry) {
	_ = l.appendLine(ctx, newRequest(l.completeEntry(entry).encodeLine(), retainAfterFailure))
}

// CheckBlocked returns an error while one write has been running for the timeout. Append then fails at once.
func (l *Log) CheckBlocked() error {
	if l.queue.getCommitDuration() < l.timeout {
		return nil
	}
	err := newBlockedError(l.timeout)
	l.reportFailure(err)
	return err
}

// CheckHealth checks the destination until ctx ends. After a start or a failure it appends
// an entry of its own, because a gateway that is not ready may get no requests.
func (l *Log) CheckHealth(ctx context.Context) (err error) {
	if l.isFailing.Load() || l.entryCount.Load() == 0 {
		err = l.Append(ctx, Entry{Operation: operationResume, Outcome: OutcomeOK})
	} else {
		err = l.Flush(ctx)
	}
	if err != nil {
		return fmt.Errorf("cannot write the audit log: %w", err)
	}
	return nil
}

// Flush writes the retained entries, checks the destination, and closes a segment that is due.
func (l *Log) Flush(ctx context.Context) error {
	return l.submitRequest(ctx, newRequest(nil, discardAfterFailure))
}

// FlushPeriodically calls Flush until ctx ends, so that an idle log also rotates and recovers.
func (l *Log) FlushPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, flushInterval) {
		_ = l.Flush(ctx) // It has logged and counted the error.
	}
}

// ErrorCount returns the number of failed calls and of damaged segments.
func (l *Log) ErrorCount() uint64 { return l.errorCount.Load() }

// Close writes the retained entries, and returns an error if some are lost. It waits for a slow
// destination until that has accepted no entry for the timeout, and leaves a blocked file open.
func (l *Log) Close() error {
	committedCount := l.queue.committedCount.Load()
	progressAt := time.Now()
	for {
		err := l.Flush(context.Background())
		if count := l.queue.committedCount.Load(); count > committedCount {
			committedCount = count
			progressAt = time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(progressAt) >= l.timeout {
			return l.queue.close(err)
		}
		time.Sleep(closeRetryInterval)
	}
}

func (l *Log) completeEntry(entry Entry) Entry {
	entry.Format = formatVersion
	entry.ID = l.runID + "-" + strconv.FormatUint(l.entryCount.Add(1), 10)
	entry.Time = time.Now().UTC()
	return entry
}

func (l *Log) appendLine(ctx context.Context, r *request) error {
	err := l.submitRequest(ctx, r)
	if err == nil {
		l.isFailing.Store(false)
	}
	return err
}

// submitRequest queues r and waits for its result.
func (l *Log) submitRequest(ctx context.Context, r *request) error {
	if err := l.CheckBlocked(); err != nil {
		if r.policy == retainAfterFailure {
			l.queue.add(r)
		}
		return err
	}
	l.queue.add(r)
	var err error
	select {
	case err = <-r.result:
	case <-time.After(l.timeout):
		err = l.queue.cancel(r, newBlockedError(l.timeout))
	case <-ctx.Done():
		return l.queue.cancel(r, ctx.Err())
	}
	if err != nil {
		l.reportFailure(err)
	}
	return err
}

func newBlockedError(duration time.Duration) error {
	return fmt.Errorf("a write has been blocked for %v: %w", duration, os.ErrDeadlineExceeded)
}

// reportFailure logs only the first of consecutive failures.
func (l *Log) reportFailure(err error) {
	l.errorCount.Add(1)
	if !l.isFailing.Swap(true) {
		l.logger.Error("cannot write the audit log; operations are refused until it can be written", "error", err)
	}
}

func (l *Log) reportDamage(path string) {
	l.errorCount.Add(1)
	l.logger.Error("another program has changed, moved or removed the open segment of the audit log, "+
		"so its entries may be lost; archive only files that end with "+closedSuffix, "path", path)
}
