package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
)

// recordCommandMemoryBytes is the size at which a record command starts to collect garbage.
const recordCommandMemoryBytes = 256 << 20

const exitCodeHelp = `

Exit codes: 0 success, 2 invalid key, value or command line, 3 not found,
4 unavailable (a write had no effect), 5 the write may take effect, 1 any other error.`

func newGetCommand() *cobra.Command {
	return configureRecordCommand(&cobra.Command{
		Use:     "get KEY",
		Short:   "Write a record's value to standard output",
		Long:    "Write a record's value to standard output, byte for byte, with no newline added." + exitCodeHelp,
		Example: "  maskstore get Patient/1042/AllergyIntolerance > allergies.json",
		Args:    requireKey(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var record maskstore.Record
			err := runWithClient(command, func(ctx context.Context, client *maskstore.Client) (err error) {
				record, err = client.Get(ctx, arguments[0])
				return err
			})
			if err == nil {
				_, err = command.OutOrStdout().Write(record.Value)
			}
			return err
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	})
}

func newPutCommand() *cobra.Command {
	return configureRecordCommand(&cobra.Command{
		Use:     "put KEY [FILE]",
		Short:   "Store a file or standard input as a record's value",
		Long:    "Store FILE as the record's value, byte for byte. Without FILE, or if it is -, read standard input.\nA value has at most 4 MiB." + exitCodeHelp,
		Example: "  maskstore put Patient/1042/AllergyIntolerance allergies.json\n  printf penicillin | maskstore put Patient/1042/note",
		Args:    requireKey(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := getConfigPath(command); err != nil {
				return err // before waiting for standard input
			}
			value, err := readValue(command, arguments[1:])
			if err != nil {
				return err
			}
			return runWithClient(command, func(ctx context.Context, client *maskstore.Client) error {
				_, err := client.Put(ctx, arguments[0], value)
				return err
			})
		},
	})
}

func newDeleteCommand() *cobra.Command {
	return configureRecordCommand(&cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a record",
		Long:  "Delete a record. It is not an error if the record does not exist." + exitCodeHelp,
		Args:  requireKey(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithClient(command, func(ctx context.Context, client *maskstore.Client) error {
				_, err := client.Delete(ctx, arguments[0])
				return err
			})
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	})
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
	config, err := loadConfig(command, maskstore.LoadConfig)
	if err != nil {
		return err
	}
	config.Logger = newWarningLogger(command)
	ctx, cancel := newTimeoutContext(command)
	defer cancel()
	client, err := maskstore.Open(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()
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
