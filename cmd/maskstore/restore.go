package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
)

func newRestoreCommand() *cobra.Command {
	var flags bulkFlags
	var secretsPath string
	var isVerifyOnly bool
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Verify a backup and write its records to a cluster",
		Long: `Restore verifies the whole backup, and then writes its values and tombstones. It replaces no
record that was edited in the target cluster. After an interruption, run it again.

The target may have other servers, faults and secrets than the cluster that was exported.`,
		Example: "  maskstore restore --verify --secrets old/secrets.toml records.backup\n" +
			"  maskstore restore --config new/admin.toml --secrets old/secrets.toml records.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := openBackup(command, arguments[0], secretsPath)
			if err != nil {
				return err
			}
			defer source.Close()
			if !isVerifyOnly {
				return runRestore(command, source, flags)
			}
			return printReport(command, source.Summary, func() error {
				printBackupSummary(command.OutOrStdout(), "verified", source.Summary)
				return nil
			})
		},
	}
	flags.addWriteFlags(command)
	command.Flags().StringVar(&secretsPath, "secrets", "", "secrets `FILE` of the exported cluster (default that of --config)")
	command.Flags().BoolVar(&isVerifyOnly, "verify", false, "only verify the backup, without a cluster")
	return command
}

func openBackup(command *cobra.Command, path, secretsPath string) (*bulk.Backup, error) {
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
	source, err := bulk.OpenBackup(command.Context(), path, keyring, command.ErrOrStderr())
	if errors.Is(err, backup.ErrWrongSecrets) {
		err = fmt.Errorf("%w (tried %s; pass the exported cluster's secrets file with --secrets)", err, secretsPath)
	}
	return source, err
}

func runRestore(command *cobra.Command, source *bulk.Backup, flags bulkFlags) error {
	cluster, err := connectBulkCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	counts, err := flags.runWrites(func(options bulk.WriteOptions) (bulk.Counts, error) {
		return cluster.Restore(command.Context(), source, options)
	})
	if err != nil {
		return err
	}
	report := struct {
		bulk.BackupSummary
		bulk.Counts
	}{source.Summary, counts}
	return printReport(command, report, func() error {
		printBackupSummary(command.OutOrStdout(), "verified", source.Summary)
		printCounts(command.OutOrStdout(), counts)
		return nil
	})
}
