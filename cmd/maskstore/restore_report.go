package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/util/spill"
)

// maxDifferenceBytes bounds the memory of the list of a dry run.
const maxDifferenceBytes = 16 << 20

// restoreReport is the result of restore.
type restoreReport struct {
	backup.Summary
	bulk.Counts
	IsDryRun bool `json:"dryRun"`

	differences *spill.Sorter // by key; each value is the JSON of a backup.Difference without its key
	listsAbsent bool
}

// newRestoreReport returns a report whose differences the caller must close.
func newRestoreReport(options backup.RestoreOptions) *restoreReport {
	return &restoreReport{
		IsDryRun:    options.IsDryRun,
		differences: spill.NewSorter("", maxDifferenceBytes),
		// Without a selection, absent records are only counted: in a new cluster that is all of them.
		listsAbsent: len(options.Keys)+len(options.Prefixes) > 0,
	}
}

// addDifference does nothing unless the report lists difference.
func (r *restoreReport) addDifference(difference backup.Difference) error {
	if !r.IsDryRun || (difference.Reason == backup.ReasonAbsent && !r.listsAbsent) {
		return nil
	}
	key := difference.Key
	difference.Key = ""
	encoded, err := json.Marshal(difference)
	if err != nil {
		return err
	}
	return r.differences.Add(spill.Entry{Key: key, Value: encoded})
}

// visitDifferences calls visit in the order of the keys.
func (r *restoreReport) visitDifferences(ctx context.Context, visit func(backup.Difference)) error {
	for entry, err := range r.differences.All(ctx) {
		var difference backup.Difference
		if err == nil {
			err = json.Unmarshal(entry.Value, &difference)
		}
		if err != nil {
			return err
		}
		difference.Key = entry.Key
		visit(difference)
	}
	return nil
}

func (r *restoreReport) printReport(command *cobra.Command) error {
	isJSON, err := command.Flags().GetBool("json")
	if err != nil {
		return err
	}
	output := bufio.NewWriter(command.OutOrStdout())
	if isJSON {
		err = r.printJSON(command.Context(), output)
	} else {
		err = r.printText(command.Context(), output)
	}
	return errors.Join(err, output.Flush())
}

// printJSON prints r with the member "differences", unless there are none.
func (r *restoreReport) printJSON(ctx context.Context, output io.Writer) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	separator, end := ",\n  \"differences\": [", "\n}"
	fmt.Fprintf(output, "%s", bytes.TrimSuffix(encoded, []byte(end)))
	err = r.visitDifferences(ctx, func(difference backup.Difference) {
		element, _ := json.MarshalIndent(difference, "    ", "  ") // it has only strings and booleans
		fmt.Fprintf(output, "%s\n    %s", separator, element)
		separator, end = ",", "\n  ]\n}"
	})
	if err == nil {
		fmt.Fprintln(output, end)
	}
	return err
}

func (r *restoreReport) printText(ctx context.Context, output io.Writer) error {
	printBackupSummary(output, "verified", r.Summary)
	err := r.visitDifferences(ctx, func(difference backup.Difference) {
		action, reason := "keep", difference.Reason
		if difference.IsReplaced {
			action = "replace"
		}
		if difference.IsDeleted {
			reason = "deleted"
		}
		fmt.Fprintf(output, "would %s %q: %s, writer %q\n", action, difference.Key, reason, difference.Writer)
	})
	if err != nil {
		return err
	}
	printCounts(output, r.Counts)
	if r.IsDryRun {
		fmt.Fprintln(output, "dry run: nothing was written")
	}
	return nil
}
