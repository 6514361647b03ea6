package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// maxListedConflictCount limits the conflicts in the report. The command import conflicts lists all.
const maxListedConflictCount = 20

// importConflictError is a number of open conflicts.
type importConflictError int64

func (e importConflictError) Error() string {
	return fmt.Sprintf("open conflicts: %d; list them with 'maskstore import conflicts --json', "+
		"and resolve them with --keep-stored, --take-source or, for the reason identity, --confirm-identity", int64(e))
}

func (importConflictError) Unwrap() error { return maskstore.ErrConflict }

func checkConflictCount(count int64) error {
	if count == 0 {
		return nil
	}
	return importConflictError(count)
}

// checkEarlierUndo fails for a repeated undo whose run ID is probably outdated.
func checkEarlierUndo(result fhirimport.ImportResult) error {
	if result.EarlierUndo == nil || result.EarlierUndo.LaterRunID == "" {
		return nil
	}
	return fmt.Errorf("run %s was undone before run %s, which stays in effect; to undo a command that you have "+
		"repeated, pass the ID that the repetition printed", result.RunID, result.EarlierUndo.LaterRunID)
}

// importReport is the report of an import or an undo.
type importReport struct {
	*plan.Summary // nil without an export
	fhirimport.ImportResult
	IsDryRun       bool             `json:"dryRun"`
	FirstConflicts []merge.Conflict `json:"firstConflicts,omitempty"`
	isUndo         bool
}

// runAndReport calls run with options that feed report, and prints it. A dry run prints each change
// at once, because the changes of a large export do not fit in memory.
func runAndReport(
	command *cobra.Command,
	report importReport,
	options fhirimport.ImportOptions,
	run func(fhirimport.ImportOptions) (fhirimport.ImportResult, error),
) error {
	isJSON, _ := command.Flags().GetBool("json") // every caller has the flag
	output, separator := bufio.NewWriter(command.OutOrStdout()), "\n"
	defer output.Flush()
	options.OnConflict = func(conflict merge.Conflict) error {
		if len(report.FirstConflicts) < maxListedConflictCount {
			report.FirstConflicts = append(report.FirstConflicts, conflict)
		}
		return nil
	}
	switch report.IsDryRun = options.IsDryRun; {
	case options.IsDryRun && isJSON:
		fmt.Fprint(output, `{"changes": [`)
		options.OnEntryChange = func(change merge.EntryChange) error {
			line, _ := json.Marshal(change) // it has only strings
			_, err := fmt.Fprintf(output, "%s    %s", separator, line)
			separator = ",\n"
			return err
		}
	case options.IsDryRun:
		options.OnEntryChange = func(change merge.EntryChange) error {
			var cause string
			if change.IsPending {
				cause = "\n  by completing an interrupted run's pending write"
			}
			_, err := fmt.Fprintf(output, "would %s %s %s%s\n", change.Action,
				quoteIfUnprintable(change.Key), quoteIfUnprintable(string(change.Resource)), cause)
			return err
		}
	}
	var err error
	report.ImportResult, err = run(options)
	if err != nil && (!options.IsDryRun || !errors.As(err, new(fhirimport.RefusalError))) {
		return err
	}
	if err == nil {
		err = cmp.Or(checkEarlierUndo(report.ImportResult), checkConflictCount(report.ConflictCount))
	}
	if isJSON {
		members, _ := json.MarshalIndent(report, "", "  ") // it has only strings and numbers
		if options.IsDryRun {
			members = append([]byte("\n  ],"), members[len("{"):]...)
		}
		fmt.Fprintf(output, "%s\n", members)
	} else {
		printImportReport(output, report)
	}
	return errors.Join(err, output.Flush())
}

func printImportSummary(output io.Writer, summary plan.Summary) {
	fmt.Fprintf(
		output,
		"%d resources in %d records, %d value bytes\n",
		summary.ResourceCount,
		summary.RecordCount,
		summary.ValueBytes,
	)
	printNonzeroCount(output, "%d duplicate lines were dropped\n", summary.DuplicateCount)
	printNonzeroCount(output, "%d deletions\n", summary.DeletionCount)
	printNonzeroCount(output, "%d Medication resources, for the lists that reference them\n", summary.MedicationCount)
	printNonzeroCount(output, "not imported: %d with an excluded status\n", summary.ExcludedCount)
	printNonzeroCount(output, "not imported: %d incomplete resources\n", summary.IncompleteCount)
	printNonzeroCount(output, "not imported: %d log events\n", summary.LogEventCount)
	printCountsByType(output, "not imported, no patient: %d %s\n", summary.WithoutPatient)
	for _, key := range summary.OversizedKeys {
		fmt.Fprintf(output, "not imported, above 4 MiB: %s\n", key)
	}
}

func printImportReport(output io.Writer, report importReport) {
	if report.Summary != nil {
		printImportSummary(output, *report.Summary)
	}
	fmt.Fprintf(
		output,
		"entries: %d added, %d updated, %d removed\n",
		report.Entries.Added,
		report.Entries.Updated,
		report.Entries.Removed,
	)
	printNonzeroCount(output, "  %d resources keep a newer state from an earlier import\n", report.OutdatedCount)
	printNonzeroCount(
		output,
		"  %d deletions name a resource that this source never imported\n",
		report.UnmatchedDeletionCount,
	)
	printCountsByType(
		output,
		"  %d %s stay, because the files have none of that type; --empty-type removes them\n",
		report.OtherTypes,
	)
	printCounts(output, report.Counts)
	printNonzeroCount(output, "incomplete lists: %d, which no export covers; see docs/import.md#when-a-list-is-complete\n", report.UncoveredCount)
	for _, conflict := range report.FirstConflicts {
		fmt.Fprintln(output, formatConflict(conflict))
	}
	printNonzeroCount(output, "and %d more conflicts\n", report.ConflictCount-int64(len(report.FirstConflicts)))
	if slices.ContainsFunc(
		report.FirstConflicts,
		func(conflict merge.Conflict) bool { return conflict.Reason == merge.ReasonUnknownOrder },
	) {
		fmt.Fprintln(
			output,
			"unknown-order: the dates do not show that an export is the newest; "+
				"if --exported-at was omitted, import it with that",
		)
	}
	switch {
	case report.IsDryRun:
		fmt.Fprintln(output, "dry run: nothing was written")
	case report.EarlierUndo != nil:
		fmt.Fprintln(output, "run", report.RunID, "was already undone")
	case report.isUndo:
		fmt.Fprintln(output, "undid run", report.RunID)
	default:
		fmt.Fprintln(output, "run", report.RunID)
	}
}

func formatConflict(conflict merge.Conflict) string {
	key, resource := quoteIfUnprintable(conflict.Key), quoteIfUnprintable(conflict.Resource)
	line := strings.TrimSpace(fmt.Sprintf("conflict (%s): %s %s", conflict.Reason, key, resource))
	if conflict.Detail != "" {
		line += ": " + conflict.Detail
	}
	return line
}

func printCountsByType(output io.Writer, format string, counts map[string]int64) {
	for _, resourceType := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, format, counts[resourceType], resourceType)
	}
}
