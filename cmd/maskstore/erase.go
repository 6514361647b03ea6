package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/daemon"
)

func newEraseCommand() *cobra.Command {
	var flags bulkFlags
	var request erasure.Request
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "erase {--key KEY | --patient ID}... [--yes]",
		Short: "Destroy a record or a patient's chart, with its history",
		Long: `Erase deletes the records, has every archive destroy their earlier values, and removes the
patients from import's ledgers and undo logs. No write, import, undo or restore brings them back.

Without --yes, it only lists the records. With --patient, it reads every record of the cluster,
so name several patients in one command. After an interruption, run it again.`,
		Example: "  maskstore erase --config admin.toml --patient 42\n  maskstore erase --config admin.toml --patient 42 --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := request.Validate(); err != nil {
				return usageError{err}
			}
			if err := checkAgentsAreListed(command); err != nil {
				return err
			}
			return runWithEraser(command, flags.options, func(eraser *erasure.Eraser) error {
				return runErase(command, eraser, request, isConfirmed)
			})
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().StringArrayVar(&request.Keys, "key", nil, "erase the record with this `KEY`; repeatable")
	command.Flags().StringArrayVar(&request.PatientIDs, "patient", nil, "erase every record under Patient/`ID`/; repeatable")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "erase the records, which cannot be undone")
	command.Flags().BoolVar(&request.AllowsUnknown, "allow-unknown", false, "also erase a key or a patient that has no record, so that nobody can add it")
	command.AddCommand(newEraseStatusCommand(), newEraseRepeatCommand())
	return command
}

func checkAgentsAreListed(command *cobra.Command) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	return erasure.CheckAgentsAreListed(configuration)
}

// checkMembershipIsFinal follows a request to the servers, which has saved their map.
func checkMembershipIsFinal(command *cobra.Command) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	connection, err := daemon.Connect(command.Context(), configuration.Host, nil)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := membership.CheckFinished(configuration.StateDirectory, connection.Store().Map()); err != nil {
		return err
	}
	connection.RunTask(func() { err = membership.CheckNoOutsideCopies(connection) })
	return err
}

func runWithEraser(command *cobra.Command, options bulk.Options, run func(*erasure.Eraser) error) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	connection, err := openBulkCluster(command.Context(), command, configuration, options)
	if err != nil {
		return err
	}
	defer connection.Close()
	return run(&erasure.Eraser{
		Cluster: connection, Ledgers: &fhirimport.Cluster{Cluster: connection}, LogPath: erasure.GetLogPath(configuration), Options: options,
		CheckAgents: func() error { return erasure.CheckAgentsAreListed(configuration) },
	})
}

func runErase(command *cobra.Command, eraser *erasure.Eraser, request erasure.Request, isConfirmed bool) (err error) {
	var result erasure.Result
	action := "erased"
	if isConfirmed {
		err = eraser.RunExclusively(command.Context(), func(eraser *erasure.Eraser) (err error) {
			result, err = eraser.Erase(command.Context(), request)
			return err
		})
	} else {
		action = "would erase"
		result.Keys, err = eraser.FindKeys(command.Context(), request)
	}
	if err != nil {
		return err
	}
	err = printReport(command, result, func() error {
		for _, key := range result.Keys {
			fmt.Fprintf(command.OutOrStdout(), "%s %q\n", action, key)
		}
		if isConfirmed {
			fmt.Fprintf(command.OutOrStdout(), "erased %d records, and their history in %d archives\n", len(result.Keys), result.ArchiveCount)
		}
		return nil
	})
	if err == nil && !isConfirmed {
		return newUsageError("nothing was erased; --yes erases these %d records, which cannot be undone", len(result.Keys))
	}
	return err
}

func newEraseStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "List the erasures, and when the servers' files no longer hold their values",
		Long: `Status lists each erased key and patient with its deadline, by which every correct server that runs
has compacted the values away. It exits with 1 if an erasure or a membership change is unfinished, if
a recovery may have returned erased values, or if a repair agent does not confirm that its archive has applied all erasures.`,
		Example: "  maskstore erase status --config admin.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithEraser(command, bulk.Options{Timeout: getTimeout(command)}, func(eraser *erasure.Eraser) error {
				statuses, err := eraser.ListStatuses(command.Context())
				if err != nil {
					return err
				}
				err = printReport(command, statuses, func() error { return printErasures(command.OutOrStdout(), statuses) })
				if len(statuses) > 0 {
					err = errors.Join(err, checkAgentsAreListed(command), eraser.CheckArchives(command.Context()),
						eraser.CheckRecovery(command.Context()), checkMembershipIsFinal(command))
				}
				return errors.Join(err, erasure.CheckFinished(statuses))
			})
		},
	}
	addConfigFlag(command, "admin.toml")
	addTimeoutFlag(command, bulk.DefaultTimeout)
	addJSONFlag(command)
	return command
}

func newEraseRepeatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repeat",
		Short: "Apply the finished erasures to the archives that have missed them",
		Long: `Repeat has each new or outdated archive destroy the values of all finished erasures, and replaces a
damaged list of erasures with the administrator's copy. It keeps what clients have written since an
erasure by a release before 0.8.0.`,
		Example: "  maskstore erase repeat --config admin.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkAgentsAreListed(command); err != nil {
				return err
			}
			return runWithEraser(command, bulk.Options{Timeout: getTimeout(command)}, func(eraser *erasure.Eraser) error {
				return eraser.UpdateArchives(command.Context())
			})
		},
	}
	addConfigFlag(command, "admin.toml")
	addTimeoutFlag(command, bulk.DefaultTimeout)
	return command
}

func printErasures(output io.Writer, statuses []erasure.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KIND\tTARGET\tFINISHED\tDEADLINE")
	for _, status := range statuses {
		kind, finished, deadline := "patient", "unfinished", "-"
		if status.Key != "" {
			kind = "key"
		}
		if !status.FinishedAt.IsZero() {
			finished = status.FinishedAt.Format(time.RFC3339)
			deadline = status.Deadline.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", kind, strconv.Quote(cmp.Or(status.Key, status.PatientID)), finished, deadline)
	}
	return table.Flush()
}
