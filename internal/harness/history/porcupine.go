package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"
)

// windowLength is the number of accesses per Porcupine call, whose cost is quadratic in it.
const windowLength = 32

type orderedAccess struct {
	access
	index int
}

type orderedState struct {
	nextIndex   int
	value       ValueID
	isTombstone bool
}

// applyAccess is the sequential specification of a record.
func (s orderedState) applyAccess(a *access) (isLegal bool, next orderedState) {
	isAbsent := s.isTombstone || s.value == Absent
	isExpected := a.expected == s.value || a.expected == Absent && isAbsent
	s.nextIndex++
	if a.kind == Write {
		return isExpected || !a.isConditional, orderedState{s.nextIndex, a.value, a.isTombstone}
	}
	return a.value == s.value && (isAbsent || !a.isTombstone) && (!isExpected || !a.isConflict), s
}

// orderedRegister is a register that accepts its accesses only in index order. Any
// linearization of it is one of a plain register, and Porcupine's search cannot branch.
var orderedRegister = porcupine.Model{
	Init: func() any { return orderedState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, next := state.(orderedState), input.(*orderedAccess)
		if next.index != current.nextIndex {
			return false, state
		}
		return current.applyAccess(&next.access)
	},
}

// verifyLinearization has Porcupine check that accesses, in the given order, respect real
// time and register semantics. It does not rely on how the order was found.
//
// Each window begins with a write that stands for all earlier windows: it has their final
// value and their latest start, so an access that ended before any of them started is rejected.
func verifyLinearization(ctx context.Context, accesses []access, initial ValueID) error {
	prefix := access{start: -unbounded, end: unbounded, value: initial, kind: Write}
	for window := range slices.Chunk(accesses, windowLength) {
		if err := ctx.Err(); err != nil {
			return err
		}
		inputs := append(make([]orderedAccess, 0, len(window)+1), orderedAccess{access: prefix})
		for index, next := range window {
			inputs = append(inputs, orderedAccess{access: next, index: index + 1})
			if prefix.start = max(prefix.start, next.start); next.kind == Write {
				prefix.value, prefix.isTombstone = next.value, next.isTombstone
			}
		}
		operations := make([]porcupine.Operation, len(inputs))
		for index := range inputs {
			input := &inputs[index]
			operations[index] = porcupine.Operation{Input: input, Call: int64(input.start), Return: int64(input.end)}
		}
		if !porcupine.CheckOperations(orderedRegister, operations) {
			return fmt.Errorf("the Porcupine check rejects the %d operations from the %v", len(window), window[0])
		}
	}
	return nil
}
