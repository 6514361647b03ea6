// Package sentinel defines the errors by which the client reports a call's outcome, and keeps the
// outcome of one call out of the error of another.
//
// An error that comes from the caller may wrap any outcome, for example that of an earlier call.
// The client therefore passes each such error through Mask before it wraps or returns it. It
// reports the end of a context by Err and never by Cause, whose text may also contain a key.
package sentinel

import (
	"errors"
	"slices"
)

// outcomes is complete once the packages are initialized.
var outcomes []error

// New returns the sentinel error of one outcome. Only the initializer of a package variable may call it.
func New(text string) error {
	err := errors.New(text)
	outcomes = append(outcomes, err)
	return err
}

// Mask returns an error with the text of err that matches whatever err matches, except the
// outcomes that allowed does not list. It returns err itself if that has no such outcome.
func Mask(err error, allowed ...error) error {
	var hidden []error
	for _, outcome := range outcomes {
		if errors.Is(err, outcome) && !slices.Contains(allowed, outcome) {
			hidden = append(hidden, outcome)
		}
	}
	if hidden == nil {
		return err
	}
	return &maskedError{err, hidden}
}

// maskedError has no Unwrap method, because errors.Is would follow it.
type maskedError struct {
	err    error
	hidden []error
}

func (e *maskedError) Error() string { return e.err.Error() }

func (e *maskedError) As(target any) bool { return errors.As(e.err, target) }

func (e *maskedError) Is(target error) bool {
	return !slices.Contains(e.hidden, target) && errors.Is(e.err, target)
}
