package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
)

const (
	exitFailure        = 1
	exitUsage          = 2 // also an invalid key or patch, or an empty or oversized value
	exitNotFound       = 3
	exitUnavailable    = 4
	exitOutcomeUnknown = 5
	exitConflict       = 6
)

// runError marks an error that a command's RunE returned. Every other error comes from
// cobra's parsing of the command line.
type runError struct{ error }

func (e runError) Unwrap() error { return e.error }

// usageError is a mistake in the command line that a command found itself.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func isUsageError(err error) bool {
	return errors.As(err, new(usageError)) || !errors.As(err, new(runError))
}

// markRunErrors wraps the errors of every RunE below command in runError. It also makes a
// command that only groups others reject an unknown subcommand, which cobra would accept.
func markRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := run(command, arguments); err != nil {
				return runError{err}
			}
			return nil
		}
	} else if command.HasParent() && command.HasSubCommands() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		markRunErrors(child)
	}
}

func getExitCode(err error) int {
	switch {
	case isUsageError(err), errors.Is(err, maskstore.ErrInvalidKey), errors.Is(err, maskstore.ErrInvalidPatch),
		errors.Is(err, maskstore.ErrValueTooLarge), errors.Is(err, maskstore.ErrInvalidActor),
		errors.Is(err, maskstore.ErrPersonChange):
		return exitUsage
	case errors.Is(err, maskstore.ErrErased): // A script would repeat its write after a conflict or an unknown outcome.
		return exitFailure
	case errors.Is(err, maskstore.ErrOutcomeUnknown):
		return exitOutcomeUnknown
	case errors.Is(err, maskstore.ErrUnavailable):
		return exitUnavailable
	case errors.Is(err, maskstore.ErrConflict), errors.Is(err, maskstore.ErrIncomplete):
		return exitConflict
	case errors.Is(err, maskstore.ErrNotFound):
		return exitNotFound
	}
	return exitFailure
}
