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

	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	positionFileName     = "disk-positions"
	positionSaveInterval = time.Second
	// positionSaveTimeout is how long a save may take before the agent reports that it is not ready.
	positionSaveTimeout = 10 * time.Second
)

// positionFile is a repair.PositionStore in the agent's state directory.
type positionFile struct {
	path   string
	logger *slog.Logger

	mutex         sync.Mutex
	positions     map[string]wire.DiskPosition
	saveStartedAt time.Time // zero unless a save is running
	saveErr       error     // of the last save that has ended
}

// openPositionFile starts without positions if the file is damaged, because no restarted server serves without an agent.
func openPositionFile(stateDirectory string, logger *slog.Logger) *positionFile {
	f := &positionFile{path: filepath.Join(stateDirectory, positionFileName), logger: logger, positions: map[string]wire.DiskPosition{}}
	if err := f.loadPositions(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the servers' disk positions, so a disk that was restored before now is not detected", "file", f.path, "error", err)
	}
	return f
}

func (f *positionFile) loadPositions() error {
	data, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	positions, err := decodePositions(data)
	maps.Copy(f.positions, positions)
	return err
}

func (f *positionFile) GetPosition(serverID string) wire.DiskPosition {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.positions[serverID]
}

func (f *positionFile) SetPosition(serverID string, position wire.DiskPosition) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.positions[serverID] = position
}

// saveUntilDone saves the positions after each interval in which they have changed, and when ctx ends.
func (f *positionFile) saveUntilDone(ctx context.Context) {
	var saved map[string]wire.DiskPosition
	failureReports := rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, positionSaveInterval)
		f.mutex.Lock()
		positions := maps.Clone(f.positions)
		f.mutex.Unlock()
		if maps.Equal(positions, saved) {
			continue
		}
		if err := f.saveAndRecordResult(positions); err != nil {
			failureReports.Do(func() { f.logger.Error("cannot save the servers' disk positions", "file", f.path, "error", err) })
			continue
		}
		saved = positions
	}
}

func (f *positionFile) saveAndRecordResult(positions map[string]wire.DiskPosition) error {
	f.mutex.Lock()
	f.saveStartedAt = time.Now()
	f.mutex.Unlock()
	err := f.savePositions(positions)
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

func (f *positionFile) savePositions(positions map[string]wire.DiskPosition) error {
	data, err := encodePositions(positions)
	if err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(f.path, data, 0o600)
}
