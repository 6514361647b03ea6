package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/atomicfile"
)

func newExportCommand() *cobra.Command {
	var flags bulkFlags
	var replaceFile, omitUndecryptable bool
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write an encrypted backup of every record",
		Long: `Export reads every value and tombstone by vote, while the cluster serves clients. FILE appears
only once it is complete. It is encrypted with the cluster's secrets, and unreadable without them.`,
		Example: "  maskstore export --config admin.toml records.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if info, err := os.Lstat(arguments[0]); arguments[0] == "-" || err == nil && !info.Mode().IsRegular() {
				return newUsageError("FILE is %q, expected the path of a regular file", arguments[0])
			} else if err == nil && !replaceFile {
				return newUsageError("%s exists; choose another name or add --force", arguments[0])
			}
			return runExport(command, arguments[0], bulk.ExportOptions{Options: flags.options.Options, OmitUndecryptable: omitUndecryptable})
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().BoolVar(&replaceFile, "force", false, "replace FILE if it exists")
	command.Flags().BoolVar(&omitUndecryptable, "omit-undecryptable", false, "leave out and list the records that do not decrypt, instead of failing")
	return command
}

func runExport(command *cobra.Command, path string, options bulk.ExportOptions) error {
	cluster, err := connectBulkCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var summary bulk.BackupSummary
	err = atomicfile.WriteStream(path, 0o600, func(output io.Writer) (err error) {
		summary, err = cluster.Export(command.Context(), output, options)
		return err
	})
	if _, isUndecryptable := errors.AsType[bulk.UndecryptableError](err); isUndecryptable {
		return fmt.Errorf("%w\nIf the secrets file is current, --omit-undecryptable exports the other records", err)
	}
	if err != nil {
		return err
	}
	return printReport(command, summary, func() error {
		printBackupSummary(command.OutOrStdout(), "exported", summary)
		for _, id := range summary.OmittedRecordIDs {
			fmt.Fprintf(command.OutOrStdout(), "omitted undecryptable record %s\n", id)
		}
		return nil
	})
}
