package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/fhir"
)

type importFlags struct {
	bulkFlags
	input           fhir.Options
	isDryRun        bool
	replaceImported bool
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load a FHIR bulk export (NDJSON, plain or gzip)",
		Long: `Import groups the resources of all files into one collection Bundle per key
Patient/<id>/<resourceType>. Pass all files of a resource type in one command.

It validates every line before it writes anything. By default it changes no record that
exists, so it is safe to run again.`,
		Example: "  maskstore import --dry-run export/*.ndjson.gz\n  maskstore import --rate 5000 export/*.ndjson.gz",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			flags.input.Progress = flags.options.Progress
			if flags.isDryRun {
				return checkImport(command, paths, flags.input)
			}
			return runImport(command, paths, flags)
		},
	}
	flags.addWriteFlags(command)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "validate and count the records, without a cluster")
	command.Flags().BoolVar(&flags.replaceImported, "replace-imported", false, "replace the values of earlier imports, but no edited record")
	command.Flags().BoolVar(&flags.input.OmitOversized, "omit-oversized", false, "list and omit Bundles above 4 MiB instead of refusing the input")
	command.Flags().StringVar(&flags.input.TemporaryDirectory, "temp-dir", "", "`DIRECTORY` for encrypted sort files as large as the uncompressed input (default the system's)")
	command.MarkFlagsMutuallyExclusive("overwrite", "replace-imported")
	return command
}

func checkImport(command *cobra.Command, paths []string, options fhir.Options) error {
	dataset, err := fhir.Load(command.Context(), paths, options)
	if err != nil {
		return err
	}
	defer dataset.Close()
	checksum, err := bulk.ComputeChecksum(command.Context(), dataset)
	if err != nil {
		return err
	}
	report := struct {
		fhir.Summary
		Checksum bulk.Checksum `json:"checksum"`
	}{dataset.Summary, checksum}
	return printReport(command, report, func() error {
		printImportSummary(command.OutOrStdout(), dataset.Summary)
		_, err := fmt.Fprintf(command.OutOrStdout(), "checksum %s\ndry run: nothing was written\n", checksum)
		return err
	})
}

func runImport(command *cobra.Command, paths []string, flags importFlags) error {
	cluster, err := connectBulkCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	dataset, err := fhir.Load(command.Context(), paths, flags.input)
	if err != nil {
		return err
	}
	defer dataset.Close()
	counts, err := flags.runWrites(func(options bulk.WriteOptions) (bulk.Counts, error) {
		return cluster.Import(command.Context(), dataset, bulk.ImportOptions{WriteOptions: options, ReplaceImported: flags.replaceImported})
	})
	if err != nil {
		return err
	}
	report := struct {
		fhir.Summary
		bulk.Counts
	}{dataset.Summary, counts}
	return printReport(command, report, func() error {
		printImportSummary(command.OutOrStdout(), dataset.Summary)
		printCounts(command.OutOrStdout(), counts)
		if counts.SkippedImported > 0 {
			fmt.Fprintln(command.OutOrStdout(), "If these files are a complete, newer export, add --replace-imported.")
		}
		return nil
	})
}

func printImportSummary(output io.Writer, summary fhir.Summary) {
	fmt.Fprintf(output, "%d resources in %d records, %d value bytes\n", summary.ResourceCount, summary.RecordCount, summary.ValueBytes)
	if summary.DuplicateCount > 0 {
		fmt.Fprintf(output, "%d duplicate lines were dropped\n", summary.DuplicateCount)
	}
	for _, resourceType := range slices.Sorted(maps.Keys(summary.WithoutPatient)) {
		fmt.Fprintf(output, "not imported, no patient: %d %s\n", summary.WithoutPatient[resourceType], resourceType)
	}
	for _, key := range summary.OversizedKeys {
		fmt.Fprintf(output, "not imported, above 4 MiB: %s\n", key)
	}
}
