package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

var sourcePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

type importFlags struct {
	bulkFlags
	input            plan.Options
	run              fhirimport.ImportOptions
	manifestPath     string
	patientMapPath   string
	excludedStatuses []string
	resolutionPaths  fhirimport.ResolutionPaths
	maxRemovals      int64
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import --source NAME {--manifest FILE | FILE...}",
		Short: "Merge a FHIR bulk export (NDJSON, plain or gzip) into the patients' lists",
		Long: `Import merges the resources of all files into one collection Bundle per key
Patient/<id>/<resourceType>. A resource is identified by its source, type and id.

It validates every line before it writes anything, and refuses an export that looks partial or
that follows a skipped one. It never undoes a client's edit or deletion, so it is safe to run again.
What it cannot decide stays as a conflict, and each import of that source exits with 6 until the
conflict is resolved.`,
		Example: "  maskstore import --source north --manifest sunday/manifest.json --complete\n" +
			"  maskstore import --source north --manifest monday/manifest.json --exclude-status MedicationRequest=stopped\n" +
			"  maskstore import --source south --patient-map south.csv --complete --dry-run export/*.ndjson\n" +
			"  maskstore import --source north --keep-stored keep.jsonl --take-source take.jsonl",
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, paths []string) error {
			if err := flags.prepareInput(command, paths); err != nil {
				return err
			}
			if _, err := getConfigPath(command); err != nil && flags.run.IsDryRun {
				return checkImport(command, flags)
			}
			return runImport(command, flags)
		},
	}
	command.AddCommand(newImportConflictsCommand(), newImportUndoCommand(), newImportUnbindCommand(), newImportAssignCommand(),
		newImportConvertCommand())
	flags.addCommonFlags(command, "client.toml")
	set := command.Flags()
	set.StringVar(&flags.input.Source, "source", "", "`NAME` of the system that made the export; always the same for one system (required)")
	set.StringVar(&flags.patientMapPath, "patient-map", "", "`CSV` file with the columns source_id and patient_id")
	set.StringVar(&flags.input.BaseURL, "base-url", "",
		"base `URL` of the exporting server; required if the export has both relative and absolute references")
	set.BoolVar(&flags.run.SharesPatientIDs, "shared-patient-ids", false, "declare that the source's patient IDs are the cluster's")
	set.StringVar(&flags.conflictsPath, "conflicts", "",
		"list the source's open conflicts in the new `FILE`, as JSON lines")
	set.StringVar(&flags.resolutionPaths.KeepStored, "keep-stored", "",
		"resolve the conflicts in `FILE`, lines from import conflicts --json, in favor of the cluster")
	set.StringVar(&flags.resolutionPaths.TakeSource, "take-source", "",
		"resolve the conflicts in `FILE`, lines from import conflicts --json, in favor of the export")
	set.StringVar(&flags.resolutionPaths.ConfirmIdentity, "confirm-identity", "",
		"declare that the patient of each identity conflict in `FILE` is the person of that chart")
	addReviewedChartFlag(command, &flags.run.ReviewedChartIDs)
	set.BoolVar(&flags.run.IsDryRun, "dry-run", false,
		"list the entries that would be added, updated and removed, and write nothing")
	set.Int64Var(&flags.maxRemovals, "max-removals", 0, fmt.Sprintf(
		"remove up to `N` entries (default %d, and a tenth of a type with --complete or --empty-type)",
		fhirimport.DefaultMaxRemovals))
	set.StringArrayVar(&flags.excludedStatuses, "exclude-status", nil,
		"keep resources out of the lists by `TYPE=STATUSES`, such as MedicationRequest=stopped,completed; repeatable")
	set.BoolVar(&flags.input.OmitOversized, "omit-oversized", false, "list and omit Bundles above 4 MiB instead of refusing the input")
	set.StringVar(&flags.input.TemporaryDirectory, "temp-dir", "", "`DIRECTORY` for encrypted sort files as large as the uncompressed input (default the system's)")
	command.MarkFlagsMutuallyExclusive("patient-map", "shared-patient-ids")
	flags.addExportFlags(command)
	return command
}

func addReviewedChartFlag(command *cobra.Command, chartIDs *[]string) {
	command.Flags().StringSliceVar(chartIDs, "reviewed-chart", nil,
		"let the charts with these `IDS` lose or change their person although clients have edited them")
}

// addExportFlags adds the flags that say what the export has.
func (f *importFlags) addExportFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.manifestPath, "manifest", "", "the export's manifest `FILE`, in the directory of its downloaded files")
	set.StringVar(&f.run.RequestURL, "request", "", "the `URL` of the export's request, if no manifest has it with its parameters")
	set.BoolVar(&f.input.IsComplete, "complete", false, "the export has all resources of its types; remove the source's others")
	set.TimeVar(&f.run.Since, "since", time.Time{}, []string{time.RFC3339},
		"the export has the changes since `TIME`, its _since parameter (default the manifest's)")
	set.StringSliceVar(&f.input.RequestedTypes, "type", nil, "`TYPES` in the export's _type parameter (default the manifest's)")
	set.BoolVar(&f.run.AllowsGap, "allow-gap", false, "import the files although an earlier export may have been skipped")
	set.BoolVar(&f.run.HasMemberHistory, "member-history", false,
		"the export has the earlier resources of each patient who has joined its Group or has returned")
	set.BoolVar(&f.run.HasConstantFilter, "constant-filter", false, "the source never changes the elements that the export's _typeFilter tests")
	set.StringSliceVar(&f.input.EmptyTypes, "empty-type", nil,
		"remove the source's resources of a `TYPE` that it no longer has at all; repeatable")
	set.StringArrayVar(&f.input.DeletedPaths, "deleted", nil,
		"without a manifest, remove the resources in `FILE`, Bundles of DELETE requests; repeatable")
	set.TimeVar(&f.run.ExportedAt, "exported-at", time.Time{}, []string{time.RFC3339},
		"without a manifest, the export's transactionTime, a `TIME` such as 2027-01-31T08:00:00Z")
	command.MarkFlagsMutuallyExclusive("manifest", "deleted")
	command.MarkFlagsMutuallyExclusive("manifest", "exported-at")
	command.MarkFlagsMutuallyExclusive("complete", "since")
}

