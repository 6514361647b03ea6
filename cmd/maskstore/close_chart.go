package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/closure"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/config"
)

func newCloseChartCommand() *cobra.Command {
	var flags bulkFlags
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "close-chart ID [--yes]",
		Short: "Withhold a chart that may have the data of two persons",
		Long: `Close-chart makes every client's read and write of the records under Patient/ID/ fail, and withholds
their history. It destroys nothing: the administrator still reads them, to copy the entries to new charts.

Without --yes, it only lists the records. It reads every record of the cluster. After an interruption, run it again.`,
		Example: "  maskstore close-chart --config admin.toml 42 --yes",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runCloseChart(command, flags, arguments[0], isConfirmed)
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "close the chart, which cannot be undone")
	return command
}

func runCloseChart(command *cobra.Command, flags bulkFlags, patientID string, isConfirmed bool) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	connection, err := openBulkCluster(command.Context(), command, configuration, flags.options)
	if err != nil {
		return err
	}
	defer connection.Close()
	var keys []string
	action := "would close"
	if isConfirmed {
		action = "closed"
		log := closure.NewLog(erasure.GetLogPath(configuration), connection.ClusterID)
		keys, err = closure.CloseChart(command.Context(), connection, flags.options, log, patientID)
	} else {
		keys, err = closure.FindKeys(command.Context(), connection, flags.options, patientID)
	}
	if err != nil {
		return err
	}
	err = printReport(command, map[string][]string{"keys": keys}, func() error {
		for _, key := range keys {
			fmt.Fprintf(command.OutOrStdout(), "%s %q\n", action, key)
		}
		return nil
	})
	if err == nil && !isConfirmed {
		return newUsageError("nothing was closed; --yes closes these %d records, which cannot be undone", len(keys))
	}
	return err
}
