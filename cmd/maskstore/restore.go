package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/backup"
	"pickett.example/maskstore/internal/admin/backup/archive"
	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/spill"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
)

func newRestoreCommand() *cobra.Command {
	var flags bulkFlags
	var secretsPath string
	var isVerifyOnly, allowsIncomplete bool
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Verify a backup and write its records to a cluster",
		Long: `Restore verifies the whole backup, and then writes its values and tombstones. It leaves
identical records alone, and without --overwrite it replaces no record that was edited in the
target cluster. After an interruption, run it again.

The target may have other servers, faults and secrets than the cluster that was exported.`,
		Example: "  maskstore restore --verify --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --config new/admin.toml --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --overwrite --prefix Patient/7/ --dry-run records.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if slices.Contains(options.Prefixes, "") {
				return newUsageError("--prefix is empty, which would select every record")
			}
			source, err := openBackup(command, arguments[0], secretsPath)
			if err != nil {
				return err
			}
			defer source.Close()
			var refusal error
			if count := len(source.Summary.OmittedRecordIDs); count > 0 && !allowsIncomplete {
				refusal = fmt.Errorf("the backup lacks %d records that its export could not read; --allow-incomplete accepts it", count)
			}
			if refusal == nil && !isVerifyOnly {
				options.Options = flags.options
				return runUnderSuspension(command, source, options, func() (bulk.Counts, error) { return runRestore(command, source, flags, options) })
			}
			return errors.Join(refusal, printReport(command, source.Summary, func() error {
				printBackupSummary(command.OutOrStdout(), "verified", source.Summary)
				return nil
			}))
		},
	}
	flags.addCommonFlags(command, "client.toml")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "also replace edited and deleted records")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "list the records that differ from the backup, and write nothing")
	command.Flags().StringArrayVar(&options.Keys, "key", nil, "restore only the record with this `KEY`; repeatable")
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "restore only the records whose keys begin with `PREFIX`; repeatable")
	command.Flags().StringVar(&flags.conflictsPath, "conflicts", "", "list the records that keep a different value in the new `FILE`, as JSON lines")
	command.Flags().BoolVar(&allowsIncomplete, "allow-incomplete", false, "accept a backup whose export omitted records")
	command.Flags().StringVar(&secretsPath, "secrets", "", "secrets `FILE` of the exported cluster (default that of --config)")
	command.Flags().BoolVar(&isVerifyOnly, "verify", false, "only verify the backup, without a cluster")
	for _, name := range []string{"overwrite", "dry-run", "key", "prefix", "conflicts"} {
		command.MarkFlagsMutuallyExclusive("verify", name)
	}
	return command
}

func openBackup(command *cobra.Command, path, secretsPath string) (*backup.Backup, error) {
	if secretsPath == "" {
		clientConfig, err := loadConfig(command, config.LoadClient)
		if err != nil {
			return nil, err
		}
		secretsPath = clientConfig.SecretsFile
	}
	keyring, err := envelope.LoadKeyring(secretsPath)
	if err != nil {
		return nil, err
	}
	source, err := backup.OpenBackup(command.Context(), path, keyring, command.ErrOrStderr())
	if errors.Is(err, archive.ErrWrongSecrets) {
		err = fmt.Errorf("%w (tried %s; pass the exported cluster's secrets file with --secrets)", err, secretsPath)
	}
	return source, err
}

func runRestore(command *cobra.Command, source *backup.Backup, flags bulkFlags, options backup.RestoreOptions) (bulk.Counts, error) {
	cluster, err := connectBulkCluster(command, flags.options)
	if err != nil {
		return bulk.Counts{}, err
	}
	defer cluster.Close()
	report := restoreReport{Summary: source.Summary, IsDryRun: options.IsDryRun, differences: spill.NewSorter("", maxDifferenceBytes)}
	defer report.differences.Close()
	var historyErr error // follows the report
	err = flags.runWithConflictsFile(func(addLine func(any) error) (err error) {
		options.OnDifference = func(difference backup.Difference) error {
			// Without a selection, absent records are only counted: in a new cluster that is all of them.
			if options.IsDryRun && (difference.Reason != backup.ReasonAbsent || len(options.Keys)+len(options.Prefixes) > 0) {
				if err := report.addDifference(difference); err != nil {
					return err
				}
			}
			if difference.IsReplaced {
				return nil
			}
			return addLine(difference)
		}
		report.Counts, err = newBackupCluster(cluster).Restore(command.Context(), source, options)
		if errors.Is(err, backup.ErrUnknownHistory) || errors.Is(err, backup.ErrUnappliedDeletions) {
			historyErr, err = err, nil
		}
		return err
	})
	if err != nil {
		return bulk.Counts{}, err
	}
	return report.Counts, errors.Join(historyErr, report.printReport(command))
}
