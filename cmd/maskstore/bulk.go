package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/bulk"
)

// A bulk command allocates each value several times and retains little, so by default it
// would collect garbage hundreds of times a second. The limit keeps the process under 512 MiB.
const (
	bulkGCPercent   = 800
	bulkMemoryLimit = 320 << 20
)

// bulkFlags are the flags that import, export and restore share.
type bulkFlags struct {
	options       bulk.WriteOptions
	conflictsPath string
}

func (f *bulkFlags) addCommonFlags(command *cobra.Command, configName string) {
	addConfigFlag(command, configName)
	addTimeoutFlag(command, bulk.DefaultTimeout)
	command.Flag("timeout").Usage += ", for each record"
	addJSONFlag(command)
	command.Flags().Float64Var(&f.options.RecordsPerSecond, "rate", 0, "process at most `N` records per second (default no limit)")
	command.Flags().IntVar(&f.options.Concurrency, "concurrency", bulk.DefaultConcurrency, "number of records in flight")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if rate := f.options.RecordsPerSecond; !(rate >= 0) { // also NaN
			return newUsageError("--rate is %v, expected a positive number of records per second", rate)
		}
		if f.options.Concurrency < 1 || f.options.Concurrency > bulk.DefaultConcurrency {
			return newUsageError("--concurrency is %d, expected 1 to %d", f.options.Concurrency, bulk.DefaultConcurrency)
		}
		if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetGCPercent(bulkGCPercent)
			debug.SetMemoryLimit(bulkMemoryLimit)
		}
		f.options.Timeout, f.options.Progress = getTimeout(command), command.ErrOrStderr()
		return nil
	}
}

func (f *bulkFlags) addWriteFlags(command *cobra.Command) {
	f.addCommonFlags(command, "client.toml")
	command.Flags().BoolVar(&f.options.Overwrite, "overwrite", false, "use ordinary writes, which also replace edited records")
	command.Flags().StringVar(&f.conflictsPath, "conflicts", "", "list the records that kept a different value in the new `FILE`, as JSON lines")
}

// runWrites calls write with the options from the flags.
func (f *bulkFlags) runWrites(write func(bulk.WriteOptions) (bulk.Counts, error)) (bulk.Counts, error) {
	if f.conflictsPath == "" {
		return write(f.options)
	}
	file, err := os.OpenFile(f.conflictsPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return bulk.Counts{}, fmt.Errorf("--conflicts: %w", err)
	}
	options, encoder := f.options, json.NewEncoder(file)
	options.OnConflict = func(key string, outcome bulk.Outcome) error {
		return encoder.Encode(map[string]any{"key": key, "reason": outcome})
	}
	counts, err := write(options)
	return counts, errors.Join(err, file.Close())
}

func connectBulkCluster(command *cobra.Command) (*bulk.Cluster, error) {
	s, err := openSession(command)
	if err != nil {
		return nil, err
	}
	keyring, err := s.config.LoadKeyring(s.store.Map())
	if err != nil {
		return nil, errors.Join(err, s.coordinator.Close())
	}
	return bulk.NewCluster(s.coordinator, s.store, keyring, s.credentials.Identity()), nil
}

func printCounts(output io.Writer, counts bulk.Counts) {
	fmt.Fprintf(output, "stored %d, skipped %d\n", counts.Stored, counts.Skipped)
	for _, reason := range []struct {
		count int64
		text  string
	}{
		{counts.SkippedIdentical, "already have this value"},
		{counts.SkippedEdited, "keep an edit (--overwrite would replace it)"},
		{counts.SkippedImported, "keep a different value from another import"},
	} {
		if reason.count > 0 {
			fmt.Fprintf(output, "  %d %s\n", reason.count, reason.text)
		}
	}
}

func printBackupSummary(output io.Writer, action string, summary bulk.BackupSummary) {
	fmt.Fprintf(output, "%s %d records (%d tombstones, %d value bytes) of cluster %s as of %s\nchecksum %s\n",
		action, summary.RecordCount, summary.TombstoneCount, summary.ValueBytes,
		summary.ClusterID, summary.StartedAt.Format(time.RFC3339), summary.Checksum)
}
