package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/atomicfile"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	feedPollInterval = time.Second
	feedPageTimeout  = 30 * time.Second
)

type feedFlags struct {
	cursorPath  string
	patientIDs  []string
	isFollowing bool
	isJSON      bool
}

func newFeedCommand() *cobra.Command {
	var flags feedFlags
	command := &cobra.Command{
		Use:   "feed --cursor-file FILE",
		Short: "Print the keys of the records that have changed",
		Long: `Print the key of each record that has changed since the cursor in FILE, at least once, and then advance that cursor.
The first run creates FILE with a cursor for the present. It needs a repair agent with an archive_directory.

Exit codes: 0 success, 2 invalid command line, 4 unavailable, 6 changes may be missing, so read all your records again,
1 any other error, such as an expired cursor.`,
		Example: "  maskstore feed --cursor-file feed.cursor --patient 1042 --follow",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithClientTimeout(command, defaultTimeout, func(_ context.Context, client *maskstore.Client) error {
				return flags.printPages(command, client)
			})
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	addConfigFlag(command, "client.toml")
	command.Flags().StringVar(&flags.cursorPath, "cursor-file", "", "the `FILE` that keeps the position in the feed")
	command.Flags().StringArrayVar(&flags.patientIDs, "patient", nil, "print only the lists of the chart with this `ID`; repeat it for several")
	command.Flags().BoolVar(&flags.isFollowing, "follow", false, "keep printing changes until a signal, a gap or an error")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print each page as a JSON object")
	cobra.CheckErr(command.MarkFlagRequired("cursor-file"))
	return command
}

// readCursor returns "" only if the file does not exist.
func (f *feedFlags) readCursor() (string, error) {
	text, err := os.ReadFile(f.cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	cursor := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if err == nil && cursor == "" {
		err = fmt.Errorf("%w: %s is empty; delete it to start at the present", maskstore.ErrInvalidCursor, f.cursorPath)
	}
	return cursor, err
}

func (f *feedFlags) printPages(command *cobra.Command, client *maskstore.Client) error {
	cursor, err := f.readCursor()
	for err == nil {
		ctx, cancel := context.WithTimeout(command.Context(), feedPageTimeout)
		changes, pageErr := client.Changes(ctx, maskstore.ChangesRequest{Cursor: cursor, PatientIDs: f.patientIDs})
		cancel()
		if f.isFollowing && command.Context().Err() != nil {
			return nil //nolint:nilerr // A signal ends --follow.
		}
		if pageErr != nil && !errors.Is(pageErr, maskstore.ErrIncomplete) {
			return pageErr
		}
		if err := f.printPage(command.OutOrStdout(), command.ErrOrStderr(), changes); err != nil {
			return err
		}
		cursor = changes.Cursor
		err = errors.Join(atomicfile.Write(f.cursorPath, []byte(cursor+"\n"), 0o600), pageErr)
		if err == nil && !changes.HasMore && (!f.isFollowing || !clock.Sleep(command.Context(), feedPollInterval)) {
			return nil
		}
	}
	return err
}

func (f *feedFlags) printPage(output, errorOutput io.Writer, changes maskstore.Changes) error {
	if f.isJSON {
		return json.NewEncoder(output).Encode(records.NewChangesReport(changes))
	}
	printGaps(errorOutput, changes.Gaps)
	for _, key := range changes.Keys {
		if _, err := fmt.Fprintln(output, quoteIfUnprintable(key)); err != nil {
			return err
		}
	}
	return nil
}
