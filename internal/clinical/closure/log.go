package closure

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// The marks of a closed chart can be lost with the servers' disks, and an earlier backup lacks them. So the
// administrator's directory has one file for each closed chart, closed-charts/CLUSTER/CHART.json.

const (
	logFormat = 1
	logSuffix = ".json"
)

// Log has the closed charts of one cluster.
type Log struct{ directory string }

// logEntry has the keys that FindKeys has returned, so that a repetition needs no scan.
type logEntry struct {
	Format    int      `json:"format"`
	PatientID string   `json:"patient"`
	Keys      []string `json:"keys"`
}

// NewLog returns the log of clusterID, which is beside the log of erasures at erasureLogPath.
func NewLog(erasureLogPath, clusterID string) Log {
	return Log{filepath.Join(filepath.Dir(erasureLogPath), "closed-charts", url.PathEscape(clusterID))}
}

func (l Log) saveEntry(entry logEntry) error {
	encoded, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(l.directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(l.directory, url.PathEscape(entry.PatientID)+logSuffix), encoded, 0o600)
}

func (l Log) readEntries() (entries []logEntry, err error) {
	files, err := os.ReadDir(l.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), logSuffix) { // An interrupted write leaves a temporary file.
			continue
		}
		var entry logEntry
		path := filepath.Join(l.directory, file.Name())
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &entry)
		}
		if err == nil && entry.Format != logFormat {
			err = fmt.Errorf("the format is %d, expected %d", entry.Format, logFormat)
		}
		if err != nil {
			return nil, fmt.Errorf("read the closed chart %s: %w", path, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// RepeatClosures closes the charts of own, which is the log of c, and those of foreign, which it adds to own.
// It directly precedes the end of a suspension, because its writes would look like edits to a further restore.
func RepeatClosures(ctx context.Context, c *bulk.Cluster, options bulk.Options, own Log, foreign ...Log) error {
	ctx = records.WithSuspendedPartitions(ctx)
	for _, log := range slices.Concat([]Log{own}, foreign) {
		entries, err := log.readEntries()
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if log != own {
				err = own.saveEntry(entry)
			}
			if err == nil {
				err = closeRecords(ctx, c, options, entry, true)
			}
			if err != nil {
				return fmt.Errorf("close the chart %q again: %w", entry.PatientID, err)
			}
		}
	}
	return nil
}
