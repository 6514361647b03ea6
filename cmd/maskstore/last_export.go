package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/config"
)

// lastExportFile, in the state directory, has the header of the successful export that started last. Unlike a record, it survives the loss of the servers' disks.
const lastExportFile = "last-export.json"

// saveLastExport keeps the saved header if that export started later.
func saveLastExport(command *cobra.Command, header backup.Header) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil || configuration.StateDirectory == "" {
		return err
	}
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(configuration.StateDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(configuration.StateDirectory, "last-export.lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if saved, err := loadLastExport(configuration); err == nil && saved.ClusterID == header.ClusterID && saved.StartedAt.After(header.StartedAt) {
		return nil
	}
	return atomicfile.Write(filepath.Join(configuration.StateDirectory, lastExportFile), encoded, 0o600)
}

// loadLastExport returns the zero header if no export has used the state directory.
func loadLastExport(configuration config.Client) (header backup.Header, err error) {
	path := filepath.Join(configuration.StateDirectory, lastExportFile)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &header)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return header, fmt.Errorf("read the time of the last export from %s: %w", path, err)
	}
	return header, nil
}