// prepareInput validates the command line, and completes f.input and f.run.
func (f *importFlags) prepareInput(command *cobra.Command, paths []string) (err error) {
	f.input.Paths, f.input.Progress, f.input.Source = paths, f.options.Progress, strings.ToLower(f.input.Source)
	if !sourcePattern.MatchString(f.input.Source) {
		return newUsageError("--source is %q, expected the name of the exporting system: 1 to 64 letters, digits, '-', '.' or '_'", f.input.Source)
	}
	hasExport := f.manifestPath != "" || len(paths)+len(f.input.DeletedPaths)+len(f.input.EmptyTypes) > 0
	if !hasExport && f.resolutionPaths == (fhirimport.ResolutionPaths{}) {
		return newUsageError("expected --manifest, at least one FILE, or --deleted, --keep-stored, --take-source or --confirm-identity")
	}
	f.input.BaseURL = strings.TrimRight(f.input.BaseURL, "/")
	if command.Flags().Changed("base-url") && !fhir.IsBaseURL(f.input.BaseURL) {
		return newUsageError("--base-url is %q, expected a URL such as https://ehr.example/fhir", f.input.BaseURL)
	}
	if f.maxRemovals < 0 {
		return newUsageError("--max-removals is %d, expected 0 or more", f.maxRemovals)
	}
	if command.Flags().Changed("patient-map") && f.patientMapPath == "" {
		return newUsageError("--patient-map is empty, expected a CSV file")
	}
	if command.Flags().Changed("exported-at") && f.run.ExportedAt.Unix() <= 0 {
		return newUsageError("--exported-at is %s, expected a time after 1970", f.run.ExportedAt.Format(time.RFC3339))
	}
	for _, resourceType := range f.input.RequestedTypes {
		if !fhir.MayBeListed(resourceType) { // a mistyped one would leave the intended type incomplete
			return newUsageError("--type has %q, expected only types of patients' lists, such as AllergyIntolerance", resourceType)
		}
	}
	for _, resourceType := range f.input.EmptyTypes {
		if !fhir.IsValidType(resourceType) {
			return newUsageError("--empty-type is %q, expected a FHIR type such as AllergyIntolerance", resourceType)
		}
	}
	if f.input.ExcludedStatuses, err = fhir.ParseExcludedStatuses(f.excludedStatuses); err != nil {
		return newUsageError("--exclude-status: %w", err)
	}
	if f.manifestPath == "" && f.run.RequestURL != "" {
		if err := fhirimport.ApplyRequestURL(&f.input, &f.run); err != nil {
			return newUsageError("%w", err)
		}
	}
	if !f.run.Since.IsZero() && f.manifestPath == "" && f.run.ExportedAt.Before(f.run.Since) {
		return newUsageError("--since is %s, expected --exported-at with a later time", f.run.Since.Format(time.RFC3339))
	}
	if f.manifestPath == "" {
		return nil
	}
	if len(paths) > 0 {
		return newUsageError("--manifest lists the files, so omit the argument %q", paths[0])
	}
	return fhirimport.ApplyManifest(f.manifestPath, &f.input, &f.run)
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

// checkImport is the dry run without a cluster.
func checkImport(command *cobra.Command, flags importFlags) error {
	source, err := flags.loadPlan(command)
	if err != nil {
		return err
	}
	defer source.Close()
	checksum, err := fhirimport.ComputeChecksum(command.Context(), source)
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
		_, err := fmt.Fprintln(command.OutOrStdout(),
			"dry run: the files are valid; with --config it also lists the changes")
		return err
	})
}

func runImport(command *cobra.Command, flags importFlags) error {
	resolutions, err := fhirimport.LoadResolutions(flags.input.Source, flags.resolutionPaths)
	if err != nil {
		return err
	}
	cluster, err := connectImportCluster(command, flags.options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	start, err := cluster.ReadCommandStart(command.Context(), flags.options, flags.input.Source)
	if err != nil {
		return err
	}
	source, err := flags.loadPlan(command)
	if err != nil {
		return err
	}
	defer source.Close()
	options := flags.run
	options.Options = flags.options
	options.Resolutions = resolutions
	options.HasPatientMap = flags.patientMapPath != ""
	options.Start = start
	if command.Flags().Changed("max-removals") {
		options.MaxRemovals = &flags.maxRemovals
	}
	report := importReport{Summary: &source.Summary}
	run := func(options fhirimport.ImportOptions) (result fhirimport.ImportResult, err error) {
		err = flags.runWithConflictsFile(func(addLine func(any) error) (err error) {
			addToReport := options.OnConflict
			options.OnConflict = func(conflict merge.Conflict) error {
				return errors.Join(addToReport(conflict), addLine(fhirimport.ConflictLine{Source: flags.input.Source, Conflict: conflict}))
			}
			result, err = cluster.RunImport(command.Context(), flags.input.Source, options,
				func(cluster *fhirimport.Cluster) (fhirimport.ImportResult, error) {
					return cluster.Import(command.Context(), source, options)
				})
			return err
		})
		return result, err
	}
	return runAndReport(command, report, options, run)
}
