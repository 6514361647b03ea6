package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/forensics"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

const forensicsExitCodeHelp = `

It needs a repair agent with an archive_directory. Exit codes: 0 success, 2 invalid command line,
4 unavailable, 6 the output names a gap or a conflict, 1 any other error.`

// sinceFlag is a time in RFC 3339, or a duration before now.
type sinceFlag struct{ time.Time }

func (*sinceFlag) Type() string { return "time" }

func (*sinceFlag) String() string { return "" }

func (f *sinceFlag) Set(text string) (err error) {
	if duration, err := time.ParseDuration(text); err == nil && duration > 0 {
		f.Time = time.Now().Add(-duration)
		return nil
	}
	if f.Time, err = time.Parse(time.RFC3339, text); err != nil || f.After(time.Now()) {
		return errors.New("expected a past time with its zone, such as 2027-01-09T08:00:00Z, or a duration such as 48h")
	}
	return nil
}

// forensicsFlags are those that audit, changes and revert share.
type forensicsFlags struct {
	clientID string
	since    sinceFlag
}

// configureCommand makes command call run with the administrator's store.
func (f *forensicsFlags) configureCommand(command *cobra.Command, run func(context.Context, *records.Store) error) {
	command.Args = cobra.NoArgs
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.Long += forensicsExitCodeHelp
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := pki.ValidateID(f.clientID); err != nil && command.Flag("client").Changed {
			return newUsageError("--client: %w", err)
		}
		admin, err := loadConfig(command, config.LoadClient)
		if err == nil {
			_, err = admin.LoadAuthority()
		}
		if err != nil {
			return err
		}
		store, err := openRecordStore(command)
		if err != nil {
			return err
		}
		defer store.Close()
		err = run(command.Context(), store)
		if f.clientID == "" {
			return err
		}
		// The output comes first, because a restored directory can lack a real client's certificate.
		return cmp.Or(forensics.CheckIssued(admin, f.clientID), err)
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addJSONFlag(command)
	command.Flags().StringVar(&f.clientID, "client", "", "the `ID` in the certificate of a workstation or gateway")
	command.Flags().Var(&f.since, "since", "start at this `TIME`, such as 2027-01-09T08:00:00Z, or 48h for that long ago")
	cobra.CheckErr(command.MarkFlagRequired("since"))
}

func newAuditCommand() *cobra.Command {
	var flags forensicsFlags
	var patientID string
	var listsAllKeys bool
	command := &cobra.Command{
		Use:   "audit {--patient ID | --client ID} --since TIME",
		Short: "List who has read a patient's chart, or what a client has read",
		Long: `List reads. A client's reads of one record within a minute may be listed as one.
--patient selects the chart's lists, which are the keys Patient/ID/TYPE for the FHIR resource types.`,
		Example: "  maskstore audit --patient 1042 --since 720h",
	}
	flags.configureCommand(command, func(ctx context.Context, store *records.Store) error {
		var report forensics.Report
		var err error
		switch {
		case listsAllKeys:
			report, err = listReadsOfPrefix(ctx, command, store, patientID, flags.since.Time)
		case command.Flag("patient").Changed:
			report, err = forensics.ListReadsOfChart(ctx, store, patientID, flags.since.Time)
			if err == nil {
				fmt.Fprintln(command.ErrOrStderr(), "These are the reads of the chart's FHIR lists. --all-keys adds its other keys.")
			}
		default:
			report, err = forensics.ListReadsByClient(ctx, store, flags.clientID, flags.since.Time)
		}
		if err != nil {
			return err
		}
		return printActivity(command, report)
	})
	command.Flags().StringVar(&patientID, "patient", "", "list the reads of the chart of the patient with this `ID`")
	command.Flags().BoolVar(&listsAllKeys, "all-keys", false,
		"with --patient, include every key under Patient/ID/; this downloads a value of every record that was read")
	command.MarkFlagsMutuallyExclusive("all-keys", "client")
	command.MarkFlagsOneRequired("patient", "client")
	command.MarkFlagsMutuallyExclusive("patient", "client")
	return command
}

