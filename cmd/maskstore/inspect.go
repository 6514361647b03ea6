package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/inspect"
)

func newInspectCommand() *cobra.Command {
	var showValues bool
	command := configureRecordCommand(&cobra.Command{
		Use:   "inspect KEY",
		Short: "Show each group member's reply for a record, and the vote",
		Long: `Show what each member of the record's group replies, and the result of the vote.

It exits with 0 if the vote decides, even that there is no record, and with 4 if it does not.

Each member gets one of these verdicts:
  agrees       It holds the voted version, and has committed nothing higher.
  behind       It lacks the voted version. The repair agents will copy it.
  outvoted     It claims to have committed a higher version.
  corrupt      It sent a value that does not match its digest.
  refused      It replied with an error, such as "recovering".
  unreachable  It sent no valid reply within 3 s.
  replied      It answered, but the vote failed.

The JSON has record_id, partition, epoch, replicas (each with id, site, verdict, version, pending
and error) and vote, whose outcome is found, not_found or unavailable.`,
		Args: requireKey(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runInspect(command, arguments[0], showValues)
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	})
	command.Flags().BoolVar(&showValues, "values", false, "also show the decrypted values")
	addJSONFlag(command)
	return command
}

func runInspect(command *cobra.Command, key string, showValues bool) error {
	session, err := openSession(command)
	if err != nil {
		return err
	}
	ctx, cancel := newTimeoutContext(command)
	defer cancel()
	defer closeWithinDeadline(ctx, session.coordinator, newWarningLogger(command))
	keyring, err := session.config.LoadKeyring(session.coordinator.Map())
	if err != nil {
		return err
	}
	report := inspect.Inspect(ctx, session.coordinator, keyring, key)
	if !showValues {
		report.RemoveValues()
	}
	if err := printReport(command, report, func() error { return report.WriteText(command.OutOrStdout(), showValues) }); err != nil {
		return err
	}
	return report.Vote.Err
}
