package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport"
)

func newImportConvertCommand() *cobra.Command {
	var flags bulkFlags
	var isDryRun bool
	var temporaryDirectory string
	command := &cobra.Command{
		Use:   "convert",
		Short: "Record which lists of earlier releases are complete",
		Long: `Convert stores the coverage of each list that only release 0.7.0 or an earlier one has imported.
A list that the recorded exports do not prove complete becomes incomplete, until its source's next
complete export. Any import converts its own source too. Earlier releases cannot import afterwards.`,
		Example: "  maskstore import convert --dry-run --config admin.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options := fhirimport.ImportOptions{Options: flags.options, IsDryRun: isDryRun}
			return convertSources(command, temporaryDirectory, options)
		},
	}
	flags.addCommonFlags(command, "admin.toml")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "count the lists that would become incomplete, and write nothing")
	command.Flags().StringVar(&temporaryDirectory, "temp-dir", "", "`DIRECTORY` for encrypted sort files (default the system's)")
	return command
}

func convertSources(command *cobra.Command, temporaryDirectory string, options fhirimport.ImportOptions) error {
	cluster, err := connectImportCluster(command, options.Options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	sources, err := cluster.ListUnconvertedSources(command.Context(), options.Options)
	if err != nil {
		return err
	}
	uncoveredCounts := map[string]int64{}
	for _, source := range sources {
		result, err := cluster.Convert(command.Context(), source, temporaryDirectory, options)
		if err != nil {
			return fmt.Errorf("source %q: %w", source, err)
		}
		uncoveredCounts[source] = result.UncoveredCount
	}
	report := struct {
		UncoveredCounts map[string]int64 `json:"uncoveredLists"`
		IsDryRun        bool             `json:"dryRun"`
	}{uncoveredCounts, options.IsDryRun}
	return printReport(command, report, func() error {
		printCountsByType(command.OutOrStdout(), "%d incomplete lists of %s\n", uncoveredCounts)
		summary := "every source is converted"
		if options.IsDryRun {
			summary = "dry run: nothing was written"
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), summary)
		return err
	})
}

// checkConvertedSources fails while a list of an earlier release may be short without a mark.
func checkConvertedSources(command *cobra.Command) error {
	cluster, err := connectImportCluster(command, bulk.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	sources, err := cluster.ListUnconvertedSources(command.Context(), bulk.Options{})
	if err != nil || len(sources) == 0 {
		return err
	}
	return fmt.Errorf("the lists of %s have no coverage; import a complete export of each, or run maskstore import convert",
		strings.Join(sources, " and "))
}
