package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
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
	var flags bulkFlags
	var isDryRun bool
	var temporaryDirectory string
	command := &cobra.Command{
		Use:   "undo RUN",
		Short: "Revert one of a source's last ten imports",
		Long: `Undo reverts what the import that printed the ID RUN did to its source's entries. It keeps the
entries of clients and other sources, and the resources that a later import of the source had.
An entry that a client has edited since becomes a conflict. After an interruption, run it again.`,
		Example: "  maskstore import undo --dry-run north-12\n  maskstore import undo north-12",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, _, err := fhirimport.ParseRunID(arguments[0]); err != nil {
				return usageError{err}
			}
			cluster, err := connectImportCluster(command, flags.options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			options := fhirimport.ImportOptions{Options: flags.options, IsDryRun: isDryRun}
			return runAndReport(
				command,
				importReport{},
				options,
				func(options fhirimport.ImportOptions) (fhirimport.ImportResult, error) {
					return cluster.Undo(command.Context(), arguments[0], temporaryDirectory, options)
				},
			)
		},
	}
	flags.addCommonFlags(command, "client.toml")
	command.Flags().BoolVar(&isDryRun, "dry-run", false,
		"list the entries that would be added, updated and removed, and write nothing")
	command.Flags().StringVar(&temporaryDirectory, "temp-dir", "",
		"`DIRECTORY` for encrypted sort files (default the system's)")
	return command
}
