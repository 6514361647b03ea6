package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/repair/positions"
	"pickett.example/maskstore/internal/util/atomicfile"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	positionFileName     = "disk-positions"
	positionSaveInterval = time.Second
	positionReadTimeout  = 30 * time.Second
	// positionSaveTimeout is how long a save may take before the agent reports that it is not ready.
	positionSaveTimeout = 10 * time.Second
)

// positionFile is a positions.Store in the agent's state directory.
type positionFile struct {
	path     string
	logger   *slog.Logger
	replaced replacedDirectories // never modified

	mutex         sync.Mutex
	entries       map[string]positions.Entry
	saveStartedAt time.Time // zero unless a save is running
	saveErr       error     // of the last save that has ended
}

// openPositionFile retries a failed read for positionReadTimeout, because the first save replaces the file.
// After that, and if the file is damaged, the agent relies on the tables that the servers hold.
func openPositionFile(ctx context.Context, stateDirectory string, logger *slog.Logger) (*positionFile, error) {
	f := &positionFile{path: filepath.Join(stateDirectory, positionFileName), logger: logger, entries: map[string]positions.Entry{}}
	deadline := time.Now().Add(positionReadTimeout)
	data, err := os.ReadFile(f.path)
	for err != nil && !errors.Is(err, fs.ErrNotExist) && time.Now().Before(deadline) {
		logger.Warn("cannot read the servers' disk positions yet", "file", f.path, "error", err)
		if !clock.Sleep(ctx, positionSaveInterval) {
			return nil, err
		}
		data, err = os.ReadFile(f.path)
	}
	if err == nil {
		var entries map[string]positions.Entry
		entries, f.replaced, err = decodePositions(data)
		maps.Copy(f.entries, entries)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the servers' disk positions, so only the servers' tables can show an old disk", "file", f.path, "error", err)
	}
	return f, nil
}

func (f *positionFile) GetEntry(serverID string) positions.Entry {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.entries[serverID]
}

func (f *positionFile) SetEntry(serverID string, entry positions.Entry) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.entries[serverID] = entry
}

func (f *positionFile) ListsAsReplaced(serverID string, directoryID uint64) bool {
	_, isListed := f.replaced[formatReplacedKey(serverID, directoryID)]
	return isListed
}

// saveUntilDone saves the positions after each interval in which they have changed, and when ctx ends.
func (f *positionFile) saveUntilDone(ctx context.Context) {
	var saved map[string]positions.Entry
	failureReports := rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, positionSaveInterval)
		f.mutex.Lock()
		entries := maps.Clone(f.entries)
		f.mutex.Unlock()
		if maps.Equal(entries, saved) {
			continue
		}
		if err := f.saveAndRecordResult(entries); err != nil {
			failureReports.Do(func() { f.logger.Error("cannot save the servers' disk positions", "file", f.path, "error", err) })
			continue
		}
		saved = entries
	}
}

func (f *positionFile) saveAndRecordResult(entries map[string]positions.Entry) error {
	f.mutex.Lock()
	f.saveStartedAt = time.Now()
	f.mutex.Unlock()
	err := f.savePositions(entries)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.saveStartedAt = time.Time{}
	f.saveErr = err
	return err
}

// checkSaved returns an error while saves fail or stall. The agent would then not detect an old disk after its own restart.
func (f *positionFile) checkSaved(now time.Time) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.saveErr != nil {
		return fmt.Errorf("cannot save the servers' disk positions: %w", f.saveErr)
	}
	if !f.saveStartedAt.IsZero() && now.Sub(f.saveStartedAt) > positionSaveTimeout {
		return fmt.Errorf("saving the servers' disk positions in %s has taken over %v", f.path, positionSaveTimeout)
	}
	return nil
}

func (f *positionFile) savePositions(entries map[string]positions.Entry) error {
	data, err := encodePositions(entries, f.replaced)
	if err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(f.path, data, 0o600)
}
