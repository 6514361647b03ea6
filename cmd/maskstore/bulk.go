package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// bulkFlags are the flags that import, export and restore share.
type bulkFlags struct {
	options       bulk.Options
	conflictsPath string
}

func (f *bulkFlags) addCommonFlags(command *cobra.Command, configName string) {
	addConfigFlag(command, configName)
	addTimeoutFlag(command, bulk.DefaultTimeout)
	command.Flag("timeout").Usage += ", for each record"
	addJSONFlag(command)
	command.Flags().Float64Var(&f.options.RecordsPerSecond, "rate", 0, "process at most `N` records per second (default no limit)")
	command.Flags().IntVar(&f.options.Concurrency, "concurrency", bulk.DefaultConcurrency, "maximum number of records in flight")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if rate := f.options.RecordsPerSecond; !(rate >= 0) { // also NaN
			return newUsageError("--rate is %v, expected a positive number of records per second", rate)
		}
		if f.options.Concurrency < 1 || f.options.Concurrency > bulk.DefaultConcurrency {
			return newUsageError("--concurrency is %d, expected 1 to %d", f.options.Concurrency, bulk.DefaultConcurrency)
		}
		if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetGCPercent(bulk.GCPercent)
			debug.SetMemoryLimit(bulk.MemoryLimit)
		}
		f.options.Timeout, f.options.Progress = getTimeout(command), command.ErrOrStderr()
		return nil
	}
}

// runWithConflictsFile calls run with a function that adds a line to the file of --conflicts, if there is one.
func (f *bulkFlags) runWithConflictsFile(run func(addLine func(any) error) error) error {
	if f.conflictsPath == "" {
		return run(func(any) error { return nil })
	}
	if _, err := os.Lstat(f.conflictsPath); err == nil {
		return fmt.Errorf("--conflicts: %s exists, expected the name of a new file", f.conflictsPath)
	}
	// The file appears only at the end, so that an interrupted command can be run again.
	destination := &atomicfile.Destination{Path: f.conflictsPath}
	return atomicfile.WriteToDestination(destination, 0o600, func(output io.Writer) error { return run(json.NewEncoder(output).Encode) })
}

func connectBulkCluster(command *cobra.Command, options bulk.Options) (*bulk.Cluster, error) {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return nil, err
	}
	return openBulkCluster(command.Context(), command, configuration, options)
}

func connectImportCluster(command *cobra.Command, options bulk.Options) (*fhirimport.Cluster, error) {
	connection, err := connectBulkCluster(command, options)
	return &fhirimport.Cluster{Cluster: connection}, err
}

func newBackupCluster(connection *bulk.Cluster) *backup.Cluster {
	return &backup.Cluster{Cluster: connection, Ledgers: &fhirimport.Cluster{Cluster: connection}}
}

func openBulkCluster(
	ctx context.Context, command *cobra.Command, configuration config.Client, options bulk.Options,
) (*bulk.Cluster, error) {
	return bulk.Open(ctx, configuration, options, coordinator.Options{Logger: newWarningLogger(command)})
}

func printCounts(output io.Writer, counts bulk.Counts) {
	fmt.Fprintf(output, "stored %d, skipped %d\n", counts.Stored, counts.Skipped)
	printNonzeroCount(output, "  %d need no change\n", counts.SkippedIdentical)
	printNonzeroCount(output, "  %d keep an edit or a conflicting value\n", counts.SkippedEdited)
	printNonzeroCount(output, "  %d keep an imported value\n", counts.SkippedImported)
	printNonzeroCount(output, "  %d stay erased\n", counts.SkippedErased)
}

func printNonzeroCount(output io.Writer, format string, count int64) {
	if count > 0 {
		fmt.Fprintf(output, format, count)
	}
}

func printBackupSummary(output io.Writer, action string, summary backup.Summary) {
	fmt.Fprintf(output, "%s %d records (%d tombstones, %d value bytes) of cluster %s as of %s\nchecksum %s\n",
		action, summary.RecordCount, summary.TombstoneCount, summary.ValueBytes,
		summary.ClusterID, summary.StartedAt.Format(time.RFC3339), summary.Checksum)
	for _, id := range summary.OmittedRecordIDs {
		fmt.Fprintf(output, "omitted unreadable record %s\n", id)
	}
}
