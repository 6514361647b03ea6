package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// errorReportPeriod is how long an error counts. Pebble repeats a failed compaction after 30 s.
	errorReportPeriod = 45 * time.Second
	// errorDelay separates Pebble's attempts to write a table, which it repeats without a delay of its own.
	errorDelay = time.Second
	// maxFlushTime is the duration after which a periodic flush counts as stalled.
	maxFlushTime = 30 * time.Second
)

// health collects an archive's failures. It has a mutex of its own, because a stalled database may hold every other.
type health struct {
	logger *slog.Logger
	// stopped ends when the database has become unusable for the rest of the process.
	stopped context.Context
	cancel  context.CancelFunc

	mutex          sync.Mutex
	stopCause      error
	corruption     error
	lastError      error
	lastErrorAt    time.Time
	nextAttemptAt  time.Time // errorDelay after the last failed flush or compaction
	flushStartedAt time.Time // zero between the periodic flushes
}

func newHealth(logger *slog.Logger) *health {
	h := &health{logger: logger}
	h.stopped, h.cancel = context.WithCancel(context.Background())
	return h
}

func (h *health) stopArchive(err error) {
	h.logger.Error("the archive has stopped until the agent restarts; repair continues", "error", err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stopCause == nil {
		h.stopCause = fmt.Errorf("it has stopped: %w", err)
	}
	h.cancel()
}

// recoverPanic must be deferred.
func (h *health) recoverPanic() {
	if value := recover(); value != nil {
		h.stopArchive(fmt.Errorf("%v", value))
	}
}

func (h *health) recordError(err error) {
	h.logger.Error("the archive has a problem", "error", err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastError = err
	h.lastErrorAt = time.Now()
}

// recordCorruption lets the archive go on, because its other blocks have values that no server has any more.
func (h *health) recordCorruption(info pebble.DataCorruptionInfo) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.corruption == nil {
		h.corruption = fmt.Errorf("its file %s is damaged", info.Path)
		h.logger.Error("the archive has a damaged file", "path", info.Path, "error", info.Details)
	}
}

func (h *health) setFlushStart(at time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.flushStartedAt = at
}

// checkResponsive returns an error if a request could wait for the database without end.
func (h *health) checkResponsive() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stopCause != nil {
		return h.stopCause
	}
	if !h.flushStartedAt.IsZero() && time.Since(h.flushStartedAt) > maxFlushTime {
		return fmt.Errorf("it has been unable to write for over %v", maxFlushTime)
	}
	return nil
}

func (h *health) listProblems() error {
	err := h.checkResponsive()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.lastErrorAt) < errorReportPeriod {
		err = errors.Join(err, h.lastError)
	}
	return errors.Join(err, h.corruption)
}

// pebbleLogger keeps only errors.
type pebbleLogger struct{ *health }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.recordError(fmt.Errorf(format, arguments...))
}

// Fatalf must not return. It blocks, because a panic in one of Pebble's goroutines would end the agent.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.stopArchive(fmt.Errorf(format, arguments...))
	select {}
}

// newEventListener has no listener that waits, because Pebble may hold its mutex during the call.
func (h *health) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: h.recordCorruption,
		BackgroundError: func(err error) {
			h.recordError(err)
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.nextAttemptAt = time.Now().Add(errorDelay)
		},
	}
}

// waitForNextAttempt precedes the creation of a table, for which Pebble has released its mutex.
func (h *health) waitForNextAttempt() {
	h.mutex.Lock()
	delay := time.Until(h.nextAttemptAt)
	h.mutex.Unlock()
	time.Sleep(delay)
}
