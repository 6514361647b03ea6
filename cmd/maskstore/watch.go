package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway"
)

type watchFlags struct {
	after          maskstore.Version
	isOnce, isJSON bool
}

// watchEvent is one line of the output.
type watchEvent struct {
	Version string `json:"version"`
	State   string `json:"state"`
	Writer  string `json:"writer,omitempty"`
	Value   []byte `json:"value,omitzero"`
}

func newWatchCommand() *cobra.Command {
	var flags watchFlags
	command := &cobra.Command{
		Use:   "watch KEY",
		Short: "Print a record now, and again after each change",
		Long: `Print one line with the record's version, its state (found, not_found or incomplete) and its quoted
value, now and after each change. The command checks every 2 s, and so may skip intermediate versions.

Exit codes: 0 after a signal or the line of --once, 2 invalid key or command line,
4 unavailable for 10 s, so the last line may be outdated, 1 any other error.`,
		Example: `  maskstore watch Patient/1042/AllergyIntolerance
  maskstore watch --after "$(cat version)" --once Patient/1042/note`,
		Args: requireKey(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithClientTimeout(command, defaultTimeout, func(_ context.Context, client *maskstore.Client) error {
				return flags.printChanges(command, client, arguments[0])
			})
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	addConfigFlag(command, "client.toml")
	command.Flags().Func("after", "print nothing while the record has this `VERSION`", func(text string) (err error) {
		flags.after, err = gateway.ParseETag(text)
		return err
	})
	command.Flags().BoolVar(&flags.isOnce, "once", false, "exit after the first line")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print each line as a JSON object, with the value in Base64")
	return command
}

func (f *watchFlags) printChanges(command *cobra.Command, client *maskstore.Client, key string) error {
	for record, err := range client.Watch(command.Context(), key, f.after) {
		event := watchEvent{Version: record.Version.String(), State: "found", Writer: record.Writer, Value: record.Value}
		switch {
		case errors.Is(err, maskstore.ErrNotFound):
			event.State = "not_found"
		case errors.Is(err, maskstore.ErrIncomplete):
			event.State = "incomplete"
		case err != nil:
			return err
		}
		if err := f.printEvent(command.OutOrStdout(), event); err != nil || f.isOnce {
			return err
		}
	}
	if f.isOnce { // A script must not take a signal for a change.
		return context.Cause(command.Context())
	}
	return nil
}

func (f *watchFlags) printEvent(output io.Writer, event watchEvent) (err error) {
	switch {
	case f.isJSON:
		err = json.NewEncoder(output).Encode(event)
	case event.Value == nil:
		_, err = fmt.Fprintln(output, event.Version, event.State)
	default:
		_, err = fmt.Fprintf(output, "%s %s %s\n", event.Version, event.State, quoteValue(string(event.Value)))
	}
	return err
}

// quoteValue uses backquotes only for a value without unprintable characters. The verb %#q lets those above U+007F pass.
func quoteValue(value string) string {
	if strings.ContainsFunc(value, func(character rune) bool { return character != '\t' && !strconv.IsPrint(character) }) {
		return strconv.Quote(value)
	}
	return fmt.Sprintf("%#q", value)
}