func listReadsOfPrefix(
	ctx context.Context, command *cobra.Command, store *records.Store, patientID string, since time.Time,
) (forensics.Report, error) {
	cluster, err := connectBulkCluster(command, bulk.Options{})
	if err != nil {
		return forensics.Report{}, err
	}
	defer cluster.Close()
	return forensics.ListReadsOfPrefix(ctx, store, cluster, patientID, since)
}

func newChangesCommand() *cobra.Command {
	var flags forensicsFlags
	command := &cobra.Command{
		Use:     "changes --client ID --since TIME",
		Short:   "List the versions that a client has written",
		Long:    "List a client's versions, the changes that it has announced to other writers, and all versions without a verified writer.",
		Example: "  maskstore changes --client ward-7 --since 2027-01-09T08:00:00Z",
	}
	flags.configureCommand(command, func(ctx context.Context, store *records.Store) error {
		report, err := forensics.ListChanges(ctx, store, flags.clientID, flags.since.Time)
		if err != nil {
			return err
		}
		return printActivity(command, report)
	})
	cobra.CheckErr(command.MarkFlagRequired("client"))
	return command
}

func newRevertCommand() *cobra.Command {
	var flags forensicsFlags
	var isDryRun bool
	command := &cobra.Command{
		Use:   "revert --client ID --since TIME",
		Short: "Undo the changes of a revoked client",
		Long: `Restore each record whose latest versions are only the client's. Every other record that
"changes" lists is a conflict, and stays as it is. After an interruption, run the command again.`,
		Example: "  maskstore revert --client ward-7 --since 2027-01-09T08:00:00Z --dry-run",
	}
	flags.configureCommand(command, func(ctx context.Context, store *records.Store) error {
		admin, err := loadConfig(command, config.LoadClient)
		if err == nil && !isDryRun {
			err = forensics.CheckRevoked(admin, flags.clientID)
		}
		if err != nil {
			return err
		}
		options := forensics.RevertOptions{ClientID: flags.clientID, Since: flags.since.Time, IsDryRun: isDryRun}
		report, err := revertExclusively(ctx, command, store, options)
		if err != nil {
			return err
		}
		return printRevert(command, report, isDryRun)
	})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "print the outcomes, and write nothing")
	cobra.CheckErr(command.MarkFlagRequired("client"))
	return command
}

func formatRecordName(key string, id wire.RecordID) string {
	if key == "" {
		return "record " + id.String()
	}
	return quoteIfUnprintable(key)
}

func printGaps(output io.Writer, gaps []history.Interval) {
	for _, gap := range gaps {
		fmt.Fprintf(output, "Gap: entries from %s to %s may be missing.\n", formatTime(gap.From), formatTime(gap.To))
	}
}

func printActivity(command *cobra.Command, report forensics.Report) error {
	err := printReport(command, report, func() error {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "TIME\tCLIENT\tACTION\tKEY\tVERSION")
		for _, row := range report.Rows {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
				formatTime(row.Time), cmp.Or(row.Client, "-"), row.Action, formatRecordName(row.Key, row.Record), cmp.Or(row.Version, "-"))
		}
		printGaps(table, report.Gaps)
		return table.Flush()
	})
	if err == nil && len(report.Gaps) > 0 {
		return records.NewIncompleteHistoryError("the list is incomplete; periods in which entries may be missing: %d", len(report.Gaps))
	}
	return err
}

func printRevert(command *cobra.Command, report forensics.RevertReport, isDryRun bool) error {
	err := printReport(command, report, func() error {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "KEY\tOUTCOME\tDETAIL")
		for _, record := range report.Records {
			fmt.Fprintf(table, "%s\t%s\t%s\n", formatRecordName(record.Key, record.Record), record.Outcome, cmp.Or(record.Detail, "-"))
		}
		printGaps(table, report.Gaps)
		if isDryRun {
			fmt.Fprintln(table, "This was a dry run, which has written nothing.")
		}
		return table.Flush()
	})
	if err == nil && report.CountConflicts()+len(report.Gaps) > 0 {
		return records.NewIncompleteHistoryError("records to review: %d; periods in which changes may be missing: %d",
			report.CountConflicts(), len(report.Gaps))
	}
	return err
}
