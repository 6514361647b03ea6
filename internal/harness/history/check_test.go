package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

func isAbsent(_ uint32, value ValueID) bool { return value == Absent }

func newOperation(kind Kind, value ValueID, call, end time.Duration) Operation {
	return Operation{Kind: kind, Value: value, Call: call, Return: end}
}

func withOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

func withClockError(operation Operation, microseconds uint32) Operation {
	operation.ClockErrorMicroseconds = microseconds
	return operation
}

func TestCheckDecidesKnownHistories(t *testing.T) {
	write1, write2 := newOperation(Write, 1, 0, 10), newOperation(Write, 2, 20, 30)
	for name, test := range map[string]struct {
		operations []Operation
		expected   bool
	}{
		"sequential":                   {[]Operation{write1, write2, newOperation(Read, 2, 40, 50)}, true},
		"equal times are concurrent":   {[]Operation{write1, write2, newOperation(Read, 1, 30, 50)}, true},
		"unknown write applied late":   {[]Operation{withOutcome(write1, Unknown), write2, newOperation(Read, 2, 40, 50), newOperation(Read, 1, 60, 70)}, true},
		"unknown write never applied":  {[]Operation{withOutcome(write1, Unknown), newOperation(Read, Absent, 40, 50)}, true},
		"failed read":                  {[]Operation{write1, withOutcome(newOperation(Read, Absent, 40, 50), Unavailable)}, true},
		"stale within the clock error": {[]Operation{write1, write2, withClockError(newOperation(Read, 1, 900, 950), 1)}, true},
		"stale beyond the clock error": {[]Operation{write1, newOperation(Read, Absent, 1100, 1150), withClockError(newOperation(Read, 1, 1100, 1150), 1)}, false},
		"stale read":                   {[]Operation{write1, write2, newOperation(Read, 1, 40, 50)}, false},
		"lost write":                   {[]Operation{write1, newOperation(Read, Absent, 40, 50)}, false},
		"forged value":                 {[]Operation{write1, newOperation(Read, 7, 0, 50)}, false},
		"corrupt value":                {[]Operation{write1, withOutcome(newOperation(Read, 1, 40, 50), Corrupt)}, false},
		"read before its write":        {[]Operation{write2, newOperation(Read, 2, 0, 10)}, false},
		"refused write applied":        {[]Operation{withOutcome(write1, Unavailable), newOperation(Read, 1, 40, 50)}, false},
		"duplicate write value":        {[]Operation{write1, write1}, false},
		"new value, then old":          {[]Operation{write1, withOutcome(write2, Unknown), newOperation(Read, 2, 40, 50), newOperation(Read, 1, 60, 70)}, false},
		"write applied twice":          {[]Operation{withOutcome(write1, Unknown), newOperation(Read, 1, 12, 15), write2, newOperation(Read, 1, 60, 70)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if result := Check(t.Context(), History{test.operations}, isAbsent); result.IsLinearizable() != test.expected {
				t.Fatalf("result is %+v, expected linearizable=%t", result, test.expected)
			}
		})
	}
}

func TestCheckRejectsTwoInitialValues(t *testing.T) {
	operations := History{{newOperation(Read, 1, 0, 10), newOperation(Read, 2, 0, 10)}}
	if result := Check(t.Context(), operations, func(uint32, ValueID) bool { return true }); result.ViolationCount != 1 {
		t.Fatalf("result is %+v, expected 1 violation", result)
	}
}

func TestCheckTimeoutIsFailure(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if result := Check(ctx, History{{newOperation(Write, 1, 0, 10)}}, isAbsent); !result.TimedOut || result.IsLinearizable() {
		t.Fatalf("result is %+v, expected a timeout", result)
	}
}

