package register

import (
	"errors"
	"slices"
	"strings"
)

// SetOutcome gives the failure of one step the outcome of a call with several steps, which is ErrUnavailable
// or ErrOutcomeUnknown. The two often differ: a read that times out after a Store leaves the outcome unknown.
func SetOutcome(outcome, cause error) error { return outcomeError{outcome, cause} }

type outcomeError struct{ outcome, cause error }

var outcomes = []error{ErrUnavailable, ErrOutcomeUnknown}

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
