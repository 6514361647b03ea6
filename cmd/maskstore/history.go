package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

func newHistoryCommand() *cobra.Command {
	var before versionFlag
	var request maskstore.HistoryRequest
	var isJSON bool
	command := configureRecordCommand(&cobra.Command{
		Use:   "history KEY",
		Short: "List a record's versions with their writers",
		Long: `List a record's versions, the newest first. "get --version" prints one of them.
It needs a repair agent with an archive_directory.

Exit codes: 0 success, 2 invalid command line, 4 unavailable,
6 the output names a gap in which writes may be missing, 1 any other error.`,
		Example: "  maskstore history Patient/1042/AllergyIntolerance",
		Args:    requireKey(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if request.Limit < 1 || request.Limit > records.MaxHistoryLimit {
				return newUsageError("--limit is %d, expected 1 to %d", request.Limit, records.MaxHistoryLimit)
			}
			request.Key = arguments[0]
			if before.version != nil {
				request.Before = *before.version
			}
			return runWithClient(command, func(ctx context.Context, client *maskstore.Client) error {
				found, err := client.History(ctx, request)
				if err != nil && !errors.Is(err, maskstore.ErrIncomplete) {
					return err
				}
				if isJSON {
					return cmp.Or(json.NewEncoder(command.OutOrStdout()).Encode(records.NewHistoryReport(found, err == nil)), err)
				}
				return cmp.Or(printHistory(command.OutOrStdout(), found), err)
			})
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	})
	command.Flags().Var(&before, "before", "list only the versions below `VERSION`")
	command.Flags().IntVar(&request.Limit, "limit", records.DefaultHistoryLimit, "the most versions to list")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func printHistory(output io.Writer, found maskstore.History) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tEFFECT\tWRITER\tCONTENT\tVERSION\tAUTHORS")
	for _, entry := range found.Entries {
		writer, content := quoteIfUnprintable(cmp.Or(entry.Writer, "-")), string(entry.Content)
		if !entry.IsWriterVerified {
			writer += " (unverified)"
		}
		if entry.Content == maskstore.ContentValue {
			content = fmt.Sprint(entry.ValueBytes, " bytes")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%v\t%s\n", formatTime(entry.Time), entry.Effect, writer, content, entry.Version, formatAuthors(entry))
	}
	fmt.Fprintln(table)
	for _, entry := range found.Entries {
		if entry.IsBaseMissing {
			fmt.Fprintf(table, "The archives lack the version that %v replaced.\n", entry.Version)
		}
	}
	if !found.Since.IsZero() {
		fmt.Fprintf(table, "The archives cover the time since %s.\n", formatTime(found.Since))
	}
	printGaps(table, found.Gaps)
	if !found.Next.IsZero() {
		fmt.Fprintf(table, "For older versions, add --before %v\n", found.Next)
	}
	return table.Flush()
}

func formatTime(at time.Time) string {
	if at.IsZero() {
		return "-"
	}
	return at.UTC().Format(time.RFC3339)
}

func formatAuthors(entry maskstore.HistoryEntry) string {
	var names []string
	for _, author := range entry.Authors {
		name := quoteIfUnprintable(author.Client)
		if author.Actor != "" {
			name += " for " + strconv.Quote(author.Actor)
		}
		names = append(names, name)
	}
	if entry.HasOmittedAuthors {
		names = append(names, "others")
	}
	return cmp.Or(strings.Join(names, ", "), "-")
}

// quoteIfUnprintable keeps a name that a breached client has chosen from imitating further rows.
func quoteIfUnprintable(name string) string {
	if quoted := strconv.Quote(name); quoted != `"`+name+`"` || strings.Contains(name, " ") {
		return quoted
	}
	return name
}
