package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// lastExportFile, in the state directory, has a ExportHistory. Unlike a record, it survives the loss of the servers' disks.
const lastExportFile = "last-export.json"

// reserveExportNumber returns 0 if it cannot use the file. That must not prevent a backup, and saveLastExport reports a lasting error.
func reserveExportNumber(stateDirectory string) (number uint64) {
	err := updateLastExport(stateDirectory, func(history *ExportHistory, loadErr error) error {
		number = history.ReserveNumber()
		return loadErr
	})
	if err != nil {
		return 0
	}
	return number
}

// saveLastExport records a successful export, and replaces a damaged file.
func saveLastExport(stateDirectory string, header archive.Header, number uint64, omittedIDs []string) error {
	return updateLastExport(stateDirectory, func(history *ExportHistory, _ error) error {
		if number == 0 {
			number = history.ReserveNumber()
		}
		history.AddExport(header, number, omittedIDs...)
		return nil
	})
}

// saveRestore records the start or the end of a restore under the map suspended.
// It keeps a damaged file, which must not prevent the restore, but does prevent the end of the suspension.
func saveRestore(stateDirectory string, suspended *cluster.Map, header archive.Header, isFinished bool) error {
	isDamaged := false
	err := updateLastExport(stateDirectory, func(history *ExportHistory, loadErr error) error {
		history.Restores.AddRestore(suspended, header, isFinished)
		isDamaged = loadErr != nil
		return loadErr
	})
	if isDamaged {
		return nil
	}
	return err
}

// updateLastExport rewrites the file under its lock, unless edit returns an error.
func updateLastExport(stateDirectory string, edit func(history *ExportHistory, loadErr error) error) error {
	if stateDirectory == "" {
		return nil
	}
	if err := atomicfile.CreateDirectory(stateDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(stateDirectory, "last-export.lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	history, err := loadLastExport(stateDirectory)
	if err := edit(&history, err); err != nil {
		return err
	}
	encoded, err := json.Marshal(history)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(stateDirectory, lastExportFile), encoded, 0o600)
}

// loadLastExport returns the zero history if no export has used the state directory.
func loadLastExport(stateDirectory string) (history ExportHistory, err error) {
	path := filepath.Join(stateDirectory, lastExportFile)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &history)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return history, fmt.Errorf("read the time of the last export from %s: %w", path, err)
	}
	return history, nil
}
