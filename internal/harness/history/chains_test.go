package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

func newPutIf(expected, found, value ValueID, call, end time.Duration) Operation {
	return Operation{Kind: Write, IsConditional: true, Expected: expected, Found: found, Value: value, Call: call, Return: end}
}

func asConflict(operation Operation) Operation {
	operation.IsConflict = true
	return operation
}

func asTombstone(operation Operation) Operation {
	operation.IsTombstone = true
	return operation
}

func TestCheckDecidesKnownConditionalHistories(t *testing.T) {
	put, deletion, putIf := newOperation(Write, 1, 0, 10), asTombstone(newOperation(Write, 1, 0, 10)), newPutIf(1, 1, 2, 20, 50)
	successor := withOutcome(newPutIf(2, 2, 3, 30, 55), Unknown)
	newGet := func(value ValueID, call time.Duration) Operation { return newOperation(Read, value, call, call+1) }
	for name, test := range map[string]struct {
		operations []Operation
		expected   bool
	}{
		"one winner":                      {[]Operation{put, putIf, asConflict(newPutIf(1, 2, 3, 20, 30)), newGet(2, 60)}, true},
		"first write of a record":         {[]Operation{newPutIf(Absent, Absent, 2, 0, 10), newGet(2, 20)}, true},
		"absent matches a tombstone":      {[]Operation{deletion, asTombstone(newGet(1, 15)), newPutIf(Absent, 1, 2, 20, 30)}, true},
		"blind write follows":             {[]Operation{put, putIf, newOperation(Write, 3, 25, 30), newGet(3, 60)}, true},
		"unknown outcome, applied late":   {[]Operation{put, withOutcome(putIf, Unknown), newGet(1, 60), newGet(2, 70)}, true},
		"unknown outcome, never applied":  {[]Operation{put, withOutcome(putIf, Unknown), newPutIf(1, 1, 3, 60, 70)}, true},
		"two unknown, never applied":      {[]Operation{put, withOutcome(putIf, Unknown), successor, newPutIf(1, 1, 4, 60, 70)}, true},
		"two unknown, applied late":       {[]Operation{put, withOutcome(putIf, Unknown), successor, newGet(1, 60), newGet(3, 70)}, true},
		"successor of a loser":            {[]Operation{put, withOutcome(putIf, Unknown), successor, newPutIf(1, 1, 4, 60, 70), newGet(3, 80)}, false},
		"unknown outcome, stale value":    {[]Operation{put, newOperation(Write, 3, 12, 15), withOutcome(putIf, Unknown)}, false},
		"unknown outcome, stale absence":  {[]Operation{put, withOutcome(newPutIf(Absent, Absent, 2, 20, 30), Unknown)}, false},
		"two winners":                     {[]Operation{put, putIf, newPutIf(1, 1, 3, 20, 50)}, false},
		"two winners, one unknown":        {[]Operation{put, withOutcome(putIf, Unknown), newPutIf(1, 1, 3, 60, 70), newGet(2, 80)}, false},
		"two winners in a row":            {[]Operation{put, putIf, newPutIf(1, 2, 3, 20, 50)}, false},
		"conflict with an effect":         {[]Operation{put, asConflict(newPutIf(1, 2, 2, 20, 30))}, false},
		"conflict without a cause":        {[]Operation{put, asConflict(putIf)}, false},
		"conflict before its cause":       {[]Operation{put, asConflict(newPutIf(1, 3, 2, 20, 30)), newOperation(Write, 3, 40, 50)}, false},
		"conflict on a tombstone":         {[]Operation{deletion, asConflict(newPutIf(Absent, 1, 2, 20, 30))}, false},
		"success with no effect":          {[]Operation{put, putIf, newGet(1, 60)}, false},
		"success after a blind write":     {[]Operation{put, newOperation(Write, 3, 12, 15), putIf}, false},
		"blind write in between":          {[]Operation{put, putIf, newOperation(Write, 3, 25, 30), newGet(2, 60)}, false},
		"absent matches a value":          {[]Operation{put, newPutIf(Absent, 1, 2, 20, 30)}, false},
		"value read as not found":         {[]Operation{put, asTombstone(newGet(1, 20))}, false},
		"tombstone that nobody wrote":     {[]Operation{put, asTombstone(newGet(7, 20))}, false},
		"writes that replaced each other": {[]Operation{newPutIf(2, 2, 1, 20, 50), putIf}, false},
	} {
		if result := Check(t.Context(), History{test.operations}, isAbsent); result.IsLinearizable() != test.expected {
			t.Errorf("%s: result is %+v, expected linearizable=%t", name, result, test.expected)
		}
	}
}

// generateConditionalHistory returns a linearizable history of every kind of operation.
func generateConditionalHistory(random *rand.Rand, length, concurrency int) []Operation {
	operations, current := generateHistory(random, length, concurrency), Operation{}
	for index := range operations {
		operation := &operations[index]
		if operation.Kind == Read {
			operation.IsTombstone = current.IsTombstone
			if random.IntN(4) == 0 {
				*operation = asConflict(newPutIf(1<<32, current.Value, ValueID(index+1), operation.Call, operation.Return))
			}
			continue
		}
		operation.IsTombstone, operation.IsConditional = random.IntN(4) == 0, random.IntN(3) > 0
		if operation.Found = current.Value; !current.IsTombstone {
			operation.Expected = current.Value
		}
		current = *operation
	}
	return operations
}

func TestConditionalCheckAgreesWithUnconstrainedPorcupine(t *testing.T) {
	slowtest.SkipIfShort(t)
	random, countByVerdict := rand.New(rand.NewPCG(4, 4)), map[bool]int{}
	for range 10_000 {
		operations := generateConditionalHistory(random, 2+random.IntN(40), 1+random.IntN(4))
		moved, shift := &operations[random.IntN(len(operations))], time.Duration(random.IntN(17)-8)
		moved.Call, moved.Return = moved.Call+shift, moved.Return+shift
		expected := searchLinearization(groupByKey(History{operations})[0])
		countByVerdict[expected]++
		if result := Check(t.Context(), History{operations}, isAbsent); result.IsLinearizable() != expected {
			t.Fatalf("result is %+v for %+v, expected linearizable=%t", result, operations, expected)
		}
	}
	if countByVerdict[true] < 1000 || countByVerdict[false] < 1000 {
		t.Fatalf("verdict counts are %v, expected at least 1000 of each", countByVerdict)
	}
}

func TestCheckHandlesHotKeyWithConditionalWrites(t *testing.T) {
	operations := generateConditionalHistory(rand.New(rand.NewPCG(5, 5)), 50_000, 1000)
	if result := Check(t.Context(), History{operations}, isAbsent); !result.IsLinearizable() {
		t.Fatalf("result is %+v, expected a linearizable history", result)
	}
}
