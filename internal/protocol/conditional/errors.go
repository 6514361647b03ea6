package conditional

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/sentinel"
)

// ErrConflict means that another write has replaced the version, and that this one never takes effect.
var ErrConflict = sentinel.New("version conflict")

var (
	errWinnerUnknown = fmt.Errorf("the winner is no longer recorded, after %d later conditional writes or a recovery of the record", maxWinnerCount)
	errPromiseLost   = errors.New("a recovery from lost disks has dropped the state of the record's conditional writes; if this error persists, write the record unconditionally")
	errSlotClosed    = errors.New("the record's version admits no further conditional write; " +
		`an administrator's "maskstore settle --key KEY" or an unconditional write ends that`)
)

// blameWriters replaces the text of a timeout that other writers have caused. It returns any other error as it is.
func blameWriters(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("timed out behind other writers of the record: %w", context.DeadlineExceeded)
	}
	return err
}

// outcomeError gives the failure of one step the outcome of the whole call. The two often differ:
// a promise that times out leaves the record unchanged, and a read that times out after the value
// was proposed does not.
type outcomeError struct {
	outcome error // register.ErrUnavailable or register.ErrOutcomeUnknown
	cause   error
}

var outcomes = []error{register.ErrUnavailable, register.ErrOutcomeUnknown}

func (e outcomeError) Error() string {
	text := e.cause.Error()
	for _, outcome := range outcomes {
		text = strings.TrimPrefix(text, outcome.Error()+": ")
	}
	return e.outcome.Error() + ": " + text
}

// Is matches the call's outcome, and everything that the cause wraps except the step's outcome.
func (e outcomeError) Is(target error) bool {
	if slices.Contains(outcomes, target) {
		return errors.Is(e.outcome, target)
	}
	return errors.Is(e.cause, target)
}
