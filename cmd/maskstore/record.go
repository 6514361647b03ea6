package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
)

// recordCommandMemoryBytes is the size at which a record command starts to collect garbage.
const recordCommandMemoryBytes = 256 << 20

const exitCodeHelp = `

Exit codes: 0 success, 2 invalid key, value, patch or command line, 3 not found,
4 unavailable (a write had no effect), 5 the write may take effect,
6 the condition is false or the patch does not apply (no effect), or the list is incomplete,
1 any other error.`

const editExample = `  maskstore get --version-file version Patient/1042/note > note &&
    echo latex >> note &&
    maskstore put --if-version "$(cat version)" Patient/1042/note note`

func newGetCommand() *cobra.Command {
	command := configureRecordCommand(&cobra.Command{
		Use:               "get KEY",
		Short:             "Write a record's value to standard output",
		Long:              "Write a record's value to standard output, byte for byte, with no newline added." + exitCodeHelp,
		Example:           "  maskstore get Patient/1042/AllergyIntolerance > allergies.json\n" + editExample,
		Args:              requireKey(1),
		RunE:              func(command *cobra.Command, arguments []string) error { return runGet(command, arguments[0]) },
		ValidArgsFunction: cobra.NoFileCompletions,
	})
	command.Flags().String("version-file", "", "write the record's version to `FILE`, for --if-version")
	command.Flags().Var(new(versionFlag), "version", "write the value of `VERSION`, which history has listed, instead of the current one")
	command.Flags().Bool("allow-incomplete", false, "write a list even if it may lack resources")
	command.Flags().Bool("last-known", false, "during an outage, write a value that may be stale, and its age to standard error")
	command.MarkFlagsMutuallyExclusive("last-known", "version")
	command.MarkFlagsMutuallyExclusive("last-known", "version-file")
	return command
}

// runGet leaves the version file empty unless the whole result was delivered. An earlier
// version in it could let a script replace the record with an edit of a missing value.
func runGet(command *cobra.Command, key string) (err error) {
	versionFile, err := openVersionFile(command)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(versionFile.Close(), err) }()
	var record maskstore.Record
	err = runWithClient(command, func(ctx context.Context, client *maskstore.Client) (err error) {
		if isLastKnown, _ := command.Flags().GetBool("last-known"); isLastKnown {
			record.Value, err = getLastKnownValue(ctx, command, client, key)
		} else if version := command.Flag("version").Value.(*versionFlag).version; version != nil {
			record, err = client.GetVersion(ctx, key, *version)
		} else {
			record, err = client.Get(ctx, key)
		}
		return err
	})
	allowsIncomplete, _ := command.Flags().GetBool("allow-incomplete") // the command has the flag
	if allowsIncomplete && errors.Is(err, maskstore.ErrIncomplete) {
		command.PrintErrln("Warning:", err)
		err = nil
	}
	if err == nil {
		_, err = command.OutOrStdout().Write(record.Value)
	}
	if err != nil && !errors.Is(err, maskstore.ErrNotFound) {
		return err
	}
	_, writeError := fmt.Fprintln(versionFile, record.Version)
	return cmp.Or(writeError, err)
}

// getLastKnownValue prints what is known about the value's age.
func getLastKnownValue(ctx context.Context, command *cobra.Command, client *maskstore.Client, key string) ([]byte, error) {
	record, err := client.GetLastKnown(ctx, key)
	if err != nil && !errors.Is(err, maskstore.ErrIncomplete) {
		return nil, err
	}
	verdict := "Warning: the value may be stale."
	if record.IsCurrent {
		verdict = "The value is current."
	}
	timeText := "an unknown time"
	if !record.WrittenAt.IsZero() {
		timeText = record.WrittenAt.Format(time.RFC3339)
	}
	command.PrintErrf("%s It was written at %s. %d servers have no later value, and %d claim one.\n",
		verdict, timeText, record.ConfirmingServers, record.DisputingServers)
	return record.Value, err
}

