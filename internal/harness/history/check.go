package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	unbounded          = time.Duration(math.MaxInt64)
	maxViolationsShown = 10
)

// CheckResult is the result of Check.
type CheckResult struct {
	OperationCount int      `json:"operation_count"` // successful operations and writes of unknown outcome
	KeyCount       int      `json:"key_count"`
	ViolationCount int      `json:"violation_count"` // keys whose history is not linearizable
	Violations     []string `json:"violations,omitempty"`
	TimedOut       bool     `json:"timed_out"`
	Seconds        float64  `json:"seconds"`
}

// IsLinearizable reports whether every key was checked and none has a violation.
func (r CheckResult) IsLinearizable() bool { return r.ViolationCount == 0 && !r.TimedOut }

// access is an operation as the checker sees it: a closed interval that includes the clock error.
type access struct {
	start, end  time.Duration
	value       ValueID
	kind        Kind
	isCorrupt   bool
	isTombstone bool
	// A conditional write has expected and found. A conflict is a read whose value must not match expected.
	isConditional, isConflict bool
	expected, found           ValueID
}

func (a access) String() string {
	end := a.end.String()
	if a.end == unbounded {
		end = "unbounded"
	}
	return fmt.Sprintf("%s of %016x in [%v, %s]", a.kind, a.value, a.start, end)
}

// Check decides for each key whether its operations are linearizable as a register with compare-and-swap.
//
// mayBeInitial reports whether a key may have held a value before the run. All reads must
// agree on one initial value per key. If ctx ends first, the result has TimedOut set.
func Check(ctx context.Context, operations History, mayBeInitial func(key uint32, value ValueID) bool) CheckResult {
	startedAt := time.Now()
	accessesByKey := groupByKey(operations)
	var (
		result  CheckResult
		mutex   sync.Mutex // guards result
		nextKey atomic.Int64
		workers sync.WaitGroup
	)
	for _, accesses := range accessesByKey {
		for _, next := range accesses {
			if !next.isConditional { // its read stands for the call
				result.OperationCount++
			}
		}
		result.KeyCount += min(len(accesses), 1)
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for key := nextKey.Add(1) - 1; key < int64(len(accessesByKey)); key = nextKey.Add(1) - 1 {
				err := checkKey(ctx, accessesByKey[key], func(value ValueID) bool { return mayBeInitial(uint32(key), value) })
				if err != nil {
					mutex.Lock()
					result.addFailure(ctx, key, err)
					mutex.Unlock()
				}
			}
		})
	}
	workers.Wait()
	result.Seconds = time.Since(startedAt).Seconds()
	return result
}

func (r *CheckResult) addFailure(ctx context.Context, key int64, err error) {
	if errors.Is(err, ctx.Err()) {
		r.TimedOut = true
		return
	}
	r.ViolationCount++
	if len(r.Violations) < maxViolationsShown {
		r.Violations = append(r.Violations, fmt.Sprintf("key %d: %v", key, err))
	}
}

// checkKey finds a linearization and has Porcupine verify it. It reorders accesses.
func checkKey(ctx context.Context, accesses []access, mayBeInitial func(ValueID) bool) error {
	if len(accesses) == 0 {
		return nil
	}
	ordered, initial, err := sortIntoLinearization(accesses, mayBeInitial)
	if err != nil {
		return err
	}
	return verifyLinearization(ctx, ordered, initial)
}

// groupByKey omits the operations that had no effect and returned no value.
func groupByKey(operations History) [][]access {
	counts := operations.CountOperationsByKey()
	accessesByKey := make([][]access, len(counts))
	for key, count := range counts {
		accessesByKey[key] = make([]access, 0, count)
	}
	isEffective := findEffectiveWrites(operations)
	isConfirmed := findConfirmedBases(operations)
	for operation := range operations.All {
		clockError := time.Duration(operation.ClockErrorMicroseconds) * time.Microsecond
		next := access{
			start: operation.Call - clockError, end: operation.Return + clockError,
			value: operation.Value, kind: operation.Kind, isCorrupt: operation.Outcome == Corrupt, isTombstone: operation.IsTombstone,
		}
		if operation.Kind == Write && operation.Outcome == Unknown {
			next.end = unbounded
		} else if operation.Outcome != Succeeded && !next.isCorrupt {
			continue
		}
		// A write that takes effect has read the value that it found. One that never does
		// may have found the value of another such write, and has shown it to nobody.
		hasRead := operation.Outcome != Unknown ||
			isEffective[keyedValue{operation.Key, operation.Value}] || isConfirmed[keyedValue{operation.Key, operation.Found}]
		if operation.IsConditional && hasRead {
			accessesByKey[operation.Key] = append(accessesByKey[operation.Key], access{
				start: next.start, end: next.end, value: operation.Found, isConflict: operation.IsConflict, expected: operation.Expected,
			})
		}
		if operation.IsConditional {
			next.isConditional, next.expected, next.found = true, operation.Expected, operation.Found
		}
		if !operation.IsConflict || next.isCorrupt {
			accessesByKey[operation.Key] = append(accessesByKey[operation.Key], next)
		}
	}
	return accessesByKey
}
