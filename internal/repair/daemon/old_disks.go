package daemon

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	oldDiskDirectoryName = "old-disks"
	// oldDiskSaveInterval is the least time between two saves for one server.
	oldDiskSaveInterval = time.Minute
)

// oldDiskDirectory has an empty file, named by its ID, for each server that was found active on an old disk.
// The operator dismisses the finding by deleting the directory.
type oldDiskDirectory struct {
	path   string
	logger *slog.Logger

	mutex    sync.Mutex
	savedAt  map[string]time.Time
	unsaved  map[string]bool
	isSaving bool
}

func newOldDiskDirectory(stateDirectory string, logger *slog.Logger) *oldDiskDirectory {
	path := filepath.Join(stateDirectory, oldDiskDirectoryName)
	return &oldDiskDirectory{path: path, logger: logger, savedAt: map[string]time.Time{}, unsaved: map[string]bool{}}
}

// saveServers implements agent.Options.SaveOldDisks.
func (d *oldDiskDirectory) saveServers(serverIDs []string) (isSaved bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, id := range serverIDs {
		if time.Since(d.savedAt[id]) >= oldDiskSaveInterval && !d.unsaved[id] {
			d.logger.Error("a server was activated on an old copy of its disk, so acknowledged writes may be lost", "server", id)
			d.unsaved[id] = true
		}
	}
	if len(d.unsaved) > 0 && !d.isSaving {
		d.isSaving = true
		go d.writeFiles(slices.Collect(maps.Keys(d.unsaved)))
	}
	return len(d.unsaved) == 0
}

// writeFiles leaves a failure to the next call of saveServers. The save of the positions reports a failing state directory.
func (d *oldDiskDirectory) writeFiles(serverIDs []string) {
	err := atomicfile.CreateDirectory(d.path, 0o700)
	for _, id := range serverIDs {
		err = errors.Join(err, atomicfile.Write(filepath.Join(d.path, id), nil, 0o600))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isSaving = false
	if err != nil {
		return
	}
	for _, id := range serverIDs {
		d.savedAt[id] = time.Now()
		delete(d.unsaved, id)
	}
}

func (d *oldDiskDirectory) listServers() ([]string, error) {
	d.mutex.Lock()
	serverIDs := slices.Collect(maps.Keys(d.unsaved))
	d.mutex.Unlock()
	files, err := os.ReadDir(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if isTemporary := strings.HasPrefix(file.Name(), "."); !isTemporary {
			serverIDs = append(serverIDs, file.Name())
		}
	}
	slices.Sort(serverIDs)
	return slices.Compact(serverIDs), nil
}