func newPutCommand() *cobra.Command {
	var flags writeFlags
	var isEmptyAllowed bool
	command := configureRecordCommand(&cobra.Command{
		Use:     "put KEY [FILE]",
		Short:   "Store a file or standard input as a record's value",
		Long:    "Store FILE as the record's value, byte for byte. Without FILE, or if it is -, read standard input.\nA value has at most 4 MiB. Without a condition, put replaces whatever the record holds." + exitCodeHelp,
		Example: "  maskstore put --if-absent Patient/1042/AllergyIntolerance allergies.json\n" + editExample,
		Args:    requireKey(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := getConfigPath(command); err != nil {
				return err // before waiting for standard input
			}
			value, err := readValue(command, arguments[1:])
			if err != nil {
				return err
			}
			// A failed command in a pipeline also produces empty input.
			if len(value) == 0 && !isEmptyAllowed {
				return newUsageError("the input is empty; to store an empty value, pass --allow-empty")
			}
			return flags.runWrite(command, arguments[0], maskstore.SetValue(value))
		},
	})
	flags.addFlags(command)
	flags.addAbsenceFlag(command)
	flags.addCorrectionFlag(command)
	command.Flags().BoolVar(&isEmptyAllowed, "allow-empty", false, "store the value even if it is empty")
	return command
}

func newDeleteCommand() *cobra.Command {
	var flags writeFlags
	command := configureRecordCommand(&cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a record",
		Long:  "Delete a record. Without --if-version, it is not an error if the record does not exist." + exitCodeHelp,
		Args:  requireKey(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWrite(command, arguments[0], maskstore.DeleteValue())
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	})
	flags.addFlags(command)
	return command
}

// configureRecordCommand adds the flags of a command that handles one record and exits. Collecting
// its few megabytes of garbage would cost it much of its time; see journal/command-latency.md.
func configureRecordCommand(command *cobra.Command) *cobra.Command {
	command.PreRun = func(*cobra.Command, []string) {
		debug.SetGCPercent(-1)
		debug.SetMemoryLimit(recordCommandMemoryBytes)
	}
	addConfigFlag(command, "client.toml")
	addTimeoutFlag(command, defaultTimeout)
	return command
}

// requireKey accepts up to maxCount arguments, of which the first is a valid key.
func requireKey(maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 || len(arguments) > maxCount {
			return fmt.Errorf("got %d arguments, expected: %s", len(arguments), command.Use)
		}
		return maskstore.ValidateKey(arguments[0])
	}
}

// runWithClient opens a client, and calls operation with the deadline of --timeout.
func runWithClient(command *cobra.Command, operation func(context.Context, *maskstore.Client) error) error {
	return runWithClientTimeout(command, getTimeout(command), operation)
}

func runWithClientTimeout(command *cobra.Command, timeout time.Duration, operation func(context.Context, *maskstore.Client) error) error {
	config, err := loadConfig(command, maskstore.LoadConfig)
	if err != nil {
		return err
	}
	config.Logger = newWarningLogger(command)
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	client, err := maskstore.Open(ctx, config)
	if err != nil {
		return err
	}
	defer closeWithinDeadline(ctx, client, config.Logger)
	return operation(ctx, client)
}

// newWarningLogger returns a client command's logger, which is silent unless something is wrong.
func newWarningLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
}

// readValue reads the file that paths names, or else standard input. It stops at the first
// byte over the limit, and also on a signal, which does not interrupt a read of a terminal or pipe.
func readValue(command *cobra.Command, paths []string) ([]byte, error) {
	input, name := command.InOrStdin(), "standard input"
	if len(paths) > 0 && paths[0] != "-" {
		file, err := os.Open(paths[0])
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input, name = file, paths[0]
	}
	var value []byte
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = io.ReadAll(io.LimitReader(input, maskstore.MaxValueBytes+1))
		done <- err
	}()
	select {
	case <-command.Context().Done():
		return nil, context.Cause(command.Context())
	case err := <-done:
		if len(value) > maskstore.MaxValueBytes {
			return nil, fmt.Errorf("%w: %s has more than %d bytes (4 MiB)", maskstore.ErrValueTooLarge, name, maskstore.MaxValueBytes)
		}
		return value, err
	}
}
