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

// backupFlags say how to read a backup file.
type backupFlags struct {
	secretsPath      string
	allowsIncomplete bool
}

func newRestoreCommand() *cobra.Command {
	var flags bulkFlags
	var file backupFlags
	var isVerifyOnly bool
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Verify a backup and write its records to a cluster",
		Long: `Restore verifies the whole backup, and then writes its values and tombstones. It leaves
identical records alone, and without --overwrite it replaces no record that was edited in the
target cluster. After an interruption, run it again. Without --key or --prefix, it needs admin.toml.

The target may have other servers, faults and secrets than the cluster that was exported.`,
		Example: "  maskstore restore --verify --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --config new/admin.toml --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --overwrite --prefix Patient/7/ --dry-run records.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if slices.Contains(options.Prefixes, "") {
				return newUsageError("--prefix is empty, which would select every record")
			}
			if isVerifyOnly {
				return verifyBackup(command, arguments[0], file)
			}
			options.Options = flags.options
			return restoreBackup(command, arguments[0], file, flags, options)
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "also replace edited and deleted records")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "list the records that differ from the backup, and write nothing")
	command.Flags().StringArrayVar(&options.Keys, "key", nil, "restore only the record with this `KEY`; repeatable")
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "restore only the records whose keys begin with `PREFIX`; repeatable")
	command.Flags().StringVar(&flags.conflictsPath, "conflicts", "", "list the records that keep a different value in the new `FILE`, as JSON lines")
	command.Flags().BoolVar(&file.allowsIncomplete, "allow-incomplete", false, "accept a backup whose export omitted records")
	command.Flags().StringVar(&file.secretsPath, "secrets", "", "secrets `FILE` of the exported cluster (default that of --config)")
	command.Flags().BoolVar(&isVerifyOnly, "verify", false, "only verify the backup, without a cluster")
	for _, name := range []string{"overwrite", "dry-run", "key", "prefix", "conflicts"} {
		command.MarkFlagsMutuallyExclusive("verify", name)
	}
	return command
}

func (f *backupFlags) loadKeyring(command *cobra.Command) (*envelope.Keyring, error) {
	if f.secretsPath == "" {
		configuration, err := loadConfig(command, config.LoadClient)
		if err != nil {
			return nil, err
		}
		f.secretsPath = configuration.SecretsFile
	}
	return envelope.LoadKeyring(f.secretsPath)
}

func (f *backupFlags) explainReadError(err error) error {
	if errors.Is(err, archive.ErrWrongSecrets) {
		return fmt.Errorf("%w (tried %s; pass the exported cluster's secrets file with --secrets)", err, f.secretsPath)
	}
	return err
}

func (f *backupFlags) checkOmissions(summary backup.Summary) error {
	if count := len(summary.OmittedRecordIDs); count > 0 && !f.allowsIncomplete {
		return fmt.Errorf("the backup lacks %d records that its export could not read; --allow-incomplete accepts it", count)
	}
	return nil
}

func printVerification(command *cobra.Command, summary backup.Summary) error {
	return printReport(command, summary, func() error {
		printBackupSummary(command.OutOrStdout(), "verified", summary)
		return nil
	})
}

func verifyBackup(command *cobra.Command, path string, file backupFlags) error {
	keyring, err := file.loadKeyring(command)
	if err != nil {
		return err
	}
	summary, err := backup.VerifyBackup(command.Context(), path, keyring, command.ErrOrStderr())
	if err != nil {
		return file.explainReadError(err)
	}
	return errors.Join(file.checkOmissions(summary), printVerification(command, summary))
}

func restoreBackup(command *cobra.Command, path string, file backupFlags, flags bulkFlags, options backup.RestoreOptions) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	suspension, err := backup.NewSuspension(configuration, options, command.ErrOrStderr())
	if err != nil {
		return err
	}
	keyring, err := file.loadKeyring(command)
	if err != nil {
		return err
	}
	source, err := backup.OpenBackup(command.Context(), path, keyring, command.ErrOrStderr())
	if err != nil {
		return file.explainReadError(err)
	}
	defer source.Close()
	if err := file.checkOmissions(source.Summary); err != nil {
		return errors.Join(err, printVerification(command, source.Summary))
	}
	hasValue := func() (bool, error) {
		cluster, err := connectBulkCluster(command, bulk.Options{})
		if err != nil {
			return false, err
		}
		defer cluster.Close()
		return newBackupCluster(cluster).HasValue(command.Context(), options.Timeout)
	}
	restore := func() (bulk.Counts, error) { return runRestore(command, source, flags, options) }
	return suspension.RunRestore(command.Context(), source, hasValue, restore)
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
		keepsValues := errors.Is(err, backup.ErrUnknownHistory) || errors.Is(err, backup.ErrOtherPerson)
		if keepsValues || errors.Is(err, backup.ErrUnappliedDeletions) {
			historyErr, err = err, nil
		}
		return err
	})
	if err != nil {
		return bulk.Counts{}, err
	}
	return report.Counts, errors.Join(historyErr, report.printReport(command))
}
