package records

import (
	"bytes"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

// ValueGuard refuses a write by the value that it would replace. The write is then evaluated by its own caller, in an
// exclusive ballot, and a refusal is as final as a conflict.
type ValueGuard struct {
	// Allows must not modify its arguments.
	Allows func(current Record, next envelope.Plaintext) bool
	// Err is the result of a refused write.
	Err error
}

// guardRefusal has the highest reason, which no patch uses.
var guardRefusal = jsonpatch.NewRefusal(15, 0)

// requireOwnEvaluation keeps a guarded write out of shared ballots and of other writers' batches.
func (w *write) requireOwnEvaluation() {
	if _, isUpdate := w.Change.(Update); w.ValueGuard != nil && !isUpdate && w.Condition.Holds == nil {
		w.Condition.Holds = func(wire.Version, bool) bool { return true }
	}
}

// applyGuardedChange is applyChange, unless the guard refuses its result.
func (w *write) applyGuardedChange(current Record) (envelope.Plaintext, jsonpatch.Refusal, error) {
	if w.ValueGuard == nil {
		return w.applyChange(current)
	}
	original := current
	original.Value = bytes.Clone(current.Value) // An Update may modify its argument.
	next, refusal, err := w.applyChange(current)
	if err == nil && refusal == 0 && !w.ValueGuard.Allows(original, next) {
		refusal = guardRefusal
	}
	return next, refusal, err
}

// explainRefusal returns the error for the outcome of a request that had no effect.
func (w *write) explainRefusal(refusal jsonpatch.Refusal) error {
	if refusal == guardRefusal && w.ValueGuard != nil {
		return w.ValueGuard.Err
	}
	return convertRefusal(refusal)
}
