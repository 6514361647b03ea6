package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func newImportConflictsCommand() *cobra.Command {
	var flags bulkFlags
	var source string
	command := &cobra.Command{
		Use:   "conflicts",
		Short: "List the open conflicts of imports",
		Long: `Conflicts lists what imports could not decide, and exits with 6 if there is any. With --json
it prints the lines that import's --keep-stored, --take-source and --confirm-identity read.`,
		Example: "  maskstore import conflicts --source north --json > conflicts.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := connectImportCluster(command, bulk.Options{})
			if err != nil {
				return err
			}
			defer cluster.Close()
			isJSON, _ := command.Flags().GetBool("json") // addCommonFlags has added it
			output := bufio.NewWriter(command.OutOrStdout())
			var count int64
			printConflict := func(source string, conflict merge.Conflict) error {
				count++
				if isJSON {
					return json.NewEncoder(output).Encode(fhirimport.ConflictLine{Source: source, Conflict: conflict})
				}
				_, err := fmt.Fprintf(output, "%s: %s\n", source, formatConflict(conflict))
				return err
			}
			err = cluster.VisitConflicts(command.Context(), flags.options, strings.ToLower(source), printConflict)
			if err == nil && count == 0 && !isJSON {
				fmt.Fprintln(output, "no open conflicts")
			}
			return cmp.Or(output.Flush(), err, checkConflictCount(count))
		},
	}
	flags.addCommonFlags(command, "client.toml")
	cobra.CheckErr(command.Flags().MarkHidden("rate")) // it reads no list
	command.Flags().StringVar(&source, "source", "", "list only the conflicts of the source with this `NAME`")
	return command
}

func newImportUndoCommand() *cobra.Command {
	var flags revisionFlags
	command := &cobra.Command{
		Use:   "undo RUN",
		Short: "Revert one of a source's last ten imports",
		Long: `Undo reverts what the import that printed the ID RUN did to its source's entries. It keeps the
entries of clients and other sources, and the resources that a later import of the source had.
An entry that a client has edited since becomes a conflict. After an interruption, run it again.`,
		Example: "  maskstore import undo --dry-run north-12\n  maskstore import undo north-12",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, _, err := fhirimport.ParseRunID(arguments[0])
			if err != nil {
				return usageError{err}
			}
			return flags.runRevision(command, source, importReport{isUndo: true},
				func(cluster *fhirimport.Cluster, options fhirimport.ImportOptions) (fhirimport.ImportResult, error) {
					return cluster.Undo(command.Context(), arguments[0], flags.temporaryDirectory, options)
				})
		},
	}
	flags.addFlags(command)
	addReviewedChartFlag(command, &flags.reviewedChartIDs)
	return command
}

func newImportUnbindCommand() *cobra.Command {
	var flags revisionFlags
	var source string
	command := &cobra.Command{
		Use:   "unbind --source NAME ID...",
		Short: "Remove a source's patient, with its entries, from the chart that it is bound to",
		Long: `Unbind ends the binding of each patient that the source calls ID, and removes the entries that
the source has imported for that patient. An entry that a client has edited stays, as a conflict.
The source's next import can bind the patient again. Unbind is a run, which import undo reverts.
After an interruption, run it again.`,
		Example: "  maskstore import unbind --source south --dry-run 4711\n  maskstore import unbind --source south 4711",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if source == "" {
				return newUsageError("--source is missing, expected the name of the source that has the patients")
			}
			source = strings.ToLower(source)
			var sourceIDs []string
			for _, argument := range arguments {
				sourceIDs = append(sourceIDs, strings.TrimPrefix(argument, "Patient/"))
			}
			return flags.runRevision(command, source, importReport{},
				func(cluster *fhirimport.Cluster, options fhirimport.ImportOptions) (fhirimport.ImportResult, error) {
					return cluster.Unbind(command.Context(), source, sourceIDs, flags.temporaryDirectory, options)
				})
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&source, "source", "", "`NAME` of the source that has the patients (required)")
	return command
}

func newImportAssignCommand() *cobra.Command {
	var source, site string
	command := &cobra.Command{
		Use:   "assign --source NAME --site SITE",
		Short: "Set the site whose hosts may import a source",
		Long: `Only the administrator and the hosts of a source's site may import it, undo its runs and unbind its
patients. A source gets its site from the first import by a host that has one. Assign replaces
that site, and needs admin.toml. It does not stop an import that is running.`,
		Example: "  maskstore import assign --source north --site north-hospital --config admin.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if source == "" || site == "" {
				return newUsageError("--source is %q and --site is %q, expected both", source, site)
			}
			cluster, err := connectImportCluster(command, bulk.Options{})
			if err != nil {
				return err
			}
			defer cluster.Close()
			source = strings.ToLower(source)
			previousSite, err := cluster.AssignSite(command.Context(), bulk.Options{Timeout: getTimeout(command)}, source, site)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "source %s belongs to the site %s (before: %s)\n", source, site, cmp.Or(previousSite, "none"))
			}
			return err
		},
	}
	addConfigFlag(command, "admin.toml")
	addTimeoutFlag(command, bulk.DefaultTimeout)
	command.Flags().StringVar(&source, "source", "", "`NAME` of the source (required)")
	command.Flags().StringVar(&site, "site", "", "`SITE` as in the certificates of its hosts (required)")
	return command
}

// revisionFlags are the flags of the commands that change a source's entries without an export.
type revisionFlags struct {
	bulkFlags
	isDryRun           bool
	temporaryDirectory string
	reviewedChartIDs   []string // only of undo
}

func (f *revisionFlags) addFlags(command *cobra.Command) {
	f.addCommonFlags(command, "client.toml")
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false,
		"list the entries that would be added, updated and removed, and write nothing")
	command.Flags().StringVar(&f.temporaryDirectory, "temp-dir", "",
		"`DIRECTORY` for encrypted sort files (default the system's)")
}

// runRevision connects to the cluster, calls run, and prints report with the result.
func (f *revisionFlags) runRevision(
	command *cobra.Command,
	source string,
	report importReport,
	run func(*fhirimport.Cluster, fhirimport.ImportOptions) (fhirimport.ImportResult, error),
) error {
	cluster, err := connectImportCluster(command, f.options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	options := fhirimport.ImportOptions{Options: f.options, IsDryRun: f.isDryRun, ReviewedChartIDs: f.reviewedChartIDs}
	return runAndReport(command, report, options, func(options fhirimport.ImportOptions) (fhirimport.ImportResult, error) {
		return cluster.RunBindingCommand(command.Context(), source, options,
			func(cluster *fhirimport.Cluster) (fhirimport.ImportResult, error) { return run(cluster, options) })
	})
}
