package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
)

// maxListedConflictCount limits the conflicts in the report. The file of --conflicts has all.
const maxListedConflictCount = 20

var sourcePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

type importFlags struct {
	bulkFlags
	input                          plan.Options
	isDryRun, sharesPatientIDs     bool
	patientMapPath                 string
	exportedAt                     time.Time
	keepStoredPath, takeSourcePath string
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import --source NAME FILE...",
		Short: "Merge a FHIR bulk export (NDJSON, plain or gzip) into the patients' lists",
		Long: `Import merges the resources of all files into one collection Bundle per key
Patient/<id>/<resourceType>. A resource is identified by its source, type and id.

It validates every line before it writes anything. It never undoes a client's edit or deletion,
so it is safe to run again. Where both sides have changed a resource, it imports the rest, lists
the conflict and exits with 6.`,
		Example: "  maskstore import --source north --complete export/*.ndjson.gz\n" +
			"  maskstore import --source north --deleted deleted.ndjson changes/*.ndjson\n" +
			"  maskstore import --source south --patient-map south.csv export/*.ndjson",
		RunE: func(command *cobra.Command, paths []string) error {
			if err := flags.prepareInput(command, paths); err != nil {
				return err
			}
			if flags.isDryRun {
				return checkImport(command, flags)
			}
			return runImport(command, flags)
		},
	}
	flags.addCommonFlags(command, "client.toml")
	set := command.Flags()
	set.StringVar(&flags.input.Source, "source", "", "`NAME` of the system that made the export; always the same for one system (required)")
	set.BoolVar(&flags.input.IsComplete, "complete", false, "remove the source's resources that the files lack, of the types that they have")
	set.StringSliceVar(&flags.input.EmptyTypes, "empty-type", nil, "remove the source's resources of a `TYPE` that it no longer has at all; repeatable")
	set.StringArrayVar(&flags.input.DeletedPaths, "deleted", nil, "remove the resources in `FILE`, a bulk export's Bundles of DELETE requests; repeatable")
	set.TimeVar(&flags.exportedAt, "exported-at", time.Time{}, []string{time.RFC3339}, "`TIME` of the export, its manifest's transactionTime, such as 2027-01-31T08:00:00Z")
	set.StringVar(&flags.patientMapPath, "patient-map", "", "`CSV` file with the columns source_id and patient_id")
	set.BoolVar(&flags.sharesPatientIDs, "shared-patient-ids", false, "declare that the source's patient IDs are the cluster's")
	set.StringVar(&flags.conflictsPath, "conflicts", "", "list all conflicts in the new `FILE`, as JSON lines")
	set.StringVar(&flags.keepStoredPath, "keep-stored", "", "resolve the conflicts in `FILE`, lines from --conflicts, in favor of the cluster")
	set.StringVar(&flags.takeSourcePath, "take-source", "", "resolve the conflicts in `FILE`, lines from --conflicts, in favor of the export")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "validate and count the records, without a cluster")
	set.BoolVar(&flags.input.OmitOversized, "omit-oversized", false, "list and omit Bundles above 4 MiB instead of refusing the input")
	set.StringVar(&flags.input.TemporaryDirectory, "temp-dir", "", "`DIRECTORY` for encrypted sort files as large as the uncompressed input (default the system's)")
	command.MarkFlagsMutuallyExclusive("patient-map", "shared-patient-ids")
	return command
}

// prepareInput validates the command line, and completes f.input.
func (f *importFlags) prepareInput(command *cobra.Command, paths []string) error {
	f.input.Paths, f.input.Progress, f.input.Source = paths, f.options.Progress, strings.ToLower(f.input.Source)
	if !sourcePattern.MatchString(f.input.Source) {
		return newUsageError("--source is %q, expected the name of the exporting system: 1 to 64 letters, digits, '-', '.' or '_'", f.input.Source)
	}
	if len(paths)+len(f.input.DeletedPaths)+len(f.input.EmptyTypes) == 0 {
		return newUsageError("expected at least one FILE, or --deleted")
	}
	if command.Flags().Changed("patient-map") && f.patientMapPath == "" {
		return newUsageError("--patient-map is empty, expected a CSV file")
	}
	if command.Flags().Changed("exported-at") && f.exportedAt.Unix() <= 0 {
		return newUsageError("--exported-at is %s, expected a time after 1970", f.exportedAt.Format(time.RFC3339))
	}
	for _, resourceType := range f.input.EmptyTypes {
		if !fhir.IsValidType(resourceType) {
			return newUsageError("--empty-type is %q, expected a FHIR type such as AllergyIntolerance", resourceType)
		}
	}
	return nil
}

