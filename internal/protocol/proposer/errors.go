package proposer

import (
	"context"
	"errors"
	"fmt"
)

// ErrEntryEvicted accompanies register.ErrOutcomeUnknown if the request table may have lost the request's entry.
var ErrEntryEvicted = errors.New("the record no longer shows whether the request took effect; read the record to find out")

// ErrTableFull accompanies register.ErrUnavailable if the record cannot remember the request's ID.
var ErrTableFull = errors.New("the record has reached its limit of request IDs in 15 minutes; " +
	"repeat the request later, or make it conditional on one version")

// ErrQueueFull accompanies register.ErrUnavailable if the record's queue of writers has refused the call.
var ErrQueueFull = errors.New("the record has more waiting writers than it serves in a second; repeat the request later")

var errCounterExhausted = errors.New("the record's version counter is at its maximum")

// changeError marks an error of Request.Change.
type changeError struct{ error }

func (e changeError) Unwrap() error { return e.error }

// wrapContentionError replaces the text of a timeout that other writers have caused. It returns any other error as it is.
func wrapContentionError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("timed out behind other writers of the record: %w", context.DeadlineExceeded)
	}
	return err
}
