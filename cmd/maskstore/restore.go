package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
)

func newRestoreCommand() *cobra.Command {
	var flags bulkFlags
	var input backup.Input
	var isVerifyOnly, hasNoErasureLog bool
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Verify a backup and write its records to a cluster",
		Long: `Restore verifies the whole backup, and then writes its values and tombstones. It leaves
identical records alone, and without --overwrite it replaces no record that was edited in the
target cluster. After an interruption, run it again. Without --key or --prefix, it needs admin.toml.

The target may have other servers, faults and secrets than the cluster that was exported.

With --part, several hosts restore one backup into an empty or suspended cluster. Part 1 needs
admin.toml, and waits for the others. Those need only a certificate with the role admin.`,
		Example: "  maskstore restore --verify --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --config new/admin.toml --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --part 2/4 --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --overwrite --prefix Patient/7/ --dry-run records.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if slices.Contains(options.Prefixes, "") {
				return newUsageError("--prefix is empty, which would select every record")
			}
			input.Path = arguments[0]
			if isVerifyOnly {
				return runVerification(command, input)
			}
			options.Options = flags.options
			return runRestore(command, backup.FileRestore{Input: input, Options: options, HasNoErasureLog: hasNoErasureLog}, flags)
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "also replace edited and deleted records")
	command.Flags().BoolVar(&options.KeepsStored, "keep-stored", false,
		"only remove the incomplete marks that a restore has given the lists of --key and --prefix")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "list the records that differ from the backup, and write nothing")
	command.Flags().StringArrayVar(&options.Keys, "key", nil, "restore only the record with this `KEY`; repeatable")
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "restore only the records whose keys begin with `PREFIX`; repeatable")
	command.Flags().StringVar(&flags.conflictsPath, "conflicts", "", "list the records that keep a different value in the new `FILE`, as JSON lines")
	command.Flags().BoolVar(&input.AllowsIncomplete, "allow-incomplete", false, "accept a backup whose export omitted records")
	command.Flags().StringVar(&input.SecretsPath, "secrets", "", "secrets `FILE` of the exported cluster (default that of --config)")
	command.Flags().BoolVar(&hasNoErasureLog, "no-erasure-log", false, "accept another cluster's backup without that cluster's erasures.json")
	command.Flags().BoolVar(&isVerifyOnly, "verify", false, "only verify the backup, without a cluster")
	command.Flags().Func("part", "restore only this `NUMBER/COUNT` of the records, while other hosts restore the other parts",
		func(text string) error { return options.Part.UnmarshalText([]byte(text)) })
	for _, name := range []string{"overwrite", "dry-run", "key", "prefix", "conflicts", "part"} {
		command.MarkFlagsMutuallyExclusive("verify", name)
	}
	for _, name := range []string{"dry-run", "key", "prefix"} {
		command.MarkFlagsMutuallyExclusive("part", name)
	}
	for _, name := range []string{"overwrite", "dry-run", "part", "verify"} {
		command.MarkFlagsMutuallyExclusive("keep-stored", name)
	}
	return command
}

func runVerification(command *cobra.Command, input backup.Input) error {
	if input.SecretsPath == "" {
		configuration, err := loadConfig(command, config.LoadClient)
		if err != nil {
			return err
		}
		input.SecretsPath = configuration.SecretsFile
	}
	result, err := backup.VerifyFile(command.Context(), input, command.ErrOrStderr())
	if result.Stage == backup.StageStarted {
		return err
	}
	return errors.Join(err, printVerification(command, result.Summary))
}

func printVerification(command *cobra.Command, summary backup.Summary) error {
	warnOfOverlap(command, summary)
	return printReport(command, summary, func() error {
		printBackupSummary(command.OutOrStdout(), "verified", summary)
		return nil
	})
}

func runRestore(command *cobra.Command, restore backup.FileRestore, flags bulkFlags) (err error) {
	if restore.Configuration, err = loadConfig(command, config.LoadClient); err != nil {
		return err
	}
	restore.Connect = func(ctx context.Context, options bulk.Options) (*backup.Cluster, error) {
		connection, err := openBulkCluster(ctx, command, restore.Configuration, options)
		return newBackupCluster(connection), err
	}
	report := newRestoreReport(restore.Options)
	defer report.differences.Close()
	var result backup.Result
	var restoreErr error
	fileErr := flags.runWithConflictsFile(func(addLine func(any) error) error {
		restore.Options.OnDifference = func(difference backup.Difference) error {
			if err := report.addDifference(difference); err != nil || difference.IsReplaced {
				return err
			}
			return addLine(difference)
		}
		if result, restoreErr = backup.RestoreFile(command.Context(), restore); result.Stage != backup.StageFinished {
			return restoreErr
		}
		return nil
	})
	switch result.Stage {
	case backup.StageRejected:
		return errors.Join(fileErr, printVerification(command, result.Summary))
	case backup.StageFinished:
		report.Summary = result.Summary
		report.Counts = result.Counts
		return errors.Join(restoreErr, fileErr, report.printReport(command))
	}
	return fileErr
}
