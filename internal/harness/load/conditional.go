package load

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/harness/history"
)

// ErrConflict means that a conditional write's condition failed, which is an answer and not a failure.
var ErrConflict = errors.New("condition failed")

// State is one version of a record.
type State struct {
	Value   []byte
	Exists  bool
	Version string // empty if the record was never written
}

// WriteReport says what a write did, whatever its outcome. The checker uses it to find an order
// without a search, and then verifies that order, so a false report cannot make a history pass.
type WriteReport struct {
	Trace
	Found   State  // the last version to which a conditional write applied its condition
	Version string // of the new value or tombstone
}

// VersionedClient is a Client that supports the workload settings conditional and deletes.
type VersionedClient interface {
	GetState(ctx context.Context, key string) (State, Trace, error)
	// Write deletes the record if value is nil, and is conditional unless expected is nil.
	Write(ctx context.Context, key string, expected *State, value []byte) (WriteReport, error)
}

// callVersionedRead is callStore for a plan whose records may be deleted. A tombstone has no value that
// could identify it, so its version does.
func (w *worker) callVersionedRead(client VersionedClient, operation *history.Operation) State {
	g := w.generator
	operation.Call = time.Since(g.start)
	state, trace, err := client.GetState(w.getContext(operation.Call), g.plan.GetKeyName(operation.Key))
	operation.Return = time.Since(g.start)
	var isIntact bool
	operation.Value, isIntact = g.identifyState(state, operation.Key)
	operation.IsTombstone = !state.Exists
	w.setResult(operation, trace, isIntact, err)
	return state
}

// callVersionedWrite is callStore for a delete or a conditional write. Like an application, the
// latter first reads the record, and expects what it read.
func (w *worker) callVersionedWrite(client VersionedClient, operation *history.Operation) {
	g := w.generator
	var expected *State
	if operation.IsConditional {
		read := *operation
		read.Kind, read.IsConditional = history.Read, false
		if expected = new(w.callVersionedRead(client, &read)); read.Outcome != history.Succeeded {
			*operation = read
			return
		}
		w.operations.Append(read)
		if operation.Scheduled = read.Return; expected.Exists {
			operation.Expected = read.Value
		}
	}
	var value []byte
	if !operation.IsTombstone {
		value = w.createValue(operation)
	}
	operation.Call = time.Since(g.start)
	report, err := client.Write(w.getContext(operation.Call), g.plan.GetKeyName(operation.Key), expected, value)
	operation.Return = time.Since(g.start)
	if operation.IsTombstone {
		operation.Value, _ = g.identifyState(State{Version: report.Version}, operation.Key)
	}
	if operation.IsConflict = errors.Is(err, ErrConflict); operation.IsConflict {
		err = nil
	}
	var isIntact bool
	operation.Found, isIntact = g.identifyState(report.Found, operation.Key)
	w.setResult(operation, report.Trace, isIntact, err)
}

func (g *Generator) identifyState(state State, key uint32) (id history.ValueID, isIntact bool) {
	switch {
	case state.Exists:
		return decodeValue(state.Value, g.runID, key)
	case state.Version == "":
		return history.Absent, true
	}
	return history.ValueID(xxh3.HashString(state.Version)) &^ originMask, true
}