func (f *importFlags) loadPlan(command *cobra.Command) (source *plan.Plan, err error) {
	options := f.input
	if f.patientMapPath != "" {
		if options.PatientMap, err = fhir.LoadPatientMap(f.patientMapPath); err != nil {
			return nil, err
		}
	}
	return plan.Load(command.Context(), options)
}

func checkImport(command *cobra.Command, flags importFlags) error {
	source, err := flags.loadPlan(command)
	if err != nil {
		return err
	}
	defer source.Close()
	checksum, err := bulk.ComputeChecksum(command.Context(), source)
	if err != nil {
		return err
	}
	report := struct {
		plan.Summary
		Checksum *bulk.Checksum `json:"checksum,omitempty"`
	}{source.Summary, checksum}
	return printReport(command, report, func() error {
		printImportSummary(command.OutOrStdout(), source.Summary)
		if checksum != nil {
			fmt.Fprintln(command.OutOrStdout(), "checksum", checksum)
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "dry run: nothing was written")
		return err
	})
}

type importReport struct {
	plan.Summary
	bulk.ImportResult
	FirstConflicts []merge.Conflict `json:"firstConflicts,omitempty"`
}

// importConflictError is the number of an import's conflicts.
type importConflictError int64

func (e importConflictError) Error() string {
	return fmt.Sprintf("%d conflicts were left unchanged, and the rest was imported; list them with --conflicts, "+
		"and resolve them with --keep-stored or --take-source", int64(e))
}

func (importConflictError) Unwrap() error { return maskstore.ErrConflict }

func runImport(command *cobra.Command, flags importFlags) error {
	resolutions, err := bulk.LoadResolutions(flags.keepStoredPath, flags.takeSourcePath)
	if err != nil {
		return err
	}
	cluster, err := connectBulkCluster(command, flags.options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	source, err := flags.loadPlan(command)
	if err != nil {
		return err
	}
	defer source.Close()
	report := importReport{Summary: source.Summary}
	err = flags.runWithConflictsFile(func(addLine func(any) error) (err error) {
		report.ImportResult, err = cluster.Import(command.Context(), source, bulk.ImportOptions{
			Options: flags.options, ExportedAt: flags.exportedAt, Resolutions: resolutions,
			HasPatientMap: flags.patientMapPath != "", SharesPatientIDs: flags.sharesPatientIDs,
			OnConflict: func(conflict merge.Conflict) error {
				if len(report.FirstConflicts) < maxListedConflictCount {
					report.FirstConflicts = append(report.FirstConflicts, conflict)
				}
				return addLine(conflict)
			},
		})
		return err
	})
	if err != nil {
		return err
	}
	if report.ConflictCount > 0 {
		err = importConflictError(report.ConflictCount)
	}
	return errors.Join(err, printReport(command, report, func() error {
		printImportReport(command.OutOrStdout(), report)
		return nil
	}))
}

func printImportSummary(output io.Writer, summary plan.Summary) {
	fmt.Fprintf(output, "%d resources in %d records, %d value bytes\n", summary.ResourceCount, summary.RecordCount, summary.ValueBytes)
	printNonzeroCount(output, "%d duplicate lines were dropped\n", summary.DuplicateCount)
	printNonzeroCount(output, "%d deletions\n", summary.DeletionCount)
	printNonzeroCount(output, "%d Medication resources, for the lists that reference them\n", summary.MedicationCount)
	printNonzeroCount(output, "not imported: %d log events\n", summary.LogEventCount)
	printCountsByType(output, "not imported, no patient: %d %s\n", summary.WithoutPatient)
	for _, key := range summary.OversizedKeys {
		fmt.Fprintf(output, "not imported, above 4 MiB: %s\n", key)
	}
}

func printImportReport(output io.Writer, report importReport) {
	printImportSummary(output, report.Summary)
	fmt.Fprintf(output, "entries: %d added, %d updated, %d removed\n", report.Entries.Added, report.Entries.Updated, report.Entries.Removed)
	printNonzeroCount(output, "  %d resources keep a newer state from an earlier import\n", report.OutdatedCount)
	printNonzeroCount(output, "  %d deletions name a resource that this source never imported\n", report.UnmatchedDeletionCount)
	printCountsByType(output, "  %d %s stay, because the files have none of that type; --empty-type removes them\n", report.OtherTypes)
	printCounts(output, report.Counts)
	for _, conflict := range report.FirstConflicts {
		fmt.Fprintln(output, strings.TrimSpace(fmt.Sprintf("conflict (%s): %s %s", conflict.Reason, conflict.Key, conflict.Resource)))
	}
	printNonzeroCount(output, "and %d more conflicts\n", report.ConflictCount-int64(len(report.FirstConflicts)))
}

func printCountsByType(output io.Writer, format string, counts map[string]int64) {
	for _, resourceType := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, format, counts[resourceType], resourceType)
	}
}