// generateHistory returns a linearizable history in which about concurrency operations overlap.
func generateHistory(random *rand.Rand, length, concurrency int) []Operation {
	operations, current := make([]Operation, length), Absent
	for index := range operations {
		operation := newOperation(Read, current, time.Duration(index-random.IntN(concurrency)), time.Duration(index+random.IntN(concurrency)))
		if random.IntN(3) == 0 {
			current = ValueID(index + 1)
			operation.Kind, operation.Value = Write, current
			if random.IntN(8) == 0 {
				operation.Outcome = Unknown
			}
		}
		operations[index] = operation
	}
	return operations
}

// searchLinearization is Porcupine's unconstrained search with a compare-and-swap register.
func searchLinearization(accesses []access) bool {
	var operations []porcupine.Operation
	for _, next := range accesses {
		operations = append(operations, porcupine.Operation{Input: next, Call: int64(next.start), Return: int64(next.end)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return Absent },
		Step: func(state, input, _ any) (bool, any) {
			next := input.(access)
			if next.isConditional && next.found != state {
				return next.end == unbounded, state
			}
			return next.kind == Write || next.value == state, next.value
		},
	}, operations)
}

func TestCheckAgreesWithUnconstrainedPorcupine(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 1))
	countByVerdict := map[bool]int{}
	for range 10_000 {
		operations := generateHistory(random, 2+random.IntN(50), 1+random.IntN(4))
		if index := random.IntN(len(operations)); operations[index].Kind == Read {
			operations[index].Value = operations[min(max(index-6+random.IntN(12), 0), len(operations)-1)].Value
		}
		accesses := groupByKey(History{operations})[0]
		expected := searchLinearization(accesses)
		countByVerdict[expected]++
		if !expected && verifyLinearization(t.Context(), accesses, Absent) == nil {
			t.Fatalf("verifyLinearization accepts %v, which is not linearizable", accesses)
		}
		_, _, zoneErr := sortIntoLinearization(slices.Clone(accesses), func(value ValueID) bool { return value == Absent })
		if (zoneErr == nil) != expected || Check(t.Context(), History{operations}, isAbsent).IsLinearizable() != expected {
			t.Fatalf("zone error is %v for %v, expected linearizable=%t from both checks", zoneErr, accesses, expected)
		}
	}
	if countByVerdict[true] < 1000 || countByVerdict[false] < 1000 {
		t.Fatalf("verdict counts are %v, expected at least 1000 of each", countByVerdict)
	}
}

func TestVerifyLinearizationRejectsStaleReadAcrossWindows(t *testing.T) {
	accesses := []access{{kind: Write, value: 1, start: 0, end: 1}, {kind: Read, value: 1, start: 100, end: 101}}
	for range 3 * windowLength {
		accesses = append(accesses, access{kind: Read, value: 1, start: 2, end: 200})
	}
	if err := verifyLinearization(t.Context(), accesses, Absent); err != nil {
		t.Fatal(err)
	}
	if verifyLinearization(t.Context(), append(accesses, access{kind: Write, value: 2, start: 10, end: 20}), Absent) == nil {
		t.Fatal("a write that ended before a read of the previous value started is accepted")
	}
}

func TestCheckHandlesHotKey(t *testing.T) {
	operations := generateHistory(rand.New(rand.NewPCG(2, 2)), 50_000, 1000)
	if result := Check(t.Context(), History{operations}, isAbsent); !result.IsLinearizable() || result.OperationCount != len(operations) {
		t.Fatalf("result is %+v, expected %d linearizable operations", result, len(operations))
	}
}

// BenchmarkCheck checks 15 million operations on about 100,000 keys; the hottest key has 8% of them.
func BenchmarkCheck(b *testing.B) {
	random := rand.New(rand.NewPCG(3, 3))
	var operations History
	for key := range 100_000 {
		chunk := generateHistory(random, 1_245_000/(key+1), 1+700/(key+1))
		for index := range chunk {
			chunk[index].Key = uint32(key)
		}
		operations = append(operations, chunk)
	}
	for b.Loop() {
		result := Check(b.Context(), operations, isAbsent)
		if !result.IsLinearizable() {
			b.Fatal(result)
		}
		b.ReportMetric(float64(result.OperationCount), "operations")
	}
}
