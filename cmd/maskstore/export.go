package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/util/atomicfile"
)

func newExportCommand() *cobra.Command {
	var flags bulkFlags
	var replaceFile, omitUndecryptable bool
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write an encrypted backup of every record",
		Long: `Export reads every value and tombstone by vote, while the cluster serves clients. FILE appears
only once it is complete. It is encrypted with the cluster's secrets, and unreadable without them.

If some records cannot be read, export saves the others as FILE.incomplete and exits with an error.`,
		Example: "  maskstore export --config admin.toml records.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if info, err := os.Lstat(arguments[0]); arguments[0] == "-" || err == nil && !info.Mode().IsRegular() {
				return newUsageError("FILE is %q, expected the path of a regular file", arguments[0])
			} else if err == nil && !replaceFile {
				return newFileExistsError(arguments[0])
			}
			return runExport(command, atomicfile.Destination{Path: arguments[0], MayReplace: replaceFile}, flags.options, omitUndecryptable)
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().BoolVar(&replaceFile, "force", false, "replace FILE, or FILE.incomplete, if it exists")
	command.Flags().BoolVar(&omitUndecryptable, "omit-undecryptable", false, "accept a backup that lacks only the records that do not decrypt")
	return command
}

func newFileExistsError(path string) error {
	return newUsageError("%s exists; choose another name or add --force", path)
}

func runExport(command *cobra.Command, destination atomicfile.Destination, options bulk.Options, omitUndecryptable bool) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	cluster, err := openBulkCluster(command.Context(), command, configuration, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	// A closing terminal must not leave the temporary file behind. Under nohup, SIGHUP stays ignored.
	ctx := command.Context()
	if !signal.Ignored(syscall.SIGHUP) {
		var stop func()
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	result, err := newBackupCluster(cluster).ExportFile(ctx, backup.FileOptions{
		Options: options, Destination: destination, StateDirectory: configuration.StateDirectory, OmitsUndecryptable: omitUndecryptable,
	})
	if errors.Is(err, fs.ErrExist) {
		return errors.Join(newFileExistsError(result.Path), result.IncompleteErr)
	}
	if err != nil {
		return err
	}
	if result.IncompleteErr != nil {
		err = fmt.Errorf("%d records could not be read, so the others were saved as %s: %w",
			len(result.Summary.OmittedRecordIDs), result.Path, result.IncompleteErr)
	}
	if result.HistoryErr != nil {
		command.PrintErrf("Warning: the backup is complete, but restore will not know that it is the latest: %v\n", result.HistoryErr)
	}
	warnOfOverlap(command, result.Summary)
	if result.HasReassignment {
		command.PrintErrln("Warning: charts have changed their persons during the export, and a restore skips those; take another backup")
	}
	return errors.Join(err, printReport(command, result.Summary, func() error {
		printBackupSummary(command.OutOrStdout(), "exported", result.Summary)
		return nil
	}))
}

func warnOfOverlap(command *cobra.Command, summary backup.Summary) {
	if sources := summary.OverlappedSources; len(sources) > 0 {
		command.PrintErrf("Warning: the export overlapped an unfinished import or another bulk command, "+
			"so its restore opens a conflict of the sources %q\n", sources)
	}
}
