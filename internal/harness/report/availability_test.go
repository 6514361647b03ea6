package report

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
)

func newAvailabilityInput(t *testing.T, operations ...history.Operation) *Input {
	plan := &load.Plan{Duration: load.Duration{Duration: time.Minute}, Workloads: []load.Workload{{Name: "ward"}}}
	if err := plan.Normalize(); err != nil {
		t.Fatal(err)
	}
	return &Input{Plan: plan, Recording: load.Recording{Operations: history.History{operations}}}
}

func newTimedOperation(kind history.Kind, key uint32, second int, outcome history.Outcome) history.Operation {
	at := time.Duration(second) * time.Second
	return history.Operation{Kind: kind, Key: key, Scheduled: at, Call: at, Return: at + time.Second, Outcome: outcome}
}

func TestOnlyAnInterruptedWriteExplainsAFailedRead(t *testing.T) {
	input := newAvailabilityInput(t,
		newTimedOperation(history.Write, 0, 9, history.Unknown),  // interrupted
		newTimedOperation(history.Write, 1, 12, history.Unknown), // It never had a quorum.
		newTimedOperation(history.Write, 2, 9, history.Unavailable),
		newTimedOperation(history.Read, 0, 5, history.Unavailable),
		newTimedOperation(history.Read, 0, 15, history.Unavailable), // blocked
		newTimedOperation(history.Read, 0, 25, history.Unavailable),
		newTimedOperation(history.Read, 1, 15, history.Unavailable),
		newTimedOperation(history.Read, 2, 15, history.Unavailable),
		newTimedOperation(history.Read, 3, 15, history.Succeeded),
	)
	input.HasQuorum = func(operation *history.Operation) bool {
		return operation.Kind == history.Read || operation.Return < 10*time.Second || operation.Scheduled >= 20*time.Second
	}
	var r Report
	r.addAvailability(input)
	expected := []Availability{
		{Name: "reads of ward", Count: 6, FailureCount: 5, BlockedCount: 1}, {Name: "writes of ward", ExcludedCount: 3},
	}
	if !slices.Equal(r.WithQuorum, expected) {
		t.Errorf("WithQuorum is %+v, expected %+v", r.WithQuorum, expected)
	}
}

func TestFailedEditNeedsAQuorumSinceItsRead(t *testing.T) {
	late, other := newTimedOperation(history.Write, 0, 20, history.Unavailable), newTimedOperation(history.Write, 1, 21, history.Unavailable)
	late.IsConditional, other.IsConditional = true, true
	input := newAvailabilityInput(t, late, newTimedOperation(history.Read, 0, 19, history.Succeeded),
		other, newTimedOperation(history.Read, 1, 20, history.Succeeded))
	input.HasQuorum = func(operation *history.Operation) bool { return operation.Scheduled >= 20*time.Second }
	var r Report
	r.addAvailability(input)
	if expected := (Availability{Name: "writes of ward", Count: 1, FailureCount: 1, ExcludedCount: 1}); r.WithQuorum[1] != expected {
		t.Errorf("the row is %+v, expected %+v", r.WithQuorum[1], expected)
	}
}

func TestSteadyFiguresOmitOnlyTheOutageAndItsAllowance(t *testing.T) {
	var operations []history.Operation
	for second := range 60 {
		edit := newTimedOperation(history.Write, 0, second, history.Succeeded)
		edit.IsConditional = true
		operations = append(operations, edit, newTimedOperation(history.Read, 0, second, history.Succeeded))
	}
	input := newAvailabilityInput(t, operations...)
	input.TotalOutage, input.RecoveryAllowance = &Mark{Start: 20 * time.Second, End: 30 * time.Second}, 15*time.Second
	var r Report
	r.addSteadyLatencies(input)
	const expected = 19 + 15
	if r.Steady.Reads.Count != expected || r.SteadyEdits.Count != expected {
		t.Errorf("%d reads and %d edits are steady, expected %d", r.Steady.Reads.Count, r.SteadyEdits.Count, expected)
	}
}
