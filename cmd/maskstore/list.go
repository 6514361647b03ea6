package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/listing"
	"pickett.example/maskstore/internal/records"
)

func newListCommand() *cobra.Command {
	var flags bulkFlags
	var patientID, prefix string
	command := &cobra.Command{
		Use:   "list {--patient ID | --prefix PREFIX}",
		Short: "Print the keys of a patient's chart, or all keys with a prefix",
		Long: `Print the keys of existing records in ascending order, one on each line.

--patient reads the key Patient/ID/TYPE for each FHIR resource type. --prefix finds any key,
but it needs admin.toml and reads every record of the cluster, so it takes as long as an export.

Exit codes: 0 success, 2 invalid command line, 3 the patient has no record, 4 unavailable,
6 some records could not be read, so the output may lack keys, 1 any other error.`,
		Example: "  maskstore list --patient 1042\n  maskstore list --config admin.toml --prefix Patient/1042/",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			output := bufio.NewWriter(command.OutOrStdout())
			defer func() { err = cmp.Or(output.Flush(), err) }()
			printEntry := newEntryPrinter(command, output)
			if command.Flag("patient").Changed {
				return runListChart(command, patientID, printEntry)
			}
			return runListPrefix(command, prefix, flags.options, printEntry)
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags.addCommonFlags(command, "client.toml or admin.toml")
	cobra.CheckErr(command.Flag("timeout").Value.Set(defaultTimeout.String()))
	command.Flag("timeout").DefValue = defaultTimeout.String()
	command.Flag("json").Usage = "print one JSON object for each record, with its size and writer"
	command.Flags().StringVar(&patientID, "patient", "", "list the chart of the patient with this `ID`")
	command.Flags().StringVar(&prefix, "prefix", "", "list the keys that start with `PREFIX`, or all keys for ''")
	command.MarkFlagsOneRequired("patient", "prefix")
	for _, name := range []string{"prefix", "rate", "concurrency"} {
		command.MarkFlagsMutuallyExclusive("patient", name)
	}
	return command
}

func newEntryPrinter(command *cobra.Command, output io.Writer) func(listing.Entry) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON { // the command has the flag
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		return func(entry listing.Entry) error { return encoder.Encode(entry) }
	}
	return func(entry listing.Entry) error {
		// A key with a newline would otherwise look like two others.
		if strings.ContainsFunc(entry.Key, unicode.IsControl) || strings.HasPrefix(entry.Key, `"`) {
			entry.Key = strconv.Quote(entry.Key)
		}
		_, err := fmt.Fprintln(output, entry.Key)
		return err
	}
}

func runListChart(command *cobra.Command, patientID string, printEntry func(listing.Entry) error) error {
	return runWithClient(command, func(ctx context.Context, client *maskstore.Client) error {
		chart, listErr := client.ListChart(ctx, patientID)
		for _, record := range chart.Records {
			err := printEntry(listing.Entry{
				Key: record.Key, Version: record.Version.String(), Writer: record.Writer,
				ValueBytes: record.ValueBytes, IsIncomplete: record.IsIncomplete,
			})
			if err != nil {
				return err
			}
		}
		return listErr
	})
}

func runListPrefix(command *cobra.Command, prefix string, options bulk.Options, printEntry func(listing.Entry) error) error {
	cluster, err := connectBulkCluster(command, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	gaps, err := listing.VisitPrefix(command.Context(), cluster, prefix, options, printEntry)
	if err != nil || len(gaps.RecordIDs) == 0 {
		return err
	}
	for _, id := range gaps.RecordIDs {
		command.PrintErrln("omitted unreadable record", id)
	}
	return records.NewIncompleteListingError(fmt.Sprintf("%d records", len(gaps.RecordIDs)), gaps.FirstErr)
}
